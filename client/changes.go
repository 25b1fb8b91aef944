package client

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/changecursor"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
)

const (
	// A page waits slowCellDelay after its first answer for the other cells. One in longDelayInterval waits
	// longSlowCellDelay, so that a cell which is always slower than the others is read too.
	slowCellDelay     = 25 * time.Millisecond
	longSlowCellDelay = time.Second
	longDelayInterval = 64
	// maxChangeCallCount bounds the concurrent calls of one ReadChanges.
	maxChangeCallCount = 256
	// maxChangeWaitCount keeps the calls that wait in one cell from filling the window of their account.
	// Further readers poll.
	maxChangeWaitCount = maxAccountWindow / 8
	changePollInterval = 200 * time.Millisecond
)

// changeWaits counts the calls that wait for a change, by cell. It is safe for concurrent use.
type changeWaits struct {
	mutex  sync.Mutex
	counts map[CellID]int
}

func (w *changeWaits) tryAdd(cell CellID) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.counts == nil {
		w.counts = map[CellID]int{}
	}
	isAdded := w.counts[cell] < maxChangeWaitCount
	if isAdded {
		w.counts[cell]++
	}
	return isAdded
}

func (w *changeWaits) remove(cell CellID) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.counts[cell]--
}

// changeReader divides a cursor among cells, and joins their answers. One goroutine uses it.
//
// Invariant: the spans of the running calls are disjoint, and cursor has passed exactly the accepted changes.
// The answer of any call can therefore be dropped.
type changeReader struct {
	changecursor.Request
	client  *Client
	message *cellindexv1.ReadChangesRequest
	answers chan changeAnswer
	// lacksCursor is set for a caller without a cursor until readEnd has succeeded.
	lacksCursor bool
}

// changeCall reads the keys of span, or the leading part of them that one cell owns.
type changeCall struct {
	span           routing.Span
	maxChangeCount int
	// delay precedes the call, and wait is its wait_ms.
	delay, wait time.Duration
	// round is the last one of FollowChanges in which span has caught up.
	round int
}

type changeAnswer struct {
	changeCall
	page *cellindexv1.ReadChangesResponse
	err  error
}

func (c *Client) newChangeReader(request *cellindexv1.ReadChangesRequest) (*changeReader, error) {
	bucketKey := c.routes.hasher.Key(request.GetAccount(), request.GetBucket())
	parsed, err := changecursor.ParseCallerRequest(request, bucketKey)
	return &changeReader{
		Request: parsed, client: c, message: cmp.Or(request, &cellindexv1.ReadChangesRequest{}),
		lacksCursor: len(request.GetCursor()) == 0,
	}, err
}

// readEnd gives every span of the request a position or a start time, or none. A cursor that lacked both would let a
// reader start there later, and miss the changes since its first page. It returns a page only with start_at_end.
func (r *changeReader) readEnd(ctx context.Context) (*cellindexv1.ReadChangesResponse, error) {
	attempt := *r
	attempt.Wait = 0
	page, err := attempt.readPage(ctx)
	if err != nil {
		return nil, err
	}
	if r.Cursor, r.lacksCursor = attempt.Cursor, false; !r.message.StartAtEnd {
		r.Cursor, page = r.Cursor.RewindToOldest(), nil
	}
	return page, nil
}

// listSpans divides the request by the routing map, in random order.
func (r *changeReader) listSpans() (spans []routing.Span) {
	for route := range r.client.getMap().RoutesIn(r.Span) {
		span, _ := route.Span.Intersect(r.Span)
		spans = append(spans, span)
	}
	rand.Shuffle(len(spans), func(i, j int) { spans[i], spans[j] = spans[j], spans[i] })
	return spans
}

