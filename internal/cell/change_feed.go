package cell

import (
	"container/list"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/storage"
)

const (
	// maxChangeWait is below the time after which a client takes a cell without replies for unavailable.
	// The client repeats the call for the rest of its wait_ms.
	maxChangeWait = 150 * time.Millisecond
	// maxRecentBucketCount takes about 2 MB. A reader that is further behind scans the bucket records.
	maxRecentBucketCount = 16 << 10
	// maxSpanWaiterCount bounds the work of each log entry. A further reader of a span waits for maxChangeWait.
	maxSpanWaiterCount = 64
)

// errNoChanges marks a ReadChanges that waits, and is then evaluated again.
var errNoChanges = cellindexv1.NewError(cellindexv1.Error_UNAVAILABLE, "the reader has caught up")

// ReadChangeCursor returns the cursor that follows exactly the changes in view, for keys inside one partition that
// view owns. It returns nil if the bucket has no feed.
func ReadChangeCursor(view kv.Reader, keys routing.Span) ([]byte, error) {
	state, err := readOwnership(view)
	if err != nil {
		return nil, err
	}
	record := state.FindOwned(keys.Start())
	if record == nil || !record.Span.Covers(keys) {
		return nil, fmt.Errorf("read a change cursor: %v does not own span %v", state.Cell, keys)
	}
	scope, err := readChangeScope(view, keys.First, record)
	if err != nil {
		return nil, err
	}
	return index.GetChangeCursor(view, scope, keys)
}

// readChangeScope requires a record from the ownership of view. With an earlier one, the time of an
// entry after a handoff would cover changes that the next owner has yet to make.
func readChangeScope(view kv.Reader, key routing.Key, record *ownership.Record) (index.Scope, error) {
	viewed, err := readHead(view)
	return index.Scope{
		Key: key, Span: record.Span, Time: viewed.time + record.TimeOffset, SkippedTime: record.SkippedTime,
		HistoryID: uint64(record.HistoryID), ResumeTime: record.ResumeTime,
	}, err
}

var errOwnershipChanging = cellindexv1.NewError(cellindexv1.Error_UNAVAILABLE, "the span is being handed off")

// readChanges answers a ReadChanges, or returns errNoChanges.
func (l *Leader) readChanges(view *storage.View, call *Call, mode readMode) (*cellindexv1.Response, error) {
	state, err := l.cell.readCachedOwnership(view)
	if err != nil {
		return nil, err
	}
	record := state.FindOwned(call.getPosition())
	if record == nil {
		return nil, errOwnershipChanging
	}
	scope, err := readChangeScope(view, call.Key, record)
	if err != nil {
		return nil, err
	}
	scope.RecentBuckets = spanChanges{&l.changes, record.TimeOffset}
	response, err := l.cell.readInMode(view, scope, call, mode)
	request, page := call.Request.GetReadChanges(), response.GetReadChanges()
	// With start_at_end, the second evaluation would start after the awaited change.
	mayWait := call.Request.IsLongPoll() && !request.StartAtEnd && call.changeWaiter == nil
	if mayWait && err == nil && len(page.Changes) == 0 && !page.HasMore && page.Unread == nil {
		call.changeWaiter = &changeWaiter{call: call, viewTime: scope.Time - record.TimeOffset}
		return nil, errNoChanges
	}
	return response, err
}

// changeWaiter is a ReadChanges that has found no change up to the cell time viewTime.
type changeWaiter struct {
	call     *Call
	viewTime time.Duration
	// buckets and timer are set by wait.
	buckets routing.Span
	timer   *time.Timer
	// isRepeated is set once the call has been returned to its owner.
	isRepeated atomic.Bool
}

func (w *changeWaiter) repeatCall() {
	if w.isRepeated.CompareAndSwap(false, true) {
		w.call.Completer.RepeatCall()
	}
}

type waiterSet = map[*changeWaiter]struct{}

// dueWaiters are repeated once the entry with cellTime has been applied.
type dueWaiters struct {
	cellTime time.Duration
	waiters  []*changeWaiter
}

type changedBucket struct {
	key      routing.Key
	cellTime time.Duration
}

// recentChanges knows which buckets a leader has changed last, and which readers wait for them. It is a hint: it
// includes entries that may not commit, and a reader takes every change from its view. It is safe for concurrent use.
type recentChanges struct {
	// knownSince is the cell time after which buckets has every changed bucket.
	knownSince atomic.Int64
	// hasDueWaiters is len(due) > 0.
	hasDueWaiters atomic.Bool

	mutex sync.Mutex
	// buckets has a *changedBucket for each element of elementsByKey, oldest first.
	buckets       list.List
	elementsByKey map[routing.Key]*list.Element
	waitersByKey  map[routing.Key]waiterSet
	spanWaiters   waiterSet
	due           []dueWaiters
}

// recordChangedBuckets precedes the Flush of the evaluator of e.
func (l *Leader) recordChangedBuckets(e *entry) {
	if e.finishedState != e.state {
		e.finishedState = e.state
		l.changes.forgetBefore(e.time)
	}
	if keys, addedSize := e.evaluator.GetChangedBuckets(); len(keys) > 0 {
		l.changes.recordEntry(e.time, keys)
		l.trimmer.recordAddition(int64(addedSize))
	}
}

// publishLoggedTime makes the time of an applied entry visible to reads.
func (l *Leader) publishLoggedTime(cellTime time.Duration) {
	l.loggedTime.Store(int64(cellTime))
	l.changes.repeatDueCalls(cellTime)
}

