package cell_test

import (
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

// The test is not parallel, because it reads the allocations of the process.
func TestCopyOfUnevenRowsAllocatesInProportionToTheirSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batchSize, tableSize = 64 << 10, 8 << 20
		f := startFixture(t, 1, ownedSpan)
		prefix := slices.Clip(index.SpanRanges(testMove.Span)[1].Start)
		require.NoError(t, f.WaitForLeader().Replica().Execute(t.Context(), func(transaction kv.Transaction) error {
			random := rand.New(rand.NewPCG(1, 2))
			for size := 0; size < tableSize; {
				value := make([]byte, 1+random.IntN(batchSize/2))
				transaction.Set(binary.BigEndian.AppendUint32(prefix, uint32(size)), value)
				size += len(value)
			}
			return nil
		}))
		require.NoError(t, f.leader.Load().Transitions.StartMove(testMove).Wait(t.Context()))
		view := f.leader.Load().Moves.OpenView(testMove)
		defer view.Close()

		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		copiedSize, limits := 0, cell.CopyLimits{BatchSize: batchSize, TableSize: 2 * tableSize}
		require.NoError(t, view.CopyRound(ownership.Progress{}, limits, cell.NewDigest(), func(batch cell.Batch) error {
			copiedSize += batch.CopiedSize
			return nil
		}))
		runtime.ReadMemStats(&after)
		require.GreaterOrEqual(t, copiedSize, tableSize)
		require.Less(t, int(after.TotalAlloc-before.TotalAlloc), 16*tableSize)
	})
}
