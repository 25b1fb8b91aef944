package admission

import (
	"sync"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/fairqueue"
)

const (
	// A backlog below minRefusedBacklog means that the cell is slow, not that the account is busy.
	minRefusedBacklog = 8

	// maxHeldSize bounds the memory of a cell's queued and active calls, each of
	// which counts as its encoded size plus callOverhead. An account that has
	// queued or suspended calls is refused at maxBacklogSize, which leaves room for the others.
	maxHeldSize    = 48 << 20
	maxBacklogSize = 32 << 20
	callOverhead   = 1 << 10
	// The suspended calls of other accounts do not count against those limits, up to maxIgnoredSize.
	maxIgnoredSize = 2 * maxBacklogSize

	// A call is active from the start of its execution until Release, which
	// includes replication. A call that waits for anything else, such as a move or a long
	// scan, is suspended. It then counts only for its account, so it blocks no other.
	maxActiveCost            = 16384
	maxActiveSize            = 16 << 20
	maxActiveCallsPerAccount = 4096
)

// The errors of refused calls. They are shared so that a refusal allocates nothing.
var (
	errAccountBacklog = cellindexv1.Errorf(cellindexv1.Error_OVERLOADED,
		"the cell is overloaded: earlier calls of this account have been queued for over %v", maxQueueDelay)
	errQueueFull = cellindexv1.Errorf(cellindexv1.Error_OVERLOADED,
		"the cell is overloaded: it holds over %d MiB of calls", maxBacklogSize>>20)
	errExpired        = cellindexv1.NewError(cellindexv1.Error_OVERLOADED, "the call timed out in the cell's queue")
	errNoTimeToCommit = cellindexv1.NewError(cellindexv1.Error_OVERLOADED,
		"the cell is overloaded: the remaining timeout of the call is shorter than a commit")
	errClosed = cellindexv1.NewError(cellindexv1.Error_NOT_LEADER, "the node is stopping")
)

// Ticket describes one call of type C to a Queue.
type Ticket[C any] struct {
	Call    C
	Account string
	// Cost estimates the work in units of one lookup. It is at least 1.
	Cost int
	// Size is the encoded size of the request in bytes.
	Size int
	// IsWrite is true for a mutation.
	IsWrite bool
	// A call that has not started by ExpiryTime is refused.
	ArrivalTime, ExpiryTime time.Time

	// position is the length of the account's queue just after the call entered it.
	position int
	// flow is nil until the call first leaves the queue.
	flow *fairqueue.Flow[*Ticket[C]]
	// isSuspended is true from Suspend until Release or Requeue.
	isSuspended bool
	write       writeState
}

// describeBacklog returns what t finds in the queue of its account, which begins with oldest.
func (t *Ticket[C]) describeBacklog(oldest *Ticket[C]) backlog {
	return backlog{t.ArrivalTime.Sub(oldest.ArrivalTime), float64(t.position) / float64(oldest.position)}
}

// Executor runs the calls of one cell.
type Executor[C any] interface {
	// Execute starts a batch of calls. It may block on the cell's disk, and must
	// not retain the slice. Each call's ticket must later be passed to Release or Requeue.
	Execute(calls []C)
	// Refuse answers a call that leaves the queue without an execution. It must not block or modify reason.
	Refuse(call C, reason *cellindexv1.Error)
}

// Stats describes one Queue.
type Stats struct {
	// Batches counts those that run or wait in the loop.
	QueuedCalls, Batches int
	// These count since the creation of the queue.
	ExecutedCalls, RefusedCalls uint64
}

// Queue admits the calls to one cell.
type Queue[C any] struct {
	controller *Controller
	executor   Executor[C]
	batchTask  func()

	// mutex guards the fields below. Release it with dispatchAndUnlock.
	mutex sync.Mutex
	// Reads and writes wait separately, so that reads pass the writes that wait for the gate.
	reads, writes *fairqueue.Queue[*Ticket[C]]
	gate          writeGate
	// wasWriteLast makes reads and writes take turns.
	wasWriteLast                     bool
	heldSize, activeSize, activeCost int
	// suspendedSizes has the part of heldSize that is suspended, by account. suspendedSize is its sum.
	suspendedSizes map[string]int
	suspendedSize  int
	// refusals are delivered by dispatchAndUnlock.
	refusals    []refusal[C]
	closed      bool
	stats       Stats
	delayLimits delayLimits

	// unitDuration is the moving average of the execution time per unit of cost.
	unitDuration time.Duration
	// urgency enlarges the next batch.
	urgency float64
	// isBatchPosted is true while batchTask waits in the loop.
	isBatchPosted bool
	spareBatch    []C
}

type refusal[C any] struct {
	call   C
	reason *cellindexv1.Error
}

