// Package fairqueue provides a queue that serves its flows in round-robin order
// and limits the concurrency of each. A flow that submits more than its share
// lengthens only its own wait. A Queue is not safe for concurrent use.
package fairqueue

import (
	"cmp"
	"iter"
	"slices"
)

// maxRecycledCapacity bounds the memory that the recycled flow retains.
const maxRecycledCapacity = 1024

// Handle identifies an item within its flow for as long as it waits.
type Handle int64

type entry[T comparable] struct {
	item      T
	handle    Handle
	isRemoved bool
}

// Flow is the FIFO queue of one key. It exists while it has waiting or active
// items; an item is active from Pop until Release.
type Flow[T comparable] struct {
	key string
	// items[head:] are sorted by handle. They are waiting, except for removedCount of them, which exclude the first.
	items        []entry[T]
	head         int
	removedCount int
	activeCount  int
	limit        int
	skippedTurns int
	// next and previous link the ring of ready flows, and are nil outside it.
	next, previous *Flow[T]
}

// Len returns the number of waiting items.
func (f *Flow[T]) Len() int { return len(f.items) - f.head - f.removedCount }

// ActiveCount returns the number of active items.
func (f *Flow[T]) ActiveCount() int { return f.activeCount }

// SkipTurns makes Pop pass over the flow count times in favor of other ready
// flows. It charges the flow for an item that costs more than one turn.
func (f *Flow[T]) SkipTurns(count int) { f.skippedTurns = count }

// removeEntry returns the item at index. It takes amortized constant time.
func (f *Flow[T]) removeEntry(index int) T {
	item := f.items[index].item
	f.items[index] = entry[T]{handle: f.items[index].handle, isRemoved: true}
	f.removedCount++
	for f.head < len(f.items) && f.items[f.head].isRemoved {
		f.head++
		f.removedCount--
	}
	if f.head+f.removedCount > f.Len() {
		f.deleteEntries(func(T) bool { return false })
	}
	return item
}

// deleteEntries compacts items to the waiting ones for which remove returns false.
func (f *Flow[T]) deleteEntries(remove func(T) bool) {
	f.items = slices.DeleteFunc(f.items, func(e entry[T]) bool { return e.isRemoved || remove(e.item) })
	f.head, f.removedCount = 0, 0
}

// Queue holds items of type T in flows identified by keys.
type Queue[T comparable] struct {
	initialLimit int
	flows        map[string]*Flow[T]
	// ready is the flow that Pop serves next.
	//
	// Invariant: its ring holds exactly the flows with Len() > 0 and
	// activeCount < limit. update restores it after each change to a flow.
	ready        *Flow[T]
	waitingCount int
	lastHandle   Handle
	// recycled saves an allocation per item when flows are short-lived.
	recycled *Flow[T]
}

// New returns an empty queue whose flows start with the given limit.
func New[T comparable](flowLimit int) *Queue[T] {
	return &Queue[T]{initialLimit: flowLimit, flows: make(map[string]*Flow[T])}
}

// Len returns the number of waiting items in all flows.
func (q *Queue[T]) Len() int { return q.waitingCount }

// Ready reports whether Pop would return an item.
func (q *Queue[T]) Ready() bool { return q.ready != nil }

// Push appends item to the flow of key.
func (q *Queue[T]) Push(key string, item T) Handle {
	flow := q.ensureFlow(key)
	q.lastHandle++
	flow.items = append(flow.items, entry[T]{item: item, handle: q.lastHandle})
	q.waitingCount++
	q.updateFlow(flow)
	return q.lastHandle
}

// PushFirst makes item the first that waits in the flow of key.
func (q *Queue[T]) PushFirst(key string, item T) Handle {
	flow := q.ensureFlow(key)
	flow.activeCount++
	return q.Return(flow, item)
}

func (q *Queue[T]) ensureFlow(key string) *Flow[T] {
	flow := q.flows[key]
	if flow == nil {
		flow, q.recycled = q.recycled, nil
		if flow == nil {
			flow = &Flow[T]{}
		}
		flow.key, flow.limit, flow.skippedTurns = key, q.initialLimit, 0
		q.flows[key] = flow
	}
	return flow
}

