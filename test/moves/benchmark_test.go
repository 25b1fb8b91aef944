//go:build long

package moves

import (
	"encoding/json"
	"flag"
	"fmt"
	"os/exec"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/bench"
	"github.com/vokara/cellindex/internal/devcluster"
	"github.com/vokara/cellindex/internal/devcluster/devtest"
)

var (
	objectCount   = flag.Int("object-count", 5_000_000, "objects in the moved bucket")
	rateLimit     = flag.String("rate-limit", "0", "bytes to copy per second")
	loadDuration  = flag.Duration("load-duration", time.Minute, "duration of the load, which must outlast the move")
	dataDirectory = flag.String("data-directory", "", "keep the region in this directory")
	skipPreload   = flag.Bool("skip-preload", false, "use the objects that are already in -data-directory")
	skipAudit     = flag.Bool("skip-audit", false, "do not read every object after the move")
)

const (
	movedBucket                 = "single-0/bucket-0"
	dataNodeCount, coresPerNode = 6, 4
	neighborDuration            = 3 * time.Second
)

// BenchmarkMoveUnderLoad moves a bucket that serves 15,000 reads/s and 5,000
// writes/s, while other buckets of both cells serve 2,000 calls/s.
func BenchmarkMoveUnderLoad(b *testing.B) {
	r := startBenchmarkRegion(b)
	moved := []string{"--workload", "../../examples/workloads/single-bucket.yaml", "--objects", fmt.Sprint(*objectCount)}
	neighbors := []string{"--objects", "100000"}
	if !*skipPreload {
		r.runWithoutTimeout(append([]string{"bench", "preload"}, moved...)...)
	}
	r.runWithoutTimeout(append([]string{"bench", "preload"}, neighbors...)...)

	movedLoad := r.startBench(moved, 20_000, *loadDuration)
	before := r.requireSummary(r.startBench(neighbors, 2000, neighborDuration))
	neighborLoad := r.startBench(neighbors, 2000, neighborDuration)
	startTime, stopProbe := time.Now(), r.startWriteProbe(movedBucket)
	r.runWithoutTimeout("bucket", "move", movedBucket, "--rate-limit", *rateLimit)
	b.ReportMetric(time.Since(startTime).Seconds(), "move-s")
	b.ReportMetric(stopProbe().Seconds()*1000, "longest-write-ms")
	require.Empty(b, movedLoad, "the load ended before the move; raise -load-duration")

	b.ReportMetric(float64(before.Total.WorstCell.P99), "neighbor-p99-before-ms")
	b.ReportMetric(float64(r.requireSummary(neighborLoad).Total.WorstCell.P99), "neighbor-p99-during-ms")
	b.ReportMetric(float64(r.requireSummary(movedLoad).Total.Region.P99), "moved-p99-ms")
	b.ReportMetric(0, "ns/op")
	if !*skipAudit {
		r.runWithoutTimeout(append([]string{"bench", "audit"}, moved...)...)
	}
}

// startBenchmarkRegion gives each data node cores of its own, if the machine has enough.
func startBenchmarkRegion(b *testing.B) region {
	b.Setenv("GOMAXPROCS", fmt.Sprint(coresPerNode))
	r := region{devtest.Start(b, devcluster.Config{
		Layout:        devcluster.Layout{NodeCount: dataNodeCount, RackCount: 3, CellCount: 2, GarbageGracePeriod: time.Hour},
		DataDirectory: *dataDirectory,
		TLS:           true,
		NodeArguments: []string{"--cache-size", "2GiB"},
	}), b}
	if runtime.NumCPU() > dataNodeCount*coresPerNode {
		for i, node := range r.Nodes[:dataNodeCount] {
			cores := fmt.Sprintf("%d-%d", i*coresPerNode, (i+1)*coresPerNode-1)
			require.NoError(b, exec.Command("taskset", "--all-tasks", "--cpu-list", "--pid", cores, fmt.Sprint(node.PID())).Run())
		}
	}
	r.RequireCLI("automation", "pause")
	return r
}

func (r region) runWithoutTimeout(arguments ...string) {
	output, err := r.NewCommand(r.t.Context(), arguments...).CombinedOutput()
	require.NoError(r.t, err, "%s", output[max(0, len(output)-1000):])
}

// startBench returns a channel that delivers the command's output. A failure shows in that output.
func (r region) startBench(dataset []string, callsPerSecond int, duration time.Duration) <-chan []byte {
	arguments := []string{"bench", "--skip-preload", "--echo-duration", "10ms", "--output", "json", "--rate", fmt.Sprint(callsPerSecond), "--duration", duration.String()}
	result := make(chan []byte, 1)
	go func() {
		output, _ := r.NewCommand(r.t.Context(), slices.Concat(arguments, dataset)...).Output()
		result <- output
	}()
	return result
}

func (r region) requireSummary(output <-chan []byte) (summary bench.Summary) {
	require.NoError(r.t, json.Unmarshal(<-output, &summary))
	require.Zero(r.t, summary.ErrorCount+summary.WrongAnswerCount, "samples: %v", summary.ErrorSamples)
	if summary.IsVoid {
		r.t.Logf("the generator of workload %q fell behind, so its latencies are void", summary.Workload)
	}
	return summary
}