// NewQueue returns an empty queue that lasts as long as controller.
func NewQueue[C any](controller *Controller, executor Executor[C]) *Queue[C] {
	q := &Queue[C]{
		controller: controller,
		executor:   executor,
		reads:      fairqueue.New[*Ticket[C]](maxActiveCallsPerAccount),
		writes:     fairqueue.New[*Ticket[C]](maxActiveCallsPerAccount),

		suspendedSizes: map[string]int{},
	}
	q.batchTask = q.runBatch
	return q
}

// Enqueue queues calls, or refuses them. It does not block.
func (q *Queue[C]) Enqueue(tickets []*Ticket[C]) {
	q.mutex.Lock()
	defer q.dispatchAndUnlock()
	q.admitLocked(tickets)
}

// RecordEvaluation reports that an executed write has left the leader's queue of proposals. It does not block.
func (q *Queue[C]) RecordEvaluation(ticket *Ticket[C]) {
	q.mutex.Lock()
	defer q.dispatchAndUnlock()
	q.gate.recordEvaluation(&ticket.write)
}

// Release ends an executed call. It does not block.
func (q *Queue[C]) Release(ticket *Ticket[C]) {
	q.mutex.Lock()
	defer q.dispatchAndUnlock()
	q.deactivateLocked(ticket)
	q.removeLocked(ticket)
}

// Requeue makes an executed call the next of its account, or refuses it. It does not block.
func (q *Queue[C]) Requeue(ticket *Ticket[C]) {
	q.mutex.Lock()
	defer q.dispatchAndUnlock()
	q.deactivateLocked(ticket)
	if q.closed {
		q.removeLocked(ticket)
		q.refuseLocked(ticket, errClosed)
		return
	}
	q.selectQueue(ticket).Return(ticket.flow, ticket)
}

// Suspend stops counting an executed call toward the active cost and size of the cell. It does not block.
func (q *Queue[C]) Suspend(ticket *Ticket[C]) {
	q.mutex.Lock()
	defer q.dispatchAndUnlock()
	q.deactivateLocked(ticket)
	ticket.isSuspended = true
	q.addSuspendedSizeLocked(ticket.Account, ticket.Size+callOverhead)
}

func (q *Queue[C]) addSuspendedSizeLocked(account string, size int) {
	q.suspendedSize += size
	if q.suspendedSizes[account] += size; q.suspendedSizes[account] == 0 {
		delete(q.suspendedSizes, account)
	}
}

// deactivateLocked takes a call that is active or suspended.
func (q *Queue[C]) deactivateLocked(ticket *Ticket[C]) {
	if !ticket.isSuspended {
		q.activeCost -= ticket.Cost
		q.activeSize -= ticket.Size
		q.gate.endWrite(&ticket.write)
		return
	}
	ticket.isSuspended = false
	q.addSuspendedSizeLocked(ticket.Account, -ticket.Size-callOverhead)
}

// Stats returns the current state and counts.
func (q *Queue[C]) Stats() Stats {
	q.mutex.Lock()
	defer q.dispatchAndUnlock()
	q.stats.QueuedCalls = q.reads.Len() + q.writes.Len()
	return q.stats
}

// GetDelay returns the age of the oldest call that waits for its first execution, or 0. It
// ignores a requeued call, whose age includes a wait for the leader, and writes that wait for
// earlier ones to commit. It does not block.
func (q *Queue[C]) GetDelay(now time.Time) (delay time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	findDelay := func(waiting *fairqueue.Queue[*Ticket[C]]) {
		for ticket := range waiting.ListFirstMatches(func(t *Ticket[C]) bool { return t.flow == nil }) {
			delay = max(delay, now.Sub(ticket.ArrivalTime))
		}
	}
	findDelay(q.reads)
	if q.gate.isOpen() {
		findDelay(q.writes)
	}
	return delay
}

// Close refuses all queued and future calls.
func (q *Queue[C]) Close() {
	q.mutex.Lock()
	defer q.dispatchAndUnlock()
	q.closed = true
	refuseCall := func(ticket *Ticket[C]) bool {
		q.refuseLocked(ticket, errClosed)
		return true
	}
	q.reads.RemoveFunc(refuseCall)
	q.writes.RemoveFunc(refuseCall)
}

// dispatchAndUnlock ensures that calls which can run have a batch, releases the
// mutex and delivers refusals.
func (q *Queue[C]) dispatchAndUnlock() {
	q.postBatchLocked()
	refusals := q.refusals
	q.refusals = nil
	q.mutex.Unlock()
	for _, refused := range refusals {
		q.executor.Refuse(refused.call, refused.reason)
	}
}

func (q *Queue[C]) selectQueue(ticket *Ticket[C]) *fairqueue.Queue[*Ticket[C]] {
	if ticket.IsWrite {
		return q.writes
	}
	return q.reads
}

// getStartDeadlineLocked returns the last time at which ticket can leave the queue and still succeed.
func (q *Queue[C]) getStartDeadlineLocked(ticket *Ticket[C], now time.Time) time.Time {
	if ticket.IsWrite {
		return ticket.ExpiryTime.Add(-q.gate.estimateCommitDelay(now))
	}
	return ticket.ExpiryTime
}

