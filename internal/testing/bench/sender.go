package bench

import (
	"context"
	"errors"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/bench/workload"
)

var errUnsent = errors.New("call was not sent: the generator's send lag exceeded half of the call timeout")

func isUnsent(err error) bool { return errors.Is(err, errUnsent) }

// sender is one of the goroutines that share a generator's load.
type sender struct {
	target    Target
	recorder  *recorder
	config    *RunConfig
	share     Share
	generator *workload.Generator
	random    *rand.Rand
}

func newSenders(target Target, recorder *recorder, config *RunConfig) []*sender {
	// One sender sustains several times this rate; more senders add wake-ups.
	const ratePerSender, maxSenderCount = 50_000, 8
	count := 1 + int(max(config.Rate, config.FinalRate)*config.Dataset.Spec.Burst.Multiplier/ratePerSender)
	if config.Rate == 0 {
		count = min(config.Concurrency, (runtime.GOMAXPROCS(0)+1)/2)
	}
	senders := make([]*sender, min(count, maxSenderCount))
	for i := range senders {
		random := rand.New(rand.NewPCG(config.Seed, uint64(i)))
		generator := workload.NewGenerator(config.Dataset, random.Uint64())
		senders[i] = &sender{target, recorder, config, Share{i, len(senders)}, generator, random}
	}
	return senders
}

func (s *sender) run(ctx context.Context, start, end time.Time) {
	if s.config.Rate == 0 {
		s.runClosedLoop(ctx, end)
	} else {
		s.runOpenLoop(ctx, start, end)
	}
}

func (s *sender) runClosedLoop(ctx context.Context, end time.Time) {
	limiter := make(callLimiter, s.share.CountItems(s.config.Concurrency))
	defer limiter.waitUntilIdle()
	release := limiter.release
	for now := time.Now(); now.Before(end) && ctx.Err() == nil; {
		limiter.acquire()
		now = time.Now()
		s.sendCall(now, 0, release)
	}
}

// backlog holds the arrivals from first, which is one of them, until before end.
type backlog struct{ first, end time.Time }

// runOpenLoop drops its backlog whenever that has used half of the timeout. If it sent
// every call in order, an overloaded sender would soon send only expired calls.
func (s *sender) runOpenLoop(ctx context.Context, start, end time.Time) {
	var pending sync.WaitGroup
	var dropped []backlog
	done := pending.Done
	scheduledAt := s.drawArrival(start, time.Now())
	for ; scheduledAt.Before(end) && ctx.Err() == nil; scheduledAt = s.drawArrival(start, scheduledAt) {
		s.config.Sleep(time.Until(scheduledAt))
		if lag := time.Since(scheduledAt); lag > s.config.Timeout/2 {
			dropped = append(dropped, backlog{scheduledAt, scheduledAt.Add(lag)})
			scheduledAt = scheduledAt.Add(lag)
		} else {
			pending.Add(1)
			s.sendCall(scheduledAt, lag, done)
		}
	}
	pending.Wait()
	// Recording the dropped calls during the run would take CPU from the others.
	// A canceled run records them too, because Run still returns its result.
	for _, calls := range dropped {
		for arrival := calls.first; arrival.Before(calls.end); arrival = s.drawArrival(start, arrival) {
			s.recorder.recordCall(s.generator.NextUnsent(arrival.Sub(start)), arrival, 0, errUnsent)
		}
	}
}

// drawArrival returns the first Poisson arrival after previous.
func (s *sender) drawArrival(start, previous time.Time) time.Time {
	rate := s.config.getRate(previous.Sub(start)) / float64(s.share.Count)
	return previous.Add(time.Duration(s.random.ExpFloat64() / rate * float64(time.Second)))
}

func (s *sender) sendCall(scheduledAt time.Time, sendLag time.Duration, done func()) {
	call := s.generator.Next(scheduledAt.Sub(s.recorder.result.StartTime))
	s.target.Submit(call.Request, scheduledAt.Add(s.config.Timeout), func(response *cellindexv1.Response, err error) {
		s.recorder.recordCall(call, scheduledAt, sendLag, call.Check(response, err))
		done()
	})
}
