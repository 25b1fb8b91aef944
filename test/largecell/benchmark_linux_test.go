// Package largecell_test measures one-core nodes that hold far more data than memory.
package largecell_test

import (
	"flag"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/bench"
	"github.com/vokara/cellindex/internal/testing/bench/benchtest"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

var (
	objectCount   = flag.Int("objects", 32_000_000, "Objects in all cells")
	cellCount     = flag.Int("cells", 6, "Cells, and so replicas per node")
	dataDirectory = flag.String("data-dir", "", "Directory that keeps the loaded region for later runs")
	parentCgroup  = flag.String("cgroup", "",
		"Directory of a memory cgroup, in which each node gets its own (default: evict the nodes' page cache)")
	dataToMemoryRatio = flag.Uint64("ratio", 14, "Size of a node's data, divided by its memory")
	offeredRate       = flag.Float64("rate", 0, "Calls per second (default: half of the measured saturation rate)")
	repairLoadTime    = flag.Duration("repair-duration", 90*time.Second, "Duration of the load during the repair")
)

const (
	nodeCount             = 3
	clientCount           = 48
	saturationConcurrency = 1024
	phaseDuration         = 8 * time.Second
	// uniformKeys selects each object equally often, because buckets have the same skew in size.
	uniformKeys = "key_popularity_skew: 0\nbucket_popularity_skew: 0.8\n"
	uniformGets = uniformKeys + "mix: {get: 1, put: 0, delete: 0, list: 0}\n"
)

func TestMain(m *testing.M) { devtest.Main(m) }

// BenchmarkCappedMemory counts the reads of the whole disk, which should be
// otherwise idle. Use -benchtime 1x.
func BenchmarkCappedMemory(b *testing.B) {
	region, dataSize := startLoadedRegion(b)
	memoryBytes := dataSize / *dataToMemoryRatio
	b.Logf("%.1f bytes of disk per object, %d MiB of memory per node",
		float64(dataSize)/float64(*objectCount), memoryBytes>>20)
	region.PinDataNodes(1)
	for _, node := range region.ListDataNodes() {
		limitMemory(b, node, memoryBytes)
	}
	restartWithoutCaches(b, region)

	rate := *offeredRate
	if rate == 0 {
		b.Run("saturation", func(b *testing.B) {
			load := newLoad(b, uniformKeys, 0)
			load.Concurrency = saturationConcurrency / load.GeneratorCount
			rate = measureLoad(b, region, load, func() {}).AchievedRate / 2
		})
		require.NotZero(b, rate, "-bench must select saturation unless -rate is set")
	}
	b.Run("cold-start", func(b *testing.B) {
		restartWithoutCaches(b, region)
		load := newLoad(b, uniformKeys, rate)
		load.Warmup, load.StartTime = time.Millisecond, time.Now().Add(2*time.Second).Truncate(time.Second)
		measureLoad(b, region, load, func() {})
	})
	for _, shape := range []struct {
		name, workload string
		rate           float64
	}{
		{"standard-mix", uniformKeys, rate},
		{"get", uniformGets + "absent_get_fraction: 0", rate},
		{"absent-get", uniformGets + "absent_get_fraction: 1", rate},
		{"list", "mix: {get: 0, put: 0, delete: 0, list: 1}", rate / 10},
	} {
		b.Run(shape.name, func(b *testing.B) {
			measureLoad(b, region, newLoad(b, shape.workload, shape.rate), func() {})
		})
	}
	b.Run("repair", func(b *testing.B) { measureRepair(b, region, rate) })
}

// restartWithoutCaches returns once every cell serves.
func restartWithoutCaches(b *testing.B, region *benchtest.Region) {
	nodes := region.ListDataNodes()
	devcluster.KillAll(nodes...)
	for _, node := range nodes {
		require.NoError(b, evictFromPageCache(node.DataDirectory, ""))
	}
	require.NoError(b, devcluster.StartAll(nodes...))
	region.WaitUntil(devcluster.IsServing)
}

// measureRepair wipes one node under load. It fails unless the node has its replicas again before the load ends.
func measureRepair(b *testing.B, region *benchtest.Region, rate float64) {
	load := newLoad(b, uniformKeys, rate)
	load.Duration = *repairLoadTime
	var repairDuration time.Duration
	measureLoad(b, region, load, func() {
		startTime := time.Now()
		require.NoError(b, region.WipeNodes(b.Context(), region.ListDataNodes()[0]))
		for ; repairDuration == 0 && time.Since(startTime) < load.Duration; time.Sleep(time.Second) {
			if status, err := region.FetchStatus(b.Context()); err == nil && devcluster.IsFullyReplicated(status) {
				repairDuration = time.Since(startTime)
			}
		}
	})
	if repairDuration == 0 {
		b.Errorf("the repair has outlasted -repair-duration %v", load.Duration)
	}
	b.ReportMetric(repairDuration.Seconds(), "repair-s")
}

func startLoadedRegion(b *testing.B) (region *benchtest.Region, dataSize uint64) {
	_, isLoaded, err := devcluster.LoadLayout(*dataDirectory)
	require.NoError(b, err)
	layout := devcluster.Layout{NodeCount: nodeCount, CellCount: *cellCount}
	region = benchtest.Start(b, devcluster.Config{Layout: layout, DataDirectory: *dataDirectory})
	if !isLoaded {
		region.Preload(benchtest.Dataset{ObjectCount: *objectCount})
	}
	region.WaitUntil(func(status *cellindexv1.RegionStatus) bool {
		dataSize = 0
		for _, cell := range status.Cells {
			dataSize += cell.DiskBytes
		}
		return devcluster.IsFullyReplicated(status) && dataSize > uint64(*objectCount)
	})
	return region, dataSize
}

func newLoad(b *testing.B, workload string, rate float64) benchtest.Load {
	path := filepath.Join(b.TempDir(), "workload.yaml")
	require.NoError(b, os.WriteFile(path, []byte(workload), 0o600))
	return benchtest.Load{
		Dataset:        benchtest.Dataset{WorkloadFile: path, ObjectCount: *objectCount},
		GeneratorCount: nodeCount,
		ClientCount:    clientCount,
		Rate:           rate,
		Warmup:         phaseDuration / 2,
		Duration:       phaseDuration,
	}
}

// measureLoad calls action at the end of the warm-up.
func measureLoad(b *testing.B, region *benchtest.Region, load benchtest.Load, action func()) bench.Summary {
	run := region.StartLoad(load)
	run.SleepUntilOffset(0)
	before := readDiskCounters(b, region.Nodes[0].DataDirectory)
	action()
	summary := run.WaitForResult().Summarize(0)
	after := readDiskCounters(b, region.Nodes[0].DataDirectory)

	callCount := float64(summary.Total.Region.CallCount)
	b.ReportMetric(summary.AchievedRate, "calls/s")
	b.ReportMetric(float64(after.readCount-before.readCount)/callCount, "disk-reads/call")
	b.ReportMetric(float64(after.readBytes-before.readBytes)/callCount/1024, "disk-KiB/call")
	b.ReportMetric(float64(summary.Total.Region.P50), "p50-ms")
	b.ReportMetric(float64(summary.Total.Region.P99), "p99-ms")
	var peakMemoryBytes uint64
	for _, node := range region.ListDataNodes() {
		size, err := node.ReadPeakMemoryBytes()
		require.NoError(b, err)
		peakMemoryBytes = max(peakMemoryBytes, size)
	}
	b.ReportMetric(float64(peakMemoryBytes>>20), "peak-MiB")
	if summary.ServerUsage != nil { // It is nil if a node has restarted.
		b.ReportMetric(summary.CPUMicrosecondsPerCall, "cpu-µs/call")
	}
	b.ReportMetric(0, "ns/op")
	failureCount := summary.ErrorCount + summary.WarmupErrorCount
	b.ReportMetric(float64(failureCount), "failed-calls")
	// The closed loop of the saturation may fail calls.
	if load.Rate > 0 && failureCount > 0 {
		b.Errorf("%d calls failed at %.0f calls/s: %q", failureCount, load.Rate, summary.ErrorSamples)
	}
	return summary
}
