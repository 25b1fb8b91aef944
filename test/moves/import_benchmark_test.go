//go:build long

package moves

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/testing/bench/benchtest"
	"github.com/vokara/cellindex/internal/testing/devcluster"
)

// BenchmarkPreload imports the standard data set into nodes of one core, with 20 replicas each.
func BenchmarkPreload(b *testing.B) {
	const cellCount = dataNodeCount * 20 / 3
	r := benchtest.Start(b, devcluster.Config{
		Layout: devcluster.Layout{NodeCount: dataNodeCount, RackCount: 3, CellCount: cellCount},
	})
	r.PinDataNodes(1)
	startTime := time.Now()
	r.Preload(benchtest.Dataset{ObjectCount: *objectCount})
	b.ReportMetric(float64(*objectCount)/time.Since(startTime).Seconds()/dataNodeCount, "objects/s/core")
}

// BenchmarkImportUnderLoad exports one bucket and imports the file, while the other
// buckets of both cells serve the standard mix.
func BenchmarkImportUnderLoad(b *testing.B) {
	r, neighbors := startBenchmarkRegion(b), newNeighborLoad()
	r.Preload(benchtest.NewSingleBucketDataset(*objectCount))
	r.Preload(neighbors.Dataset)
	run, path := r.StartLoad(neighbors), filepath.Join(b.TempDir(), "bucket.jsonl")
	run.SleepUntilOffset(baselineDuration)
	r.RequireCLIWithoutTimeout("bucket", "export", benchtest.SingleBucket, path)
	exportEnd := time.Since(run.StartTime)
	r.RequireCLIWithoutTimeout("bucket", "import", "imported/bucket", path, "--accept-unverified-locations")
	importEnd := time.Since(run.StartTime)
	require.Less(b, importEnd, *loadDuration, "the load ended before the import; raise -load-duration")

	result := run.WaitForResult()
	require.Zero(b, result.Summarize(0).ErrorCount, result.ErrorSamples)
	b.ReportMetric((exportEnd - baselineDuration).Seconds(), "export-s")
	b.ReportMetric((importEnd - exportEnd).Seconds(), "import-s")
	b.ReportMetric(float64(summarizeSlowerCell(result, 0, baselineDuration).P99), "p99-before-ms")
	b.ReportMetric(float64(summarizeSlowerCell(result, baselineDuration, exportEnd).P99), "p99-export-ms")
	b.ReportMetric(float64(summarizeSlowerCell(result, exportEnd, importEnd).P99), "p99-import-ms")
}
