package cell

import (
	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

var errPartitionsUnsupported = cellindexv1.NewError(cellindexv1.Error_NOT_IMPLEMENTED,
	"the bucket is split into partitions, which this client or router does not support; upgrade it")

// getPosition returns the position by which the client has routed call.
func (call *Call) getPosition() routing.Position {
	if call.LacksPartitionSupport {
		return call.Key.Start()
	}
	return routing.Position{Key: call.Key, ObjectKey: call.Request.RoutedKey()}
}

// findOwnedRecord returns the record under which state serves call. Otherwise it sets the result and returns nil.
func (c *Cell) findOwnedRecord(state *ownership.State, call *Call) *ownership.Record {
	record := state.FindOwned(call.Key.Start())
	if record != nil && (record.Span.EndKey == "" || record.Span.Last != call.Key) {
		return record
	}
	position := call.getPosition()
	switch record = state.FindOwned(position); {
	case record == nil:
		call.result = c.newRedirect(state, position)
	case call.LacksPartitionSupport && call.Request.GetListBuckets() == nil &&
		call.Request.GetScanBuckets() == nil:
		call.result, record = Result{Error: errPartitionsUnsupported}, nil
	}
	return record
}

// isPartitionFenced reports whether a move has stopped the writes to the owned partition that contains position.
func isPartitionFenced(state *ownership.State, position routing.Position) bool {
	partition, isOwned := state.FindPartition(position)
	return isOwned && state.IsFenced(partition.Span)
}

// newRedirect returns the result for a position that state does not own.
func (c *Cell) newRedirect(state *ownership.State, position routing.Position) Result {
	c.counters.redirects.Add(1)
	failure := cellindexv1.Errorf(cellindexv1.Error_WRONG_CELL, "%v does not own routing key %v", state.Cell, position)
	if record := state.FindRecord(position); record != nil {
		failure.Redirect = &cellindexv1.Redirect{
			Span:  record.Span.Proto(),
			Cell:  uint32(record.Cell),
			Epoch: uint64(record.Epoch),
			Proof: state.FindProof(position),
		}
	}
	return Result{Error: failure}
}

// guessOwnedSpan returns the span with call in the applied ownership, which can change before its evaluation.
func (call *Call) guessOwnedSpan() routing.Span {
	if leader := call.cell.leader.Load(); leader != nil {
		if record := leader.applied.Load().FindOwned(call.getPosition()); record != nil {
			return record.Span
		}
	}
	return routing.FullSpan
}
