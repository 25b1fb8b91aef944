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
	"github.com/vokara/cellindex/internal/testing/bench"
	"github.com/vokara/cellindex/internal/testing/bench/workload"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

// Each benchmark runs its scenario once. Use -benchtime 1x, and -count to repeat it.

var largeCellObjectCount = flag.Int("large-cell-objects", 50_000_000, "objects in the large cell of BenchmarkRestartBySize")

const (
	probeSetupDuration = 2 * time.Second
	warmup             = 2 * time.Second
	// phaseSeconds is the length of the measurement before a fault, and during it.
	phaseSeconds  = 4
	phaseDuration = phaseSeconds * time.Second
	callTimeout   = 5 * time.Second
)

// loadedRegion is a region with TLS that holds the standard data set.
type loadedRegion struct {
	*devtest.Region
	b       *testing.B
	dataset *workload.Dataset

	// The fields below configure startLoad. callRate is the total of all clients.
	clientCount, windowSeconds int
	callRate                   float64
}

func startLoadedRegion(b *testing.B, layout devcluster.Layout, objectCount int) *loadedRegion {
	layout.GarbageGracePeriod = time.Hour
	r := &loadedRegion{b: b, clientCount: 1, windowSeconds: phaseSeconds, callRate: 10_000}
	r.Region = devtest.Start(b, devcluster.Config{Layout: layout, TLS: true})
	spec, err := workload.LoadSpec(workload.StandardName)
	require.NoError(b, err)
	r.dataset, err = workload.NewDataset(spec, objectCount)
	require.NoError(b, err)
	require.NoError(b, bench.Preload(b.Context(), bench.RegionTarget{Client: r.NewClient()}, r.dataset, bench.Share{}, func(_, _ uint64) {}))
	b.ReportMetric(0, "ns/op")
	return r
}

// startLoad runs the standard workload on new clients, and returns when its warm-up has ended.
func (r *loadedRegion) startLoad(duration time.Duration) (waitForSummary func() bench.Summary) {
	targets := make([]bench.RegionTarget, r.clientCount)
	for i := range targets {
		targets[i].Client = r.NewClient()
	}
	startTime := time.Now().Add(probeSetupDuration + warmup)
	results := make([]*bench.Result, r.clientCount)
	var runs errgroup.Group
	for i, target := range targets {
		runs.Go(func() (err error) {
			results[i], err = bench.Run(r.b.Context(), target, bench.RunConfig{
				Dataset: r.dataset, Seed: rand.Uint64(), Rate: r.callRate / float64(r.clientCount),
				StartTime: startTime, Warmup: warmup, Duration: duration, Timeout: callTimeout,
				WatchedCells: []routing.CellID{faultedCell}, ProbeCells: i == 0,
			})
			return err
		})
	}
	time.Sleep(time.Until(startTime))
	return func() bench.Summary {
		require.NoError(r.b, runs.Wait())
		merged := results[0]
		for _, result := range results[1:] {
			require.NoError(r.b, merged.Merge(result))
		}
		require.Zero(r.b, merged.WrongAnswerCount, merged.ErrorSamples)
		return merged.Summarize(r.windowSeconds)
	}
}

// measureRestart kills every process under load and restarts the data nodes. It
// returns the time from the restart until the last cell has committed a write.
func (r *loadedRegion) measureRestart() time.Duration {
	waitForSummary := r.startLoad(3 * phaseDuration)
	time.Sleep(time.Second)
	killAll(r.Processes()...)
	restartTime := time.Now()
	startAll(r.b, findDataNodes(r.Region)...)
	elapsed := waitForSummary().LongestOutage.EndTime.Sub(restartTime)
	require.Less(r.b, elapsed, 2*phaseDuration, "the load ended before the outage did")
	return elapsed
}

// BenchmarkColdRestart has 8 replicas per node. The page cache survives a process,
// so a real power loss adds disk reads.
func BenchmarkColdRestart(b *testing.B) {
	region := startLoadedRegion(b, devcluster.Layout{NodeCount: 48, RackCount: 8, CellCount: 128}, 2_000_000)
	b.ReportMetric(region.measureRestart().Seconds(), "restart-s")
}

func BenchmarkRestartBySize(b *testing.B) {
	for _, objectCount := range []int{1_500_000, *largeCellObjectCount} {
		b.Run(fmt.Sprint("objects=", objectCount), func(b *testing.B) {
			region := startLoadedRegion(b, devcluster.Layout{CellCount: 1}, objectCount)
			for i := range 3 {
				b.ReportMetric(region.measureRestart().Seconds(), fmt.Sprintf("restart%d-s", i+1))
			}
		})
	}
}

func BenchmarkLeaderFailure(b *testing.B) {
	for _, mode := range failureModes {
		b.Run(mode.name, func(b *testing.B) {
			region := startLoadedRegion(b, devcluster.Layout{NodeCount: 6, RackCount: 6, CellCount: 16}, 200_000)
			leader := findVoters(region.Region, faultedCell)[0]
			waitForSummary := region.startLoad(phaseDuration)
			time.Sleep(rand.N(time.Second))
			signalAll(b, mode.signal, leader)
			summary := waitForSummary()
			b.ReportMetric(summary.LongestOutage.Seconds, "write-outage-s")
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
			region := startLoadedRegion(b, devcluster.Layout{NodeCount: 12, RackCount: 12, CellCount: 8}, 200_000)
			voters := findVoters(region.Region, faultedCell)
			waitForSummary := region.startLoad(3 * phaseDuration)
			time.Sleep(phaseDuration + 100*time.Millisecond)
			signalAll(b, mode.signal, voters...)
			var errorCount int64
			for i, window := range waitForSummary().Windows {
				errorCount += window.Other.ErrorCount
				b.ReportMetric(float64(window.Other.P99), []string{"p99-before-ms", "p99-onset-ms", "p99-during-ms"}[i])
			}
			b.ReportMetric(float64(errorCount), "failed-calls")
		})
	}
}
