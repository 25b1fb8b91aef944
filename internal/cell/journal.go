package cell

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/dedup"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/storage"
)

// journalPartSize ends a part of a record. A flush or compaction holds several copies of its largest value.
const journalPartSize = 256 << 10

// journal records the writes to each outgoing span, in one record per
// move and log entry. Because the record is replicated, a move continues after a
// failover or a power loss, and its backlog uses no memory.
//
// It derives each record from the entry's effects, so no write can bypass it.
type journal struct {
	moves []journaledMove
	// partBuffer is reused for each record.
	partBuffer kv.Batch
}

type journaledMove struct {
	ownership.Move
	// ranges hold the index keys of the span.
	ranges []kv.Range
}

func encodeJournalKey(move ownership.Move, sequence ownership.Sequence) []byte {
	return binary.BigEndian.AppendUint64(encodeMoveKey(journalKeyspace, move), uint64(sequence))
}

func decodeJournalKey(key []byte) ownership.Sequence {
	return ownership.Sequence(binary.BigEndian.Uint64(key[1+routing.KeySize:]))
}

// trackMoves makes the journal follow the outgoing moves of state.
func (j *journal) trackMoves(state *ownership.State) {
	j.partBuffer = nil
	j.moves = make([]journaledMove, len(state.Outgoing))
	for i, outgoing := range state.Outgoing {
		j.moves[i] = journaledMove{outgoing.Move, index.SpanRanges(outgoing.Span)}
	}
}

// flush records the writes of transaction, which must be complete, as those of the entry at sequence.
func (j *journal) flush(transaction kv.Transaction, sequence ownership.Sequence) error {
	if len(j.moves) == 0 {
		return nil
	}
	stored, hasEffects := transaction.(*storage.Transaction)
	if !hasEffects {
		return fmt.Errorf("a %T cannot list its effects", transaction)
	}
	stored.PrepareToRepeatEffects()
	effects := stored.GetEffects()
	for _, move := range j.moves {
		if err := j.writeRecord(transaction, move, sequence, effects); err != nil {
			return err
		}
	}
	return nil
}

// writeRecord appends a part number to the key of each part but the first.
func (j *journal) writeRecord(
	writer kv.Writer, move journaledMove, sequence ownership.Sequence, effects kv.Batch,
) error {
	changes := j.partBuffer[:0]
	key, partCount := encodeJournalKey(move.Move, sequence), uint32(0)
	for operation, err := range effects.All() {
		if err != nil {
			return err
		}
		if err := move.selectChange(&changes, operation); err != nil {
			return err
		}
		if len(changes) >= journalPartSize {
			writer.Set(key, changes)
			changes, partCount = changes[:0], partCount+1
			key = binary.BigEndian.AppendUint32(encodeJournalKey(move.Move, sequence), partCount)
		}
	}
	if len(changes) > 0 {
		writer.Set(key, changes)
	}
	if cap(changes) <= 2*journalPartSize {
		j.partBuffer = changes
	}
	return nil
}

// selectChange adds the span's share of operation to changes. It omits the deletions
// of retry results, which the destination expires by its own clock.
func (m *journaledMove) selectChange(changes kv.Writer, operation kv.Operation) error {
	switch key, value := operation.Key, operation.Value; {
	case operation.Kind == kv.OperationDeleteRange:
		for _, moved := range m.ranges {
			bounds := moved.Intersect(kv.Range{Start: key, End: operation.End})
			changes.DeleteRange(bounds)
		}
	case operation.Kind == kv.OperationSet && key[0] == dedup.Keyspace:
		share, err := dedup.FilterPage(nil, value, m.Span)
		if len(share) > 0 {
			changes.Set(key, share)
		}
		return err
	case operation.Kind == kv.OperationSet && m.containsKey(key):
		changes.Set(key, value)
	case operation.Kind == kv.OperationDelete && m.containsKey(key):
		changes.Delete(key)
	}
	return nil
}

// containsKey first tests the routing key, which follows the keyspace byte and excludes most keys.
func (m *journaledMove) containsKey(key []byte) bool {
	return len(key) > routing.KeySize && m.Span.TouchesBucket(routing.Key(key[1:])) &&
		slices.ContainsFunc(m.ranges, func(moved kv.Range) bool { return moved.Contains(key) })
}
