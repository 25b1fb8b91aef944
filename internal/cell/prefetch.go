package cell

// This file overlaps the CPU's cache misses of a batch of calls. It affects no result.
// See journal/overlapped-misses.md.

import (
	"sync"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/prefetch"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/replica"
)

// minPrefetchedCallCount calls repay a prefetch, which hashes their keys once more.
const minPrefetchedCallCount = 3

// prefetchGroupAt calls prefetchGroup if calls[position] starts a group that is large enough.
func prefetchGroupAt(calls []*Call, position int, prefetchGroup func([]*Call)) {
	if position%prefetch.GroupSize == 0 && len(calls)-position >= minPrefetchedCallCount {
		prefetchGroup(calls[position:min(position+prefetch.GroupSize, len(calls))])
	}
}

// prefetchObjectsAt is prefetchGroupAt for the objects of reads.
func prefetchObjectsAt(reads []*Call, position int, store kv.Prefetcher) {
	prefetchGroupAt(reads, position, func(group []*Call) { prefetchRows(store, group, (*index.LookupKeys).AddObject) })
}

// PrefetchGroup implements replica.GroupPrefetcher.
func (m *mutation) PrefetchGroup(step replica.CommandStep, group []replica.Command, store kv.Prefetcher) {
	calls := make([]*Call, 0, prefetch.GroupSize)
	for _, command := range group {
		if member, isMutation := command.(*mutation); isMutation {
			calls = append(calls, (*Call)(member))
		}
	}
	switch {
	case len(calls) < minPrefetchedCallCount:
	case step == replica.PrefetchStep:
		prefetchRows(store, calls, (*index.LookupKeys).AddObject)
	case step == replica.EvaluateStep:
		prefetchCalls(calls)
		m.cell.leader.Load().entry.prefetchResults(calls)
		prefetchRows(store, calls, (*index.LookupKeys).AddObjectAndBucket)
	case step == replica.CompleteStep:
		prefetchCalls(calls)
	}
}

var lookupKeysPool = sync.Pool{New: func() any { return new(index.LookupKeys) }}

// prefetchRows prefetches the keys that addKeys selects for each of calls.
func prefetchRows(store kv.Prefetcher, calls []*Call, addKeys index.AddKeysFunc) {
	keys := lookupKeysPool.Get().(*index.LookupKeys)
	defer lookupKeysPool.Put(keys)
	keys.Reset()
	for _, call := range calls {
		addKeys(keys, call.Key, call.Request)
	}
	store.PrefetchKeys(keys.Keys)
}

// prefetchCalls loads calls and their responses, which have left the CPU's caches if the calls have waited.
func prefetchCalls(calls []*Call) {
	var queue prefetch.Queue
	for _, call := range calls {
		prefetch.AddValue(&queue, &call.OwnerMemory)
		prefetch.AddValue(&queue, &call.result.Response)
	}
	queue.Flush()
	for _, call := range calls {
		queue.AddBytes(call.OwnerMemory)
		index.QueueResponse(&queue, call.result.Response)
	}
	queue.Flush()
}

func prefetchDependencies(reads []*Call) {
	var queue prefetch.Queue
	for _, call := range reads {
		prefetch.AddValue(&queue, &call.dependencies)
	}
	queue.Flush()
	for _, call := range reads {
		if len(call.dependencies) > 0 {
			prefetch.AddValue(&queue, &call.dependencies[0])
		}
	}
	queue.Flush()
}

func (e *entry) prefetchResults(mutations []*Call) {
	var queue prefetch.Queue
	for _, call := range mutations {
		e.results.QueueEntries(&queue, call.identity)
	}
	queue.Flush()
}
