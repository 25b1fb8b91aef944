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

type options struct {
	regionConfig                               devcluster.PinnedConfig
	logDirectory, profileDirectory             string
	routerScheme                               string
	clientCount, objectCount, splitObjectCount int
	saturationRate, loadFraction, hotCellRate  float64
	overloadDuration, sustainedDuration        time.Duration
	eventNames                                 []string
}

func parseOptions() (o options, _ error) {
	region := &o.regionConfig
	region.NodeCount, region.CoresPerNode, region.RouterCoreCount = 4, 1, 1
	region.RegisterFlags(flag.CommandLine)
	flag.IntVar(&region.ZoneCount, "zones", 0, "Zones, for the event zone-loss")
	flag.IntVar(&region.CellCount, "cells", 12, "Data cells")
	flag.IntVar(&o.clientCount, "clients", 48, "Clients, each with its own connections")
	flag.IntVar(&o.objectCount, "objects", 4_000_000, "Preloaded objects, of which the moved bucket has a fifth")
	flag.IntVar(&o.splitObjectCount, "split-objects", 500_000, "Objects in the bucket of split, ramp and one-bucket")
	flag.Float64Var(&o.saturationRate, "saturation-rate", 0, "Calls per second at saturation (default: measured)")
	flag.Float64Var(&o.loadFraction, "load", 0.65, "Offered rate, as a fraction of the saturation rate")
	flag.DurationVar(&o.overloadDuration, "overload-duration", 30*time.Second, "Duration of the event overload")
	flag.Float64Var(&o.hotCellRate, "hot-cell-rate", 0,
		"Calls per second that the events of one hot cell offer (default: a fraction of its saturation rate)")
	flag.DurationVar(&o.sustainedDuration, "sustained-duration", 0,
		"Measure each saturation rate over this duration, which includes flushes, and use that rate")
	flag.StringVar(&o.logDirectory, "log-dir", "", "Save the log of each node in this directory")
	flag.StringVar(&o.profileDirectory, "profile-dir", "",
		"Save consecutive profiles of each data node in this directory, and print the calls of each second")
	flag.BoolVar(&region.PinsRouter, "router", false, "Send the calls through the router")
	flag.StringVar(&o.routerScheme, "router-protocol", unary.GRPCScheme, "Protocol of -router: grpc or json")
	names := flag.String("events", "move,manual-split,restart,rack-loss,rebuild,drain,overload,flood",
		"Events, in order")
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
	case region.NodeCount < 4 || min(region.CoresPerNode, region.RouterCoreCount, region.CellCount) < 1:
		return o, errors.New("expected at least 4 -nodes, and 1 of -cores, -router-cores and -cells")
	case o.clientCount < region.NodeCount:
		return o, fmt.Errorf("-clients is %d, expected at least -nodes, %d", o.clientCount, region.NodeCount)
	case slices.Contains(o.eventNames, "zone-loss") && region.ZoneCount < 3:
		return o, fmt.Errorf("-zones is %d, expected at least 3 for the event zone-loss", region.ZoneCount)
	case o.saturationRate < 0 || o.hotCellRate < 0 || o.loadFraction <= 0:
		return o, errors.New("-saturation-rate and -hot-cell-rate must not be negative, and -load must be positive")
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
	config := o.regionConfig
	config.TLS, config.Logger = true, slog.New(slog.DiscardHandler)
	if o.logDirectory != "" {
		config.PrepareNode = func(node *devcluster.Process) error {
			node.LogFile = filepath.Join(o.logDirectory, node.Name+".log")
			return os.MkdirAll(o.logDirectory, 0o755)
		}
	}
	return config.RunWithRegion(ctx, func(region *devcluster.Region, _ string) error {
		e, err := newExperiment(ctx, o, region)
		if err != nil {
			return err
		}
		defer e.close()
		if o.profileDirectory != "" {
			e.report.printsSeconds = true
			defer e.startProfiles(ctx)()
		}
		return errors.Join(e.runEvents(ctx), e.report.finish())
	})
}
