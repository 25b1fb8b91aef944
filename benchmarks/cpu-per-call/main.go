// Command cpu-per-call measures a cellindex executable under many independent clients, whose calls share no
// packet. The executable provides both the nodes and the generators. Each data node has cores of its own.
// The last line of the output is the result as JSON. It requires Linux and taskset.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/testing/bench"
	"github.com/vokara/cellindex/internal/testing/bench/generators"
	"github.com/vokara/cellindex/internal/testing/bench/unary"
	"github.com/vokara/cellindex/internal/testing/devcluster"
)

const (
	replicasPerCell = 3
	// ratePerGenerator is a sixth of the rate at which a generator with many clients falls behind.
	ratePerGenerator = 4000
	// peakGeneratorCount is the default for a closed loop.
	peakGeneratorCount = 8
)

type options struct {
	devcluster.PinnedConfig
	profileDirectory, routerScheme string
	nodeFlags, generatorFlags      string
	replicasPerNode                int
	ratePerNode                    float64
	roundTrip, connectTime         time.Duration
	load                           generators.Load
}

func parseOptions() (o options, _ error) {
	o.NodeCount, o.CoresPerNode, o.RouterCoreCount = 6, 2, 2
	o.RegisterFlags(flag.CommandLine)
	flag.StringVar(&o.load.Binary, "generator-binary", "", "Path of the generators' executable (default: -binary)")
	flag.StringVar(&o.routerScheme, "router", "", "Send the calls through the router, as grpc or json")
	flag.IntVar(&o.replicasPerNode, "replicas-per-node", 8, "Replicas of data cells on each node")
	flag.Float64Var(&o.ratePerNode, "rate-per-node", 4000,
		"Calls per second and data node; 0 finds the peak, with -concurrency calls in flight")
	flag.DurationVar(&o.roundTrip, "round-trip", 0, "Round trip to add to every connection of clients and nodes")
	flag.BoolVar(&o.TLS, "tls", true, "Use mutual TLS")
	flag.IntVar(&o.load.ClientCount, "clients", 384, "Clients, each with its own connections")
	concurrency := flag.Int("concurrency", 1024, "Calls in flight of all clients together, with -rate-per-node 0")
	flag.IntVar(&o.load.GeneratorCount, "generators", 0,
		fmt.Sprintf("Generator processes (default: one per %d calls/s, or %d for the peak)",
			ratePerGenerator, peakGeneratorCount))
	flag.StringVar(&o.load.Dataset.WorkloadFile, "workload", "", "Workload file (default: the standard workload)")
	flag.IntVar(&o.load.Dataset.ObjectCount, "objects", 2_000_000, "Preloaded objects")
	flag.DurationVar(&o.connectTime, "connect-time", 8*time.Second,
		"Time for all clients to connect; any excess shortens the warm-up")
	flag.DurationVar(&o.load.Warmup, "warmup", 5*time.Second, "Unmeasured load before the run")
	flag.DurationVar(&o.load.Duration, "duration", 20*time.Second, "Measured time")
	flag.StringVar(&o.profileDirectory, "profile-dir", "",
		"Save a CPU and an allocation profile of each server in this directory, which adds to the CPU time")
	flag.StringVar(&o.nodeFlags, "node-flags", "", "More flags for \"cellindex node start\"")
	flag.StringVar(&o.generatorFlags, "generator-flags", "", "More flags for \"cellindex bench\"")
	flag.Parse()

	switch {
	case flag.NArg() > 0:
		return o, fmt.Errorf("unexpected argument %q; -binary selects the executable", flag.Arg(0))
	case min(o.NodeCount, o.CoresPerNode, o.replicasPerNode, o.load.ClientCount, *concurrency) < 1:
		return o, errors.New("-nodes, -cores, -replicas-per-node, -clients and -concurrency must be at least 1")
	case !slices.Contains([]string{"", unary.GRPCScheme, unary.JSONScheme}, o.routerScheme) || o.RouterCoreCount < 1:
		return o, fmt.Errorf("-router is %q and -router-cores is %d, expected grpc or json, and at least 1",
			o.routerScheme, o.RouterCoreCount)
	case o.ratePerNode < 0 || o.roundTrip < 0 || o.load.GeneratorCount < 0:
		return o, errors.New("-rate-per-node, -round-trip and -generators must not be negative")
	case o.NodeCount*o.replicasPerNode%replicasPerCell != 0:
		return o, fmt.Errorf("-nodes times -replicas-per-node is %d, expected a multiple of %d",
			o.NodeCount*o.replicasPerNode, replicasPerCell)
	}
	load := &o.load
	load.Rate, load.ExtraFlags = o.ratePerNode*float64(o.NodeCount), strings.Fields(o.generatorFlags)
	if load.GeneratorCount == 0 {
		load.GeneratorCount = peakGeneratorCount
		if load.Rate > 0 {
			load.GeneratorCount = int(math.Ceil(load.Rate / ratePerGenerator))
		}
		load.GeneratorCount = min(load.GeneratorCount, load.ClientCount)
	}
	load.Concurrency = max(1, *concurrency/load.GeneratorCount)
	return o, nil
}

