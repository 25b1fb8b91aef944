package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/bench"
)

// trafficSource sends calls from the warm-up before start until its duration has passed or ctx ends.
type trafficSource func(ctx context.Context, start time.Time) (*bench.Result, error)

// generateLoad runs this generator's share of a load with new clients, and reports its outcome.
func (e *executor) generateLoad(ctx context.Context, step Action) error {
	clientCount := e.share.CountItems(step.Clients)
	if step.UsesPrevious {
		clientCount = 0
	}
	pool, err := bench.NewClientPool(ctx, 1+clientCount, func(ctx context.Context) (*client.Client, error) {
		return e.connectClient(ctx, e.listEndpoints()...)
	})
	if err != nil {
		return err
	}
	defer pool.Close()
	historyClient, watchedCells := pool[0], listWatchedCells(step, routing.MustParseMap(pool.Map()))
	neighbors := listNeighbors(routing.MustParseMap(historyClient.Map()), watchedCells)
	outcome := &LoadOutcome{WatchedCells: watchedCells, Neighbors: neighbors}
	sources, probed, err := e.prepareSources(ctx, step, pool[1:], watchedCells)
	if err != nil {
		return err
	}
	recorders, err := e.startRecorders(ctx, step, historyClient)
	defer recorders.stop()
	if err != nil {
		return err
	}
	if outcome.Result, err = e.runSources(ctx, step, sources, probed); err != nil {
		return err
	}
	outcome.Result.ClientCount, outcome.Result.Routes = e.share.CountItems(step.Clients), pool.CountRoutes()
	if err := e.checkHistories(ctx, step, recorders, watchedCells, outcome); err != nil {
		return err
	}
	return e.reportOutcome(ctx, outcome)
}

func (e *executor) reportOutcome(ctx context.Context, outcome *LoadOutcome) error {
	start, duration := outcome.Result.StartTime, time.Duration(len(outcome.Result.Timeline))*time.Second
	return e.reportEvent(ctx, Event{Host: e.self.Name, Start: start, End: start.Add(duration)}, outcome)
}

// listWatchedCells returns the cells that a fault stops. Unless a load has watched
// traffic, they include the cells of its watched bucket.
func listWatchedCells(step Action, routingMap *routing.Map) (cells []routing.CellID) {
	if account, bucket, isWatched := strings.Cut(step.WatchedBucket, "/"); isWatched && step.WatchedTraffic == nil {
		for _, route := range routingMap.ListPartitions(routingMap.Hasher().Key(account, bucket)) {
			cells = append(cells, route.Cell)
		}
	}
	for _, action := range step.During {
		if cell, isCell := action.Nodes.parseCell(); isCell {
			cells = append(cells, cell)
		}
	}
	return cells
}

func listNeighbors(routingMap *routing.Map, watchedCells []routing.CellID) (neighbors []routing.CellID) {
	var watchedNodes []routing.Node
	for _, cell := range watchedCells {
		watchedNodes = append(watchedNodes, routingMap.CellNodes(cell)...)
	}
	isWatched := func(node routing.Node) bool { return slices.Contains(watchedNodes, node) }
	for _, cell := range routingMap.DataCells() {
		if !slices.Contains(watchedCells, cell.ID) && slices.ContainsFunc(routingMap.CellNodes(cell.ID), isWatched) {
			neighbors = append(neighbors, cell.ID)
		}
	}
	return neighbors
}

