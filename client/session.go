package client

import (
	"fmt"
	"math"
	"sync"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/fairqueue"
	"github.com/vokara/cellindex/internal/rpc/callpb"
)

type (
	callQueue   = fairqueue.Queue[*call]
	accountFlow = fairqueue.Flow[*call]
)

// session holds all that the client knows about one cell, and all calls to it.
// Sessions share no queue, limit or budget.
type session struct {
	client      *Client
	cell        CellID
	submissions submissionStack

	// mutex guards the fields below. Release it with dispatchAndUnlock.
	mutex sync.Mutex
	// now is the time at which the mutex was acquired.
	now time.Duration

	// calls holds every call of the session. One that is neither queued nor in flight is backing off.
	calls callTable
	// deferred holds the mutations that have left queued while the link was full.
	queued, deferred *callQueue
	inFlight         map[uint64]*call
	// released lists the calls that left the session while the mutex was held.
	released *call

	// lastID numbers the attempts. No ID is reused, so a late reply matches no call.
	lastID uint64
	timer  tickTimer
	// isStalled is true once calls have waited for refreshInterval.
	isStalled bool
	// message is reused to encode outgoing calls.
	message callpb.Call

	// Invariant: the first delivery of every call in flight is to search.leader, except for object reads.
	search   leaderSearch
	progress progress
	owners   ownerSearch
	reads    readRouting
	checks   termChecks
	zone     zoneReplicas
	throttle throttle
	limits   rateLimitCache
	report   resultReport
	// routeLookups holds the routes whose lookup is in progress.
	routeLookups map[alternativeRoute]bool
}

func newSession(client *Client, cell CellID) *session {
	queued := fairqueue.New[*call](maxAccountWindow)
	s := &session{
		client:   client,
		cell:     cell,
		queued:   queued,
		deferred: fairqueue.New[*call](1),
		inFlight: make(map[uint64]*call),
		owners:   ownerSearch{cell: cell, triedRoutes: make(map[alternativeRoute]bool)},
		throttle: throttle{queued: queued, retryBudget: maxRetryBudget, windows: make(map[string]*accountWindow)},
	}
	s.routeLookups = make(map[alternativeRoute]bool)
	s.checks.voterCount = defaultVoterCount
	s.search = leaderSearch{client: client, session: s, cell: cell}
	return s
}

func (s *session) lock() {
	s.mutex.Lock()
	s.now = s.client.now()
}

// dispatchAndUnlock sends the calls that have become ready and releases the mutex. It then
// completes or forwards the released calls, either of which may lock a session.
func (s *session) dispatchAndUnlock() {
	for locked := true; locked; locked = s.submissions.top.Load() != nil && s.mutex.TryLock() {
		s.acceptSubmissionsLocked()
		s.dispatchLocked()
		s.sendDueCheckLocked()
		s.updateSubmissionModeLocked()
		s.scheduleTickLocked()
		released, now := s.released, s.now
		s.released = nil
		s.mutex.Unlock()
		s.client.deliverReleased(released, now)
	}
}

func (c *Client) deliverReleased(next *call, now time.Duration) {
	for next != nil {
		released := next
		next, released.next = released.next, nil
		switch {
		case !released.finished:
			c.getSession(released.cell).submitCall(released, now)
		case released.isAsynchronous && !released.completeResult():
			c.continueInBackground(released)
		default:
			released.callback(released.getResult())
		}
	}
}

func (s *session) enqueueLocked(c *call) {
	c.stateTime, c.hedgeTime = s.now, 0
	s.pushLocked(s.queued, c)
	if s.search.leader == nil && c.mayUseFollower() {
		c.hedgeTime = s.now + minHedgeDelay
		s.scheduleCheckLocked(c)
	}
}

func (s *session) pushLocked(queue *callQueue, c *call) {
	if c.queue = queue; queue == s.queued && s.throttle.keepsTurn(c, s.now) {
		// checkLimitsLocked takes the first call for the one that has waited longest.
		c.queueHandle, c.stateTime = queue.PushFirst(c.account, c), c.startTime
	} else {
		c.queueHandle = queue.Push(c.account, c)
	}
	s.throttle.restoreLimit(c.account, s.now)
}