// forgetBefore follows a change of ownership, which can bring changes that another leader has made.
func (r *recentChanges) forgetBefore(cellTime time.Duration) { r.knownSince.Store(int64(cellTime)) }

// recordEntry precedes the commit of the entry with cellTime. It must not overlap forgetBefore.
func (r *recentChanges) recordEntry(cellTime time.Duration, keys []routing.Key) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.elementsByKey == nil {
		r.elementsByKey = map[routing.Key]*list.Element{}
	}
	var woken []*changeWaiter
	for _, key := range keys {
		r.recordBucketLocked(key, cellTime)
		for waiter := range r.waitersByKey[key] {
			woken = append(woken, waiter)
		}
		delete(r.waitersByKey, key)
		for waiter := range r.spanWaiters {
			if waiter.buckets.TouchesBucket(key) {
				woken = append(woken, waiter)
				delete(r.spanWaiters, waiter)
			}
		}
	}
	if woken != nil {
		r.addDueWaitersLocked(cellTime, woken...)
	}
}

func (r *recentChanges) recordBucketLocked(key routing.Key, cellTime time.Duration) {
	element := r.elementsByKey[key]
	switch {
	case element != nil:
	case r.buckets.Len() < maxRecentBucketCount:
		element = r.buckets.PushBack(&changedBucket{})
	default:
		element = r.buckets.Front()
		evicted := element.Value.(*changedBucket)
		delete(r.elementsByKey, evicted.key)
		r.knownSince.Store(max(r.knownSince.Load(), int64(evicted.cellTime)))
	}
	*element.Value.(*changedBucket) = changedBucket{key, cellTime}
	r.elementsByKey[key] = element
	r.buckets.MoveToBack(element)
}

func (r *recentChanges) addDueWaitersLocked(cellTime time.Duration, waiters ...*changeWaiter) {
	r.due = append(r.due, dueWaiters{cellTime, waiters})
	r.hasDueWaiters.Store(true)
}

// repeatDueCalls follows the publication of appliedTime.
func (r *recentChanges) repeatDueCalls(appliedTime time.Duration) {
	if !r.hasDueWaiters.Load() {
		return
	}
	var woken []*changeWaiter
	r.mutex.Lock()
	r.due = slices.DeleteFunc(r.due, func(due dueWaiters) bool {
		if due.cellTime <= appliedTime {
			woken = append(woken, due.waiters...)
		}
		return due.cellTime <= appliedTime
	})
	r.hasDueWaiters.Store(len(r.due) > 0)
	r.mutex.Unlock()
	for _, waiter := range woken {
		waiter.timer.Stop()
		waiter.repeatCall()
	}
}

// visitChangedLocked visits the buckets of span that have changed after cellTime, newest first.
func (r *recentChanges) visitChangedLocked(span routing.Span, cellTime time.Duration, visit func(*changedBucket)) {
	for element := r.buckets.Back(); element != nil; element = element.Prev() {
		bucket := element.Value.(*changedBucket)
		if bucket.cellTime <= cellTime {
			return
		}
		if span.TouchesBucket(bucket.key) {
			visit(bucket)
		}
	}
}

// waitForChange repeats call after a change to its buckets, or at the end of its wait.
func (l *Leader) waitForChange(call *Call) {
	request, waiter := call.Request.GetReadChanges(), call.changeWaiter
	waiter.buckets = routing.SingleKeySpan(call.Key)
	copy(waiter.buckets.Last[:], request.Span.GetLast())
	call.Completer.SuspendCall()
	l.changes.addWaiter(waiter, min(time.Duration(request.WaitMs)*time.Millisecond, maxChangeWait))
	l.changes.repeatDueCalls(l.getLoggedTime())
}

func (r *recentChanges) addWaiter(waiter *changeWaiter, timeout time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	waiter.timer = time.AfterFunc(timeout, func() {
		r.removeWaiter(waiter)
		waiter.repeatCall()
	})
	if r.spanWaiters == nil {
		r.spanWaiters, r.waitersByKey = waiterSet{}, map[routing.Key]waiterSet{}
	}
	var changeTime time.Duration
	r.visitChangedLocked(waiter.buckets, waiter.viewTime, func(bucket *changedBucket) { changeTime = bucket.cellTime })
	switch key := waiter.buckets.First; {
	case changeTime != 0:
		r.addDueWaitersLocked(changeTime, waiter)
	case key == waiter.buckets.Last:
		if r.waitersByKey[key] == nil {
			r.waitersByKey[key] = waiterSet{}
		}
		r.waitersByKey[key][waiter] = struct{}{}
	case len(r.spanWaiters) < maxSpanWaiterCount:
		r.spanWaiters[waiter] = struct{}{}
	}
}

func (r *recentChanges) removeWaiter(waiter *changeWaiter) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.spanWaiters, waiter)
	key := waiter.buckets.First
	if delete(r.waitersByKey[key], waiter); len(r.waitersByKey[key]) == 0 {
		delete(r.waitersByKey, key)
	}
}

// spanChanges is the index.RecentBuckets of a span with timeOffset.
type spanChanges struct {
	recent     *recentChanges
	timeOffset time.Duration
}

func (s spanChanges) ListChanged(span routing.Span, spanTime time.Duration) (keys []routing.Key, isKnown bool) {
	r, cellTime := s.recent, spanTime-s.timeOffset
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if cellTime < time.Duration(r.knownSince.Load()) {
		return nil, false
	}
	r.visitChangedLocked(span, cellTime, func(bucket *changedBucket) { keys = append(keys, bucket.key) })
	return keys, true
}
