package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/bench/workload"
	"github.com/vokara/cellindex/internal/routing"
)

// RunConfig configures one generator's part of a run.
type RunConfig struct {
	Dataset *workload.Dataset
	Seed    uint64
	// Rate is the mean number of Poisson arrivals per second. If it is 0, the
	// run is a closed loop with Concurrency calls in flight.
	Rate        float64
	Concurrency int
	// FinalRate, if set, makes the rate change linearly from Rate over Duration.
	FinalRate float64
	// StartTime is when the warm-up ends and measurement starts. Generators of
	// one run share it. If it is zero, the warm-up starts at once.
	StartTime        time.Time
	Warmup, Duration time.Duration
	// Timeout is each call's deadline, counted from its scheduled time.
	Timeout time.Duration
	// WatchedCells are reported apart from the other cells in the timeline.
	WatchedCells []routing.CellID
	// ProbeCells enables read-and-write probes of every cell.
	ProbeCells bool
	// MeasureUsage, if set, runs during the measured interval.
	MeasureUsage func(ctx context.Context, start, end time.Time) *ServerUsage
}

// Validate returns an error that names the first invalid setting.
func (c *RunConfig) Validate() error {
	const maxRate = 1e8
	switch {
	case c.Duration < time.Second || c.Duration%time.Second != 0:
		return fmt.Errorf("duration is %s, expected a positive whole number of seconds", c.Duration)
	case c.Timeout <= 0 || c.Warmup < 0:
		return fmt.Errorf("timeout is %s and warm-up is %s, expected a positive timeout and no negative warm-up", c.Timeout, c.Warmup)
	case !(min(c.Rate, c.FinalRate) >= 0 && max(c.Rate, c.FinalRate) <= maxRate):
		return fmt.Errorf("rate is %g and final rate is %g, expected 0 to %g", c.Rate, c.FinalRate, maxRate)
	case c.Rate == 0 && (c.Concurrency < 1 || c.FinalRate > 0):
		return fmt.Errorf("closed loop has concurrency %d and final rate %g, expected at least 1 and 0", c.Concurrency, c.FinalRate)
	}
	return nil
}

// getRate returns the arrival rate at an offset from the start of measurement.
func (c *RunConfig) getRate(offset time.Duration) float64 {
	rate := c.Rate
	if offset < 0 {
		return rate
	}
	if c.FinalRate > 0 {
		rate += (c.FinalRate - c.Rate) * offset.Seconds() / c.Duration.Seconds()
	}
	if burst := c.Dataset.Spec.Burst; offset%burst.Period < burst.Duration {
		rate *= burst.Multiplier
	}
	return rate
}

// Run drives the workload against a preloaded target.
func Run(ctx context.Context, target Target, config RunConfig) (*Result, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	recorder := newRecorder(target, &config)
	var probes []probe
	if config.ProbeCells {
		var err error
		if probes, err = createProbes(ctx, target, recorder); err != nil {
			return nil, fmt.Errorf("create probe buckets: %w", err)
		}
	}

	// start carries a monotonic reading, so a step of the wall clock cannot disturb the run.
	start := time.Now().Add(config.Warmup)
	if !config.StartTime.IsZero() {
		if start = time.Now().Add(time.Until(config.StartTime)); start.Before(time.Now()) {
			return nil, fmt.Errorf("start time %s has passed", config.StartTime.Format(time.RFC3339))
		}
	}
	recorder.result.StartTime = start
	end := start.Add(config.Duration)
	sleepUntil(ctx, start.Add(-config.Warmup))

	var workers sync.WaitGroup
	probeContext, stopProbes := context.WithDeadline(ctx, end)
	defer stopProbes()
	workers.Go(func() { runProbes(probeContext, target, recorder, probes, config.Timeout) })
	if config.MeasureUsage != nil {
		workers.Go(func() { recorder.result.ServerUsage = config.MeasureUsage(ctx, start, end) })
	}
	for _, sender := range newSenders(target, recorder, &config) {
		workers.Go(func() { sender.run(ctx, start, end) })
	}
	workers.Wait()
	return &recorder.result, ctx.Err()
}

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
	limiter := make(callLimiter, (s.config.Concurrency+s.share.Index)/s.share.Count)
	defer limiter.waitUntilIdle()
	release := limiter.release
	for now := time.Now(); now.Before(end) && ctx.Err() == nil; {
		limiter.acquire()
		now = time.Now()
		s.sendCall(now, 0, release)
	}
}

func (s *sender) runOpenLoop(ctx context.Context, start, end time.Time) {
	var pending sync.WaitGroup
	defer pending.Wait()
	done := pending.Done
	for scheduledAt := time.Now(); ctx.Err() == nil; {
		rate := s.config.getRate(scheduledAt.Sub(start)) / float64(s.share.Count)
		scheduledAt = scheduledAt.Add(time.Duration(s.random.ExpFloat64() / rate * float64(time.Second)))
		if !scheduledAt.Before(end) {
			return
		}
		time.Sleep(time.Until(scheduledAt))
		pending.Add(1)
		s.sendCall(scheduledAt, time.Since(scheduledAt), done)
	}
}

func (s *sender) sendCall(scheduledAt time.Time, sendLag time.Duration, done func()) {
	call := s.generator.Next()
	s.target.Submit(call.Request, scheduledAt.Add(s.config.Timeout), func(response *cellindexv1.Response, err error) {
		s.recorder.recordCall(call, scheduledAt, sendLag, call.Check(response, err))
		done()
	})
}
