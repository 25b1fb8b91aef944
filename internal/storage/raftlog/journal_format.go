package raftlog

import (
	"encoding/binary"
	"fmt"

	"github.com/vokara/cellindex/internal/base/kv"
)

// journalLink names a stream of the journal, and counts the records of a log that have named it.
// The zero value names none.
type journalLink struct{ streamID, recordNumber uint64 }

func (k journalLink) appendTo(payload []byte) []byte {
	return operation{kind: operationJournalLink, numbers: [3]uint64{k.streamID, k.recordNumber}}.appendTo(payload)
}

// journalEntry is the data of an entry of the journal's own log:
//
//	stream ID (8) ‖ record number (uvarint) ‖ name length (uvarint) ‖ name ‖ operation*
//
// A snapshot entry has a name, and holds all of its stream. Any other adds operations.
type journalEntry struct {
	journalLink
	name       string
	operations []byte
}

func (e journalEntry) appendTo(data []byte) []byte {
	data = binary.AppendUvarint(binary.LittleEndian.AppendUint64(data, e.streamID), e.recordNumber)
	data = append(binary.AppendUvarint(data, uint64(len(e.name))), e.name...)
	return append(data, e.operations...)
}

func decodeJournalEntry(data []byte) (journalEntry, error) {
	var numbers [2]uint64
	rest, isComplete := decodeUvarints(data[min(8, len(data)):], numbers[:])
	if !isComplete || numbers[1] > uint64(len(rest)) {
		return journalEntry{}, fmt.Errorf("%w: journal entry of %d bytes is incomplete", kv.ErrCorruption, len(data))
	}
	link := journalLink{binary.LittleEndian.Uint64(data), numbers[0]}
	return journalEntry{link, string(rest[:numbers[1]]), rest[numbers[1]:]}, nil
}

// applyTo ignores operations whose snapshot entry is truncated. A later one includes them if they are needed.
func (e journalEntry) applyTo(streams map[uint64]*stream) {
	if e.name != "" {
		streams[e.streamID] = &stream{name: e.name}
	}
	target := streams[e.streamID]
	if target == nil {
		return
	}
	if target.journalLink != e.journalLink {
		target.journalLink, target.operations = e.journalLink, target.operations[:0]
	}
	target.operations = append(target.operations, e.operations...)
}
