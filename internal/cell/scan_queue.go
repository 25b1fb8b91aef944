package cell

import (
	"sync"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/fairqueue"
)

const (
	// foregroundScanLimit is the number of stored keys, deleted ones included, that a
	// read may step over while other calls wait for it. A full page needs up to half
	// of that. A call that reaches it starts again in the scanQueue.
	foregroundScanLimit = 4096

	maxScanWorkerCount = 2
	// These limits bound the wait and the memory of queued calls.
	maxQueuedScansPerAccount = 32
	maxQueuedScanCount       = 96
)

var errScanQueueFull = cellindexv1.NewError(cellindexv1.Error_OVERLOADED,
	"the call needs a long scan, and too many such calls are queued in the cell")

var errScanExpired = cellindexv1.NewError(cellindexv1.Error_OVERLOADED,
	"the call needs a long scan, and its timeout has ended first")

// scanQueue runs the long scans of a replica on goroutines that no other call waits
// for. Accounts take turns, with one scan each at a time. It is safe for concurrent use.
type scanQueue struct {
	mutex       sync.Mutex
	waiting     *fairqueue.Queue[*func()]
	workerCount int
}

func newScanQueue() *scanQueue { return &scanQueue{waiting: fairqueue.New[*func()](1)} }

// tryEnqueue returns false if the queue is full. It does not block.
func (q *scanQueue) tryEnqueue(account string, scan func()) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	_, queuedCount := q.waiting.Peek(account)
	if queuedCount >= maxQueuedScansPerAccount || (queuedCount > 0 && q.waiting.Len() >= maxQueuedScanCount) {
		return false
	}
	q.waiting.Push(account, &scan)
	if q.workerCount < maxScanWorkerCount && q.waiting.Ready() {
		q.workerCount++
		go q.runScans()
	}
	return true
}

func (q *scanQueue) hasWaitingScan(account string) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	_, queuedCount := q.waiting.Peek(account)
	return queuedCount > 0
}

func (q *scanQueue) runScans() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for q.waiting.Ready() {
		scan, flow := q.waiting.Pop()
		q.mutex.Unlock()
		(*scan)()
		q.mutex.Lock()
		q.waiting.Release(flow)
	}
	q.workerCount--
}

// getScanFlow returns the account of request. Each method that spans accounts takes turns of its own.
func getScanFlow(request *cellindexv1.Request) string {
	if account := request.Account(); account != "" {
		return account
	}
	return "\x00" + request.Method()
}

func (call *Call) hasExpired() bool {
	return !call.ExpiryTime.IsZero() && time.Until(call.ExpiryTime) < 0
}

func (call *Call) checkScanExpiry() error {
	if call.hasExpired() {
		return errScanExpired
	}
	return nil
}

// continueInBackground queues scan, which may use the store and must complete call.
// It fails call instead if the queue is full, the call's timeout ends first, or the replica stops.
func (c *Cell) continueInBackground(call *Call, scan func()) {
	flow := getScanFlow(call.Request)
	call.Completer.SuspendCall()
	isQueued := c.scans.tryEnqueue(flow, func() {
		// The last mutation of an account continues, so that its retry finds a result; see mutation.isExpired.
		if call.hasExpired() && (call.lookahead == nil || c.scans.hasWaitingScan(flow)) {
			call.fail(errScanExpired)
			return
		}
		if !c.storeUsers.TryRLock() {
			c.failAsFollower([]*Call{call})
			return
		}
		defer c.storeUsers.RUnlock()
		scan()
	})
	if !isQueued {
		call.fail(errScanQueueFull)
	}
}
