package client

import (
	"context"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
)

const (
	// followWait is the wait_ms of each call of FollowChanges, and followRetryDelay follows one that has failed.
	followWait       = time.Second
	followRetryDelay = 200 * time.Millisecond
)

// ChangeHandler processes one page of FollowChanges. Its next_cursor follows all pages so far.
type ChangeHandler func(page *cellindexv1.ReadChangesResponse) error

// FollowChanges passes the changes of request to handle, on the calling goroutine, until ctx ends, handle fails
// or a cell rejects the request. It reads each cell independently, and retries one that is down for as long as
// that takes. A page without changes means that all cells have caught up since the last such page.
// The wait_ms of request is ignored.
func (c *Client) FollowChanges(
	ctx context.Context, request *cellindexv1.ReadChangesRequest, handle ChangeHandler,
) error {
	reader, err := c.newChangeReader(request)
	if err == nil {
		err = reader.waitForStart(ctx)
	}
	for err == nil {
		var isRejected bool
		if isRejected, err = reader.followSpans(ctx, handle); isRejected {
			err = reader.confirmRejection(ctx, handle)
		}
	}
	return err
}

// waitForStart repeats readEnd while a cell is down.
func (r *changeReader) waitForStart(ctx context.Context) error {
	for r.lacksCursor {
		switch _, err := r.readEnd(ctx); {
		case err == nil:
		case isFinal(cellindexv1.AsError(err)) || r.client.closed.Load():
			return err
		case !concurrent.Sleep(ctx, addJitter(followRetryDelay)):
			return checkContext(ctx, r.message.Envelope())
		}
	}
	return nil
}

// confirmRejection reads all spans, so that the rejection by one ends the feed after the changes of the others.
func (r *changeReader) confirmRejection(ctx context.Context, handle ChangeHandler) error {
	cursor := r.Cursor
	r.Wait = 0
	page, err := r.readPage(ctx)
	if err == nil {
		return handle(page)
	}
	if r.Cursor = cursor; isFinal(cellindexv1.AsError(err)) {
		return err
	}
	return nil
}

// followSpans keeps one call running for each span. It returns no error once merges have made some calls redundant.
func (r *changeReader) followSpans(ctx context.Context, handle ChangeHandler) (isRejected bool, _ error) {
	callContext, cancel := context.WithCancel(ctx)
	r.answers = make(chan changeAnswer)
	spans, runningCount := r.listSpans(), 0
	defer func() {
		for cancel(); runningCount > 0; runningCount-- {
			<-r.answers
		}
	}()
	startCall := func(started changeCall) {
		started.maxChangeCount = r.MaxChangeCount
		r.startCall(callContext, started)
		runningCount++
	}
	for _, span := range spans {
		startCall(changeCall{span: span})
	}
	dividedMap := r.client.getMap()
	for round, caughtUpCount := 1, 0; ; {
		answer := <-r.answers
		runningCount--
		switch {
		case ctx.Err() != nil:
			return false, checkContext(ctx, r.message.Envelope())
		case r.client.closed.Load():
			return false, newClosedError()
		case answer.err != nil && isFinal(cellindexv1.AsError(answer.err)):
			return true, nil
		case answer.err != nil:
			startCall(changeCall{span: answer.span, delay: addJitter(followRetryDelay), round: answer.round})
			continue
		}
		unread, err := r.acceptPage(&answer)
		if err != nil {
			return false, err
		}
		if !answer.page.HasMore && answer.round != round {
			answer.round, caughtUpCount = round, caughtUpCount+1
		}
		startCall(changeCall{span: answer.span, wait: followWait, round: answer.round})
		for _, span := range unread {
			startCall(changeCall{span: span})
		}
		if page := answer.page; len(page.Changes) > 0 {
			page.NextCursor, page.Unread = r.EncodeCursor(), nil
			if err := handle(page); err != nil {
				return false, err
			}
		}
		if caughtUpCount < runningCount {
			continue
		}
		round, caughtUpCount = round+1, 0
		if err := handle(&cellindexv1.ReadChangesResponse{NextCursor: r.EncodeCursor()}); err != nil {
			return false, err
		}
		if current := r.client.getMap(); current != dividedMap {
			if dividedMap = current; len(r.listSpans()) < runningCount {
				return false, nil
			}
		}
	}
}
