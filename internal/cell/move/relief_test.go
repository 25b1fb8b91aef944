package move

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

func (r *region) reconcileReliefMove(move ownership.Move, cancelReason string) *peerpb.TransferStatus {
	return r.sendOrder(&peerpb.ReconcileMoveRequest{Move: move.Proto(), CancelReason: cancelReason, RelievesLoad: true})
}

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
			relievesLoad := expected == scheduling.ReliefWork
			r.sendOrder(&peerpb.ReconcileMoveRequest{Move: move.Proto(), RelievesLoad: relievesLoad})
			time.Sleep(3 * time.Second)
			require.EqualValues(t, expected, lastClass.Load())
		}
		w.finish(1)
	})
}

// A started move would add its journal to every write, although it copies nothing.
func TestReliefMoveStartsOnlyWithASlot(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := startRegionAt(t, 0, 0, func(config *Config) {
			config.WaitForBandwidth = func(ctx context.Context, _ scheduling.WorkClass, _ int) error {
				<-ctx.Done()
				return ctx.Err()
			}
		})
		var moves []ownership.Move
		for i := range newReliefMoves().slotCount + 3 {
			moves = append(moves, newMove(routing.SingleKeySpan(routing.Key{1, byte(i)}), 1, 2))
		}
		waiting := moves[len(moves)-3:]
		requireStartedCount := func(expected int) {
			t.Helper()
			for _, move := range moves {
				require.Equal(t, peerpb.TransferStatus_RUNNING, r.reconcileReliefMove(move, "").State)
			}
			source := r.cells[1]
			require.Len(t, source.GetReplica(source.WaitForLeader()).Report().OutgoingMoves, expected)
		}
		requireStartedCount(len(moves) - 3)
		require.Equal(t, slotWaitReason, r.reconcileReliefMove(waiting[0], "").WaitReason)

		require.Equal(t, peerpb.TransferStatus_CANCELED, r.reconcileReliefMove(waiting[2], "canceled").State)
		require.Equal(t, peerpb.TransferStatus_CANCELED, r.reconcileReliefMove(moves[0], "canceled").State)
		moves = moves[1 : len(moves)-1]
		requireStartedCount(len(moves) - 1)
		time.Sleep(maxSlotDuration)
		requireStartedCount(len(moves))
	})
}
