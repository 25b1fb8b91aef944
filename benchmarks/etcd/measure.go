package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/testing/bench"
	"github.com/vokara/cellindex/internal/testing/devcluster"
)

const (
	// The search for the highest rate bisects the interval from 0 to the maximum
	// rate, to 3% of the latter. It never overloads a system, since the backlog of
	// compactions would spoil the following steps.
	searchStepCount = 5
	// A step ends once agreeingRunCount of its runs agree, so that one outlier cannot exclude half of the
	// interval.
	agreeingRunCount = 2
)

func (e *experiment) measureRound(ctx context.Context, measured *system) (err error) {
	var summary bench.Summary
	if e.p99Limit > 0 {
		summary, err = e.findHighestRate(ctx, measured)
	} else {
		summary, err = e.runLoad(ctx, measured, bench.RunConfig{Rate: e.rate, Concurrency: e.concurrency})
	}
	if err == nil && summary.ErrorCount > 0 {
		err = fmt.Errorf("%d calls failed: %q", summary.ErrorCount, summary.ErrorSamples)
	}
	if err != nil {
		return fmt.Errorf("measure %s: %w", measured.name, err)
	}
	results := &measured.results
	results.Rates = append(results.Rates, math.Round(summary.AchievedRate))
	results.CPUMicroseconds = append(results.CPUMicroseconds, roundToHundredths(summary.CPUMicrosecondsPerCall))
	return nil
}

// findHighestRate returns a run at the highest open-loop rate whose median p99 is within the limit.
func (e *experiment) findHighestRate(ctx context.Context, measured *system) (bench.Summary, error) {
	maximum, err := e.runLoad(ctx, measured, bench.RunConfig{Concurrency: e.concurrency})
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
		return bench.Summary{}, fmt.Errorf("p99 exceeds %v even at %.0f calls/s", e.p99Limit, high)
	}
	return *best, nil
}

// checkRate returns a run at rate if most such runs meet the p99 limit, and otherwise nil.
func (e *experiment) checkRate(ctx context.Context, measured *system, rate float64) (*bench.Summary, error) {
	limit := bench.Milliseconds(e.p99Limit.Seconds() * 1000)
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
func (e *experiment) runLoad(ctx context.Context, measured *system, config bench.RunConfig) (bench.Summary, error) {
	config.Dataset, config.Seed = e.dataset, rand.Uint64()
	config.Warmup, config.Duration, config.Timeout = e.warmup, e.duration, bench.DefaultCallTimeout
	config.MeasureUsage = measured.measureUsage
	result, err := bench.Run(ctx, measured.target, config)
	if err != nil {
		return bench.Summary{}, err
	}
	summary := result.Summarize(0)
	fmt.Printf("%-14s %8.0f calls/s %8.1f µs CPU per call   p50 %v   p99 %v   send lag p99 %v   %d errors\n",
		measured.name, summary.AchievedRate, summary.CPUMicrosecondsPerCall,
		summary.Total.Region.P50, summary.Total.Region.P99, summary.SendLag.P99, summary.ErrorCount)
	switch {
	case summary.WrongAnswerCount > 0:
		return summary, fmt.Errorf("%d wrong answers: %q", summary.WrongAnswerCount, summary.ErrorSamples)
	case summary.ServerUsage == nil:
		return summary, errors.New("a server exited during the run")
	}
	return summary, nil
}

func (s *system) measureUsage(ctx context.Context, start, end time.Time) *bench.ServerUsage {
	concurrent.Sleep(ctx, time.Until(start))
	before, startErr := devcluster.SumCPUSeconds(s.members)
	concurrent.Sleep(ctx, time.Until(end))
	after, endErr := devcluster.SumCPUSeconds(s.members)
	if startErr != nil || endErr != nil {
		return nil
	}
	return &bench.ServerUsage{CPUSeconds: after - before}
}
