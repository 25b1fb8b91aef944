package main

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/bench"
	"github.com/vokara/cellindex/internal/testing/bench/unary"
	"github.com/vokara/cellindex/internal/testing/bench/workload"
	"github.com/vokara/cellindex/internal/testing/devcluster"
)

const (
	// maxLoadDuration outlasts every event.
	maxLoadDuration = 20 * time.Minute
	warmupDuration  = time.Second
	// setupDuration lets the generators allocate their results on a busy machine.
	setupDuration = 500 * time.Millisecond
	// The saturation rate is that of a closed loop with saturationConcurrency calls in flight. Batches still grow
	// with a quarter of them, and twice as many fail on the busiest node.
	saturationConcurrency = 8192
	saturationDuration    = 6 * time.Second
)

// experiment is a preloaded region with connected clients.
type experiment struct {
	options
	region  *devcluster.Region
	clients bench.ClientPool
	targets []bench.Target
	dataset *workload.Dataset
	report  report

	routerCallers []*unary.Target
	rebuildCount  int
}

func newExperiment(ctx context.Context, o options, region *devcluster.Region) (e *experiment, err error) {
	e = &experiment{options: o, region: region}
	if e.clients, err = e.connectClients(ctx, o.clientCount); err != nil {
		return nil, err
	}
	if e.targets, err = e.listTargets(e.clients); err != nil {
		return nil, err
	}
	e.dataset, err = e.preloadDataset(ctx, o.objectCount, func(spec *workload.Spec) { spec.BucketSizeSkew = 1.2 })
	return e, err
}

func (e *experiment) close() {
	e.clients.Close()
	for _, callers := range e.routerCallers {
		callers.Close()
	}
}

// listTargets divides clients between one generator per data node, or replaces each by a caller of the router.
func (e *experiment) listTargets(clients bench.ClientPool) (targets []bench.Target, _ error) {
	generatorCount := e.regionConfig.NodeCount
	for _, share := range slices.Collect(slices.Chunk(clients, len(clients)/generatorCount))[:generatorCount] {
		if !e.regionConfig.PinsRouter {
			targets = append(targets, share)
			continue
		}
		routerURL := e.routerScheme + "://" + e.region.Router.Address
		callers, err := unary.NewTarget(routerURL, e.region.Credentials.ClientConfig(), len(share), share)
		if err != nil {
			return nil, err
		}
		e.routerCallers, targets = append(e.routerCallers, callers), append(targets, callers)
	}
	return targets, nil
}

func (e *experiment) connectClients(ctx context.Context, count int) (bench.ClientPool, error) {
	return bench.NewClientPool(ctx, count, func(ctx context.Context) (*client.Client, error) {
		return client.New(ctx, e.region.ClientConfig())
	})
}

// preloadDataset imports a data set of the standard workload, as changed by editSpec.
func (e *experiment) preloadDataset(
	ctx context.Context, objectCount int, editSpec func(*workload.Spec),
) (*workload.Dataset, error) {
	spec, err := workload.LoadSpec(workload.StandardName)
	if err != nil {
		return nil, err
	}
	editSpec(&spec)
	dataset, err := workload.NewDataset(spec, objectCount)
	if err != nil {
		return nil, err
	}
	target := bench.RegionTarget{Client: e.clients[0]}
	return dataset, bench.PreloadByImport(ctx, target, dataset, bench.Share{}, func(uint64, uint64) {})
}

// load describes the calls of all generators together. A rate of 0 selects a closed loop.
type load struct {
	// targets has one element per generator.
	targets      []bench.Target
	dataset      *workload.Dataset
	rate         float64
	watchedCells []routing.CellID
	// The rate changes linearly to finalRate within duration, unless both are 0.
	finalRate float64
	duration  time.Duration
}

func (e *experiment) newLoad(fractionOfSaturation float64) load {
	return load{targets: e.targets, dataset: e.dataset, rate: fractionOfSaturation * e.saturationRate}
}

// measureDuring returns the calls that were scheduled between the start and the end of action, also with its error.
func (l load) measureDuring(
	ctx context.Context, warmup time.Duration, action func(context.Context) error,
) (*bench.Result, error) {
	loadContext, stopLoad := context.WithCancel(ctx)
	defer stopLoad()
	startTime := time.Now().Add(warmup + setupDuration)
	var generators errgroup.Group
	generatorCount := len(l.targets)
	results := make([]*bench.Result, generatorCount)
	for i, target := range l.targets {
		config := bench.RunConfig{
			Dataset:      l.dataset,
			Seed:         rand.Uint64(),
			Rate:         l.rate / float64(generatorCount),
			FinalRate:    l.finalRate / float64(generatorCount),
			Concurrency:  saturationConcurrency / generatorCount,
			StartTime:    startTime,
			Warmup:       warmup,
			Duration:     cmp.Or(l.duration, maxLoadDuration),
			Timeout:      bench.DefaultCallTimeout,
			WatchedCells: l.watchedCells,
		}
		generators.Go(func() (err error) {
			if results[i], err = bench.Run(loadContext, target, config); errors.Is(err, context.Canceled) {
				return ctx.Err()
			}
			return err
		})
	}
	concurrent.SleepUntil(ctx, startTime)
	actionErr := action(ctx)
	secondCount := int(time.Since(startTime).Round(time.Second).Seconds())
	stopLoad()
	if err := generators.Wait(); err != nil {
		return nil, errors.Join(actionErr, err)
	}
	for _, other := range results[1:] {
		if err := results[0].Merge(other); err != nil {
			return nil, err
		}
	}
	results[0].Timeline = results[0].Timeline[:max(secondCount, 1)]
	return results[0], actionErr
}

// waitFor returns an action that only takes duration.
func waitFor(duration time.Duration) func(context.Context) error {
	return func(ctx context.Context) error {
		concurrent.Sleep(ctx, duration)
		return ctx.Err()
	}
}
