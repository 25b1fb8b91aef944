package move

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

// lowRateLimit is less than the bytes of retry results that a writer adds per second.
const lowRateLimit = 500

func TestWritesOfAnotherBucketDoNotUseTheRateLimit(t *testing.T) {
	runInRegion(t, func(_ *testing.T, r *region) {
		r.startWriter(bucketKey).finish(1)
		neighbor, move := r.startWriter(bucketKey.Next()), bucketMove
		time.Sleep(10 * time.Second)
		move.BytesPerSecond = lowRateLimit
		r.requireOutcome(move, peerpb.TransferStatus_FINISHED)
		neighbor.finish(1)
	})
}

// The writer's versions and retry results sort after the cursor, and each add more than lowRateLimit per second.
func TestMoveEndsAlthoughLiveWritesExceedTheRateLimit(t *testing.T) {
	runInRegion(t, func(t *testing.T, r *region) {
		w, move := r.startWriter(bucketKey), bucketMove
		move.BytesPerSecond = lowRateLimit
		r.reconcileMove(move, "")
		time.Sleep(2 * time.Second)
		require.Equal(t, peerpb.TransferStatus_RUNNING, r.reconcileMove(move, "").State, "older data is limited")
		r.requireOutcome(move, peerpb.TransferStatus_FINISHED)
		w.finish(2)
	})
}
