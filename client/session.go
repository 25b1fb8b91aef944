package client

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/callpb"
	"github.com/vokara/cellindex/internal/fairqueue"
	"github.com/vokara/cellindex/internal/transport"
)

type accountFlow = fairqueue.Flow[*call]

// session holds all that the client knows about one cell, and all calls to it.
// Sessions share no queue, limit or budget.
type session struct {
	client      *Client
	cell        CellID
	submissions submissionStack

	// mutex guards the fields below. Release it with unlock.
	mutex sync.Mutex
	// now is the time at which the mutex was acquired.
	now time.Duration

	// Each call of the session is in exactly one of queued, inFlight and
	// backingOff. A canceled call stays in queued or backingOff, marked as
	// finished, until it is next visited. callCount does not include it.
	queued     *fairqueue.Queue[*call]
	inFlight   map[uint64]*call
	backingOff []*call
	callCount  int
	// released lists the calls that left the session while the mutex was held.
	released *call

	// lastID numbers the attempts. No ID is reused, so a late reply matches no call.
	lastID uint64
	// earliestExpiry is at most the expiryTime of every call.
	earliestExpiry time.Duration
	monitored      bool
	// message is reused to encode outgoing calls.
	message callpb.Call

	// voterCount is the size of the cell by its leader's latest claim, or 0.
	voterCount int
	// mayHoldReads is false if no read in flight waits only for followers.
	mayHoldReads bool

	leaderSearch
	readBalancer
	throttle
}

func newSession(client *Client, cell CellID) *session {
	return &session{
		client:   client,
		cell:     cell,
		queued:   fairqueue.New[*call](maxAccountWindow),
		inFlight: make(map[uint64]*call),
		throttle: throttle{retryBudget: maxRetryBudget, windows: make(map[string]*accountWindow)},
	}
}

func (s *session) lock() {
	s.mutex.Lock()
	s.now = s.client.now()
}

// unlock sends the calls that have become ready and releases the mutex. It then
// completes or forwards the released calls, either of which may lock a session.
func (s *session) unlock() {
	for locked := true; locked; locked = s.submissions.top.Load() != nil && s.mutex.TryLock() {
		s.acceptSubmissionsLocked()
		s.dispatchLocked()
		s.updateSubmissionModeLocked()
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
		if released.finished {
			released.callback(released.getResult())
		} else {
			c.getSession(released.cell).submit(released, now)
		}
	}
}

func (s *session) enqueueLocked(c *call) {
	c.stateTime = s.now
	s.queued.Push(c.account, c)
	// The queue forgets the limit of a flow whenever all its calls are backing off.
	if window := s.windows[c.account]; window != nil {
		s.applyWindowLocked(c.account, window)
	}
}

// dispatchLocked sends queued calls. Without a leader they stay queued, and only
// probes go out, so an outage causes no retry traffic.
func (s *session) dispatchLocked() {
	for s.leader != nil && s.queued.Ready() {
		switch c, flow := s.queued.Pop(); {
		case c.finished:
			s.queued.Release(flow)
		case c.expiryTime <= s.now:
			s.queued.Release(flow)
			s.expireLocked(c)
		case s.isTooLateLocked(c):
			s.queued.Release(flow)
			s.failLocked(c, errTooLate)
		default:
			s.sendLocked(c, flow)
		}
	}
	if s.leader == nil && s.queued.Ready() {
		s.searchLocked()
	}
}

func (s *session) sendLocked(c *call, flow *accountFlow) {
	s.lastID++
	c.attempt = attempt{id: s.lastID, flow: flow}
	s.inFlight[c.id] = c
	c.stateTime = s.now
	if c.attemptCount++; c.attemptCount > 1 {
		s.client.counters.retries.Add(1)
	}
	if s.sendToFollowerLocked(c) {
		return
	}
	c.updateDeadline(s.client.routes, s.now)
	s.startTermCheckLocked(c)

	s.message = callpb.Call{
		RequestId:         c.generatedID,
		CommitDeadline:    c.commitDeadline,
		HandoffProof:      c.handoffProof,
		ReportSpan:        c.owner == nil || c.owner.cell != s.cell || c.attemptCount > 1,
		AllowUnconfirmed:  c.termCheck != nil,
		FollowerReadCount: s.takeUnreportedReadCountLocked(c),
	}
	err := s.sendMessageLocked(s.leader.stream, c)
	if err == nil {
		return
	}
	s.endAttemptLocked(c)
	switch {
	case errors.Is(err, transport.ErrMessageTooLarge):
		s.failLocked(c, cellindexv1.NewError(cellindexv1.Error_INVALID_ARGUMENT, err.Error()))
	case errors.Is(err, transport.ErrQueueFull):
		s.backOffLocked(c)
	default:
		s.enqueueLocked(c)
		s.dropLeaderLocked(err)
	}
}

