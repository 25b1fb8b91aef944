package bench

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/bench/workload"
)

// DefaultCallTimeout is the deadline of a call in the standard workload.
const DefaultCallTimeout = 5 * time.Second

// RunConfig configures one generator's part of a run.
type RunConfig struct {
	Dataset *workload.Dataset
	Seed    uint64
	// Share selects the cells that this generator probes.
	Share Share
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
	// The calls to WatchedCells, and to WatchedBucket in any cell, are reported apart from
	// the others in the timeline. WatchedBucket is empty or ACCOUNT/BUCKET.
	WatchedCells  []routing.CellID
	WatchedBucket string
	// ProbeCells enables read-and-write probes.
	ProbeCells bool
	// GarbageCollector, if set, runs beside the load.
	GarbageCollector *GarbageCollector
	// MeasureUsage, if set, runs during the measured interval.
	MeasureUsage func(ctx context.Context, start, end time.Time) *ServerUsage
	// Sleep, if set, replaces time.Sleep in the wait for an arrival.
	Sleep func(time.Duration)
}

// Validate returns an error that names the first invalid setting.
func (c *RunConfig) Validate() error {
	const maxRate = 1e8
	switch {
	case c.Duration < time.Second || c.Duration%time.Second != 0:
		return fmt.Errorf("duration is %s, expected a positive whole number of seconds", c.Duration)
	case c.Timeout <= 0 || c.Warmup < 0:
		return fmt.Errorf("timeout is %s and warm-up is %s, expected a positive timeout and no negative warm-up",
			c.Timeout, c.Warmup)
	case !(min(c.Rate, c.FinalRate) >= 0 && max(c.Rate, c.FinalRate) <= maxRate):
		return fmt.Errorf("rate is %g and final rate is %g, expected 0 to %g", c.Rate, c.FinalRate, maxRate)
	case c.Rate == 0 && (c.Concurrency < 1 || c.FinalRate > 0):
		return fmt.Errorf("closed loop has concurrency %d and final rate %g, expected at least 1 and 0",
			c.Concurrency, c.FinalRate)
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

// getLowestRate returns a lower bound of the call rate, for a closed loop while its calls are not impaired.
func (c *RunConfig) getLowestRate() float64 {
	if c.Rate == 0 {
		return float64(c.Concurrency) / impairedLatency.Seconds()
	}
	return min(c.Rate, cmp.Or(c.FinalRate, c.Rate))
}

// resolveStartTime returns the start of measurement with a monotonic reading, so
// that a step of the wall clock cannot disturb the run.
func (c *RunConfig) resolveStartTime() (time.Time, error) {
	if c.StartTime.IsZero() {
		return time.Now().Add(c.Warmup), nil
	}
	delay := time.Until(c.StartTime)
	if delay < 0 {
		return time.Time{}, fmt.Errorf("start time %s has passed", c.StartTime.Format(time.RFC3339))
	}
	return time.Now().Add(delay), nil
}

// Run drives the workload against a preloaded target.
func Run(ctx context.Context, target Target, config RunConfig) (*Result, error) {
	prepared, err := Prepare(ctx, target, config)
	if err != nil {
		return nil, err
	}
	return prepared.RunAt(ctx, config.StartTime)
}

// PreparedRun is a run that can start without further set-up.
type PreparedRun struct {
	target   Target
	config   *RunConfig
	recorder *recorder
	probes   *prober
}

// Prepare is the first half of Run, for generators that agree on a start time once all are ready.
func Prepare(ctx context.Context, target Target, config RunConfig) (*PreparedRun, error) {
	err := config.Validate()
	if err != nil {
		return nil, err
	}
	if config.Sleep == nil {
		config.Sleep = time.Sleep
	}
	prepared := &PreparedRun{target: target, config: &config, recorder: newRecorder(target, &config)}
	if config.ProbeCells {
		prepared.probes, err = newProber(ctx, target, prepared.recorder, &config)
		if err != nil {
			return nil, fmt.Errorf("create probe buckets: %w", err)
		}
	}
	return prepared, nil
}

// RunAt replaces RunConfig.StartTime and drives the workload. Call it once. If ctx
// ends first, it returns the result so far together with the error of ctx.
func (p *PreparedRun) RunAt(ctx context.Context, startTime time.Time) (*Result, error) {
	target, config, recorder, probes := p.target, p.config, p.recorder, p.probes
	config.StartTime = startTime
	start, err := config.resolveStartTime()
	if err != nil {
		return nil, err
	}
	result, end := &recorder.result, start.Add(config.Duration)
	result.StartTime = start
	mapContext, stopFollowingMap := context.WithCancel(ctx)
	defer stopFollowingMap()
	go recorder.attributor.followMap(mapContext)
	concurrent.SleepUntil(ctx, start.Add(-config.Warmup))

	var workers sync.WaitGroup
	workers.Go(func() { result.GeneratorCPUSeconds = MeasureOwnCPUSeconds(ctx, start, end) })
	if probes != nil {
		workers.Go(func() { result.Probes = probes.run(ctx, start, end) })
	}
	if config.GarbageCollector != nil {
		workers.Go(func() { result.Garbage = config.GarbageCollector.run(ctx, target, end) })
	}
	if config.MeasureUsage != nil {
		workers.Go(func() { result.ServerUsage = config.MeasureUsage(ctx, start, end) })
	}
	for _, sender := range newSenders(target, recorder, config) {
		workers.Go(func() { sender.run(ctx, start, end) })
	}
	workers.Wait()
	return result, ctx.Err()
}
