package harness

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/testing/bench"
	"github.com/vokara/cellindex/internal/testing/bench/workload"
)

const (
	// The search for the highest rate bisects the interval from 0 to the maximum
	// rate, to 3% of the latter. It never overloads a system, since the backlog of
	// compactions would spoil the following steps.
	searchStepCount = 5
	// A step ends once agreeingRunCount of its runs agree, so that one outlier cannot exclude half of the
	// interval.
	agreeingRunCount = 2

	// After a run, a system is idle once it uses less than maxIdleCoreCount for idlePollInterval.
	maxIdleCoreCount = 0.15
	idlePollInterval = 250 * time.Millisecond
	idleTimeout      = 10 * time.Second
)

var errServerExited = errors.New("a server has exited")

// Load is an open loop at Rate or, if that is 0, a closed loop with Concurrency calls in flight.
type Load struct {
	Rate        float64
	Concurrency int
	// P99Limit, if positive, replaces Rate by the highest one whose p99 is within the limit.
	P99Limit time.Duration
}

// System is a cluster with one kind of client and one load.
type System struct {
	Name string
	Load Load
	// Connect opens the clients of one round, so that they use no CPU during the rounds of other systems.
	Connect func(context.Context) (target bench.Target, disconnect func(), err error)
	// SumCPUSeconds returns the CPU time of all servers since they started.
	SumCPUSeconds func() (float64, error)
	Results       Series

	target bench.Target
}

// MeasureAlternately fills the Results of systems. A failed call or a wrong answer is an error.
func (e *Experiment) MeasureAlternately(ctx context.Context, systems ...*System) error {
	if err := e.Cores.PinGenerators(); err != nil {
		return err
	}
	for _, measured := range slices.Repeat(systems, e.roundCount) {
		if err := e.measureRound(ctx, measured); err != nil {
			return fmt.Errorf("measure %s: %w", measured.Name, err)
		}
		if err := measured.waitUntilIdle(ctx); err != nil {
			return fmt.Errorf("read the CPU time of %s: %w", measured.Name, err)
		}
	}
	return nil
}

func (e *Experiment) measureRound(ctx context.Context, measured *System) error {
	target, disconnect, err := measured.Connect(ctx)
	if err != nil {
		return err
	}
	defer disconnect()
	measured.target = target
	var summary bench.Summary
	if load := measured.Load; load.P99Limit > 0 {
		summary, err = e.findHighestRate(ctx, measured)
	} else {
		summary, err = e.runLoad(ctx, measured, bench.RunConfig{Rate: load.Rate, Concurrency: load.Concurrency})
	}
	if err != nil {
		return err
	}
	if summary.ErrorCount > 0 {
		return fmt.Errorf("%d calls failed: %q", summary.ErrorCount, summary.ErrorSamples)
	}
	measured.Results.addRound(summary)
	return nil
}

// waitUntilIdle keeps the compactions, vacuums and replay of s out of the next system's round.
func (s *System) waitUntilIdle(ctx context.Context) error {
	for deadline := time.Now().Add(idleTimeout); time.Now().Before(deadline); {
		usage := s.measureUsage(ctx, time.Now(), time.Now().Add(idlePollInterval))
		if usage == nil {
			return errServerExited
		}
		if usage.CPUSeconds < maxIdleCoreCount*idlePollInterval.Seconds() {
			return nil
		}
	}
	fmt.Printf("%s still uses over %g cores %v after its run\n", s.Name, maxIdleCoreCount, idleTimeout)
	return nil
}

// findHighestRate returns a run at the highest open-loop rate whose median p99 is within the limit.
func (e *Experiment) findHighestRate(ctx context.Context, measured *System) (bench.Summary, error) {
	maximum, err := e.runLoad(ctx, measured, bench.RunConfig{Concurrency: measured.Load.Concurrency})
	if err != nil {
		return bench.Summary{}, err
	}
	var best *bench.Summary
	low, high := 0.0, maximum.AchievedRate
	for range searchStepCount {
		rate := (low + high) / 2
		passed, err := e.checkRate(ctx, measured, rate)
		switch {
		case err != nil:
			return bench.Summary{}, err
		case passed != nil:
			low, best = rate, passed
		default:
			high = rate
		}
	}
	if best == nil {
		return bench.Summary{}, fmt.Errorf("p99 exceeds %v even at %.0f calls/s", measured.Load.P99Limit, high)
	}
	return *best, nil
}

// checkRate returns a run at rate if most such runs meet the p99 limit, and otherwise nil.
func (e *Experiment) checkRate(ctx context.Context, measured *System, rate float64) (*bench.Summary, error) {
	limit := bench.Milliseconds(measured.Load.P99Limit.Seconds() * 1000)
	for passCount, failureCount := 0, 0; failureCount < agreeingRunCount; {
		summary, err := e.runLoad(ctx, measured, bench.RunConfig{Rate: rate})
		if err != nil {
			return nil, err
		}
		if summary.ErrorCount > 0 || summary.Total.Region.P99 > limit {
			failureCount++
			continue
		}
		passCount++
		if passCount == agreeingRunCount {
			return &summary, nil
		}
	}
	return nil, nil
}

// runLoad completes config, which selects a rate or a concurrency, and runs it.
// A wrong answer is an error.
func (e *Experiment) runLoad(ctx context.Context, measured *System, config bench.RunConfig) (bench.Summary, error) {
	config.Dataset, config.Seed = e.Dataset, rand.Uint64()
	config.Warmup, config.Duration, config.Timeout = e.warmup, e.duration, bench.DefaultCallTimeout
	config.MeasureUsage, config.Sleep = measured.measureUsage, bench.SleepPrecisely
	result, err := bench.Run(ctx, measured.target, config)
	if err != nil {
		return bench.Summary{}, err
	}
	summary := result.Summarize(0)
	fmt.Printf("%-14s %7.0f calls/s %6.1f µs CPU per call   p50 %v   p99 %v (GET %v, LIST %v)   "+
		"send lag p99 %v   generator %.1f cores   %d errors\n",
		measured.Name, summary.AchievedRate, summary.CPUMicrosecondsPerCall,
		summary.Total.Region.P50, summary.Total.Region.P99, summary.FindPercentiles(workload.Get).P99,
		summary.FindPercentiles(workload.List).P99, summary.SendLag.P99,
		result.GeneratorCPUSeconds/e.duration.Seconds(), summary.ErrorCount)
	switch {
	case summary.WrongAnswerCount > 0:
		return summary, fmt.Errorf("%d wrong answers: %q", summary.WrongAnswerCount, summary.ErrorSamples)
	case summary.ServerUsage == nil:
		return summary, errServerExited
	}
	return summary, nil
}

func (s *System) measureUsage(ctx context.Context, start, end time.Time) *bench.ServerUsage {
	concurrent.Sleep(ctx, time.Until(start))
	before, startErr := s.SumCPUSeconds()
	concurrent.Sleep(ctx, time.Until(end))
	after, endErr := s.SumCPUSeconds()
	if startErr != nil || endErr != nil {
		return nil
	}
	return &bench.ServerUsage{CPUSeconds: after - before}
}