func main() {
	bench.RunMain(func(ctx context.Context) error {
		if len(os.Args) == 4 && os.Args[1] == relaySubcommand {
			return runRelay(os.Args[2], os.Args[3])
		}
		o, err := parseOptions()
		if err != nil {
			return err
		}
		return o.runBenchmark(ctx)
	})
}

func (o options) runBenchmark(ctx context.Context) error {
	relays := &relayGroup{}
	defer relays.killProcesses()
	o.CellCount, o.PinsRouter = o.NodeCount*o.replicasPerNode/replicasPerCell, o.routerScheme != ""
	o.NodeArguments, o.Logger = strings.Fields(o.nodeFlags), slog.Default()
	if o.roundTrip != 0 {
		o.PrepareNode = func(node *devcluster.Process) error {
			address, err := relays.addRelay(node.Address, o.roundTrip/2)
			node.Command = append(node.Command, "--advertise", address)
			return err
		}
	}
	return o.RunWithRegion(ctx, func(region *devcluster.Region, directory string) error {
		return o.measureRegion(ctx, region, directory, relays)
	})
}

func (o options) measureRegion(
	ctx context.Context, region *devcluster.Region, directory string, relays *relayGroup,
) error {
	preloadArguments := append([]string{"bench", "preload"}, o.load.Dataset.FormatFlags()...)
	if _, err := region.RunCommand(ctx, preloadArguments...); err != nil {
		return err
	}

	if o.routerScheme != "" {
		o.load.ExtraFlags = append(o.load.ExtraFlags, "--router", o.routerScheme+"://"+region.Router.Address)
	}
	o.load.StartTime = time.Now().Add(o.connectTime + o.load.Warmup).Truncate(time.Second)
	run := generators.Start(region, o.load, directory)
	defer run.Stop()
	concurrent.SleepUntil(ctx, o.load.StartTime)
	if err := relays.startMeasurement(); err != nil {
		return err
	}
	var usage, routerUsage processUsage
	var measurements errgroup.Group
	measurements.Go(func() error { return usage.measureProcesses(ctx, region, region.ListDataNodes(), o) })
	if o.routerScheme != "" {
		measurements.Go(func() error {
			return routerUsage.measureProcesses(ctx, region, []*devcluster.Process{region.Router}, o)
		})
	}
	if err := measurements.Wait(); err != nil {
		return err
	}
	merged, err := run.MergeResults()
	if err != nil {
		return err
	}
	relayDelays, err := relays.finishMeasurement()
	if err != nil {
		return err
	}
	summary := merged.Summarize(0)
	if err := summary.CheckCalls(); err != nil {
		return fmt.Errorf("%w: %q", err, summary.ErrorSamples)
	}
	report := o.newReport(summary, usage, routerUsage, relayDelays)
	return errors.Join(report.writeTo(os.Stdout), summary.CheckSendLag())
}
