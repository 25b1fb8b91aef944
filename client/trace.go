package client

import (
	"context"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/rpc/callpb"
)

// callTrace is the state of a traced call.
type callTrace struct {
	cellindexv1.Trace
	timing cellindexv1.CellTiming
}

// newCallTrace returns nil unless ctx is a result of cellindexv1.WithTrace.
func newCallTrace(ctx context.Context) *callTrace {
	if trace, isTraced := cellindexv1.FindTrace(ctx); isTraced {
		return &callTrace{Trace: trace}
	}
	return nil
}

func (t *callTrace) describeCall(message *callpb.Call) {
	if t != nil {
		message.ReportTiming, message.TraceParent = true, []byte(t.Parent)
	}
}

func (t *callTrace) recordReply(reply *callpb.Reply) {
	if t != nil && reply.Timing != nil {
		t.timing.Queue = time.Duration(reply.Timing.QueueNanoseconds)
		t.timing.Execution = time.Duration(reply.Timing.ExecutionNanoseconds)
	}
}

func (t *callTrace) reportEnd(c *call, now time.Duration) {
	if t.Observe == nil {
		return
	}
	t.timing.Cell, t.timing.AttemptCount, t.timing.Total = c.cell, c.attemptCount, now-c.startTime
	t.timing.RequestID = c.generatedID + c.request.RequestID()
	t.Observe(t.timing)
}
