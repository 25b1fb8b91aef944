package cell

import (
	"errors"
	"fmt"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/storage"
)

// errNeedsLongScan marks a read that must start again in the background.
var errNeedsLongScan = cellindexv1.NewError(cellindexv1.Error_UNAVAILABLE, "the read needs a long scan")

// readMode says whether other calls wait for a read.
type readMode int

const (
	foregroundRead readMode = iota
	backgroundRead
)

// serveReads answers reads from one view. term was serving before the call.
func (l *Leader) serveReads(term *replica.TermState, reads []*Call, mode readMode) {
	isEvaluated := l.evaluateReads(term, l.applied.Load(), reads, mode)
	if !isEvaluated {
		l.cell.failAsFollower(reads)
		return
	}
	answered := reads[:0]
	for _, call := range reads {
		switch {
		case call.result.Error == errNeedsLongScan:
			l.cell.continueInBackground(call, func() { l.serveReads(term, []*Call{call}, backgroundRead) })
		case call.result.Error == errNeedsLoggedTime:
			l.getReplica().Propose((*timeRefresh)(call))
		case call.result.Error == errNoChanges:
			l.waitForChange(call)
		case call.result.Error == index.ErrUnpublished:
			l.Partitions.repeatAfterPublication(call)
		case call.garbagePage != nil:
			l.getReplica().Propose(garbageDelivery{call, l})
		default:
			answered = append(answered, call)
		}
	}
	l.confirmReads(term, answered)
}

// confirmReads completes evaluated reads once they are known not to be stale.
func (l *Leader) confirmReads(term *replica.TermState, reads []*Call) {
	var unconfirmed *Call
	for _, call := range reads {
		switch {
		case call.result.SpanTime == 0:
			// A redirect claims nothing about the bucket, so a stale one is harmless.
			call.complete()
		case call.ChecksTerm && call.Request.IsObjectRead() && term.CanConfirmReads():
			call.result.UncheckedTerm = term
			call.complete()
		default:
			call.next, unconfirmed = unconfirmed, call
		}
	}
	if unconfirmed != nil {
		l.getReplica().ConfirmRead(replica.ReadStart{LeaderTerm: term.Term}, unconfirmed.completeList)
	}
}

// evaluateReads sets the result of each read. It returns false if the replica
// has failed or no longer serves in term. state was the applied ownership before the call.
func (l *Leader) evaluateReads(
	term *replica.TermState, state *ownership.State, reads []*Call, mode readMode,
) (succeeded bool) {
	running := l.getReplica()
	defer running.ContainPanic()
	loggedTime := l.getLoggedTime()
	view := mode.newView(l.cell.config.Store)
	defer view.Close()

	// The view must hold the data of every span that state owns. A span's data is
	// deleted only after its handoff is published, or by a later leader.
	if current := running.TermState(); !current.Serving || current.Term != term.Term {
		return false
	}
	if current := l.applied.Load(); current != state {
		return l.evaluateReads(term, current, reads, mode)
	}

	now := l.readClock()
	var expiry readExpiry
	for i, call := range reads {
		if expiry.refuseIfExpired(call) {
			continue
		}
		prefetchObjectsAt(reads, i, view)
		record := l.cell.findOwnedRecord(state, call)
		if record == nil {
			continue
		}
		scope := l.newScope(call.Key, record, now)
		scope.PublishedState, call.result = call.publishedState, l.newResult(record, now)
		// An answer that says that a deadline has passed must be final, and the next leader
		// restarts from the logged time.
		switch index.GetTimeSource(call.Request) {
		case index.DeliveryTime:
			scope.GarbageGracePeriod = l.getReleaseDelay(record, now)
		case index.OrphanTime:
			scope.Time = record.GetEarlierTime(loggedTime, l.getReleaseDelay(record, loggedTime))
			historyID := call.Request.GetResolveLocation().GetHistoryId()
			scope.ForeignHistoryTime = l.Limiter.histories.recordRequest(historyID, now) + record.TimeOffset
		case index.LoggedTime:
			if call.Request.GetGetBucket().GetOmitSpanTime() {
				scope.Time = 0
				break
			}
			scope.Time = loggedTime + record.TimeOffset
			if isRefreshed := call.leader == l; !isRefreshed && now-loggedTime > maxReportedTimeLag {
				call.result.Error = errNeedsLoggedTime
				continue
			}
		}
		err := call.result.setOutcome(l.answerAndSampleRead(view, scope, call, mode))
		if err != nil {
			running.Fail(fmt.Errorf("%s with routing key %v: %w", call.Request.Method(), call.Key, err))
			return false
		}
	}
	return true
}

func (m readMode) newView(store *storage.Store) *storage.View {
	if m == backgroundRead {
		return store.NewPacedView(scheduling.AwaitedWork)
	}
	return store.NewView()
}

// answerRead gives the revision of view to the reads that combine it with the term's memory.
func (l *Leader) answerRead(
	view *storage.View, scope index.Scope, call *Call, mode readMode,
) (*cellindexv1.Response, error) {
	request := call.Request
	isFetch := request.GetFetchGarbage() != nil
	if isFetch || request.GetListBuckets() != nil {
		viewed, err := readHead(view)
		if err != nil {
			return nil, err
		}
		scope.BucketCache, scope.Revision = &l.entry.buckets, index.Revision(viewed.sequence)
	}
	switch {
	case isFetch && mode == foregroundRead:
		return nil, errNeedsLongScan // It reads the key of every record.
	case request.GetScanBuckets() != nil && mode == foregroundRead:
		return nil, errNeedsLongScan
	case isFetch:
		return fetchGarbage(view, scope, call)
	case request.GetReadChanges() != nil:
		return l.readChanges(view, call, mode)
	default:
		return l.cell.readInMode(view, scope, call, mode)
	}
}

func (c *Cell) readInMode(
	view *storage.View, scope index.Scope, call *Call, mode readMode,
) (*cellindexv1.Response, error) {
	if mode == foregroundRead {
		return c.readInForeground(view, view, scope, call.Request)
	}
	return c.reader.Read(&kv.InterruptibleReader{Reader: view, Check: call.checkScanExpiry}, scope, call.Request)
}

// readInForeground returns errNeedsLongScan if request reaches foregroundScanLimit. reader reads from view.
func (c *Cell) readInForeground(
	view *storage.View, reader kv.Reader, scope index.Scope, request *cellindexv1.Request,
) (*cellindexv1.Response, error) {
	view.SetScanLimit(foregroundScanLimit)
	response, err := c.reader.Read(reader, scope, request)
	view.SetScanLimit(0)
	if errors.Is(err, kv.ErrScanLimit) {
		return nil, errNeedsLongScan
	}
	return response, err
}

// completeList completes the linked reads with the outcome of their confirmation.
func (call *Call) completeList(_ *replica.ReadBarrier, err error) {
	for call != nil {
		// Completion returns the call to its owner, who may reuse it.
		next := call.next
		if err != nil {
			call.fail(ConvertError(err))
		} else {
			call.complete()
		}
		call = next
	}
}
