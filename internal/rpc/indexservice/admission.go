package indexservice

import (
	"context"
	"runtime"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/tap"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/scheduling"
)

// PathPrefix precedes the name of each method, in gRPC and in Connect.
const PathPrefix = "/cellindex.v1.IndexService/"

const (
	// callsPerRoundAndCore is a few milliseconds of work.
	callsPerRoundAndCore = 64
	// A new backlog may drain by itself, so it may delay calls by maxBurstDelay. For that long
	// after a refusal, the limit is maxOverloadDelay.
	maxBurstDelay    = time.Second
	maxOverloadDelay = 100 * time.Millisecond
	// maxWaitingCount bounds the stacks of the waiting calls.
	maxWaitingCount = 16384
)

var (
	errOverloaded = cellindexv1.NewError(cellindexv1.Error_OVERLOADED, "the server has no CPU time for the call")
	// errOverloadStatus is errOverloaded with its detail already encoded.
	errOverloadStatus = errOverloaded.GRPCStatus().Err()
)

// AdmissionQueue holds the calls for which the server has no CPU time yet, and refuses those that would wait too long.
//
// Without it, they would wait in the scheduler, in sockets and in their callers, where the server sees neither
// their age nor their cancellation. So calls start in rounds, between which every other runnable goroutine has a
// turn. Connections are then read however many calls they bring. See journal/router-overload.md.
type AdmissionQueue struct {
	// RoundSize is the number of calls that start between two calls of Yield.
	RoundSize int
	Yield     func()

	mutex sync.Mutex
	// startedCount counts the calls of the current round. Invariant: waiting is empty unless it equals RoundSize.
	startedCount   int
	waiting        []waitingCall
	isEndingRounds bool
	refusalTime    time.Time
}

type waitingCall struct {
	arrivalTime time.Time
	started     chan struct{}
}

// NewAdmissionQueue returns a queue that yields to the scheduler.
func NewAdmissionQueue() *AdmissionQueue {
	return &AdmissionQueue{RoundSize: callsPerRoundAndCore * scheduling.GetCoreCount(), Yield: runtime.Gosched}
}

// CheckHeaders refuses a gRPC call before it has a goroutine, which costs a fraction of a later refusal.
func (q *AdmissionQueue) CheckHeaders(info *tap.Info) error {
	if !strings.HasPrefix(info.FullMethodName, PathPrefix) {
		return nil
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.mustRefuseLocked() {
		return errOverloadStatus
	}
	return nil
}

func (q *AdmissionQueue) mustRefuseLocked() bool {
	if len(q.waiting) == 0 {
		return false
	}
	now, maxDelay := time.Now(), maxBurstDelay
	if now.Sub(q.refusalTime) < maxBurstDelay {
		maxDelay = maxOverloadDelay
	}
	isFull := len(q.waiting) >= maxWaitingCount || now.Sub(q.waiting[0].arrivalTime) > maxDelay
	if isFull {
		q.refusalTime = now
	}
	return isFull
}

// LimitExecution returns execute behind the queue. execute must fail at once if its context has ended.
func (q *AdmissionQueue) LimitExecution(execute ExecuteFunc) ExecuteFunc {
	return func(ctx context.Context, request *cellindexv1.Request) (*cellindexv1.Response, error) {
		started, err := q.addCall()
		if err != nil {
			return nil, err
		}
		if started != nil {
			<-started
		}
		return execute(ctx, request)
	}
}

// addCall returns a nil channel if the call may start at once.
func (q *AdmissionQueue) addCall() (started chan struct{}, _ error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch {
	case q.startedCount < q.RoundSize:
		q.startedCount++
	case q.mustRefuseLocked():
		return nil, errOverloaded
	default:
		started = make(chan struct{})
		q.waiting = append(q.waiting, waitingCall{time.Now(), started})
	}
	// A server that keeps up ends the round before any call has to wait.
	if !q.isEndingRounds && q.startedCount > q.RoundSize/2 {
		q.isEndingRounds = true
		go q.endRounds()
	}
	return started, nil
}

func (q *AdmissionQueue) endRounds() {
	for isNeeded := true; isNeeded; {
		q.Yield()
		q.mutex.Lock()
		q.startedCount = min(len(q.waiting), q.RoundSize)
		for _, call := range q.waiting[:q.startedCount] {
			close(call.started)
		}
		q.waiting = q.waiting[q.startedCount:]
		isNeeded = len(q.waiting) > 0
		q.isEndingRounds = isNeeded
		q.mutex.Unlock()
	}
}
