// Package requestpath measures the request path on three pinned nodes over loopback TLS. It needs 24 cores.
package requestpath

import (
	"strings"
	"testing"
	"time"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/bench"
	"github.com/vokara/cellindex/internal/testing/bench/benchtest"
	"github.com/vokara/cellindex/internal/testing/bench/workload"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

const (
	generatorCount = 8
	objectCount    = 200_000
	loadDuration   = 4 * time.Second
)

var standardDataset = benchtest.Dataset{ObjectCount: objectCount}

func TestMain(m *testing.M) { devtest.Main(m) }

func startRegion(b *testing.B, cellCount, coresPerNode int) *benchtest.Region {
	region := benchtest.Start(b, devcluster.Config{Layout: devcluster.Layout{CellCount: cellCount}})
	region.PinDataNodes(coresPerNode)
	region.Preload(standardDataset)
	return region
}

func newOpenLoop(rate float64) benchtest.Load {
	return benchtest.Load{Dataset: standardDataset, GeneratorCount: generatorCount, Rate: rate, Duration: loadDuration}
}

func newClosedLoop(concurrencyPerGenerator int) benchtest.Load {
	load := newOpenLoop(0)
	load.Concurrency = concurrencyPerGenerator
	return load
}

func reportSummary(b *testing.B, summary bench.Summary) {
	b.ReportMetric(summary.AchievedRate, "calls/s")
	b.ReportMetric(float64(summary.ErrorCount), "failed-calls")
	b.ReportMetric(summary.CPUMicrosecondsPerCall, "cpu-µs/call")
	b.ReportMetric(summary.GeneratorCPUMicrosecondsPerCall, "generator-cpu-µs/call")
	for _, operation := range []workload.Operation{workload.Get, workload.Put} {
		latencies := summary.Operations[operation].Region
		b.ReportMetric(float64(latencies.P50), operation.String()+"-p50-ms")
		b.ReportMetric(float64(latencies.P99), operation.String()+"-p99-ms")
	}
}

func BenchmarkSaturation(b *testing.B) {
	reportSummary(b, startRegion(b, 8, 4).StartLoad(newClosedLoop(512)).WaitForResult().Summarize(0))
}

// BenchmarkOverload offers one cell three times its peak rate.
func BenchmarkOverload(b *testing.B) {
	region := startRegion(b, 1, 2)
	peakRate := region.StartLoad(newClosedLoop(256)).WaitForResult().Summarize(0).AchievedRate
	overload := newOpenLoop(3 * peakRate)
	// Clients queue calls for seconds, so a short run would count only their backlog from the warm-up.
	overload.Warmup, overload.Duration = 6*time.Second, 20*time.Second
	achievedRate := region.StartLoad(overload).WaitForResult().Summarize(0).AchievedRate
	b.ReportMetric(peakRate, "peak-calls/s")
	b.ReportMetric(100*achievedRate/peakRate, "overload-%-of-peak")
}

// BenchmarkOverloadedBucket offers one bucket on 1-core nodes one and a half times its peak rate.
func BenchmarkOverloadedBucket(b *testing.B) {
	region := startRegion(b, 1, 1)
	load := newClosedLoop(256)
	load.Dataset, load.ClientCount = benchtest.NewSingleBucketDataset(objectCount), 64
	region.Preload(load.Dataset)
	peak := region.StartLoad(load).WaitForResult().Summarize(0)
	b.ReportMetric(peak.AchievedRate, "peak-calls/s")
	b.ReportMetric(peak.CPUMicrosecondsPerCall, "peak-cpu-µs/call")
	load.Rate, load.Concurrency = 1.5*peak.AchievedRate, 0
	load.Warmup, load.Duration = 6*time.Second, 12*time.Second
	reportSummary(b, region.StartLoad(load).WaitForResult().Summarize(0))
}

// BenchmarkFloodedNeighbor has one bucket overload its cell, which shares every node with three other cells.
func BenchmarkFloodedNeighbor(b *testing.B) {
	region := startRegion(b, 4, 2)
	region.RequireCLI("automation", "pause")
	flood, neighbors := newOpenLoop(500_000), newOpenLoop(4000)
	flood.Dataset = benchtest.NewSingleBucketDataset(objectCount)
	region.Preload(flood.Dataset)
	account, bucket, _ := strings.Cut(benchtest.SingleBucket, "/")
	neighbors.WatchedCells = []routing.CellID{region.NewClient().Locate(account, bucket)}
	measureNeighbors := func(phase string) {
		window := region.StartLoad(neighbors).WaitForResult().SummarizeInterval(0, loadDuration)
		b.ReportMetric(float64(window.Other.P99), "other-cells-p99-"+phase+"-ms")
		b.ReportMetric(float64(window.Watched.P99), "same-cell-p99-"+phase+"-ms")
		b.ReportMetric(float64(window.Other.ErrorCount+window.Watched.ErrorCount), "failed-calls-"+phase)
	}

	measureNeighbors("before")
	floodRun := region.StartLoad(flood)
	neighbors.StartTime = floodRun.StartTime
	measureNeighbors("during")
	b.ReportMetric(floodRun.WaitForResult().Summarize(0).AchievedRate, "flood-calls/s")
}
