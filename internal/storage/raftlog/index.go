package raftlog

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/vokara/cellindex/internal/base/kv"
)

// logIndex is the in-memory result of all operations.
type logIndex struct {
	hardState hardState
	link      journalLink
	// The entry (baseIndex, baseTerm) precedes locations[0].
	baseIndex, baseTerm uint64
	locations           []entryLocation
}

// entryLocation has no pointers, so the garbage collector does not scan the index.
type entryLocation struct {
	term     uint64
	sequence uint64
	// offset, size and checksum describe the entry's data in the segment.
	offset, size, checksum uint32
	entryType              raftpb.EntryType
}

func (e entryLocation) getEndOffset() uint32 { return e.offset + e.size }

func (x *logIndex) lastIndex() uint64 { return x.baseIndex + uint64(len(x.locations)) }

// getTerm requires baseIndex <= index <= lastIndex.
func (x *logIndex) getTerm(index uint64) uint64 {
	if index == x.baseIndex {
		return x.baseTerm
	}
	return x.locations[index-x.baseIndex-1].term
}

// applyRecord applies the operations of a record that ends at endOffset of a segment.
func (x *logIndex) applyRecord(payload []byte, sequence uint64, endOffset int64) error {
	for len(payload) > 0 && operationKind(payload[0]) != operationPadding {
		next, rest, err := decodeOperation(payload)
		if err != nil {
			return err
		}
		payload = rest
		switch numbers := next.numbers; next.kind {
		case operationHardState:
			x.hardState = hardState{numbers[0], numbers[1], numbers[2]}
		case operationReset:
			x.reset(numbers[0], numbers[1])
		case operationJournalLink:
			x.link = journalLink{numbers[0], numbers[1]}
		case operationEntry:
			err = x.addEntry(numbers[0], entryLocation{
				term:      numbers[1],
				sequence:  sequence,
				offset:    uint32(endOffset) - uint32(len(rest)+len(next.data)),
				size:      uint32(len(next.data)),
				checksum:  ComputeChecksum(next.data),
				entryType: raftpb.EntryType(numbers[2]),
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// addEntry replaces the entries from index on.
func (x *logIndex) addEntry(index uint64, location entryLocation) error {
	switch {
	case index > x.lastIndex()+1:
		return fmt.Errorf("%w: entry %d follows entry %d", kv.ErrCorruption, index, x.lastIndex())
	case index <= x.baseIndex:
		// It replaced an entry of a deleted segment, so it was truncated itself.
		x.reset(index, location.term)
	default:
		x.locations = append(x.locations[:index-x.baseIndex-1], location)
	}
	return nil
}

// moveJournaled follows the write of the journaled operations to offset of a segment. Their entries are the last.
func (x *logIndex) moveJournaled(sequence uint64, offset int64) {
	for i := len(x.locations) - 1; i >= 0 && x.locations[i].sequence == journaledSequence; i-- {
		x.locations[i].sequence = sequence
		x.locations[i].offset += uint32(offset)
	}
}

func (x *logIndex) reset(index, term uint64) {
	x.baseIndex, x.baseTerm, x.locations = index, term, nil
}

// truncate requires baseIndex <= index <= lastIndex.
func (x *logIndex) truncate(index uint64) {
	x.baseIndex, x.baseTerm, x.locations = index, x.getTerm(index), x.locations[index-x.baseIndex:]
}
