package cell

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/dedup"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

// journal records the writes to each outgoing span, under one storage key per
// move and log entry. Because the record is replicated, a move continues after a
// failover or a power loss, and its backlog uses no memory.
//
// As a kv.Transaction it accepts the writes of packages index and dedup. Each
// write of index stays within one routing key, which follows the keyspace byte.
type journal struct {
	kv.Transaction
	moves      []journaledMove
	pageBuffer []byte
	// err is the first failure of a write.
	err error
}

type journaledMove struct {
	ownership.Move
	// changes holds the writes of the entry being evaluated.
	changes kv.Batch
}

func encodeJournalKey(move ownership.Move, sequence ownership.Sequence) []byte {
	return binary.BigEndian.AppendUint64(encodeMoveKey(journalKeyspace, move), uint64(sequence))
}

func decodeJournalKey(key []byte) ownership.Sequence {
	return ownership.Sequence(binary.BigEndian.Uint64(key[len(key)-8:]))
}

// trackMoves makes the journal follow the outgoing moves of state.
func (j *journal) trackMoves(state *ownership.State) {
	previous := j.moves
	j.moves = make([]journaledMove, len(state.Outgoing))
	for i, outgoing := range state.Outgoing {
		j.moves[i].Move = outgoing.Move
		if k := slices.IndexFunc(previous, func(m journaledMove) bool { return m.Move == outgoing.Move }); k >= 0 {
			j.moves[i] = previous[k]
		}
	}
}

// wrapTransaction returns a transaction that also records its writes, if any move needs them.
func (j *journal) wrapTransaction(transaction kv.Transaction) kv.Transaction {
	if len(j.moves) == 0 {
		return transaction
	}
	j.Transaction = transaction
	return j
}

func (j *journal) Set(key, value []byte) {
	j.Transaction.Set(key, value)
	if key[0] == dedup.Keyspace {
		j.recordPage(key, value)
	} else if changes := j.findChanges(key); changes != nil {
		changes.Set(key, value)
	}
}

func (j *journal) Delete(key []byte) {
	j.Transaction.Delete(key)
	if changes := j.findChanges(key); changes != nil {
		changes.Delete(key)
	}
}

func (j *journal) DeleteRange(bounds kv.Range) {
	j.Transaction.DeleteRange(bounds)
	// The destination expires retry results by its own clock.
	if bounds.Start[0] == dedup.Keyspace {
		return
	}
	if changes := j.findChanges(bounds.Start); changes != nil {
		changes.DeleteRange(bounds)
	}
}

func (j *journal) findChanges(indexKey []byte) *kv.Batch {
	routingKey := routing.Key(indexKey[1:])
	for i := range j.moves {
		if j.moves[i].Span.Contains(routingKey) {
			return &j.moves[i].changes
		}
	}
	return nil
}

// recordPage gives each move its share of a page of retry results.
func (j *journal) recordPage(key, page []byte) {
	for i := range j.moves {
		share, err := dedup.FilterPage(j.pageBuffer[:0], page, j.moves[i].Span)
		j.pageBuffer, j.err = share, cmp.Or(j.err, err)
		if len(share) > 0 {
			j.moves[i].changes.Set(key, share)
		}
	}
}

// flush stores the recorded writes of the entry at sequence.
func (j *journal) flush(writer kv.Writer, sequence ownership.Sequence) error {
	for i := range j.moves {
		if move := &j.moves[i]; len(move.changes) > 0 {
			writer.Set(encodeJournalKey(move.Move, sequence), move.changes)
			move.changes = move.changes[:0]
		}
	}
	return j.err
}
