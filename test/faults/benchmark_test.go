package faults

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/bench/benchtest"
	"github.com/vokara/cellindex/internal/testing/bench/workload"
	"github.com/vokara/cellindex/internal/testing/devcluster"
)

var largeCellObjectCount = flag.Int("large-cell-objects", 50_000_000, "objects in BenchmarkRestartBySize's large cell")

// phaseDuration is the length of the measurement before a fault, and during it.
const phaseDuration = 4 * time.Second

// startLoadedRegion returns a region that holds the standard data set, and a load of three phases for it.
func startLoadedRegion(b *testing.B, layout devcluster.Layout, objectCount int) (*benchtest.Region, benchtest.Load) {
	region := benchtest.Start(b, devcluster.Config{Layout: layout})
	dataset := benchtest.Dataset{ObjectCount: objectCount}
	region.Preload(dataset)
	return region, benchtest.Load{
		Dataset: dataset, Rate: 10_000, Duration: 3 * phaseDuration, WatchedCells: []routing.CellID{faultedCell},
	}
}

// measureRestart kills every process under load and restarts the data nodes. It
// reports the time from the restart until the last cell has committed a write.
func measureRestart(b *testing.B, region *benchtest.Region, load benchtest.Load, name string) {
	var buckets []testBucket
	connected := region.NewClient()
	for _, cell := range routing.MustParseMap(connected.Map()).DataCells() {
		buckets = append(buckets, createBucket(b, connected, cell.ID, name))
	}
	run := region.StartLoad(load)
	run.SleepUntilOffset(time.Second)
	devcluster.KillAll(region.Processes()...)

	restartTime := time.Now()
	var writes errgroup.Group
	for _, bucket := range buckets {
		writes.Go(func() error { return bucket.putObject(b.Context(), "key") })
	}
	require.NoError(b, devcluster.StartAll(region.ListDataNodes()...))
	require.NoError(b, writes.Wait())
	b.ReportMetric(time.Since(restartTime).Seconds(), name+"-s")
	run.WaitForResult()
}

// BenchmarkColdRestart has 8 replicas per node. The page cache survives a process,
// so a real power loss adds disk reads.
func BenchmarkColdRestart(b *testing.B) {
	region, load := startLoadedRegion(b, devcluster.Layout{NodeCount: 48, RackCount: 8, CellCount: 128}, 2_000_000)
	measureRestart(b, region, load, "restart")
}

func BenchmarkRestartBySize(b *testing.B) {
	for _, objectCount := range []int{1_500_000, *largeCellObjectCount} {
		b.Run(fmt.Sprint("objects=", objectCount), func(b *testing.B) {
			region, load := startLoadedRegion(b, devcluster.Layout{CellCount: 1}, objectCount)
			for i := range 3 {
				measureRestart(b, region, load, fmt.Sprint("restart", i+1))
			}
		})
	}
}

func BenchmarkLeaderFailure(b *testing.B) {
	for _, mode := range failureModes {
		b.Run(mode.name, func(b *testing.B) {
			region, load := startLoadedRegion(b, devcluster.Layout{NodeCount: 6, RackCount: 6, CellCount: 16}, 200_000)
			load.Duration = phaseDuration
			run := region.StartLoad(load)
			run.SleepUntilOffset(rand.N(time.Second))
			require.NoError(b, findVoters(region.Region, faultedCell)[0].Signal(mode.signal))
			summary := run.WaitForResult().Summarize(0)
			b.ReportMetric(float64(summary.Operations[workload.Put].Region.Max)/1000, "slowest-put-s")
			b.ReportMetric(float64(summary.Total.Region.Max)/1000, "slowest-call-s")
			b.ReportMetric(float64(summary.ErrorCount), "failed-calls")
		})
	}
}

// BenchmarkCellFailure reports the other cells' calls before one cell's nodes fail, in
// the phase in which they do, and in the next. Each of those nodes has a second cell.
func BenchmarkCellFailure(b *testing.B) {
	for _, mode := range failureModes {
		b.Run(mode.name, func(b *testing.B) {
			region, load := startLoadedRegion(b, devcluster.Layout{NodeCount: 12, RackCount: 12, CellCount: 8}, 200_000)
			voters := findVoters(region.Region, faultedCell)
			run := region.StartLoad(load)
			run.SleepUntilOffset(phaseDuration + 100*time.Millisecond)
			require.NoError(b, devcluster.SignalAll(mode.signal, voters...))
			var errorCount int64
			for i, window := range run.WaitForResult().Summarize(int(phaseDuration.Seconds())).Windows {
				errorCount += window.Other.ErrorCount
				b.ReportMetric(float64(window.Other.P99), []string{"p99-before-ms", "p99-onset-ms", "p99-during-ms"}[i])
			}
			b.ReportMetric(float64(errorCount), "failed-calls")
		})
	}
}
