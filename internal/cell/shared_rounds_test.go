package cell_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
)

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
