package dedup

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protowire"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

// outcomeFlags is the first byte of an outcome. All but flagRejection need protocol version 4.
type outcomeFlags byte

const (
	flagRejection outcomeFlags = 1 << iota
	// flagDated means that an expiry time follows.
	flagDated
	flagFullWindow
	// flagLocation means that the hash of an offered location follows the expiry time.
	flagLocation
	// flagPartial marks the result of a DeleteObjects that covers only some keys. It needs protocol version 5,
	// and with flagRejection version 6.
	flagPartial
)

func (f outcomeFlags) getHeaderSize() int {
	switch {
	case f&flagLocation != 0:
		return 1 + 8 + 4
	case f&flagDated != 0:
		return 1 + 8
	default:
		return 1
	}
}

// Retention says how long a result is kept.
type Retention struct {
	// ExpiryTime is a cell time that is not before the entry's.
	ExpiryTime time.Duration
	// TimeOffset converts cell time to a time that moves with the result's span.
	TimeOffset time.Duration
	// HasFullWindow marks the result of a caller that sets no deadline.
	HasFullWindow bool
}

func (r Retention) getFlags() outcomeFlags {
	if r.HasFullWindow {
		return flagDated | flagFullWindow
	}
	return flagDated
}

// item is one encoded result of a page.
type item []byte

func appendItem(page []byte, identity Identity, result Result, retention Retention) ([]byte, error) {
	var message interface {
		SizeVT() int
		MarshalToSizedBufferVT([]byte) (int, error)
	} = result.Response
	flags := retention.getFlags()
	if result.Rejection != nil {
		message, flags = result.Rejection, flags|flagRejection
	}
	if result.getCoveredKeys() != nil {
		flags |= flagPartial
	}
	if identity.locationHash != 0 {
		flags |= flagLocation
	}
	size := message.SizeVT()
	page = append(page, identity.key[:]...)
	page = binary.LittleEndian.AppendUint64(page, identity.requestHash[0])
	page = binary.LittleEndian.AppendUint64(page, identity.requestHash[1])
	page = binary.LittleEndian.AppendUint64(page, identity.fingerprint)
	page = append(protowire.AppendVarint(page, uint64(flags.getHeaderSize()+size)), byte(flags))
	page = binary.LittleEndian.AppendUint64(page, uint64(retention.ExpiryTime+retention.TimeOffset))
	if flags&flagLocation != 0 {
		page = binary.LittleEndian.AppendUint32(page, identity.locationHash)
	}
	page = slices.Grow(page, size)[:len(page)+size]
	_, err := message.MarshalToSizedBufferVT(page[len(page)-size:])
	return page, err
}

func (i item) routingKey() routing.Key { return routing.Key(i) }

func (i item) requestHash() [2]uint64 {
	return [2]uint64{binary.LittleEndian.Uint64(i[routing.KeySize:]), binary.LittleEndian.Uint64(i[routing.KeySize+8:])}
}

func (i item) fingerprint() uint64 { return binary.LittleEndian.Uint64(i[identitySize-8:]) }

// summarizeContent returns a hash that is equal for copies of the item, and its weight in the quota.
func (i item) summarizeContent() (contentHash uint64, weight int) {
	stored := i.decodeOutcome()
	if stored.flags&flagDated == 0 {
		return i.fingerprint(), 1 // It was admitted by its count alone.
	}
	contentHash = i.fingerprint() ^ uint64(stored.expiryTime)
	if stored.flags&flagPartial != 0 {
		contentHash ^= xxhash.Sum64(stored.message)
	}
	return contentHash, max(len(i)/weightUnitSize, 1)
}

// outcome is the part of an item after its identity.
type outcome struct {
	flags outcomeFlags
	// expiryTime includes Retention.TimeOffset. It is 0 without flagDated.
	expiryTime time.Duration
	// locationHash is 0 without flagLocation.
	locationHash uint32
	message      []byte
}

// getExpiryTime returns a cell time. timeOffset is the current Retention.TimeOffset of the result's span.
func (o outcome) getExpiryTime(pageSlot slot, timeOffset time.Duration) time.Duration {
	if o.flags&flagDated == 0 {
		return pageSlot.endTime()
	}
	return min(pageSlot.endTime(), o.expiryTime-timeOffset)
}

// mayHaveLocation is true for the encoding before protocol version 4, which has no locationHash.
func (o outcome) mayHaveLocation(locationHash uint32) bool {
	return o.flags&flagDated == 0 || o.locationHash == locationHash
}

func (i item) decodeOutcome() outcome {
	encoded, _ := protowire.ConsumeBytes(i[identitySize:])
	flags := outcomeFlags(encoded[0])
	decoded := outcome{flags: flags, message: encoded[flags.getHeaderSize():]}
	if flags&flagDated != 0 {
		decoded.expiryTime = time.Duration(binary.LittleEndian.Uint64(encoded[1:]))
	}
	if flags&flagLocation != 0 {
		decoded.locationHash = binary.LittleEndian.Uint32(encoded[1+8:])
	}
	return decoded
}

func (o outcome) decodeResult() (result Result, err error) {
	if o.flags&flagRejection != 0 {
		result.Rejection = new(cellindexv1.Error)
		return result, result.Rejection.UnmarshalVT(o.message)
	}
	result.Response = new(cellindexv1.Response)
	return result, result.Response.UnmarshalVT(o.message)
}

// decodeCoveredKeys returns nil without flagPartial.
func (o outcome) decodeCoveredKeys() (*cellindexv1.KeyRange, error) {
	if o.flags&flagPartial == 0 {
		return nil, nil
	}
	result, err := o.decodeResult()
	return result.getCoveredKeys(), err
}