// startCall sends one value to answers, which must have the capacity for it or be drained.
func (r *changeReader) startCall(ctx context.Context, started changeCall) {
	request := &cellindexv1.ReadChangesRequest{
		Account: r.message.Account, Bucket: r.message.Bucket, ReportGaps: r.message.ReportGaps,
		Cursor: r.Cursor.Clip(started.span).Encode(), StartAtEnd: r.lacksCursor,
		AllowMissingFeed: r.lacksCursor && !r.message.StartAtEnd,
		MaxChanges:       int32(started.maxChangeCount), WaitMs: int32(started.wait.Milliseconds()),
	}
	if r.message.Span != nil {
		request.Span = started.span.Proto()
	} else {
		request.Keys = &cellindexv1.KeyRange{Start: started.span.StartKey, End: started.span.EndKey}
	}
	go func(answers chan<- changeAnswer) {
		delay := started.delay
		if cell := r.client.getMap().Lookup(started.span.Start()).Cell; request.WaitMs > 0 {
			if r.client.changeWaits.tryAdd(cell) {
				defer r.client.changeWaits.remove(cell)
			} else {
				delay, request.WaitMs = min(started.wait, addJitter(changePollInterval)), 0
			}
		}
		if delay > 0 {
			concurrent.Sleep(ctx, delay)
		}
		response, err := r.client.executeCall(ctx, request.Envelope(), false)
		answers <- changeAnswer{started, response.GetReadChanges(), err}
	}(r.answers)
}

// acceptPage advances the cursor. It reduces the span of answer to the part that was read, and returns the rest.
func (r *changeReader) acceptPage(answer *changeAnswer) (unread []routing.Span, _ error) {
	next, err := changecursor.Open(answer.page.GetNextCursor(), answer.span)
	if answer.page.GetUnread() != nil && err == nil {
		var rest routing.Span
		rest, err = routing.ParseSpan(answer.page.Unread)
		read := answer.span.Subtract(rest)
		if len(read) != 1 || read[0].End() != rest.Start() || rest.End() != answer.span.End() {
			err = errors.Join(err, errors.New("unread is not the end of the requested span"))
		} else {
			answer.span, unread = read[0], []routing.Span{rest}
		}
	}
	if err != nil || len(answer.page.GetNextCursor()) == 0 {
		return nil, cellindexv1.Errorf(cellindexv1.Error_INTERNAL, "ReadChanges: invalid answer of a cell: %v", err)
	}
	r.Cursor = r.Cursor.Replace(next...)
	return unread, nil
}

// changePage collects the answer to one ReadChanges of a caller.
type changePage struct {
	*changeReader
	response cellindexv1.ReadChangesResponse
	size     int
	// Each span of the request is in unread or caughtUp, has a running call, or has failed.
	unread, caughtUp []routing.Span
	// waitingCount of the runningCount calls are for spans that have caught up.
	runningCount, waitingCount int
	failure                    error
	waitEndTime                time.Time
}

// readChanges returns an empty page only if every span of the request has answered that it has no change.
func (c *Client) readChanges(
	ctx context.Context, request *cellindexv1.ReadChangesRequest,
) (*cellindexv1.Response, error) {
	reader, err := c.newChangeReader(request)
	if err != nil {
		return nil, err
	}
	reader.Wait = min(reader.Wait, c.getTimeout(ctx)/2)
	var response *cellindexv1.ReadChangesResponse
	if reader.lacksCursor {
		response, err = reader.readEnd(ctx)
	}
	if err == nil && (response == nil || reader.Wait > 0) {
		response, err = reader.readPage(ctx)
	}
	if err != nil {
		return nil, err
	}
	return response.Envelope(), nil
}

func (r *changeReader) readPage(ctx context.Context) (*cellindexv1.ReadChangesResponse, error) {
	// The calls end with their own deadline, so that their errors name the cells.
	callContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), r.client.getTimeout(ctx))
	defer cancel()
	r.answers = make(chan changeAnswer, maxChangeCallCount)
	p := &changePage{changeReader: r, unread: r.listSpans(), waitEndTime: time.Now().Add(r.Wait)}
	var slowCellTimeout <-chan time.Time
	for hasSlowCells := false; p.startCalls(callContext, hasSlowCells); {
		select {
		case answer := <-r.answers:
			if err := p.addAnswer(answer); err != nil {
				return nil, err
			}
			if slowCellTimeout == nil && p.runningCount > 0 {
				slowCellTimeout = time.After(drawSlowCellDelay())
			}
		case <-slowCellTimeout:
			hasSlowCells = true
		case <-ctx.Done():
			return nil, p.awaitFailure(ctx, cancel)
		}
	}
	if len(p.response.Changes) == 0 && p.failure != nil {
		return nil, p.failure
	}
	p.response.HasMore = p.response.HasMore || len(p.unread) > 0 || p.runningCount > p.waitingCount || p.failure != nil
	p.response.NextCursor = r.EncodeCursor()
	return &p.response, nil
}