// dispatchLocked sends queued calls. Without a leader they stay queued, and only
// probes go out, so an outage causes no retry traffic.
func (s *session) dispatchLocked() {
	for s.search.leader != nil && (s.queued.Ready() || s.resumeDeferredLocked()) {
		if !s.queued.Ready() {
			continue // The account of the resumed mutation is at its limit.
		}
		c, flow := s.queued.Pop()
		c.queue = nil
		switch {
		case c.expiryTime <= s.now:
			s.queued.Release(flow)
			s.expireLocked(c)
		case s.throttle.hasQueueTimedOut(c, s.now):
			s.queued.Release(flow)
			s.failLocked(c, errQueueTimeout)
		case s.isLinkFullLocked(c):
			s.queued.Release(flow)
			c.hasWaitedForLink = true
			s.pushLocked(s.deferred, c)
		case s.wouldArriveLateLocked(c):
			s.queued.Release(flow)
			s.failLocked(c, errLinkFull)
		default:
			s.startAttemptLocked(c, flow, s.chooseReplicaLocked(c))
		}
	}
	if s.search.leader == nil && (s.queued.Ready() || s.deferred.Ready()) {
		s.search.probeMembers(s.now, s.progress.getWaitDuration(s.now))
	} else if s.search.leader != nil && s.search.leader.state.Forwarded {
		s.search.refreshMembers(s.now)
	}
}

// withdrawLocked removes c from the queue or from flight. The caller must finish or forward it.
func (s *session) withdrawLocked(c *call) {
	if c.isQueued() {
		c.queue.Remove(c.account, c.queueHandle)
		c.queue = nil
	} else if c.isInFlight() {
		c.recordUnknownOutcome()
		s.endAttemptLocked(c)
	}
}

// releaseLocked makes dispatchAndUnlock complete c if it is finished, and
// otherwise forward it to c.cell.
func (s *session) releaseLocked(c *call) {
	if c.finished && !c.isRouteLookup {
		s.report.addCall(c, s.now, s.client.config.ObserveCall)
		if s.needsRouteLookupLocked(c) {
			s.startRouteLookupLocked(c)
		}
	}
	c.session.Store(nil)
	s.calls.remove(c)
	c.next, s.released = s.released, c
}

func (s *session) succeedLocked(c *call, response *cellindexv1.Response) {
	c.finished, c.response, c.failure = true, response, nil
	s.releaseLocked(c)
}

func (s *session) failLocked(c *call, failure *cellindexv1.Error) {
	c.finished, c.failure = true, c.summarizeFailure(failure)
	s.releaseLocked(c)
}

// expireLocked fails a call that timed out or was canceled.
func (s *session) expireLocked(c *call) {
	message := fmt.Sprintf("no result after %v", (s.now - c.startTime).Round(time.Millisecond))
	switch {
	case s.search.leader == nil && s.search.failure != nil:
		message += ": no leader: " + s.search.failure.Error()
	case s.search.leader == nil:
		message += ": no leader"
	case c.failure != nil:
		message += ": " + c.failure.Message
	}
	reason := cellindexv1.Error_UNAVAILABLE
	expiredInQueue := c.attemptCount == 0 && s.now >= c.expiryTime && s.isServingLocked()
	if expiredInQueue || c.failure.GetReason() == cellindexv1.Error_OVERLOADED {
		reason = cellindexv1.Error_OVERLOADED
	}
	c.expired = true
	s.failLocked(c, cellindexv1.NewError(reason, message))
}

func (s *session) cancelCall(c *call) {
	s.lock()
	defer s.dispatchAndUnlock()
	if c.session.Load() != s {
		return
	}
	s.withdrawLocked(c)
	s.expireLocked(c)
}

func (s *session) close() {
	s.lock()
	defer s.dispatchAndUnlock()
	for _, c := range s.calls.listDue(math.MaxInt64) {
		s.withdrawLocked(c)
		s.failLocked(c, newClosedError())
	}
}
