package requestpath

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/bench/benchtest"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

// BenchmarkGetWithPausedLeader reports the slowest GET in the second after each of five pauses.
func BenchmarkGetWithPausedLeader(b *testing.B) {
	region := devtest.Start(b, devcluster.Config{Layout: devcluster.Layout{CellCount: 1}})
	region.RequireCLI("bucket", "create", "acme/photos")
	region.RequireCLI("object", "put", "acme/photos/a", "--size", "1", "--etag", "e", "--location", "volume-1")
	connected, request := region.NewClient(), &cellindexv1.GetObjectRequest{Account: "acme", Bucket: "photos", Key: "a"}
	measureSlowestGet := func() (slowest time.Duration) {
		for endTime := time.Now().Add(time.Second); time.Now().Before(endTime); time.Sleep(time.Millisecond) {
			startTime := time.Now()
			_, err := connected.GetObject(b.Context(), request)
			require.NoError(b, err)
			slowest = max(slowest, time.Since(startTime))
		}
		return slowest
	}
	var slowest time.Duration
	for range 5 {
		region.WaitUntil(devcluster.IsFullyReplicated)
		measureSlowestGet()
		leader := region.FindNode(region.WaitForCell(1).Leader)
		require.NoError(b, leader.Signal(syscall.SIGSTOP))
		slowest = max(slowest, measureSlowestGet())
		require.NoError(b, leader.Signal(syscall.SIGCONT))
	}
	b.ReportMetric(slowest.Seconds()*1000, "slowest-get-ms")
}

// BenchmarkClientDuringOutage reports the CPU time of clients at 400 calls/s each, while all nodes
// serve, are paused, and are dead.
func BenchmarkClientDuringOutage(b *testing.B) {
	const clientCount, duration = 4, 15 * time.Second
	layout := devcluster.Layout{NodeCount: 84, RackCount: 12, CellCount: 2048}
	region := benchtest.Start(b, devcluster.Config{Layout: layout})
	// Small buckets reach every cell with few objects.
	workloadPath := filepath.Join(b.TempDir(), "workload.yaml")
	require.NoError(b, os.WriteFile(workloadPath, []byte("objects_per_bucket: 20\n"), 0o600))
	load := benchtest.Load{
		Dataset:        benchtest.Dataset{WorkloadFile: workloadPath, ObjectCount: 400_000},
		GeneratorCount: 1,
		ClientCount:    clientCount,
		Rate:           400 * clientCount,
		Duration:       duration,
	}
	region.Preload(load.Dataset)
	measurePhase := func(phase string, injectFault func()) {
		run := region.StartLoad(load)
		run.SleepUntilOffset(0)
		injectFault()
		summary := run.WaitForResult().Summarize(0)
		b.ReportMetric(summary.GeneratorCPUMicrosecondsPerCall, phase+"-µs/call")
		b.ReportMetric(float64(summary.SendLag.P99), phase+"-send-lag-p99-ms")
	}
	signalNodes := func(signal syscall.Signal) {
		for _, node := range region.Nodes {
			require.NoError(b, node.Signal(signal))
		}
	}
	measurePhase("serving", func() {})
	measurePhase("paused", func() { signalNodes(syscall.SIGSTOP) })
	signalNodes(syscall.SIGCONT)
	region.WaitUntil(devcluster.IsFullyReplicated)
	measurePhase("dead", func() { devcluster.KillAll(region.Nodes...) })
}
