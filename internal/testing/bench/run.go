package bench

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/bench/workload"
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
