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

func TestRetryResultsOfLiveWritesDoNotUseTheRateLimit(t *testing.T) {
	runInRegion(t, func(t *testing.T, r *region) {
		w, move := r.startWriter(bucketKey), bucketMove
		move.BytesPerSecond = lowRateLimit
		r.reconcileMove(move, "")
		time.Sleep(10 * time.Second)
		require.NotZero(t, r.reconcileMove(move, "").CopiedKeyCount)
		w.finish(1)
	})
}
