package cell_test

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

const unevenBatchSize = 64 << 10

// openViewOfUnevenRows returns the view of a started move with tableSize bytes of values.
func openViewOfUnevenRows(t *testing.T, tableSize int) cell.MoveView {
	f := startFixture(t, 1, ownedSpan)
	prefix := slices.Clip(index.SpanRanges(testMove.Span)[1].Start)
	require.NoError(t, f.WaitForLeader().Replica().Execute(t.Context(), func(transaction kv.Transaction) error {
		random := rand.New(rand.NewPCG(1, 2))
		for size := 0; size < tableSize; {
			value := make([]byte, 1+random.IntN(unevenBatchSize/2))
			transaction.Set(binary.BigEndian.AppendUint32(prefix, uint32(size)), value)
			size += len(value)
		}
		return nil
	}))
	require.NoError(t, f.leader.Load().Transitions.StartMove(testMove).Wait(t.Context()))
	return f.leader.Load().Moves.OpenView(testMove)
}

// The test is not parallel, because it reads the allocations of the process.
func TestCopyOfUnevenRowsAllocatesInProportionToTheirSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tableSize = 8 << 20
		view := openViewOfUnevenRows(t, tableSize)
		defer view.Close()

		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		copiedSize, limits := 0, cell.CopyLimits{BatchSize: unevenBatchSize, TableSize: 2 * tableSize}
		require.NoError(t, view.CopyRound(ownership.Progress{}, limits, cell.NewDigest(), func(batch cell.Batch) error {
			copiedSize += batch.CopiedSize
			return nil
		}))
		runtime.ReadMemStats(&after)
		require.GreaterOrEqual(t, copiedSize, tableSize)
		require.Less(t, int(after.TotalAlloc-before.TotalAlloc), 16*tableSize)
	})
}

func TestFailedSendStopsAScanAndAnEncodingWithFullQueues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tableSize = 32 * unevenBatchSize
		view := openViewOfUnevenRows(t, tableSize)
		defer view.Close()

		errSend, sendCount := errors.New("the stream has ended"), 0
		limits := cell.CopyLimits{BatchSize: unevenBatchSize, TableSize: 2 * tableSize}
		err := view.CopyRound(ownership.Progress{}, limits, cell.NewDigest(), func(batch cell.Batch) error {
			sendCount++
			require.Empty(t, batch.To.Cursor)
			time.Sleep(time.Second) // Simulated time passes only once both goroutines have blocked.
			return errSend
		})
		require.ErrorIs(t, err, errSend)
		require.Equal(t, 1, sendCount)
	})
}
