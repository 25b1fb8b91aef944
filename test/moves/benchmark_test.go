//go:build long

package moves

import (
	"cmp"
	"flag"
	"fmt"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/bench"
	"github.com/vokara/cellindex/internal/testing/bench/benchtest"
	"github.com/vokara/cellindex/internal/testing/devcluster"
)

var (
	coresPerNode   = flag.Int("cores-per-node", 0, "pin each data node to this many cores of its own")
	generatorCount = flag.Int("generator-count", 1, "client processes that share the load of the moved bucket")
	callRate       = flag.Float64("call-rate", 20_000, "calls per second on the moved bucket")
	objectCount    = flag.Int("object-count", 5_000_000, "objects in the moved bucket")
	cacheSize      = flag.String("cache-size", "2GiB", "the cache of each node; a bucket beyond it is read from files")
	rateLimit      = flag.String("rate-limit", "0", "bytes to copy per second")
	loadDuration   = flag.Duration("load-duration", time.Minute, "duration of the load, which must outlast the move")
	dataDirectory  = flag.String("data-directory", "", "keep the region in this directory")
	skipPreload    = flag.Bool("skip-preload", false, "use the objects that are already in -data-directory")
	skipAudit      = flag.Bool("skip-audit", false, "do not read every object after the move")
)

const (
	dataNodeCount         = 6
	defaultProcessorCount = 4
	neighborRate          = 2000
	// The load runs for baselineDuration before the move.
	baselineDuration = 5 * time.Second
	// The cutover counts from the fence until cutoverMargin after it, in whole seconds.
	cutoverMargin = time.Second
)

// BenchmarkMoveUnderLoad moves a bucket that serves the standard mix, as do the
// other buckets of both cells. With -v, it logs the latencies of each second.
func BenchmarkMoveUnderLoad(b *testing.B) {
	benchRegion := startBenchmarkRegion(b)
	r := region{benchRegion.Region, b}
	neighbors := newNeighborLoad()
	moved := neighbors
	moved.Dataset, moved.Rate = benchtest.NewSingleBucketDataset(*objectCount), *callRate
	moved.GeneratorCount = *generatorCount
	if !*skipPreload {
		benchRegion.Preload(moved.Dataset)
		benchRegion.Preload(neighbors.Dataset)
	}

	movedRun := benchRegion.StartLoad(moved)
	neighbors.StartTime = movedRun.StartTime
	neighborRun := benchRegion.StartLoad(neighbors)
	movedRun.SleepUntilOffset(baselineDuration)
	stopProbe := r.startWriteProbe(benchtest.SingleBucket)
	benchRegion.RequireCLIWithoutTimeout("bucket", "move", benchtest.SingleBucket, "--rate-limit", *rateLimit)
	moveEnd := time.Since(movedRun.StartTime)
	b.ReportMetric((moveEnd - baselineDuration).Seconds(), "move-s")
	b.ReportMetric(stopProbe().Seconds()*1000, "longest-write-ms")
	require.Less(b, moveEnd+cutoverMargin, *loadDuration, "the load ended before the cutover; raise -load-duration")

	fenceStart := r.findFenceTime().Sub(movedRun.StartTime)
	reportLatencies(b, movedRun.WaitForResult(), neighborRun.WaitForResult(), fenceStart, moveEnd)
	if !*skipAudit {
		benchRegion.Audit(moved.Dataset)
	}
}

func newNeighborLoad() benchtest.Load {
	return benchtest.Load{
		Dataset:      benchtest.Dataset{ObjectCount: 100_000},
		Rate:         neighborRate,
		Duration:     *loadDuration,
		WatchedCells: []routing.CellID{sourceCell},
	}
}

func reportLatencies(b *testing.B, moved, neighbors *bench.Result, fenceStart, moveEnd time.Duration) {
	for _, result := range []*bench.Result{moved, neighbors} {
		require.Zero(b, result.Summarize(0).ErrorCount, result.ErrorSamples)
	}
	for start := time.Duration(0); testing.Verbose() && start < *loadDuration; start += time.Second {
		b.Logf("%v: moved %+v, neighbors %+v", start,
			summarizeSlowerCell(moved, start, start+time.Second),
			summarizeSlowerCell(neighbors, start, start+time.Second))
	}
	for unit, latency := range map[string]bench.Milliseconds{
		"neighbor-p99-before-ms":  summarizeSlowerCell(neighbors, 0, baselineDuration).P99,
		"neighbor-p99-during-ms":  summarizeSlowerCell(neighbors, baselineDuration, moveEnd).P99,
		"moved-p99-ms":            summarizeSlowerCell(moved, baselineDuration, moveEnd).P99,
		"slowest-call-ms":         summarizeSlowerCell(moved, baselineDuration, moveEnd+cutoverMargin).Max,
		"slowest-cutover-call-ms": summarizeSlowerCell(moved, fenceStart, fenceStart+cutoverMargin).Max,
	} {
		b.ReportMetric(float64(latency), unit)
	}
}

// summarizeSlowerCell returns the percentiles of the cell with the higher p99 in [start, end).
func summarizeSlowerCell(result *bench.Result, start, end time.Duration) bench.Percentiles {
	window := result.SummarizeInterval(start, end)
	if window.Watched.P99 > window.Other.P99 {
		return window.Watched
	}
	return window.Other
}

var fenceLogLine = regexp.MustCompile(`time=(\S+) .*"move is fenced"`)

// findFenceTime returns the time of the latest fence in the nodes' logs.
func (r region) findFenceTime() time.Time {
	var fenceTimes []time.Time
	for _, node := range r.Nodes {
		for _, match := range fenceLogLine.FindAllStringSubmatch(node.ReadLogTail(), -1) {
			fenceTime, err := time.Parse(time.RFC3339, match[1])
			require.NoError(r.t, err)
			fenceTimes = append(fenceTimes, fenceTime)
		}
	}
	require.NotEmpty(r.t, fenceTimes, "no node has logged a fence")
	return slices.MaxFunc(fenceTimes, time.Time.Compare)
}

func startBenchmarkRegion(b *testing.B) *benchtest.Region {
	b.Setenv("GOMAXPROCS", fmt.Sprint(cmp.Or(*coresPerNode, defaultProcessorCount)))
	r := benchtest.Start(b, devcluster.Config{
		Layout:        devcluster.Layout{NodeCount: dataNodeCount, RackCount: 3, CellCount: 2},
		DataDirectory: *dataDirectory,
		NodeArguments: []string{"--cache-size", *cacheSize},
	})
	if *coresPerNode > 0 {
		r.PinDataNodes(*coresPerNode)
	}
	r.RequireCLI("automation", "pause")
	return r
}
