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
	"github.com/vokara/cellindex/internal/testing/bench/benchtest"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

var (
	objectCount   = flag.Int("objects", 48_000_000, "Objects in all cells")
	cellCount     = flag.Int("cells", 20, "Cells, and so replicas per node")
	dataDirectory = flag.String("data-dir", "", "Directory that keeps the loaded region for later runs")
	parentCgroup  = flag.String("cgroup", "", "Directory of a memory cgroup, in which each node gets its own")
)

const (
	dataToMemoryRatio = 10
	nodeCount         = 3
	// ratePerNode is that of the deep layout.
	ratePerNode = 500
	// uniformKeys selects each object equally often, because buckets have the same skew in size.
	uniformKeys = "key_popularity_skew: 0\nbucket_popularity_skew: 0.8\n"
	uniformGets = uniformKeys + "mix: {get: 1, put: 0, delete: 0, list: 0}\n"
)

func TestMain(m *testing.M) { devtest.Main(m) }

// BenchmarkCappedMemory counts the reads of the whole disk, which should be
// otherwise idle. Use -benchtime 1x.
func BenchmarkCappedMemory(b *testing.B) {
	if *parentCgroup == "" {
		b.Skip("-cgroup is not set")
	}
	region, dataSize := startLoadedRegion(b)
	b.Logf("%.1f bytes of disk per object, %d MiB of memory per node",
		float64(dataSize)/float64(*objectCount), dataSize/dataToMemoryRatio>>20)
	region.PinDataNodes(1)
	for _, node := range region.ListDataNodes() {
		node.Stop()
		evictFromPageCache(b, node.DataDirectory)
		limitMemory(b, node, dataSize/dataToMemoryRatio)
		// The node derives its default cache size from the limit.
		node.Command = append(node.Command, "--cache-size=0")
		require.NoError(b, node.Start())
	}
	region.WaitUntil(devcluster.IsServing)

	for _, shape := range []struct{ name, workload string }{
		{"get", uniformGets + "absent_get_fraction: 0"},
		{"absent-get", uniformGets + "absent_get_fraction: 1"},
		{"list", "mix: {get: 0, put: 0, delete: 0, list: 1}"},
		{"standard-mix", uniformKeys},
	} {
		b.Run(shape.name, func(b *testing.B) { measureWorkload(b, region, shape.workload) })
	}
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

func measureWorkload(b *testing.B, region *benchtest.Region, workload string) {
	path := filepath.Join(b.TempDir(), "workload.yaml")
	require.NoError(b, os.WriteFile(path, []byte(workload), 0o600))
	const phaseDuration = 15 * time.Second
	run := region.StartLoad(benchtest.Load{
		Dataset:  benchtest.Dataset{WorkloadFile: path, ObjectCount: *objectCount},
		Rate:     nodeCount * ratePerNode,
		Warmup:   phaseDuration, // Fills the caches.
		Duration: phaseDuration,
	})
	run.SleepUntilOffset(0)
	before := readDiskCounters(b, region.Nodes[0].DataDirectory)
	summary := run.WaitForResult().Summarize(0)
	require.NoError(b, summary.CheckCalls())
	after := readDiskCounters(b, region.Nodes[0].DataDirectory)

	callCount := float64(summary.Total.Region.CallCount)
	b.ReportMetric(float64(after.readCount-before.readCount)/callCount, "disk-reads/call")
	b.ReportMetric(float64(after.readBytes-before.readBytes)/callCount/1024, "disk-KiB/call")
	b.ReportMetric(float64(summary.Total.Region.P99), "p99-ms")
	b.ReportMetric(float64(summary.ServerUsage.PeakMemoryBytes>>20), "peak-MiB")
	b.ReportMetric(summary.CPUMicrosecondsPerCall, "cpu-µs/call")
	b.ReportMetric(0, "ns/op")
}
