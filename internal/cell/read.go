package cell

import (
	"fmt"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/replica"
)

// serveReads answers reads from one view. term was serving before the call.
func (l *Leader) serveReads(term *replica.TermState, reads []*Call) {
	if !l.evaluateReads(term, reads) {
		l.cell.failAsFollower(reads)
		return
	}
	var unconfirmed *Call
	for _, call := range reads {
		switch {
		case call.result.SpanTime == 0:
			// A redirect claims nothing about the bucket, so a stale one is harmless.
			call.complete()
		case call.AllowUnconfirmed && term.Voters != nil:
			call.result.Unconfirmed = term
			call.complete()
		default:
			call.next, unconfirmed = unconfirmed, call
		}
	}
	if unconfirmed != nil {
		l.getReplica().ConfirmRead(term.Term, unconfirmed.completeList)
	}
}

// evaluateReads sets the result of each read. It returns false if the replica
// has failed or no longer serves in term.
func (l *Leader) evaluateReads(term *replica.TermState, reads []*Call) (succeeded bool) {
	running := l.getReplica()
	defer running.ContainPanic()
	state, loggedTime := l.applied.Load(), l.getLoggedTime()
	view := l.cell.config.Store.NewView()
	defer view.Close()

	// The view must hold the data of every span that state owns. A span's data is
	// deleted only after its handoff is published, or by a later leader.
	if current := running.TermState(); !current.Serving || current.Term != term.Term {
		return false
	}
	if l.applied.Load() != state {
		return l.evaluateReads(term, reads)
	}

	now := l.readClock()
	for _, call := range reads {
		record := state.FindOwned(call.Key)
		if record == nil {
			call.result = l.cell.newRedirect(state, call.Key)
			continue
		}
		scope := l.newScope(call.Key, record, now)
		call.result = Result{Span: record.Span, SpanTime: scope.Time}
		if call.Request.GetResolveLocation() != nil {
			// Its answer must be final, and the next leader restarts from the logged time.
			scope.Time = loggedTime + record.TimeOffset
		}
		if err := call.result.setOutcome(l.answerAndSampleRead(view, scope, call)); err != nil {
			running.Fail(fmt.Errorf("%s with routing key %v: %w", call.Request.Method(), call.Key, err))
			return false
		}
	}
	return true
}

// answerRead lets ListBuckets use the term's cache, at the revision of view.
func (l *Leader) answerRead(view kv.Reader, scope index.Scope, request *cellindexv1.Request) (*cellindexv1.Response, error) {
	if request.GetListBuckets() != nil {
		viewed, err := readHead(view)
		if err != nil {
			return nil, err
		}
		scope.BucketCache, scope.Revision = &l.entry.buckets, index.Revision(viewed.sequence)
	}
	return l.cell.reader.Read(view, scope, request)
}

// completeList completes the linked reads with the outcome of their confirmation.
func (call *Call) completeList(err error) {
	for call != nil {
		// Completion returns the call to its owner, who may reuse it.
		next := call.next
		if err == nil {
			call.complete()
		} else {
			call.fail(ConvertError(err))
		}
		call = next
	}
}
