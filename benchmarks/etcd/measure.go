package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/vokara/cellindex/internal/bench"
	"github.com/vokara/cellindex/internal/wait"
)

const (
	callTimeout = 5 * time.Second

	// The search for the highest rate bisects this interval on a logarithmic
	// scale, to a resolution of 14%.
	minSearchedRate, maxSearchedRate = 250, 1_000_000
	searchStepCount                  = 6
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

// findHighestRate returns the fastest open-loop run whose p99 is within the limit.
func (e *experiment) findHighestRate(ctx context.Context, measured *system) (best bench.Summary, err error) {
	limit := bench.Milliseconds(e.p99Limit.Seconds() * 1000)
	low, high := float64(minSearchedRate), float64(maxSearchedRate)
	for range searchStepCount {
		rate := math.Sqrt(low * high)
		summary, err := e.runLoad(ctx, measured, bench.RunConfig{Rate: rate})
		switch {
		case err != nil:
			return best, err
		case summary.ErrorCount == 0 && summary.Total.Region.P99 <= limit:
			low, best = rate, summary
		default:
			high = rate
		}
	}
	if low == minSearchedRate {
		return best, fmt.Errorf("p99 exceeds %v even at %.0f calls/s", e.p99Limit, high)
	}
	return best, nil
}

// runLoad completes config, which selects a rate or a concurrency, and runs it.
// A wrong answer is an error.
func (e *experiment) runLoad(ctx context.Context, measured *system, config bench.RunConfig) (bench.Summary, error) {
	config.Dataset, config.Seed = e.dataset, rand.Uint64()
	config.Warmup, config.Duration, config.Timeout = e.warmup, e.duration, callTimeout
	config.MeasureUsage = measured.measureUsage
	result, err := bench.Run(ctx, measured.target, config)
	if err != nil {
		return bench.Summary{}, err
	}
	summary := result.Summarize(0)
	fmt.Printf("%-9s %8.0f calls/s %8.1f µs CPU per call   p50 %v   p99 %v   %d errors\n", measured.name,
		summary.AchievedRate, summary.CPUMicrosecondsPerCall, summary.Total.Region.P50, summary.Total.Region.P99, summary.ErrorCount)
	switch {
	case summary.WrongAnswerCount > 0:
		return summary, fmt.Errorf("%d wrong answers: %q", summary.WrongAnswerCount, summary.ErrorSamples)
	case summary.ServerUsage == nil:
		return summary, errors.New("a server exited during the run")
	}
	return summary, nil
}

func (s *system) measureUsage(ctx context.Context, start, end time.Time) *bench.ServerUsage {
	wait.Sleep(ctx, time.Until(start))
	before, startErr := sumCPUSeconds(s.members)
	wait.Sleep(ctx, time.Until(end))
	after, endErr := sumCPUSeconds(s.members)
	if startErr != nil || endErr != nil {
		return nil
	}
	return &bench.ServerUsage{CPUSeconds: after - before}
}