// prepareSources returns the source of the load's traffic, and then that of its watched traffic.
// probed is the run of the first source, or nil if that is another program.
func (e *executor) prepareSources(
	ctx context.Context, step Action, clients bench.ClientPool, watchedCells []routing.CellID,
) (_ []trafficSource, probed *bench.PreparedRun, _ error) {
	if step.UsesPrevious {
		return []trafficSource{func(_ context.Context, start time.Time) (*bench.Result, error) {
			startFlag := fmt.Sprint("--start-time=", start.Unix())
			commandLine := []string{e.PreviousBinary, "bench", "--skip-preload", startFlag}
			return e.runGeneratorProgram(ctx, step, append(commandLine, step.formatDatasetFlags()...))
		}}, nil, nil
	}
	config, err := e.buildRunConfig(step, step.Traffic)
	if err != nil {
		return nil, nil, err
	}
	config.ProbeCells, config.WatchedCells, config.WatchedBucket = true, watchedCells, step.WatchedBucket
	if step.CollectsGarbage {
		routingMap := routing.MustParseMap(clients[0].Map())
		config.GarbageCollector = bench.NewGarbageCollector(routingMap, config.Dataset, e.share)
	}
	if e.coordinator != nil {
		// The second status follows the end of the traffic's context.
		fetchStatus := func(context.Context) (*cellindexv1.RegionStatus, error) { return e.fetchStatus(ctx) }
		config.MeasureUsage = func(ctx context.Context, start, end time.Time) *bench.ServerUsage {
			return bench.MeasureServerUsage(ctx, fetchStatus, step.Objects, start, end)
		}
	}
	main, err := bench.Prepare(ctx, clients, config)
	if err != nil || step.WatchedTraffic == nil {
		return []trafficSource{main.RunAt}, main, err
	}
	if config, err = e.buildRunConfig(step, *step.WatchedTraffic); err != nil {
		return nil, nil, err
	}
	watched, err := bench.Prepare(ctx, clients, config)
	return []trafficSource{main.RunAt, watched.RunAt}, main, err
}

func (e *executor) buildRunConfig(step Action, traffic Traffic) (bench.RunConfig, error) {
	dataset, err := traffic.buildDataset()
	return bench.RunConfig{
		Dataset:   dataset,
		Seed:      rand.Uint64(),
		Share:     e.share,
		Rate:      traffic.Rate / float64(e.share.Count),
		FinalRate: traffic.FinalRate / float64(e.share.Count),
		Warmup:    warmupDuration,
		Duration:  step.getMaxDuration(),
		Timeout:   bench.DefaultCallTimeout,
	}, err
}

// runSources sends the traffic from the agreed start until the agreed end.
func (e *executor) runSources(
	ctx context.Context, step Action, sources []trafficSource, probed *bench.PreparedRun,
) (*bench.Result, error) {
	start, err := e.awaitBarrier(ctx, loadStart, e.proposeStartTime(step))
	if err != nil {
		return nil, err
	}
	tasks, ctx := errgroup.WithContext(ctx)
	trafficContext, endTraffic := context.WithCancel(ctx)
	defer endTraffic()
	results := make([]*bench.Result, len(sources))
	for i, source := range sources {
		tasks.Go(func() (err error) {
			if results[i], err = source(trafficContext, start); results[i] != nil {
				return ctx.Err()
			}
			return err
		})
	}
	var end time.Time
	tasks.Go(func() (err error) {
		end, err = e.followSchedule(ctx, step, start, probed)
		if err == nil && len(step.During) > 0 && concurrent.SleepUntil(ctx, end) {
			endTraffic()
		}
		return err
	})
	if err := tasks.Wait(); err != nil {
		return nil, err
	}
	result := results[0]
	for _, watched := range results[1:] {
		result.AddWatched(watched)
	}
	result.Timeline = result.Timeline[:min(len(result.Timeline), int(end.Sub(start)/time.Second))]
	return result, nil
}

// runGeneratorProgram returns the result of a program with the flags of "cellindex bench",
// also if the program exits with an error because calls have failed.
func (e *executor) runGeneratorProgram(ctx context.Context, step Action, commandLine []string) (*bench.Result, error) {
	path := e.getPath(fmt.Sprint(rand.Uint64(), resultSuffix))
	defer os.Remove(path)
	commandLine = append(commandLine, "--result-file", path, "--duration", step.Duration.String(),
		fmt.Sprint("--rate=", step.Rate), fmt.Sprint("--clients=", step.Clients))
	_, runErr := e.runProgram(ctx, 0, append(commandLine, e.formatShareFlags()...)...)
	result, err := bench.MergeResultFiles(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, cmp.Or(runErr, err)
	}
	return result, err
}
