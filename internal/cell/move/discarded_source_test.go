package move

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

// The source does not act on the fence, like a majority that has just returned from a partition.
func TestDestinationTakesNoSpanFromADiscardedIncarnation(t *testing.T) {
	runInRegion(t, func(t *testing.T, r *region) {
		w := r.startWriter(bucketKey)
		r.discardIncarnation(bucketMove.Source)
		r.reconcileMove(bucketMove, "")
		time.Sleep(10 * retryInterval)
		require.Equal(t, peerpb.TransferStatus_RUNNING, r.reconcileMove(bucketMove, "").State)

		r.reconcileMove(bucketMove, "the test has ended")
		r.requireOutcome(bucketMove, peerpb.TransferStatus_CANCELED)
		w.finish(1)
	})
}

func (r *region) discardIncarnation(id routing.CellID) {
	r.config.Fences.Merge(r.t.Context(), &peerpb.Fence{CellId: uint32(id), Incarnation: 2})
}

func (r *region) getLeaderReport(id routing.CellID) *peerpb.CellReport {
	return r.cells[id].GetReplica(r.cells[id].WaitForLeader()).Report()
}

func TestDestinationTakesNoBatchFromASourceThatIsDiscardedDuringTheCopy(t *testing.T) {
	runInRegion(t, func(t *testing.T, r *region) {
		resume := r.startUntil(bucketMove, "move is copying")
		r.discardIncarnation(bucketMove.Source)
		resume()
		time.Sleep(10 * retryInterval)
		require.Equal(t, ownership.Copying, r.reconcileMove(bucketMove, "").Phase)
	})
}

// This covers ActivateMove from the source, and its answer to GetMoveDecision.
func TestDestinationIsNotActivatedByADiscardedSource(t *testing.T) {
	runInRegion(t, func(t *testing.T, r *region) {
		resume := r.startUntil(bucketMove, "move is handed off")
		r.discardIncarnation(bucketMove.Source)
		resume()
		time.Sleep(10 * retryInterval)
		require.Len(t, r.getLeaderReport(bucketMove.Destination).IncomingMoves, 1)
	})
}

// The new incarnation of the source can have handed the span off.
func TestDestinationKeepsItsCopyIfADiscardedSourceCancelsTheMove(t *testing.T) {
	runInRegion(t, func(t *testing.T, r *region) {
		resume := r.startUntil(bucketMove, "move is prepared")
		r.discardIncarnation(bucketMove.Source)
		r.reconcileMove(bucketMove, "by a control cell without the fence")
		resume()
		time.Sleep(10 * decisionPollInterval)
		require.Len(t, r.getLeaderReport(bucketMove.Destination).IncomingMoves, 1)
	})
}

func TestSourceKeepsItsCopyIfADiscardedDestinationHasActivated(t *testing.T) {
	runInRegion(t, func(t *testing.T, r *region) {
		resume := r.startUntil(bucketMove, "move is handed off")
		r.discardIncarnation(bucketMove.Destination)
		resume()
		time.Sleep(time.Minute)
		require.Len(t, r.getLeaderReport(bucketMove.Source).OutgoingMoves, 1)
	})
}
