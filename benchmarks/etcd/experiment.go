package main

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/testing/bench"
	"github.com/vokara/cellindex/internal/testing/bench/workload"
	"github.com/vokara/cellindex/internal/testing/devcluster"
)

// system is a running cluster of memberCount servers.
type system struct {
	name    string
	members []*devcluster.Process
	target  bench.Target
	// waitUntilServing returns once every member is healthy.
	waitUntilServing func(context.Context) error
	results          series
}

type experiment struct {
	options
	dataset   *workload.Dataset
	cores     coreAssignment
	directory string
	cleanups  []func()
}

// comparison holds ratios of medians, each above 1 when cellindex is better.
type comparison struct {
	Workload             string  `json:"workload"`
	Cellindex            series  `json:"cellindex"`
	Etcd                 series  `json:"etcd,omitzero"`
	ThroughputRatio      float64 `json:"throughput_ratio,omitzero"`
	CPUPerOperationRatio float64 `json:"cpu_per_operation_ratio,omitzero"`
}

// series has one element per round.
type series struct {
	Rates           []float64 `json:"calls_per_second"`
	CPUMicroseconds []float64 `json:"cpu_microseconds_per_call"`
}

func (e *experiment) run(ctx context.Context) (*comparison, error) {
	cell, err := e.prepareSystem(ctx, e.startCell)
	if err != nil {
		return nil, fmt.Errorf("prepare cellindex: %w", err)
	}
	if e.skipEtcd {
		err := e.measureAlternately(ctx, cell)
		return &comparison{Workload: e.workload, Cellindex: cell.results}, err
	}
	etcd, err := e.prepareSystem(ctx, e.startEtcd)
	if err != nil {
		return nil, fmt.Errorf("prepare etcd: %w", err)
	}
	if err := e.measureAlternately(ctx, cell, etcd); err != nil {
		return nil, err
	}
	return &comparison{
		Workload:             e.workload,
		Cellindex:            cell.results,
		Etcd:                 etcd.results,
		ThroughputRatio:      divideMedians(cell.results.Rates, etcd.results.Rates),
		CPUPerOperationRatio: divideMedians(etcd.results.CPUMicroseconds, cell.results.CPUMicroseconds),
	}, nil
}

func (e *experiment) measureAlternately(ctx context.Context, systems ...*system) error {
	if err := e.cores.pinGenerator(); err != nil {
		return err
	}
	for _, measured := range slices.Repeat(systems, e.roundCount) {
		if err := e.measureRound(ctx, measured); err != nil {
			return err
		}
	}
	return nil
}

// prepareSystem starts, preloads and restarts a system. etcd is much slower
// without the restart.
func (e *experiment) prepareSystem(ctx context.Context, start func(context.Context) (*system, error)) (*system, error) {
	started, err := start(ctx)
	if err != nil {
		return nil, err
	}
	if err := started.waitForStart(ctx); err != nil {
		return nil, err
	}
	startTime := time.Now()
	if err := bench.Preload(ctx, started.target, e.dataset, bench.Share{}, func(_, _ uint64) {}); err != nil {
		return nil, err
	}
	fmt.Printf("%-9s preloaded %d objects in %v\n", started.name, e.objectCount, time.Since(startTime).Round(100*time.Millisecond))
	if err := e.cores.restartPinned(started.members); err != nil {
		return nil, err
	}
	return started, started.waitForStart(ctx)
}

func (s *system) waitForStart(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := s.waitUntilServing(ctx); err != nil {
		return fmt.Errorf("%w; the log of %s ends with:\n%s", err, s.members[0].Name, s.members[0].ReadLogTail())
	}
	return nil
}

func (e *experiment) addCleanup(cleanup func()) { e.cleanups = append(e.cleanups, cleanup) }

func (e *experiment) runCleanups() {
	for _, cleanup := range slices.Backward(e.cleanups) {
		cleanup()
	}
}

func divideMedians(numerators, denominators []float64) float64 {
	return roundToHundredths(computeMedian(numerators) / computeMedian(denominators))
}

func computeMedian(values []float64) float64 {
	sorted := slices.Sorted(slices.Values(values))
	return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
}

func roundToHundredths(value float64) float64 { return math.Round(value*100) / 100 }
