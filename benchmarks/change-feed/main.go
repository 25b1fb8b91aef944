// Command change-feed measures what a change feed costs a PUT, how soon a reader gets a change, and how fast it
// catches up. Each run starts one cell on three nodes with cores of their own. Runs with and without a feed
// alternate. The last line of the output is the result as JSON. It requires Linux and taskset.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/testing/bench"
	"github.com/vokara/cellindex/internal/testing/bench/harness"
	"github.com/vokara/cellindex/internal/testing/devcluster"
)

const (
	nodeCount       = 3
	account, bucket = "bench", "photos"
	startTimeout    = 2 * time.Minute
)

type options struct {
	binary, dataDirectory    string
	coresPerNode, roundCount int
	// The light load has lightCount PUTs at rate, and the peak has peakCount with concurrency in flight.
	rate, lightCount, concurrency, peakCount int
	cores                                    devcluster.CoreAssignment
}

// result has one element per round in each list. Each ratio is that of the medians.
type result struct {
	WithoutFeed putCosts `json:"without_feed"`
	WithFeed    putCosts `json:"with_feed"`
	LightRatio  float64  `json:"light_ratio"`
	PeakRatio   float64  `json:"peak_ratio"`
	// These are measured under the light load, from the start and from the reply of each PUT.
	CallToReaderP99Ms  []float64 `json:"call_to_reader_p99_ms"`
	ReplyToReaderP99Ms []float64 `json:"reply_to_reader_p99_ms"`
	// These are of one reader that repeats ReadChanges.
	ChangesPerSecond        []float64 `json:"changes_per_second"`
	ChangesPerNodeCPUSecond []float64 `json:"changes_per_node_cpu_second"`
}

// putCosts has the CPU time of all nodes per PUT, in microseconds.
type putCosts struct {
	Light []float64 `json:"light_us"`
	Peak  []float64 `json:"peak_us"`
}

func main() {
	var o options
	flag.StringVar(&o.binary, "binary", "bin/cellindex", "Path of the cellindex executable")
	flag.StringVar(&o.dataDirectory, "data-dir", devcluster.DefaultScratchParent, "Parent of the data directory")
	flag.IntVar(&o.coresPerNode, "cores", 2, "Cores of each data node; the client gets the remaining ones")
	flag.IntVar(&o.roundCount, "rounds", 3, "Runs with a feed, and without one")
	flag.IntVar(&o.rate, "rate", 1000, "PUTs per second of the light load, which hardly shares log entries")
	flag.IntVar(&o.lightCount, "light-puts", 3000, "PUTs of the light load")
	flag.IntVar(&o.concurrency, "concurrency", 512, "PUTs in flight at the peak")
	flag.IntVar(&o.peakCount, "peak-puts", 1_000_000, "PUTs at the peak")
	flag.Parse()
	bench.RunMain(func(ctx context.Context) (err error) {
		if min(o.coresPerNode, o.roundCount, o.rate, o.lightCount, o.concurrency, o.peakCount) < 1 {
			return errors.New("each count and rate must be at least 1")
		}
		if o.cores, err = devcluster.AssignCores(nodeCount, o.coresPerNode); err != nil {
			return err
		}
		var measured result
		err = o.cores.PinGenerators()
		for i := 0; i < 2*o.roundCount && err == nil; i++ {
			err = o.measureRun(ctx, i%2 == 1, &measured)
		}
		if err != nil {
			return err
		}
		measured.LightRatio = harness.DivideMedians(measured.WithFeed.Light, measured.WithoutFeed.Light)
		measured.PeakRatio = harness.DivideMedians(measured.WithFeed.Peak, measured.WithoutFeed.Peak)
		return json.NewEncoder(os.Stdout).Encode(measured)
	})
}

func (o options) measureRun(ctx context.Context, hasFeed bool, measured *result) error {
	directory, err := devcluster.CreateScratchDirectory(o.dataDirectory)
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	region, err := o.startRegion(ctx, directory)
	if err != nil {
		return err
	}
	defer region.Stop()
	defer devcluster.KillAll(region.Processes()...) // The nodes need not transfer their leaderships.
	connected, err := client.New(ctx, region.ClientConfig())
	if err != nil {
		return err
	}
	defer connected.Close()
	_, err = connected.CreateBucket(ctx, &cellindexv1.CreateBucketRequest{Account: account, Bucket: bucket})
	if err == nil && hasFeed {
		_, err = connected.PutBucketChangeFeed(ctx,
			&cellindexv1.PutBucketChangeFeedRequest{Account: account, Bucket: bucket, Enabled: true})
	}
	if err != nil {
		return fmt.Errorf("create the bucket: %w", err)
	}
	e := &experiment{options: o, nodes: region.ListDataNodes(), client: connected}
	if !hasFeed {
		return e.measurePuts(ctx, &measured.WithoutFeed)
	}
	if err := e.measurePuts(ctx, &measured.WithFeed); err != nil {
		return err
	}
	if err := e.measureCatchUp(ctx, measured); err != nil {
		return fmt.Errorf("catch up: %w", err)
	}
	return e.measureDelay(ctx, measured)
}

func (o options) startRegion(ctx context.Context, directory string) (*devcluster.Region, error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	layout := devcluster.Layout{NodeCount: nodeCount, RackCount: nodeCount, CellCount: 1, GarbageGracePeriod: time.Hour}
	return devcluster.Start(ctx, devcluster.Config{
		Layout: layout, Binary: o.binary, DataDirectory: directory, TLS: true, Logger: slog.Default(),
		PrepareNode: func(node *devcluster.Process) error {
			var number int
			if _, err := fmt.Sscanf(node.Name, "node-%d", &number); err == nil {
				o.cores.PinServer(number-1, node)
			}
			return nil
		},
	})
}
