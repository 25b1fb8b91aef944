package dedup

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/vokara/cellindex/internal/base/routing"
)

// Keyspace is the first byte of the storage key of every page.
const Keyspace = 0x04

const (
	// slotDuration is the granularity of expiry.
	slotDuration = 500 * time.Millisecond
	pageKeySize  = 1 + 4 + 4
	identitySize = routing.KeySize + 16 + 8
)

// ErrCorrupt is wrapped by the error for a page that cannot be decoded.
var ErrCorrupt = errors.New("corrupt result page")

// slot numbers intervals of cell time. A page expires when its slot has ended.
type slot uint32

func getSlot(cellTime time.Duration) slot { return slot(max(cellTime, 0) / slotDuration) }

func (s slot) endTime() time.Duration { return time.Duration(s+1) * slotDuration }

type pageID struct {
	slot slot
	// sequence holds the low bits of the entry's sequence, which do not repeat
	// while a slot can receive pages.
	sequence uint32
}

func (id pageID) appendKey(buffer []byte) []byte {
	return binary.BigEndian.AppendUint64(append(buffer, Keyspace), uint64(id.slot)<<32|uint64(id.sequence))
}

func parsePageKey(key []byte) (pageID, error) {
	if len(key) != pageKeySize {
		return pageID{}, fmt.Errorf("%w: key %x has %d bytes, expected %d", ErrCorrupt, key, len(key), pageKeySize)
	}
	return pageID{slot(binary.BigEndian.Uint32(key[1:])), binary.BigEndian.Uint32(key[5:])}, nil
}

// scanPage calls visit for each item of page.
func scanPage(page []byte, visit func(item)) error {
	for offset := 0; offset < len(page); {
		result, err := readItem(page, offset)
		if err != nil {
			return err
		}
		visit(result)
		offset += len(result)
	}
	return nil
}

// readItem returns the item of page that starts at offset.
func readItem(page []byte, offset int) (item, error) {
	outcome, size := protowire.ConsumeBytes(page[min(offset+identitySize, len(page)):])
	if len(outcome) == 0 || len(outcome) < outcomeFlags(outcome[0]).getHeaderSize() {
		return nil, fmt.Errorf("%w: invalid item at offset %d of %d", ErrCorrupt, offset, len(page))
	}
	return page[offset : offset+identitySize+size], nil
}

// IsWrittenAfter reports whether key is that of a page from an entry after the recent one at sequence.
func IsWrittenAfter(key []byte, sequence uint64) bool {
	id, err := parsePageKey(key)
	return err == nil && int32(id.sequence-uint32(sequence)) > 0
}

// FilterPage appends to buffer the results of page whose routing key is in span.
// They form a page again.
func FilterPage(buffer, page []byte, span routing.Span) ([]byte, error) {
	err := scanPage(page, func(result item) {
		if span.TouchesBucket(result.routingKey()) {
			buffer = append(buffer, result...)
		}
	})
	return buffer, err
}

// CheckPage returns an error unless Importer.ImportPage can decode key and page.
func CheckPage(key, page []byte) error {
	_, err := parsePageKey(key)
	return errors.Join(err, scanPage(page, func(item) {}))
}
