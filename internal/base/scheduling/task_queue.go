package scheduling

import (
	"slices"
	"time"
)

// maxDeferralDuration is how long later tasks may overtake a deferred one. A share of the loop's time would
// starve the applies of a saturated node instead; see journal/deferred-tasks.md.
const maxDeferralDuration = 3 * time.Millisecond

// fifo is a first-in, first-out queue.
type fifo[Item any] struct {
	// items[nextIndex:] have not been taken.
	items     []Item
	nextIndex int
}

func (f *fifo[Item]) countItems() int { return len(f.items) - f.nextIndex }

func (f *fifo[Item]) addItems(items ...Item) { f.items = append(f.items, items...) }

func (f *fifo[Item]) peekItem() Item { return f.items[f.nextIndex] }

func (f *fifo[Item]) takeItem() Item {
	item := f.peekItem()
	f.nextIndex++
	if 2*f.nextIndex >= len(f.items) {
		f.items, f.nextIndex = slices.Delete(f.items, 0, f.nextIndex), 0
	}
	return item
}

type deferredTask struct {
	run      func()
	postTime time.Duration
}

// taskQueue holds the tasks of a Loop. A deferred task joins the ordinary
// ones once there are none, or at the latest after maxDeferralDuration.
type taskQueue struct {
	ordinary fifo[func()]
	deferred fifo[deferredTask]
}

func (q *taskQueue) hasTasks() bool { return q.ordinary.countItems()+q.deferred.countItems() > 0 }

// takeTask requires hasTasks.
func (q *taskQueue) takeTask(now time.Duration) func() {
	for q.deferred.countItems() > 0 &&
		(q.ordinary.countItems() == 0 || now-q.deferred.peekItem().postTime >= maxDeferralDuration) {
		q.ordinary.addItems(q.deferred.takeItem().run)
	}
	return q.ordinary.takeItem()
}
