package indexservice

import (
	"context"
	"fmt"
	"sync"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// A call with the header TraceParentHeader gets a reply with ServerTimingHeader, which is a trailer in gRPC.
const (
	TraceParentHeader  = "Traceparent"
	ServerTimingHeader = "Server-Timing"

	traceParentKey = "traceparent"
)

// ServerTiming describes the slowest cell of a call.
type ServerTiming struct {
	mutex   sync.Mutex
	slowest cellindexv1.CellTiming
}

// StartTrace returns the context for a call whose TraceParentHeader is parent.
func StartTrace(ctx context.Context, parent string) (context.Context, *ServerTiming) {
	timing := &ServerTiming{}
	return cellindexv1.WithTrace(ctx, cellindexv1.Trace{Parent: parent, Observe: timing.addCell}), timing
}

func (t *ServerTiming) addCell(timing cellindexv1.CellTiming) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if timing.Total >= t.slowest.Total {
		t.slowest = timing
	}
}

// FormatHeader returns the value of ServerTimingHeader, which is empty if the call has reached no cell.
func (t *ServerTiming) FormatHeader() string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.slowest.Cell == 0 {
		return ""
	}
	toMilliseconds := func(duration time.Duration) float64 { return float64(duration) / float64(time.Millisecond) }
	header := fmt.Sprintf(`cell;desc=%v;dur=%.3f, attempts;desc=%d, queue;dur=%.3f, execution;dur=%.3f`,
		t.slowest.Cell, toMilliseconds(t.slowest.Total), t.slowest.AttemptCount,
		toMilliseconds(t.slowest.Queue), toMilliseconds(t.slowest.Execution))
	if t.slowest.RequestID != "" {
		header += fmt.Sprintf(", request-id;desc=%+q", cellindexv1.TruncateRequestID(t.slowest.RequestID))
	}
	return header
}