func drawSlowCellDelay() time.Duration {
	if rand.N(longDelayInterval) == 0 {
		return longSlowCellDelay
	}
	return slowCellDelay
}

// awaitFailure ends the running calls, of which there is one, and returns the most specific error.
func (p *changePage) awaitFailure(ctx context.Context, cancelCalls context.CancelFunc) error {
	cancelCalls()
	for ; p.runningCount > 0 && p.failure == nil; p.runningCount-- {
		p.failure = (<-p.answers).err
	}
	if p.failure == nil {
		return checkContext(ctx, p.message.Envelope())
	}
	return &contextError{cellindexv1.AsError(p.failure), ctx.Err()}
}

// startCalls reports whether the page needs a further answer. Calls that wait for a change start only after
// the others, because the cell of an abandoned one would keep it.
func (p *changePage) startCalls(ctx context.Context, hasSlowCells bool) bool {
	remainingCount, hasChanges := p.MaxChangeCount-len(p.response.Changes), len(p.response.Changes) > 0
	if remainingCount <= 0 || p.size >= changecursor.MaxPageSize || (hasChanges && hasSlowCells) {
		return false
	}
	started := changeCall{maxChangeCount: max(remainingCount/max(len(p.unread)+p.runningCount-p.waitingCount, 1), 1)}
	for ; len(p.unread) > 0 && p.runningCount < maxChangeCallCount; p.unread = p.unread[1:] {
		started.span = p.unread[0]
		p.startCall(ctx, started)
		p.runningCount++
	}
	if hasChanges {
		return p.runningCount > p.waitingCount
	}
	started = changeCall{maxChangeCount: remainingCount, wait: time.Until(p.waitEndTime)}
	hasAnswers := hasSlowCells || p.runningCount == p.waitingCount
	mayWait := hasAnswers && started.wait >= time.Millisecond && p.failure == nil
	for ; mayWait && len(p.caughtUp) > 0 && p.runningCount < maxChangeCallCount; p.caughtUp = p.caughtUp[1:] {
		started.span = p.caughtUp[0]
		p.startCall(ctx, started)
		p.runningCount, p.waitingCount = p.runningCount+1, p.waitingCount+1
	}
	return p.runningCount > 0
}

// addAnswer returns an error that the changes of other spans must not postpone.
func (p *changePage) addAnswer(answer changeAnswer) error {
	if p.runningCount--; answer.wait > 0 {
		p.waitingCount--
	}
	if answer.err != nil {
		// Another partition of a deleted bucket can still have changes.
		if isFinal(cellindexv1.AsError(answer.err)) && !errors.Is(answer.err, cellindexv1.Error_NO_SUCH_BUCKET) {
			return answer.err
		}
		p.failure = answer.err
		return nil
	}
	changes, count := answer.page.GetChanges(), len(p.response.Changes)
	if count > 0 && count+len(changes) > p.MaxChangeCount {
		p.response.HasMore = true
		return nil
	}
	unread, err := p.acceptPage(&answer)
	p.response.Changes, p.unread = append(p.response.Changes, changes...), append(p.unread, unread...)
	if answer.page.GetHasMore() {
		p.unread = append(p.unread, answer.span)
	} else {
		p.caughtUp = append(p.caughtUp, answer.span)
	}
	// Only a page that can take further changes needs its size.
	if len(changes) > 0 && len(p.unread)+p.runningCount > 0 && len(p.response.Changes) < p.MaxChangeCount {
		p.size += answer.page.SizeVT()
	}
	return err
}