// Return makes an active item of flow the first that waits in it.
func (q *Queue[T]) Return(flow *Flow[T], item T) Handle {
	handle := q.lastHandle
	if flow.Len() > 0 {
		handle = flow.items[flow.head].handle - 1
	}
	if flow.head == 0 {
		// The gap amortizes the copy, and is too small for removeEntry to close it.
		flow.head = 1 + flow.Len()/2
		flow.items = slices.Insert(flow.items, 0, slices.Repeat([]entry[T]{{isRemoved: true}}, flow.head)...)
	}
	flow.head--
	flow.items[flow.head] = entry[T]{item: item, handle: handle}
	q.waitingCount++
	q.Release(flow)
	return handle
}

// Peek returns the number of waiting items of the flow of key, and the first of them.
func (q *Queue[T]) Peek(key string) (oldest T, waitingCount int) {
	if q.waitingCount == 0 {
		return oldest, 0
	}
	flow := q.flows[key]
	if flow == nil || flow.Len() == 0 {
		return oldest, 0
	}
	return flow.items[flow.head].item, flow.Len()
}

// ListFirstMatches yields, for each flow, the first waiting item for which matches returns true.
func (q *Queue[T]) ListFirstMatches(matches func(T) bool) iter.Seq[T] {
	isMatch := func(e entry[T]) bool { return !e.isRemoved && matches(e.item) }
	return func(yield func(T) bool) {
		for _, flow := range q.flows {
			waiting := flow.items[flow.head:]
			if index := slices.IndexFunc(waiting, isMatch); index >= 0 && !yield(waiting[index].item) {
				return
			}
		}
	}
}

// PeekNext returns the first item of the next ready flow, without regard to SkipTurns. Ready must be true.
func (q *Queue[T]) PeekNext() T { return q.ready.items[q.ready.head].item }

// Pop makes the first item of the next ready flow active. Ready must be true.
// The caller must pass the flow to Release when the item is complete.
func (q *Queue[T]) Pop() (T, *Flow[T]) {
	flow := q.ready
	for ; flow.skippedTurns > 0 && flow.next != flow; flow = flow.next {
		flow.skippedTurns--
	}
	flow.skippedTurns = 0
	item := flow.removeEntry(flow.head)
	flow.activeCount++
	q.waitingCount--
	q.ready = flow.next
	q.updateFlow(flow)
	return item, flow
}

// Release ends one active item of flow.
func (q *Queue[T]) Release(flow *Flow[T]) {
	flow.activeCount--
	q.updateFlow(flow)
}

// SetLimit changes the limit of the flow of key for as long as that flow exists.
func (q *Queue[T]) SetLimit(key string, limit int) {
	if flow := q.flows[key]; flow != nil {
		flow.limit = limit
		q.updateFlow(flow)
	}
}

// Remove removes the item of handle, which must be waiting in the flow of key. It takes logarithmic time.
func (q *Queue[T]) Remove(key string, handle Handle) {
	flow := q.flows[key]
	index, _ := slices.BinarySearchFunc(flow.items[flow.head:], handle, func(e entry[T], handle Handle) int {
		return cmp.Compare(e.handle, handle)
	})
	flow.removeEntry(flow.head + index)
	q.waitingCount--
	q.updateFlow(flow)
}

// RemoveFunc removes the waiting items for which remove returns true. It visits
// the items of each flow in order. remove must not modify the queue.
func (q *Queue[T]) RemoveFunc(remove func(T) bool) {
	for _, flow := range q.flows {
		previousCount := flow.Len()
		flow.deleteEntries(remove)
		q.waitingCount -= previousCount - flow.Len()
		q.updateFlow(flow)
	}
}

func (q *Queue[T]) updateFlow(flow *Flow[T]) {
	isReady := flow.Len() > 0 && flow.activeCount < flow.limit
	if isLinked := flow.next != nil; isReady && !isLinked {
		q.linkFlow(flow)
	} else if !isReady && isLinked {
		q.unlinkFlow(flow)
	}
	if flow.Len() == 0 && flow.activeCount == 0 {
		delete(q.flows, flow.key)
		if cap(flow.items) <= maxRecycledCapacity {
			q.recycled = flow
		}
	}
}

// linkFlow makes flow the last of the ring.
func (q *Queue[T]) linkFlow(flow *Flow[T]) {
	if q.ready == nil {
		flow.next, flow.previous, q.ready = flow, flow, flow
		return
	}
	flow.next, flow.previous = q.ready, q.ready.previous
	flow.previous.next, flow.next.previous = flow, flow
}

func (q *Queue[T]) unlinkFlow(flow *Flow[T]) {
	if flow.next == flow {
		q.ready = nil
	} else if q.ready == flow {
		q.ready = flow.next
	}
	flow.previous.next, flow.next.previous = flow.next, flow.previous
	flow.next, flow.previous = nil, nil
}
