package ownership

import (
	"cmp"
	"fmt"
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

const modelKeyCount = 3

// acknowledgedWrite is a node of the tree of all writes to one key, which branches
// where a cell has served an outdated copy.
type acknowledgedWrite struct {
	previous *acknowledgedWrite
	// isLost means that a destroyed replica held the write, and no reachable replica did.
	isLost bool
}

// keyCopy is what a replica stores of one key. The zero keyCopy is no data.
type keyCopy struct {
	latest    *acknowledgedWrite
	isPartial bool
}

func (c keyCopy) contains(expected *acknowledgedWrite) bool {
	write := c.latest
	for write != nil && write != expected {
		write = write.previous
	}
	return write != nil
}

// modelReplica adds data to the ownership of a replica.
type modelReplica struct {
	ReplicaState
	copies [modelKeyCount]keyCopy
}

func (r *modelReplica) getCopies(span routing.Span) []keyCopy {
	first, end := getKeyIndexes(span)
	return r.copies[first:end]
}

// A key of the model is either a whole bucket, or the range of splitBucketKey that starts at one of modelBoundaries.
var (
	splitBucketKey  = routing.Key{0: 1}
	modelBoundaries = [modelKeyCount + 1]string{"", "g", "p", ""}
)

func getBucketSpan(keyIndex int) routing.Span {
	return routing.SingleKeySpan(routing.Key{15: byte(keyIndex)})
}

func getPartitionSpan(keyIndex int) routing.Span {
	span := routing.SingleKeySpan(splitBucketKey)
	span.StartKey, span.EndKey = modelBoundaries[keyIndex], modelBoundaries[keyIndex+1]
	return span
}

func getKeyIndexes(span routing.Span) (first, end int) {
	if span.First != splitBucketKey {
		return int(span.First[15]), int(span.Last[15]) + 1
	}
	return slices.Index(modelBoundaries[:], span.StartKey), 1 + slices.Index(modelBoundaries[1:], span.EndKey)
}

func (c *recoverableCell) getReachableReplica() *modelReplica {
	return cmp.Or(c.survivor, &c.modelReplica)
}

// updateCopies mirrors what package cell does to the data when the state of c becomes next.
// c then acknowledges a write to each key that accepts one.
func (m *regionModel) updateCopies(c *recoverableCell, next *State) {
	for _, move := range c.ListMoves() {
		if !slices.Contains(next.ListMoves(), move) {
			m.deleteCopies(c, next.ListUnusedSpans(move)...)
		}
	}
	for i := range c.copies {
		key, stored := m.routes[i].Span, &c.copies[i]
		if move, found := next.FindIncoming(key.Start()); found && !slices.Contains(c.Incoming, move) {
			m.checkInvariant(*stored == keyCopy{}, "%v imports key %d over an earlier copy", c, i)
			*stored = keyCopy{isPartial: true}
		}
		if next.FindOwned(key.Start()) != nil && !next.IsFenced(key) {
			m.checkInvariant(!stored.isPartial, "%v serves a partial copy of key %d", c, i)
			m.checkInvariant(
				stored.latest != nil || c.isPlannedEmpty(key),
				"%v serves key %d empty, which its plan did not show",
				c,
				i,
			)
			stored.latest = &acknowledgedWrite{previous: stored.latest}
		}
	}
}

func (c *recoverableCell) isPlannedEmpty(key routing.Span) bool {
	return slices.ContainsFunc(c.plan, func(planned *cellindexv1.SpanRecovery) bool {
		span, err := routing.ParseSpan(planned.Span)
		return err == nil && span.Contains(key.Start()) && planned.Outcome == cellindexv1.SpanRecovery_EMPTY
	})
}

// deleteCopies requires that another cell stores each deleted write that is not lost. The copy of a fenced
// replica can have diverged from the others, so that no choice keeps every write outside an archive.
func (m *regionModel) deleteCopies(c *recoverableCell, spans ...routing.Span) {
	deleted := c.copies
	for _, span := range spans {
		clear(c.getCopies(span))
	}
	for i := range deleted {
		selectCopy := func(other *recoverableCell) keyCopy { return other.copies[i] }
		for _, write := range m.listMissingWrites(deleted[i], selectCopy) {
			m.checkInvariant(write.isLost || m.keepsFencedReplicas,
				"%v deletes the last copy of a write to key %d", c, i)
		}
	}
}

// recordLoss follows the replacement of destroyed by another replica of its cell.
func (m *regionModel) recordLoss(destroyed modelReplica) {
	for i, stored := range destroyed.copies {
		selectCopy := func(c *recoverableCell) keyCopy { return c.getReachableReplica().copies[i] }
		for _, write := range m.listMissingWrites(stored, selectCopy) {
			write.isLost = true
		}
	}
}

// listMissingWrites returns the writes of removed that the selected copy of no cell contains.
func (m *regionModel) listMissingWrites(
	removed keyCopy,
	selectCopy func(*recoverableCell) keyCopy,
) (missing []*acknowledgedWrite) {
	for write := removed.latest; write != nil; write = write.previous {
		if slices.ContainsFunc(m.cells, func(c *recoverableCell) bool { return selectCopy(c).contains(write) }) {
			break
		}
		missing = append(missing, write)
	}
	return missing
}

// checkOwnerEpochs requires that no claim can redirect a client away from an owner for good.
func (m *regionModel) checkOwnerEpochs() {
	for _, c := range m.cells {
		for i := range c.copies {
			key := m.routes[i].Span
			owned, claim := m.getCell(m.routes[i].Cell).FindOwned(key.Start()), c.FindRecord(key.Start())
			m.checkInvariant(claim == nil || claim.Epoch < owned.Epoch || claim.Cell == owned.Cell,
				"%v claims key %d above its owner", c, i)
		}
	}
}

// checkSettledCopies requires that only owners store data. With deleteCopies, that
// leaves each write that is not lost in the copy that is served.
func (m *regionModel) checkSettledCopies() {
	for _, c := range m.cells {
		for i, stored := range c.copies {
			m.checkInvariant(
				stored == keyCopy{} || c.FindOwned(m.routes[i].Span.Start()) != nil,
				"%v stores key %d without owning it",
				c,
				i,
			)
		}
	}
}

// checkInvariant records the first violation. format takes a cell and a key index.
func (m *regionModel) checkInvariant(condition bool, format string, c *recoverableCell, keyIndex int) {
	if !condition && m.violation == nil {
		m.violation = fmt.Errorf(format, c.Cell, keyIndex)
	}
}
