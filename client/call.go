package client

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/fairqueue"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/callpb"
)

const (
	// MaxCommitTimeout bounds, in span time, the commit deadline that the client sets for
	// a mutation without one, whatever the timeout of its call.
	MaxCommitTimeout = 30 * time.Second

	// maxCallTimeout keeps a timeout within its wire field.
	maxCallTimeout = 24 * time.Hour

	// unknownClockID is no leader's, because theirs are odd. An attempt with it only learns the span time.
	unknownClockID = 2
)

// Callback receives the result of a call. Exactly one of response and err is
// nil. It runs on a goroutine that the calls of all clients need, so it must not
// block. It may call Start.
type Callback func(response *cellindexv1.Response, err error)

// Start begins a call and returns without blocking. It needs no goroutine,
// context or timer. A timeout of 0 means Config.CallTimeout. callback is called
// exactly once, before Start returns if the call is refused and the stack has
// under 512 frames. Until then the caller must not modify request. The client
// never does.
func (c *Client) Start(request *cellindexv1.Request, timeout time.Duration, callback Callback) {
	started := c.newCall(request, cmp.Or(timeout, c.config.CallTimeout), callback)
	if c.needsSeveralCells(started) {
		c.continueInBackground(started)
		return
	}
	started.isAsynchronous = true
	c.startCall(started)
}

// Do makes a call of any method and waits for its result, until ctx ends or,
// if ctx has no deadline, for Config.CallTimeout.
func (c *Client) Do(ctx context.Context, request *cellindexv1.Request) (*cellindexv1.Response, error) {
	if err := checkContext(ctx, request); err != nil {
		return nil, err
	}
	started := c.newCall(request, c.getTimeout(ctx), nil)
	if err := c.assignServerShare(ctx, started); err != nil {
		return nil, err
	}
	if !c.needsSeveralCells(started) {
		response, err := c.runCall(ctx, started)
		if isComplete := started.completeResult(); isComplete {
			return response, err
		}
	}
	return c.continueAcrossCells(ctx, started)
}

// executeCall returns the answer of one cell. The rate limits do not count it again if isCharged is true.
func (c *Client) executeCall(
	ctx context.Context, request *cellindexv1.Request, isCharged bool,
) (*cellindexv1.Response, error) {
	if err := checkContext(ctx, request); err != nil {
		return nil, err
	}
	started := c.newCall(request, c.getTimeout(ctx), nil)
	started.isCharged = isCharged
	return c.runCall(ctx, started)
}

// runCall starts a call that has no callback, and waits for its result.
func (c *Client) runCall(ctx context.Context, started *call) (*cellindexv1.Response, error) {
	done := make(chan struct{})
	started.trace = newCallTrace(ctx)
	started.callback = func(*cellindexv1.Response, error) { close(done) }
	c.startCall(started)
	select {
	case <-done:
	case <-ctx.Done():
		started.cancel()
		<-done
	}
	if started.trace != nil {
		started.trace.reportEnd(started, c.now())
	}
	if started.expired {
		return nil, &contextError{started.failure, cmp.Or(ctx.Err(), context.DeadlineExceeded)}
	}
	return started.getResult()
}

func checkContext(ctx context.Context, request *cellindexv1.Request) error {
	if err := ctx.Err(); err != nil {
		return &contextError{cellindexv1.Errorf(cellindexv1.Error_UNAVAILABLE, "%s: %v", request.Method(), err), err}
	}
	return nil
}

// contextError lets errors.Is find context.Canceled or context.DeadlineExceeded in the error of a call.
type contextError struct {
	failure *cellindexv1.Error
	cause   error
}

func (e *contextError) Error() string   { return e.failure.Error() }
func (e *contextError) Unwrap() []error { return []error{e.failure, e.cause} }

// NewRequestID returns a random value for the RequestId field of a mutation.
func NewRequestID() string {
	var random [16]byte
	binary.LittleEndian.PutUint64(random[:8], rand.Uint64())
	binary.LittleEndian.PutUint64(random[8:], rand.Uint64())
	var encoded [22]byte
	base64.RawURLEncoding.Encode(encoded[:], random[:])
	return string(encoded[:])
}

// call is one request with all its attempts. It belongs to at most one session
// at a time, whose mutex guards its fields.
type call struct {
	request                  *cellindexv1.Request
	callback                 Callback
	trace                    *callTrace
	position                 routing.Position
	account                  string
	method                   string
	isMutation, isObjectRead bool
	// isAsynchronous marks a call of Start, which no goroutine waits to continue in further partitions.
	isAsynchronous bool
	// isRouteLookup marks a call of startRouteLookupLocked, which has no caller.
	isRouteLookup bool
	// isCharged is true if the rate limits may already have counted the caller's request.
	isCharged bool
	// These and the other times are values of Client.now.
	startTime, expiryTime time.Duration

	// generatedID is the request ID, unless the caller set one.
	generatedID string
	// commitDeadline is that of the latest attempt, or 0 if the caller set one.
	commitDeadline int64
	// mayCommit is true if an attempt ended without an answer that rules out its commit.
	//
	// Invariant: commitDeadline does not change while mayCommit is true. The cell
	// keeps a result only until shortly after its deadline, so a retry with a
	// later deadline could execute the mutation a second time.
	mayCommit bool
	// deletionKeys is the range of a part of a DeleteObjects, or nil for all keys.
	deletionKeys *cellindexv1.KeyRange
	// needsDivision marks a DeleteObjects that has ended because the map now has a boundary between its entries.
	needsDivision bool

	cell          CellID
	owner         *spanOwner
	redirectEpoch uint64
	handoffProof  []byte
	// chosenCell is the last value of cell that did not come from a redirect.
	chosenCell CellID
	// trialOrigin is the cell whose ownerSearch made the call a trial, or routing.ControlCell.
	trialOrigin CellID

	attemptCount, followerFailureCount, abandonedAttemptCount int
	// stateTime is when the call was last queued or sent; retryTime is when its
	// backoff ends; arrivalTime is when it entered its session.
	stateTime, retryTime, arrivalTime time.Duration
	// hedgeTime is when a read that is queued or in flight tries a further replica, or 0.
	hedgeTime time.Duration
	// firstCheckRound is a round of termChecks that the session had not sent when the call began.
	firstCheckRound uint64
	attempt
	// queue is nil unless the call is in session.queued or session.deferred.
	queue            *callQueue
	queueHandle      fairqueue.Handle
	tableIndex       int
	hasWaitedForLink bool

	finished, expired bool
	response          *cellindexv1.Response
	// failure is the error of the latest attempt, and finally that of the call.
	failure *cellindexv1.Error

	session  atomic.Pointer[session]
	canceled atomic.Bool
	// next links session.submissions and session.released.
	next *call
}

