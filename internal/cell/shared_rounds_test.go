package cell_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
)

func TestReadsOfTheSettingsSucceedDuringOverlappingChanges(t *testing.T) {
	runInSplitRegion(t, func(t *testing.T, r *splitRegion) {
		r.failExchanges(func(routing.Position, *peerpb.BucketState) bool {
			time.Sleep(100 * time.Millisecond)
			return false
		})
		var changers sync.WaitGroup
		defer changers.Wait()
		var acknowledgedCount atomic.Int32
		changers.Go(func() {
			for i := range 100 {
				call := r.lower.newKeyedCall(&cellindexv1.PutBucketConfigurationRequest{
					Account: account, Bucket: bucket, Name: "policy", Value: []byte{byte(i)},
				})
				changers.Go(func() {
					r.lower.requireSuccess(call)
					acknowledgedCount.Add(1)
				})
				time.Sleep(30 * time.Millisecond)
			}
		})
		readDocument := func(key string) byte {
			request := &cellindexv1.GetBucketConfigurationRequest{
				Account: account, Bucket: bucket, Name: "policy", Key: key,
			}
			return r.requireSuccess(request).GetGetBucketConfiguration().Value[0]
		}
		time.Sleep(time.Second)
		for range 3 {
			earliest := byte(acknowledgedCount.Load() - 1)
			published := readDocument("")
			require.GreaterOrEqual(t, published, earliest)
			require.GreaterOrEqual(t, readDocument("z"), published)
		}
		require.Less(t, acknowledgedCount.Load(), int32(100), "the reads have overlapped the changes")
	})
}

func TestCallsOnASplitBucketAndTheirExchangesEndWithTheTimeout(t *testing.T) {
	runInSplitRegion(t, func(t *testing.T, r *splitRegion) {
		var exchangeCount atomic.Int32
		r.failExchanges(func(routing.Position, *peerpb.BucketState) bool { return exchangeCount.Add(1) > 0 })
		requireTimeout := func(request cellindexv1.RequestBody, expected cellindexv1.Error_Reason) {
			call := r.lower.newKeyedCall(request)
			call.ExpiryTime = time.Now().Add(time.Second)
			r.lower.requireFailure(call, expected)
			require.WithinRange(t, time.Now(), call.ExpiryTime.Add(-100*time.Millisecond), call.ExpiryTime)
		}
		requireTimeout(newBucketDeletion(), cellindexv1.Error_UNAVAILABLE)
		time.Sleep(time.Millisecond)
		finalCount := exchangeCount.Load()
		time.Sleep(time.Minute)
		require.Equal(t, finalCount, exchangeCount.Load())

		requireTimeout(newVersioningChange(), cellindexv1.Error_OUTCOME_UNKNOWN)
		requireTimeout(newGetBucket(""), cellindexv1.Error_UNAVAILABLE)
		r.interceptExchange.Store(nil)
		time.Sleep(time.Second)
		require.Equal(t, cellindexv1.Bucket_ENABLED,
			r.requireSuccess(newGetBucket("z")).GetGetBucket().Bucket.Versioning)
	})
}

func TestFewCallsOnAWholeBucketWaitForALostPartition(t *testing.T) {
	cases := map[string]struct {
		request       cellindexv1.RequestBody
		expectedCount int32
	}{
		"read":     {newGetBucket(""), 16},
		"change":   {newVersioningChange(), 256},
		"deletion": {newBucketDeletion(), 256},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			runInSplitRegion(t, func(t *testing.T, r *splitRegion) {
				r.failExchanges(func(routing.Position, *peerpb.BucketState) bool { return true })
				r.requireFailure(newVersioningChange(), cellindexv1.Error_OUTCOME_UNKNOWN)
				var callers sync.WaitGroup
				var waitingCount atomic.Int32
				for range 400 {
					call := r.lower.newKeyedCall(c.request.Envelope().CloneVT().Message())
					call.ExpiryTime = time.Now().Add(time.Minute)
					callers.Go(func() {
						waitingCount.Add(1)
						defer waitingCount.Add(-1)
						assert.NotNil(t, r.lower.Do(call).Error)
					})
					time.Sleep(time.Millisecond)
				}
				time.Sleep(time.Second)
				require.Equal(t, c.expectedCount, waitingCount.Load())
				r.requireSuccess(newObjectPut("a"))
				callers.Wait()
			})
		})
	}
}

func TestExchangeCommitsOnlyANewState(t *testing.T) {
	runInSplitRegion(t, func(t *testing.T, r *splitRegion) {
		r.requireSuccess(&cellindexv1.PutBucketConfigurationRequest{
			Account: account, Bucket: bucket, Name: "policy", Value: []byte("value"),
		})
		first, err := r.exchangeBucketState(t.Context(), toPosition(""), nil)
		require.NoError(t, err)
		upper := r.upper.leader.Load()
		entryCount := upper.CountEntries(t.Context())
		for _, sent := range []*peerpb.BucketState{nil, first.State} {
			result, err := r.exchangeBucketState(t.Context(), toPosition("m"), sent)
			require.NoError(t, err)
			require.Equal(t, first.State.Revision, result.State.Revision)
			require.Nil(t, result.State.Configuration)
		}
		require.Equal(t, entryCount+1, upper.CountEntries(t.Context()))
	})
}

func TestConcurrentCallsOnASplitBucketShareTheirExchanges(t *testing.T) {
	const callCount = 200
	requests := map[string]func() cellindexv1.RequestBody{
		"settings": func() cellindexv1.RequestBody { return newVersioningChange() },
		"deletion": func() cellindexv1.RequestBody { return newBucketDeletion() },
	}
	for name, newRequest := range requests {
		t.Run(name, func(t *testing.T) {
			runInSplitRegion(t, func(t *testing.T, r *splitRegion) {
				r.requireSuccess(newObjectPut("z"))
				var calls []cell.Call
				for range callCount {
					calls = append(calls, r.lower.newKeyedCall(newRequest()))
				}
				var exchangeCount atomic.Int32
				r.failExchanges(func(routing.Position, *peerpb.BucketState) bool {
					exchangeCount.Add(1)
					time.Sleep(100 * time.Millisecond)
					return false
				})
				var callers sync.WaitGroup
				for _, call := range calls {
					callers.Go(func() {
						if name == "deletion" {
							r.lower.requireFailure(call, cellindexv1.Error_BUCKET_NOT_EMPTY)
						} else {
							r.lower.requireSuccess(call)
						}
					})
				}
				callers.Wait()
				require.Less(t, exchangeCount.Load(), int32(callCount/10))
			})
		})
	}
}
