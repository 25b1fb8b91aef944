package storage

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/kv"
)

func TestMemtableSizeDependsOnStoresAndWrites(t *testing.T) {
	for name, c := range map[string]struct{ cacheSize, storeCount, writePercent, assignedSize, expectedSize int64 }{
		"few stores":          {144 << 20, 2, 50, 0, 12 << 20},
		"equal writes":        {120 << 20, 20, 5, 0, 1 << 20},
		"all writes":          {120 << 20, 20, 100, 0, 10 << 20},
		"nearly all writes":   {120 << 20, 20, 97, 0, 10 << 20},
		"memory is assigned":  {120 << 20, 25, 100, 27 << 20, 3 << 20},
		"no memory is left":   {120 << 20, 20, 100, 31 << 20, minMemtableSize},
		"bounded by a replay": {8 << 30, 128, 0, 0, 17 << 20 / 10},
		"share of a replay":   {8 << 30, 128, 25, 0, 17 << 25 / 10},
		"large cache":         {4 << 30, 1, 100, 0, maxMemtableSize},
	} {
		share := memtableShare{budget: &memtableBudget{cacheSize: c.cacheSize}, appliedSize: c.writePercent}
		share.budget.appliedSize.Store(100)
		share.budget.assignedSize.Store(c.assignedSize)
		require.Equal(t, c.expectedSize, share.chooseSize(c.storeCount), name)
	}
}

// Every store applies an entry in each round, as it does for the ticks of its leader.
func TestActiveMemtablesStayWithinTheLimitOfTheNode(t *testing.T) {
	const storeCount, roundSize, tickSize, roundsPerPhase = 25, 1 << 20, 64, 100
	for name, getWeight := range map[string]func(store, phase int) int{
		"equal writes":  func(_, _ int) int { return 1 },
		"uneven writes": func(store, _ int) int { return 1000 / (1 + store) },
		"one hot store": func(store, _ int) int { return max(1, 1000-1000*store) },
		"each in turn":  func(store, phase int) int { return max(0, 1-(store+phase/2)%storeCount) },
	} {
		budget := &memtableBudget{cacheSize: largeCacheSize}
		shares, sizesUntilFlush := make([]*memtableShare, storeCount), make([]int, storeCount)
		for i := range shares {
			shares[i] = budget.addStore()
			sizesUntilFlush[i] = shares[i].drawFlushThresholds()
		}
		for round := range 4 * storeCount * roundsPerPhase {
			totalWeight, unflushedSize := 0, int64(0)
			for i := range shares {
				totalWeight += getWeight(i, round/roundsPerPhase)
			}
			for i, share := range shares {
				size := tickSize + roundSize*getWeight(i, round/roundsPerPhase)/totalWeight
				if size > sizesUntilFlush[i] || share.isTooOld(size) {
					share.setSize(share.chooseSize(storeCount))
					sizesUntilFlush[i] = share.drawFlushThresholds()
				}
				share.recordEffects(size)
				sizesUntilFlush[i] -= size
				unflushedSize += share.appliedSize
			}
			require.LessOrEqual(t, unflushedSize, int64(maxNodeUnflushedSize), "%s, round %d", name, round)
		}
	}
}

func TestMemtablesFollowTheWrites(t *testing.T) {
	t.Parallel()
	const cacheSize, storeCount, equalSize, hotSize = 120 << 20, 5, 4 << 20, 10 << 20
	engine := newEngineWithCache(t, vfs.NewMem(), cacheSize)
	var stores []*Store
	for number := range storeCount {
		stores = append(stores, openStoreIn(t, engine, fmt.Sprint("/", number)))
	}
	writeInTurn := func(written []*Store, sizePerStore int) {
		const keysPerEntry, effectSize = 100, 160
		for entry := range sizePerStore / keysPerEntry / effectSize {
			for _, store := range written {
				applyNext(t, store, func(effects *kv.Batch) {
					for number := range keysPerEntry {
						effects.Set(makeKey(entry*keysPerEntry+number), make([]byte, effectSize-12))
					}
				})
			}
		}
	}
	writeInTurn(stores[:1], hotSize)
	require.EqualValues(t, hotSize, stores[0].memtables.size)
	writeInTurn(stores, 3*hotSize/2)
	for _, store := range stores {
		require.EqualValues(t, equalSize, store.memtables.size)
	}
}
