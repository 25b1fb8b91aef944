// Command change-feed measures what a change feed costs a PUT, how soon a reader gets a change, and how fast it
// catches up. It runs one cell on three nodes with cores of their own, and alternates between a bucket with a feed
// and one without. The last line of the output is the result as JSON. It requires Linux and taskset.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/testing/bench"
	"github.com/vokara/cellindex/internal/testing/devcluster"
)

const (
	nodeCount                        = 3
	account, plainBucket, feedBucket = "bench", "plain", "feed"
	startTimeout                     = 2 * time.Minute
)

type options struct {
	binary, dataDirectory string
	coresPerNode          int
	roundCount            int
	duration              time.Duration
	// rate is that of the light load, and concurrency that of the peak.
	rate, concurrency int
}

// result has one element per round in each list.
type result struct {
	Light cpuComparison `json:"light"`
	Peak  cpuComparison `json:"peak"`
	// These are measured under the light load, from the start and from the reply of each PUT.
	CallToReaderP99Ms  []float64 `json:"call_to_reader_p99_ms"`
	ReplyToReaderP99Ms []float64 `json:"reply_to_reader_p99_ms"`
	// These are of one reader that repeats ReadChanges.
	ChangesPerSecond        []float64 `json:"changes_per_second"`
	ChangesPerNodeCPUSecond []float64 `json:"changes_per_node_cpu_second"`
}

// cpuComparison has the CPU time of all nodes per PUT, in microseconds.
type cpuComparison struct {
	WithoutFeed []float64 `json:"without_feed_us"`
	WithFeed    []float64 `json:"with_feed_us"`
	// Ratio is the median of those of the rounds.
	Ratio float64 `json:"ratio"`
}

func main() {
	var o options
	flag.StringVar(&o.binary, "binary", "bin/cellindex", "Path of the cellindex executable")
	flag.StringVar(&o.dataDirectory, "data-dir", devcluster.DefaultScratchParent, "Parent of the data directory")
	flag.IntVar(&o.coresPerNode, "cores", 2, "Cores of each data node; the client gets the remaining ones")
	flag.IntVar(&o.roundCount, "rounds", 3, "Repetitions of each measurement")
	flag.DurationVar(&o.duration, "duration", 3*time.Second, "Time of each load")
	flag.IntVar(&o.rate, "rate", 1000, "PUTs per second of the light load, which hardly shares log entries")
	flag.IntVar(&o.concurrency, "concurrency", 256, "PUTs in flight at the peak")
	flag.Parse()
	bench.RunMain(func(ctx context.Context) error {
		if min(o.coresPerNode, o.roundCount, o.rate, o.concurrency) < 1 || o.duration < time.Second {
			return errors.New("-cores, -rounds, -rate and -concurrency must be at least 1, and -duration at least 1s")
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
	connected, err := client.New(ctx, region.ClientConfig())
	if err != nil {
		return err
	}
	defer connected.Close()
	for _, body := range []cellindexv1.RequestBody{
		&cellindexv1.CreateBucketRequest{Account: account, Bucket: plainBucket},
		&cellindexv1.CreateBucketRequest{Account: account, Bucket: feedBucket},
		&cellindexv1.PutBucketChangeFeedRequest{Account: account, Bucket: feedBucket, Enabled: true},
	} {
		if _, err := connected.Do(ctx, body.Envelope()); err != nil {
			return err
		}
	}
	e := &experiment{options: o, nodes: region.ListDataNodes(), client: connected}
	measured, err := e.measureAll(ctx)
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(measured)
}

func (o options) startRegion(ctx context.Context, directory string) (*devcluster.Region, error) {
	cores, err := devcluster.AssignCores(nodeCount, o.coresPerNode)
	if err = errors.Join(err, cores.PinGenerators()); err != nil {
		return nil, err
	}
	pinnedCount := 0
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	return devcluster.Start(ctx, devcluster.Config{
		Layout: devcluster.Layout{NodeCount: nodeCount, RackCount: nodeCount, CellCount: 1, GarbageGracePeriod: time.Hour},
		Binary: o.binary, DataDirectory: directory, TLS: true, Logger: slog.Default(),
		PrepareNode: func(node *devcluster.Process) error {
			if !node.ControlOnly {
				cores.PinServer(pinnedCount, node)
				pinnedCount++
			}
			return nil
		},
	})
}

func (e *experiment) measureAll(ctx context.Context) (measured result, err error) {
	if _, err := e.putAtPeak(ctx, plainBucket); err != nil { // It warms the nodes up.
		return measured, err
	}
	if measured.Light, err = e.compareBuckets(ctx, e.putAtRate); err != nil {
		return measured, err
	}
	for range e.roundCount {
		if err := e.measureDelay(ctx, &measured); err != nil {
			return measured, fmt.Errorf("follow the feed: %w", err)
		}
	}
	if measured.Peak, err = e.compareBuckets(ctx, e.putAtPeak); err != nil {
		return measured, err
	}
	for range e.roundCount {
		if err := e.measureCatchUp(ctx, &measured); err != nil {
			return measured, fmt.Errorf("catch up: %w", err)
		}
	}
	return measured, nil
}

// compareBuckets reverses the order in every other round, because a load leaves compactions to the next.
func (e *experiment) compareBuckets(
	ctx context.Context, putObjects func(context.Context, string) (count int, _ error),
) (compared cpuComparison, _ error) {
	buckets, ratios := []string{plainBucket, feedBucket}, []float64{}
	for range e.roundCount {
		costs := map[string]float64{}
		for _, bucket := range buckets {
			count, cpuSeconds, err := e.measureCPU(func() (int, error) { return putObjects(ctx, bucket) })
			if err != nil {
				return compared, fmt.Errorf("write to bucket %q: %w", bucket, err)
			}
			costs[bucket] = roundToHundredths(1e6 * cpuSeconds / float64(count))
		}
		compared.WithoutFeed = append(compared.WithoutFeed, costs[plainBucket])
		compared.WithFeed = append(compared.WithFeed, costs[feedBucket])
		ratios = append(ratios, costs[feedBucket]/costs[plainBucket])
		slices.Reverse(buckets)
	}
	compared.Ratio = roundToHundredths(computeQuantile(ratios, 0.5))
	return compared, nil
}