// sendMessageLocked adds the attempt of c to s.message and sends that. It refuses
// a call for which the node would close the stream.
func (s *session) sendMessageLocked(stream *transport.Stream, c *call) error {
	message := &s.message
	message.Id, message.Cell, message.Request = c.id, uint32(s.cell), c.request
	message.TimeoutMilliseconds = uint32((c.expiryTime - s.now).Milliseconds()) + 1
	defer func() { message.Request = nil }()
	if size := message.SizeVT(); size > callpb.MaxCallSize {
		return fmt.Errorf("%w: %d bytes, expected at most %d", transport.ErrMessageTooLarge, size, callpb.MaxCallSize)
	}
	return stream.Send(message)
}

// endAttemptLocked removes c from inFlight. The caller must finish, queue or forward it.
func (s *session) endAttemptLocked(c *call) {
	delete(s.inFlight, c.id)
	s.queued.Release(c.flow)
	if c.follower != nil {
		c.follower.readCount--
		s.followerCallCount--
	}
	c.attempt = attempt{}
}

// repeatAttemptLocked sends a read again, to the leader alone.
func (s *session) repeatAttemptLocked(c *call) {
	s.endAttemptLocked(c)
	s.enqueueLocked(c)
}

// abandonAttemptLocked is endAttemptLocked for an attempt that has no reply.
func (s *session) abandonAttemptLocked(c *call) {
	c.recordUnknownOutcome()
	s.endAttemptLocked(c)
}

// releaseLocked makes unlock complete c if it is finished, and otherwise forward it to c.cell.
func (s *session) releaseLocked(c *call) {
	c.session.Store(nil)
	s.callCount--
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
	case s.leader == nil && s.searchFailure != nil:
		message += ": no leader: " + s.searchFailure.Error()
	case s.leader == nil:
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

func (s *session) cancel(c *call) {
	s.lock()
	defer s.unlock()
	if c.session.Load() != s {
		return
	}
	if c.id != 0 {
		s.abandonAttemptLocked(c)
	} else {
		s.earliestExpiry = 0 // The next tick removes the call from its queue.
	}
	s.expireLocked(c)
}

func (s *session) close() {
	s.lock()
	defer s.unlock()
	for _, c := range s.extractLocked(func(*call) bool { return true }) {
		s.failLocked(c, newClosedError())
	}
}

// extractLocked removes the unfinished calls that match from the queues and
// from flight, and returns them. It drops finished calls.
func (s *session) extractLocked(match func(*call) bool) (extracted []*call) {
	remove := func(c *call) bool {
		if c.finished || !match(c) {
			return c.finished
		}
		extracted = append(extracted, c)
		return true
	}
	s.queued.RemoveFunc(remove)
	s.backingOff = slices.DeleteFunc(s.backingOff, remove)
	for _, c := range s.inFlight {
		if remove(c) {
			s.abandonAttemptLocked(c)
		}
	}
	return extracted
}

// tick does the work that is due, and reports whether the session needs further ticks.
func (s *session) tick() bool {
	s.lock()
	defer s.unlock()
	s.expireCallsLocked()
	s.relaxThrottleLocked()
	s.endBackoffsLocked()
	s.expireTermChecksLocked()
	s.expireFollowerReadsLocked()
	s.checkProgressLocked()
	s.monitored = s.callCount > 0
	return s.monitored
}

func (s *session) expireCallsLocked() {
	if s.now < s.earliestExpiry {
		return
	}
	s.earliestExpiry = math.MaxInt64
	isExpired := func(c *call) bool {
		if c.expiryTime > s.now {
			s.earliestExpiry = min(s.earliestExpiry, c.expiryTime)
		}
		return c.expiryTime <= s.now
	}
	for _, c := range s.extractLocked(isExpired) {
		s.expireLocked(c)
	}
}