func (c *Client) startCall(started *call) {
	c.getSession(started.cell).submitCall(started, started.startTime)
}

func (c *Client) newCall(request *cellindexv1.Request, timeout time.Duration, callback Callback) *call {
	now := c.now()
	started := &call{
		request:      request,
		callback:     callback,
		position:     c.computePosition(request),
		account:      request.Account(),
		method:       request.Method(),
		isMutation:   request.IsMutation(),
		isObjectRead: request.IsObjectRead(),
		startTime:    now,
		expiryTime:   now + min(timeout, maxCallTimeout),
	}
	if started.isMutation && request.RequestID() == "" {
		started.generatedID = NewRequestID()
	}
	if started.isMutation && request.CommitDeadline() == 0 {
		started.commitDeadline = callpb.PassedDeadline
	}
	started.cell, started.owner = c.routes.lookupOwner(started.position)
	started.chosenCell = started.cell
	return started
}

func (c *Client) computePosition(request *cellindexv1.Request) routing.Position {
	key, spanScoped := request.StartKey()
	if !spanScoped {
		key = c.routes.hasher.Key(request.Account(), request.Bucket())
	}
	return routing.Position{Key: key, ObjectKey: request.RoutedKey()}
}

// cancel finishes the call soon. If it is between two sessions, the next one sees the flag.
func (c *call) cancel() {
	c.canceled.Store(true)
	if s := c.session.Load(); s != nil {
		s.cancelCall(c)
	}
}

func (c *call) isInFlight() bool { return c.id != 0 }

func (c *call) isQueued() bool { return c.queue != nil }

func (c *call) isBackingOff() bool { return !c.isQueued() && !c.isInFlight() }

func (c *call) canChangeDeadline() bool { return c.commitDeadline != 0 && !c.mayCommit }

// updateDeadline returns the end of the call in span time, and the clock for which that holds. Both are 0
// unless the client chooses the commit deadline, which it sets to the same time if it can still change.
func (c *call) updateDeadline(routes *routeTable, now time.Duration) (attemptDeadline int64, clockID uint64) {
	if c.commitDeadline == 0 {
		return 0, 0
	}
	if c.owner == nil {
		_, c.owner = routes.lookupOwner(c.position)
	}
	if c.owner == nil && c.mayCommit {
		return 0, unknownClockID
	}
	if c.owner == nil {
		return 0, 0
	}
	clock := c.owner.clock.Load()
	attemptDeadline = clock.convertTime(min(c.expiryTime, now+MaxCommitTimeout))
	if c.canChangeDeadline() {
		c.commitDeadline = attemptDeadline
	}
	return attemptDeadline, clock.id
}

// recordUnknownOutcome notes that the latest attempt may have been executed.
func (c *call) recordUnknownOutcome() {
	c.mayCommit = c.isMutation && c.commitDeadline != callpb.PassedDeadline
}

// summarizeFailure turns the error of the last attempt into that of the call.
func (c *call) summarizeFailure(last *cellindexv1.Error) *cellindexv1.Error {
	if last.Outcome == cellindexv1.Error_REJECTED && !c.mayCommit {
		return last
	}
	operation := c.method
	if bucket := c.request.Bucket(); bucket != "" {
		operation = fmt.Sprintf("%s in bucket %q", operation, bucket)
	}
	summary := cellindexv1.Errorf(last.Reason, "%s: %v: %s", operation, c.cell, last.Message)
	summary.Outcome = cellindexv1.Error_NOT_APPLIED
	if c.mayCommit {
		summary.Reason, summary.Outcome = cellindexv1.Error_OUTCOME_UNKNOWN, cellindexv1.Error_UNKNOWN
		summary.Message += ": write outcome unknown"
	}
	return summary
}

func (c *call) getResult() (*cellindexv1.Response, error) {
	if c.failure != nil {
		return nil, c.failure
	}
	return c.response, nil
}

// isOfOtherHistory reports whether the caller's deadline belongs to another history than reply, so
// that no further attempt can commit.
func (c *call) isOfOtherHistory(reply *callpb.Reply) bool {
	return c.commitDeadline == 0 && reply.SpanTime != 0 && reply.HistoryId != c.request.HistoryID()
}

// isPastDeadline reports whether no further attempt can commit.
func (c *call) isPastDeadline(now time.Duration) bool {
	deadline := cmp.Or(c.commitDeadline, c.request.CommitDeadline())
	return c.mayCommit && c.owner != nil && c.owner.estimateTime(now) > deadline
}