func (q *Queue[C]) hasQueuedCallsLocked(account string) bool {
	_, readCount := q.reads.Peek(account)
	_, writeCount := q.writes.Peek(account)
	return readCount+writeCount > 0
}

func (q *Queue[C]) admitLocked(tickets []*Ticket[C]) {
	for _, ticket := range tickets {
		oldest, queuedCount := q.selectQueue(ticket).Peek(ticket.Account)
		ticket.position = queuedCount + 1
		ownSuspendedSize := q.suspendedSizes[ticket.Account]
		countedSize := q.heldSize - min(q.suspendedSize-ownSuspendedSize, maxIgnoredSize)
		switch {
		case q.closed:
			q.refuseLocked(ticket, errClosed)
		case queuedCount >= minRefusedBacklog &&
			!q.delayLimits.admitCall(ticket.Account, ticket.describeBacklog(oldest),
				ticket.ArrivalTime, q.getStartDeadlineLocked(ticket, ticket.ArrivalTime)):
			q.controller.budget.RecordRefusal()
			q.refuseLocked(ticket, errAccountBacklog)
		case countedSize >= maxHeldSize,
			countedSize >= maxBacklogSize && (ownSuspendedSize > 0 || q.hasQueuedCallsLocked(ticket.Account)):
			q.delayLimits.shared.recordOverload(ticket.ArrivalTime)
			q.controller.budget.RecordRefusal()
			q.refuseLocked(ticket, errQueueFull)
		default:
			q.heldSize += ticket.Size + callOverhead
			q.selectQueue(ticket).Push(ticket.Account, ticket)
		}
	}
}

func (q *Queue[C]) refuseLocked(ticket *Ticket[C], reason *cellindexv1.Error) {
	q.stats.RefusedCalls++
	q.refusals = append(q.refusals, refusal[C]{ticket.Call, reason})
}

func (q *Queue[C]) removeLocked(ticket *Ticket[C]) {
	q.heldSize -= ticket.Size + callOverhead
	q.selectQueue(ticket).Release(ticket.flow)
}

func (q *Queue[C]) canRunLocked() bool {
	return (q.reads.Ready() || q.canWriteLocked()) && q.activeCost < maxActiveCost && q.activeSize < maxActiveSize
}

func (q *Queue[C]) canWriteLocked() bool { return q.writes.Ready() && q.gate.isOpen() }

// selectNextQueueLocked and popTicketLocked require canRunLocked.
func (q *Queue[C]) selectNextQueueLocked() *fairqueue.Queue[*Ticket[C]] {
	if q.canWriteLocked() && (!q.wasWriteLast || !q.reads.Ready()) {
		return q.writes
	}
	return q.reads
}

func (q *Queue[C]) popTicketLocked() *Ticket[C] {
	ticket, flow := q.selectNextQueueLocked().Pop()
	ticket.flow, q.wasWriteLast = flow, ticket.IsWrite
	return ticket
}

// isFloodingLocked reports whether the account of ticket has a backlog that is nearly all of its queue.
func (q *Queue[C]) isFloodingLocked(ticket *Ticket[C]) bool {
	waiting := q.selectQueue(ticket)
	_, queuedCount := waiting.Peek(ticket.Account)
	return queuedCount >= minRefusedBacklog && 10*queuedCount >= 9*waiting.Len()
}

// takeBatchLocked makes calls active until their cost reaches costLimit. It
// appends them to batch, and refuses the expired calls that it meets. queueDelay is the longest wait in the batch.
func (q *Queue[C]) takeBatchLocked(
	batch []C, costLimit int, now time.Time,
) (_ []C, cost int, queueDelay time.Duration) {
	isSeparated, hasFloodingCalls := q.unitDuration >= minSeparatedUnitDuration, false
	for cost < costLimit && q.canRunLocked() {
		if isSeparated && len(batch) > 0 &&
			q.isFloodingLocked(q.selectNextQueueLocked().PeekNext()) != hasFloodingCalls {
			break
		}
		ticket := q.popTicketLocked()
		if now.After(q.getStartDeadlineLocked(ticket, now)) {
			reason := errNoTimeToCommit
			if now.After(ticket.ExpiryTime) {
				reason = errExpired
			}
			q.removeLocked(ticket)
			q.refuseLocked(ticket, reason)
			continue
		}
		if ticket.IsWrite {
			q.gate.startWrite(&ticket.write, ticket.Cost, now)
		}
		ticket.flow.SkipTurns(ticket.Cost - 1)
		q.activeCost += ticket.Cost
		q.activeSize += ticket.Size
		cost += ticket.Cost
		queueDelay = max(queueDelay, now.Sub(ticket.ArrivalTime))
		batch, hasFloodingCalls = append(batch, ticket.Call), isSeparated && q.isFloodingLocked(ticket)
	}
	return batch, cost, queueDelay
}
