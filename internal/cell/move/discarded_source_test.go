package move

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

// The source does not act on the fence, like a majority that has just returned from a partition.
func TestDestinationTakesNoSpanFromADiscardedIncarnation(t *testing.T) {
	runInRegion(t, func(t *testing.T, r *region) {
		w := r.startWriter(bucketKey)
		r.config.Fences.Merge(t.Context(), &peerpb.Fence{CellId: uint32(bucketMove.Source), Incarnation: 2})
		r.reconcileMove(bucketMove, "")
		time.Sleep(10 * retryInterval)
		require.Equal(t, peerpb.TransferStatus_RUNNING, r.reconcileMove(bucketMove, "").State)

		r.reconcileMove(bucketMove, "the test has ended")
		r.requireOutcome(bucketMove, peerpb.TransferStatus_CANCELED)
		w.finish(1)
	})
}
