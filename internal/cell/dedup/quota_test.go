package dedup

import (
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
		require.NoError(t, results.Add(newIdentity(busy, number), newResult(number), window))
		busy = busy.Next() // Another bucket of the account.
	}
	results.Flush(store)
	require.Equal(t, capacity/2, results.Count())

	afterFailover := mustLoad(t, store, window)
	afterFailover.quota.capacity = capacity
	require.ErrorIs(t, afterFailover.CheckCapacity(busy), cellindexv1.Error_OVERLOADED)
	require.Nil(t, afterFailover.CheckCapacity(lowRate))
	afterFailover.BeginEntry(2, window+slotDuration)
	require.Nil(t, afterFailover.CheckCapacity(busy))
	require.Empty(t, afterFailover.quota.shardCounts)
}
