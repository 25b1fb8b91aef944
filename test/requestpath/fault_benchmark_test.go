package requestpath

import (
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

// BenchmarkClientDuringOutage compares the CPU time of clients at 400 calls/s each, before and after all nodes die.
func BenchmarkClientDuringOutage(b *testing.B) {
	const clientCount, duration = 4, 20 * time.Second
	layout := devcluster.Layout{NodeCount: 84, RackCount: 12, CellCount: 2048}
	region := benchtest.Start(b, devcluster.Config{Layout: layout})
	load := benchtest.Load{
		Dataset:        benchtest.Dataset{ObjectCount: 20_000_000},
		GeneratorCount: 1,
		ClientCount:    clientCount,
		Rate:           400 * clientCount,
		Duration:       duration,
	}
	region.Preload(load.Dataset)
	serving := region.StartLoad(load).WaitForResult()
	b.ReportMetric(serving.Summarize(0).GeneratorCPUMicrosecondsPerCall, "serving-µs/call")
	run := region.StartLoad(load)
	run.SleepUntilOffset(0)
	devcluster.KillAll(region.Nodes...)
	b.ReportMetric(run.WaitForResult().Summarize(0).GeneratorCPUMicrosecondsPerCall, "outage-µs/call")
}
