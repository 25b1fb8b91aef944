package cell

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

// head identifies the latest entry in which the cell evaluated a command.
// Neither sequence nor time ever decreases.
type head struct {
	sequence ownership.Sequence
	time     time.Duration
	// wallTime dates the entry for a restore. It is zero in format version 1.
	wallTime time.Time
}

const (
	headSize      = 16
	datedHeadSize = 24
)

func (h head) encode(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, uint64(h.sequence)), uint64(h.time))
	if h.wallTime.IsZero() {
		return buffer
	}
	return binary.BigEndian.AppendUint64(buffer, uint64(h.wallTime.UnixNano()))
}

func decodeHead(value []byte) (head, error) {
	if len(value) != headSize && len(value) != datedHeadSize {
		return head{}, fmt.Errorf("the head record has %d bytes, expected %d or %d",
			len(value), headSize, datedHeadSize)
	}
	decoded := head{
		sequence: ownership.Sequence(binary.BigEndian.Uint64(value)),
		time:     time.Duration(binary.BigEndian.Uint64(value[8:])),
	}
	if len(value) == datedHeadSize {
		decoded.wallTime = time.Unix(0, int64(binary.BigEndian.Uint64(value[headSize:])))
	}
	return decoded, nil
}

func readHead(reader valueReader) (head, error) {
	value, _, err := reader.Get(headKey)
	if err != nil {
		return head{}, err
	}
	return decodeHead(value)
}

// EntryTime is when a leader began to evaluate a log entry. Wall is zero in format version 1.
type EntryTime struct {
	Cell time.Duration
	Wall time.Time
}

// IsInitial reports whether t is that of a new cell, which has evaluated no command.
func (t EntryTime) IsInitial() bool { return t.Cell == initialTime && t.Wall.IsZero() }

// ReadEntryTime returns the time of the last entry that reader includes.
func ReadEntryTime(reader kv.Reader) (EntryTime, error) {
	latest, err := readHead(reader)
	return EntryTime{latest.time, latest.wallTime}, err
}

// ParseLastEntryTime is ReadEntryTime for writes that reproduce the OwnershipKeyspaces of a replica and its log.
func ParseLastEntryTime(writes kv.Batch) (EntryTime, error) {
	values := valueMap{}
	if err := writes.ApplyTo(values); err != nil {
		return EntryTime{}, err
	}
	latest, err := readHead(values)
	return EntryTime{latest.time, latest.wallTime}, err
}

// ParseEntryTime returns the time of a log entry, or zero if it has no effects.
func ParseEntryTime(effects kv.Batch) (EntryTime, error) {
	for operation, err := range effects.All() {
		if err != nil {
			return EntryTime{}, err
		}
		if operation.Kind == kv.OperationSet && bytes.Equal(operation.Key, headKey) {
			written, err := decodeHead(operation.Value)
			return EntryTime{written.time, written.wallTime}, err
		}
	}
	return EntryTime{}, nil
}
