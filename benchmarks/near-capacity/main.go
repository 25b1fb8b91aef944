// Command near-capacity measures the calls of a region during operations and faults at a fraction of its
// saturation rate. Each data node has cores and a rack of its own. The nodes run -binary, and the clients
// are those of this program. The last line of the output is the result as JSON. It requires Linux and taskset.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/vokara/cellindex/internal/testing/bench"
	"github.com/vokara/cellindex/internal/testing/bench/unary"
	"github.com/vokara/cellindex/internal/testing/devcluster"
)

const startTimeout = 2 * time.Minute

type options struct {
	binary, dataDirectory, logDirectory string
	nodeCount, coresPerNode, cellCount  int
	clientCount, objectCount, basePort  int
	splitObjectCount                    int
	saturationRate, loadFraction        float64
	overloadDuration                    time.Duration
	eventNames                          []string
	routerScheme                        string
	routerCoreCount                     int
	usesRouter                          bool
}

func parseOptions() (o options, _ error) {
	flag.StringVar(&o.binary, "binary", "bin/cellindex", "Path of the cellindex executable")
	flag.IntVar(&o.nodeCount, "nodes", 4, "Data nodes")
	flag.IntVar(&o.coresPerNode, "cores", 1, "Cores of each data node; the clients get the remaining ones")
	flag.IntVar(&o.cellCount, "cells", 12, "Data cells")
	flag.IntVar(&o.clientCount, "clients", 48, "Clients, each with its own connections")
	flag.IntVar(&o.objectCount, "objects", 4_000_000, "Preloaded objects, of which the moved bucket has a fifth")
	flag.IntVar(&o.splitObjectCount, "split-objects", 500_000, "Objects in the bucket of split, ramp and one-bucket")
	flag.Float64Var(&o.saturationRate, "saturation-rate", 0, "Calls per second at saturation (default: measured)")
	flag.Float64Var(&o.loadFraction, "load", 0.65, "Offered rate, as a fraction of the saturation rate")
	flag.DurationVar(&o.overloadDuration, "overload-duration", 30*time.Second, "Duration of the event overload")
	flag.StringVar(&o.dataDirectory, "data-dir", devcluster.DefaultScratchParent,
		"Parent of the temporary data directory")
	flag.StringVar(&o.logDirectory, "log-dir", "", "Save the log of each node in this directory")
	flag.IntVar(&o.basePort, "base-port", 0, "First port of the region (default: free ports)")
	flag.BoolVar(&o.usesRouter, "router", false, "Send the calls through the router")
	flag.StringVar(&o.routerScheme, "router-protocol", unary.GRPCScheme, "Protocol of -router: grpc or json")
	flag.IntVar(&o.routerCoreCount, "router-cores", 1, "Cores of the router, with -router")
	names := flag.String("events", "move,restart,rack-loss,rebuild,drain,overload,flood", "Events, in order")
	flag.Parse()

	o.eventNames = strings.Split(*names, ",")
	for _, name := range o.eventNames {
		if events[name] == nil {
			return o, fmt.Errorf("-events has %q, expected names of %v", name, slices.Sorted(maps.Keys(events)))
		}
	}
	switch {
	case flag.NArg() > 0:
		return o, fmt.Errorf("unexpected argument %q; -binary selects the executable", flag.Arg(0))
	case o.nodeCount < 4 || min(o.coresPerNode, o.routerCoreCount, o.cellCount) < 1 || o.clientCount < generatorCount:
		return o, fmt.Errorf("expected at least 4 -nodes, %d -clients, and 1 of -cores, -router-cores and -cells",
			generatorCount)
	case o.saturationRate < 0 || o.loadFraction <= 0:
		return o, errors.New("-saturation-rate must not be negative, and -load must be positive")
	}
	return o, nil
}

func main() {
	bench.RunMain(func(ctx context.Context) error {
		o, err := parseOptions()
		if err != nil {
			return err
		}
		return o.runBenchmark(ctx)
	})
}

func (o options) runBenchmark(ctx context.Context) error {
	directory, err := devcluster.CreateScratchDirectory(o.dataDirectory)
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	region, err := o.startRegion(ctx, filepath.Join(directory, "region"))
	if err != nil {
		return err
	}
	defer region.Stop()
	// The data is discarded, so the nodes need not transfer their leaderships.
	defer devcluster.KillAll(region.Processes()...)
	e, err := newExperiment(ctx, o, region)
	if err != nil {
		return err
	}
	defer e.close()
	return errors.Join(e.runEvents(ctx), e.report.finish())
}

// startRegion leaves the control nodes and the clients on the cores that no data node has.
func (o options) startRegion(ctx context.Context, directory string) (*devcluster.Region, error) {
	cores, err := devcluster.AssignCores(o.nodeCount, o.coresPerNode)
	if err != nil {
		return nil, err
	}
	var prepareRouter func(*devcluster.Process)
	if o.usesRouter {
		prepareRouter = cores.ReserveCores(o.routerCoreCount)
	}
	if err := cores.PinGenerators(); err != nil {
		return nil, err
	}
	pinnedCount := 0
	prepareNode := func(node *devcluster.Process) error {
		if !node.ControlOnly {
			cores.PinServer(pinnedCount, node)
			pinnedCount++
		}
		if o.logDirectory == "" {
			return nil
		}
		node.LogFile = filepath.Join(o.logDirectory, node.Name+".log")
		return os.MkdirAll(o.logDirectory, 0o755)
	}
	layout := devcluster.DefaultLayout
	layout.NodeCount, layout.RackCount, layout.CellCount = o.nodeCount, o.nodeCount, o.cellCount
	layout.BasePort = o.basePort
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	return devcluster.Start(ctx, devcluster.Config{
		Layout:        layout,
		Binary:        o.binary,
		DataDirectory: directory,
		TLS:           true,
		PrepareNode:   prepareNode,
		PrepareRouter: prepareRouter,
		Logger:        slog.New(slog.DiscardHandler),
	})
}
