package move

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/scheduling"
)

func TestMoveTakesTheClassThatTheControlCellLastNamed(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var lastClass atomic.Int64
		r := startRegionAt(t, 0, 0, func(config *Config) {
			config.WaitForBandwidth = func(ctx context.Context, class scheduling.WorkClass, _ int) error {
				lastClass.Store(int64(class))
				return ctx.Err()
			}
		})
		w, move := r.startWriter(bucketKey), bucketMove
		move.BytesPerSecond = 100
		for _, expected := range []scheduling.WorkClass{scheduling.MoveWork, scheduling.ReliefWork} {
			request := &peerpb.ReconcileMoveRequest{Move: move.Proto(), RelievesLoad: expected == scheduling.ReliefWork}
			_, err := callLeader(t.Context(), r.controlConfig, move.Source,
				func(ctx context.Context, source peerpb.TransferServiceClient) (*peerpb.TransferStatus, error) {
					return source.ReconcileMove(ctx, request)
				})
			require.NoError(t, err)
			time.Sleep(3 * time.Second)
			require.EqualValues(t, expected, lastClass.Load())
		}
		w.finish(1)
	})
}

func TestCopySlotDelaysAnotherCopyUntilItsReleaseOrTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		moves, startTime := &reliefMoves{copySlots: make(chan struct{}, 1)}, time.Now()
		time.AfterFunc(time.Second, moves.acquireCopySlot(t.Context()))
		release := moves.acquireCopySlot(t.Context())
		require.Equal(t, time.Second, time.Since(startTime))
		moves.acquireCopySlot(t.Context())()
		require.Equal(t, time.Second+maxSlotWait, time.Since(startTime))
		require.Len(t, moves.copySlots, 1)
		release()
		require.Empty(t, moves.copySlots)
	})
}
