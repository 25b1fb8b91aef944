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
	cores     devcluster.CoreAssignment
	directory string
	cleanups  []func()
}

// comparison holds ratios of medians, each above 1 when cellindex is better.
type comparison struct {
	Workload  string `json:"workload"`
	Cellindex series `json:"cellindex"`
	// The main comparison is with batched calls, because the cellindex client batches too.
	Etcd                 series  `json:"etcd,omitzero"`
	ThroughputRatio      float64 `json:"throughput_ratio,omitzero"`
	CPUPerOperationRatio float64 `json:"cpu_per_operation_ratio,omitzero"`

	UnbatchedEtcd                 series  `json:"unbatched_etcd,omitzero"`
	UnbatchedThroughputRatio      float64 `json:"unbatched_throughput_ratio,omitzero"`
	UnbatchedCPUPerOperationRatio float64 `json:"unbatched_cpu_per_operation_ratio,omitzero"`
}

// series has one element per round.
type series struct {
	Rates           []float64 `json:"calls_per_second"`
	CPUMicroseconds []float64 `json:"cpu_microseconds_per_call"`
}

// computeRatios returns values above 1 if s is better than other.
func (s series) computeRatios(other series) (throughput, cpuPerOperation float64) {
	return divideMedians(s.Rates, other.Rates), divideMedians(other.CPUMicroseconds, s.CPUMicroseconds)
}

func (e *experiment) run(ctx context.Context) (*comparison, error) {
	cell, err := e.startCell(ctx)
	if err == nil {
		err = e.prepareSystem(ctx, cell)
	}
	if err != nil {
		return nil, fmt.Errorf("prepare cellindex: %w", err)
	}
	if e.skipEtcd {
		err := e.measureAlternately(ctx, cell)
		return &comparison{Workload: e.workload, Cellindex: cell.results}, err
	}
	etcd, err := e.startEtcd(ctx)
	if err == nil {
		err = e.prepareSystem(ctx, etcd.unbatched)
	}
	if err != nil {
		return nil, fmt.Errorf("prepare etcd: %w", err)
	}
	if err := e.measureAlternately(ctx, cell, etcd.batched, etcd.unbatched); err != nil {
		return nil, err
	}
	result := &comparison{
		Workload:      e.workload,
		Cellindex:     cell.results,
		Etcd:          etcd.batched.results,
		UnbatchedEtcd: etcd.unbatched.results,
	}
	result.ThroughputRatio, result.CPUPerOperationRatio = cell.results.computeRatios(result.Etcd)
	result.UnbatchedThroughputRatio, result.UnbatchedCPUPerOperationRatio =
		cell.results.computeRatios(result.UnbatchedEtcd)
	return result, nil
}

func (e *experiment) measureAlternately(ctx context.Context, systems ...*system) error {
	if err := e.cores.PinGenerators(); err != nil {
		return err
	}
	for _, measured := range slices.Repeat(systems, e.roundCount) {
		if err := e.measureRound(ctx, measured); err != nil {
			return err
		}
	}
	return nil
}

// prepareSystem preloads a system and restarts it on its cores. etcd is much slower without the restart.
func (e *experiment) prepareSystem(ctx context.Context, started *system) error {
	if err := started.waitForStart(ctx); err != nil {
		return err
	}
	startTime := time.Now()
	if err := bench.Preload(ctx, started.target, e.dataset, bench.Share{}, func(_, _ uint64) {}); err != nil {
		return err
	}
	fmt.Printf("%-14s preloaded %d objects in %.1f s\n", started.name, e.objectCount, time.Since(startTime).Seconds())
	if err := e.cores.RestartPinned(started.members); err != nil {
		return err
	}
	return started.waitForStart(ctx)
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
