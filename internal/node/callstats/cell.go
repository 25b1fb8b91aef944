package callstats

import (
	"sync/atomic"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/latency"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/callpb"
)

// CellStats holds the statistics of one cell on one node.
type CellStats struct {
	// Queue is the wait for admission. Read and Commit are the time from then until
	// the reply, for reads and for mutations.
	Queue, Read, Commit, LogSync latency.Histogram
	Clients                      ClientResults

	id          routing.CellID
	node        *NodeStats
	lastLogSync atomic.Int64
}

// RecordCall counts a call that has just ended, with its time in the admission queue and its time since then.
func (c *CellStats) RecordCall(call *callpb.Call, queued, executed time.Duration) {
	request := call.Request
	c.Queue.Add(queued)
	phase, histogram := "read", &c.Read
	if request.IsMutation() {
		phase, histogram = "commit", &c.Commit
	}
	histogram.Add(executed)
	if queued+executed >= slowCallDuration {
		c.node.slowCalls.addCall(slowCall{
			cell:         c.id,
			method:       request.Method(),
			account:      request.Account(),
			bucket:       request.Bucket(),
			requestID:    cellindexv1.TruncateRequestID(request.RequestID()),
			traceParent:  cellindexv1.TruncateTraceParent(string(call.TraceParent)),
			phase:        phase,
			queued:       queued,
			executed:     executed,
			logSync:      time.Duration(c.lastLogSync.Load()),
			processDelay: c.node.ProcessDelay(),
		})
	}
}
