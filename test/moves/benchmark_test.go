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

	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

var (
	coresPerNode   = flag.Int("cores-per-node", 0, "pin each data node to this many cores of its own, counting from core 0")
	generatorCount = flag.Int("generator-count", 1, "client processes that share the load of the moved bucket")
	callRate       = flag.Int("call-rate", 20_000, "calls per second on the moved bucket")
	objectCount    = flag.Int("object-count", 5_000_000, "objects in the moved bucket")
	rateLimit      = flag.String("rate-limit", "0", "bytes to copy per second")
	loadDuration   = flag.Duration("load-duration", time.Minute, "duration of the load, which must outlast the move")
	dataDirectory  = flag.String("data-directory", "", "keep the region in this directory")
	skipPreload    = flag.Bool("skip-preload", false, "use the objects that are already in -data-directory")
	skipAudit      = flag.Bool("skip-audit", false, "do not read every object after the move")
)

const (
	movedBucket           = "single-0/bucket-0"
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
	r := startBenchmarkRegion(b)
	moved := []string{"--workload", "../../examples/workloads/single-bucket.yaml", "--objects", fmt.Sprint(*objectCount)}
	neighbors := []string{"--objects", "100000"}
	if !*skipPreload {
		r.runWithoutTimeout(append([]string{"bench", "preload"}, moved...)...)
	}
	r.runWithoutTimeout(append([]string{"bench", "preload"}, neighbors...)...)

	loadStartTime := time.Now().Add(generatorStartDuration).Truncate(time.Second)
	waitForMovedLoad := r.startGenerators(moved, *generatorCount, *callRate, loadStartTime)
	waitForNeighborLoad := r.startGenerators(neighbors, 1, neighborRate, loadStartTime)
	time.Sleep(time.Until(loadStartTime.Add(baselineDuration)))
	stopProbe := r.startWriteProbe(movedBucket)
	r.runWithoutTimeout("bucket", "move", movedBucket, "--rate-limit", *rateLimit)
	moveEnd := time.Since(loadStartTime)
	b.ReportMetric((moveEnd - baselineDuration).Seconds(), "move-s")
	b.ReportMetric(stopProbe().Seconds()*1000, "longest-write-ms")
	require.Less(b, moveEnd+cutoverMargin, *loadDuration, "the load ended before the cutover; raise -load-duration")

	movedLoad, neighborLoad := waitForMovedLoad(), waitForNeighborLoad()
	for start := time.Duration(0); testing.Verbose() && start < *loadDuration; start += time.Second {
		b.Logf("%v: moved %+v, neighbors %+v", start, summarizeInterval(movedLoad, start, start+time.Second), summarizeInterval(neighborLoad, start, start+time.Second))
	}
	b.ReportMetric(float64(summarizeInterval(neighborLoad, 0, baselineDuration).P99), "neighbor-p99-before-ms")
	b.ReportMetric(float64(summarizeInterval(neighborLoad, baselineDuration, moveEnd).P99), "neighbor-p99-during-ms")
	b.ReportMetric(float64(summarizeInterval(movedLoad, baselineDuration, moveEnd).P99), "moved-p99-ms")
	b.ReportMetric(float64(summarizeInterval(movedLoad, baselineDuration, moveEnd+cutoverMargin).Max), "slowest-call-ms")
	fenceStart := r.findFenceTime().Sub(loadStartTime)
	b.ReportMetric(float64(summarizeInterval(movedLoad, fenceStart, fenceStart+cutoverMargin).Max), "slowest-cutover-call-ms")
	b.ReportMetric(0, "ns/op")
	if !*skipAudit {
		r.runWithoutTimeout(append([]string{"bench", "audit"}, moved...)...)
	}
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

func startBenchmarkRegion(b *testing.B) region {
	b.Setenv("GOMAXPROCS", fmt.Sprint(cmp.Or(*coresPerNode, defaultProcessorCount)))
	r := region{devtest.Start(b, devcluster.Config{
		Layout:        devcluster.Layout{NodeCount: dataNodeCount, RackCount: 3, CellCount: 2, GarbageGracePeriod: time.Hour},
		DataDirectory: *dataDirectory,
		TLS:           true,
		NodeArguments: []string{"--cache-size", "2GiB"},
	}), b}
	if coreCount := *coresPerNode; coreCount > 0 {
		for i, node := range r.Nodes[:dataNodeCount] {
			node.Kill()
			node.PinToCores(fmt.Sprintf("%d-%d", i*coreCount, (i+1)*coreCount-1))
			require.NoError(b, node.Start())
		}
		r.WaitUntil(devcluster.IsFullyReplicated)
	}
	r.RequireCLI("automation", "pause")
	return r
}

func (r region) runWithoutTimeout(arguments ...string) {
	output, err := r.NewCommand(r.t.Context(), arguments...).CombinedOutput()
	require.NoError(r.t, err, "%s", output[max(0, len(output)-1000):])
}
