package cell

import (
	"crypto/rand"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/index"
)

const (
	// maxGarbageFetchDuration ends a page early on a slow disk, well before its caller's timeout.
	maxGarbageFetchDuration = time.Second
	obsoleteRemovalTimeout  = 5 * time.Second
)

// fetchGarbage returns the page of call, and makes the completion of call remove
// the page's obsolete records first.
func fetchGarbage(view kv.Reader, scope index.Scope, call *Call) (*cellindexv1.Response, error) {
	startTime := time.Now()
	isOverdue := func() bool { return time.Since(startTime) > maxGarbageFetchDuration }
	page, err := index.FetchGarbage(view, scope, call.Request.GetFetchGarbage(), isOverdue)
	call.obsoleteRecordIDs = page.ObsoleteIDs
	return page.Response.Envelope(), err
}

// obsoleteRemoval is a FetchGarbage call whose reply waits until the cell has
// acknowledged its obsoleteRecordIDs.
type obsoleteRemoval struct {
	fetch *Call
	// resume confirms and completes fetch.
	resume func()
}

// submitAcknowledgement sends an ordinary mutation, which therefore respects a move.
func (r obsoleteRemoval) submitAcknowledgement() {
	request := &cellindexv1.AcknowledgeGarbageRequest{
		RecordIds:      r.fetch.obsoleteRecordIDs,
		RequestId:      rand.Text(),
		CommitDeadline: int64(r.fetch.result.SpanTime + obsoleteRemovalTimeout),
	}
	r.fetch.cell.Submit(&Call{
		Request:           request.Envelope(),
		Key:               routing.Key(request.RecordIds[0]),
		GeneratedID:       true,
		GeneratedDeadline: true,
		Completer:         r,
	})
}

// CompleteCall implements Completer for the acknowledgement.
func (r obsoleteRemoval) CompleteCall(result *Result) {
	processedCount := int(result.Response.GetAcknowledgeGarbage().GetProcessedCount())
	if recordCount := len(r.fetch.obsoleteRecordIDs); processedCount < recordCount {
		r.fetch.fail(cellindexv1.Errorf(cellindexv1.Error_UNAVAILABLE,
			"only %d of %d obsolete garbage records were removed; repeat the call", processedCount, recordCount))
		return
	}
	// The replica may hold its lock while it completes a mutation.
	go r.resume()
}
