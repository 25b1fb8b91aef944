package cell

import (
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/replica"
)

const (
	// maxGarbageFetchDuration ends a page early on a slow disk or in a long history.
	maxGarbageFetchDuration = time.Second
	// A page also takes at most this part of its remaining timeout. The pages of many collectors, which are read
	// one at a time, thus shrink instead of expiring.
	garbageTimeoutDivisor = 5
)

// fetchGarbage reads the page of call. A page with records has no response before its garbageDelivery.
func fetchGarbage(view kv.Reader, scope index.Scope, call *Call) (*cellindexv1.Response, error) {
	startTime, limit := time.Now(), maxGarbageFetchDuration
	if !call.ExpiryTime.IsZero() {
		limit = min(limit, call.ExpiryTime.Sub(startTime)/garbageTimeoutDivisor)
	}
	isOverdue := func() bool { return time.Since(startTime) > limit }
	page, err := index.FetchGarbage(view, scope, call.Request.GetFetchGarbage(), isOverdue)
	if err != nil {
		return nil, err
	}
	if page.HasRecords() {
		call.garbagePage = page
	}
	return (&cellindexv1.FetchGarbageResponse{NextCursor: page.NextCursor}).Envelope(), nil
}

// garbageDelivery is the replica.Command that answers a FetchGarbage call whose garbagePage
// was read by leader. Its commit also confirms that read.
type garbageDelivery struct {
	call   *Call
	leader *Leader
}

// Prefetch has nothing to add to the reads of fetchGarbage.
func (d garbageDelivery) Prefetch(kv.Reader) {}

func (d garbageDelivery) Evaluate(transaction kv.Transaction) error {
	l, page, result := d.leader, d.call.garbagePage, &d.call.result
	result.Response = nil
	if l.cell.leader.Load() != l {
		*result = Result{Error: ConvertError(&replica.NotLeaderError{})}
		return nil
	}
	entry, span := l.beginEntry(), page.GetSpan()
	record := entry.state.FindOwned(span.Start())
	if record == nil || !record.Span.Covers(span) || entry.state.IsFenced(span) {
		result.Error = errFenced
		return nil
	}
	scope := l.newWriteScope(span.First, record)
	return result.setOutcome(entry.evaluator.DeliverGarbage(transaction, scope, page))
}

func (d garbageDelivery) Complete(err error) {
	d.call.garbagePage = nil
	if err == nil {
		d.call.complete()
		return
	}
	d.call.fail(convertReadError(err))
}
