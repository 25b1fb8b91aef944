package bench

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/bench/workload"
)

const mapCheckInterval = 100 * time.Millisecond

// attributor finds the cell for which a call counts. It is safe for concurrent use.
type attributor struct {
	target       Target
	buckets      []workload.Bucket
	watchedCells []routing.CellID
	// routingMap and routingKeys, which has one element per bucket, are nil unless target is a MappedTarget.
	routingMap  atomic.Pointer[routing.Map]
	routingKeys []routing.Key
}

func newAttributor(target Target, config *RunConfig) *attributor {
	a := &attributor{target: target, buckets: config.Dataset.Buckets, watchedCells: config.WatchedCells}
	if mapped, isMapped := target.(MappedTarget); isMapped {
		a.routingMap.Store(routing.MustParseMap(mapped.Map()))
		hasher := a.routingMap.Load().Hasher()
		a.routingKeys = make([]routing.Key, len(a.buckets))
		for i, bucket := range a.buckets {
			a.routingKeys[i] = hasher.Key(bucket.Account, bucket.Name)
		}
	}
	return a
}

// followMap adopts the target's splits, merges and moves until ctx ends.
func (a *attributor) followMap(ctx context.Context) {
	mapped, isMapped := a.target.(MappedTarget)
	for isMapped && concurrent.Sleep(ctx, mapCheckInterval) {
		if newest := mapped.Map(); routing.ParseVersion(newest.Version) != a.routingMap.Load().Version() {
			a.routingMap.Store(routing.MustParseMap(newest))
		}
	}
}

// listCells returns the cell of each partition of a bucket.
func (a *attributor) listCells(bucketIndex int) (cells []routing.CellID) {
	routingMap, bucket := a.routingMap.Load(), &a.buckets[bucketIndex]
	if routingMap == nil {
		return []routing.CellID{a.target.Locate(bucket.Account, bucket.Name)}
	}
	for _, route := range routingMap.ListPartitions(a.routingKeys[bucketIndex]) {
		cells = append(cells, route.Cell)
	}
	return cells
}

// findCell returns the owner of the key of call. A listing counts for the first
// watched cell in its range, and without one for the cell in which it starts.
func (a *attributor) findCell(call workload.Call) routing.CellID {
	routingMap, bucket := a.routingMap.Load(), &a.buckets[call.BucketIndex]
	if routingMap == nil {
		return a.target.Locate(bucket.Account, bucket.Name)
	}
	key, isPrefix := getKeyOrPrefix(call.Request)
	first := routingMap.Lookup(routing.Position{Key: a.routingKeys[call.BucketIndex], ObjectKey: key})
	for route := first; isPrefix; route = routingMap.Lookup(route.Span.End()) {
		if slices.Contains(a.watchedCells, route.Cell) {
			return route.Cell
		}
		// A span that ends inside a bucket has no other bucket.
		if route.Span.EndKey == "" || !strings.HasPrefix(route.Span.EndKey, key) {
			break
		}
	}
	return first.Cell
}

// getKeyOrPrefix accepts the nil request of an unsent call. The start_after of a workload's
// listing is a prefix of a preloaded key, so the page comes from a partition with that prefix.
func getKeyOrPrefix(request *cellindexv1.Request) (key string, isPrefix bool) {
	if listing := request.GetListObjects(); listing != nil {
		return max(listing.Prefix, listing.StartAfter), true
	}
	return request.RoutedKey(), false
}
