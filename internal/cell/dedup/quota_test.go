package dedup

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv/kvtest"
	"github.com/vokara/cellindex/internal/base/routing"
)

func TestBusyAccountIsRefusedBeforeAnyOther(t *testing.T) {
	const capacity, window = 100, 10 * time.Minute
	busy, lowRate := routing.Key{1}, routing.Key{2}
	store := kvtest.NewStore()
	results := mustLoad(t, store, 0)
	results.quota.capacity = capacity
	results.BeginEntry(1, 0)
	for number := 0; results.CheckCapacity(busy) == nil; number++ {
		require.NoError(t, results.Add(newIdentity(busy, number), newResult(number), Retention{ExpiryTime: window}))
		busy = busy.Next() // Another bucket of the account.
	}
	results.Flush(store)
	require.Equal(t, capacity/2, results.Count())

	afterFailover := mustLoad(t, store, window)
	afterFailover.quota.capacity = capacity
	require.ErrorIs(t, afterFailover.CheckCapacity(busy), cellindexv1.Error_OVERLOADED)
	require.Nil(t, afterFailover.CheckCapacity(lowRate))
	afterFailover.BeginEntry(2, window+window/lifetimeToMarginRatio+slotDuration)
	require.Nil(t, afterFailover.CheckCapacity(busy))
	require.Empty(t, afterFailover.quota.shardCounts)
}

func TestRoundTripsOfASpanCountEachResultOnce(t *testing.T) {
	const resultCount = 200
	store := kvtest.NewStore()
	results := mustLoad(t, store, 0)
	addResults(t, results, store, resultCount, time.Minute)
	pages := store.Pairs()
	for trip := range 3 {
		results.BeginEntry(uint64(resultCount+trip), 0)
		for _, page := range pages {
			// The span's time has stood still in the other cell.
			importer := newImporter(results, store, -time.Duration(trip)*time.Second)
			require.NoError(t, importer.ImportPage(page.Key, page.Value))
		}
		results.Flush(store)
		require.Equal(t, resultCount, results.Count())
		require.Equal(t, resultCount, mustLoad(t, store, 0).Count())
	}
	results.BeginEntry(2*resultCount, 2*time.Minute)
	require.Zero(t, results.Count())
	require.Empty(t, results.quota.shardCounts)
}

func TestImportBeyondTheCapacityLeavesRoomForOtherAccounts(t *testing.T) {
	const capacity = 1000
	source := kvtest.NewStore()
	addResults(t, mustLoad(t, source, 0), source, 2*capacity, time.Minute)
	results := mustLoad(t, kvtest.NewStore(), 0)
	results.quota.capacity = capacity
	for pages := source.Pairs(); results.CanImport(); pages = pages[1:] {
		require.NoError(t, newImporter(results, nil, 0).ImportPage(pages[0].Key, pages[0].Value))
	}
	require.Greater(t, results.Count(), capacity)
	require.ErrorIs(t, results.CheckCapacity(routing.Key{1}), cellindexv1.Error_OVERLOADED)
	require.Nil(t, results.CheckCapacity(routing.Key{2}))
}

func TestQuotaBoundsTheBytesOfLargeResults(t *testing.T) {
	const capacity = 1000
	results := mustLoad(t, kvtest.NewStore(), 0)
	results.quota.capacity = capacity
	large := Result{Rejection: cellindexv1.NewError(cellindexv1.Error_INVALID_PART, strings.Repeat("x", 10_000))}
	for number := 0; results.CheckCapacity(routing.Key{}) == nil; number++ {
		require.NoError(t, results.Add(newIdentity(routing.Key{}, number), large, Retention{ExpiryTime: time.Minute}))
	}
	require.Less(t, results.DeferredSize(), capacity*weightUnitSize)
}
