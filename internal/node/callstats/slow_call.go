package callstats

import (
	"context"
	"sync"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
)

const (
	slowCallDuration    = 50 * time.Millisecond
	slowCallLogInterval = time.Second
)

type slowCall struct {
	cell                    routing.CellID
	method, account, bucket string
	requestID, traceParent  string
	// phase names what the call did during executed.
	phase                                   string
	queued, executed, logSync, processDelay time.Duration
}

// slowCallLog keeps the slowest call since the last log line.
type slowCallLog struct {
	mutex     sync.Mutex
	slowest   slowCall
	callCount int
}

func (l *slowCallLog) addCall(call slowCall) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.callCount == 0 || call.queued+call.executed > l.slowest.queued+l.slowest.executed {
		l.slowest = call
	}
	l.callCount++
}

func (l *slowCallLog) takeSlowest() (slowest slowCall, callCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	callCount, l.callCount = l.callCount, 0
	return l.slowest, callCount
}

// LogSlowCalls writes at most one line per slowCallLogInterval, until ctx ends.
func (n *NodeStats) LogSlowCalls(ctx context.Context) {
	for concurrent.SleepUntilTick(ctx, slowCallLogInterval) {
		call, callCount := n.slowCalls.takeSlowest()
		if callCount == 0 {
			continue
		}
		n.config.Logger.Warn("slow call",
			"cell", call.cell,
			"method", call.method,
			"account", call.account,
			"bucket", call.bucket,
			"request_id", call.requestID,
			"traceparent", call.traceParent,
			"queue", call.queued,
			call.phase, call.executed,
			"log_sync", call.logSync,
			"process_delay", call.processDelay,
			"slow_call_count", callCount)
	}
}
