package faults

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vokara/cellindex/internal/bench"
	"github.com/vokara/cellindex/internal/bench/workload"
	"github.com/vokara/cellindex/internal/devcluster"
	"github.com/vokara/cellindex/internal/devcluster/devtest"
	"github.com/vokara/cellindex/internal/routing"
)

// Each benchmark runs its scenario once. Use -benchtime 1x, and -count to repeat it.

var largeCellObjectCount = flag.Int("large-cell-objects", 50_000_000, "objects in the large cell of BenchmarkRestartBySize")

const (
	warmup = 2 * time.Second
	// phaseSeconds is the length of the measurement before a fault, and during it.
	phaseSeconds  = 6
	phaseDuration = phaseSeconds * time.Second
	callTimeout   = 5 * time.Second
	callRate      = 10_000
)

// loadedRegion is a region with TLS that holds the standard data set.
type loadedRegion struct {
	*devtest.Region
	b       *testing.B
	dataset *workload.Dataset
}

func startLoadedRegion(b *testing.B, layout devcluster.Layout, objectCount int) *loadedRegion {
	layout.GarbageGracePeriod = time.Hour
	r := &loadedRegion{Region: devtest.Start(b, devcluster.Config{Layout: layout, TLS: true}), b: b}
	r.dataset = r.preload(loadStandardSpec(b), objectCount)
	b.ReportMetric(0, "ns/op")
	return r
}

func loadStandardSpec(b *testing.B) workload.Spec {
	spec, err := workload.LoadSpec(workload.StandardName)
	require.NoError(b, err)
	return spec
}

func (r *loadedRegion) preload(spec workload.Spec, objectCount int) *workload.Dataset {
	dataset, err := workload.NewDataset(spec, objectCount)
	require.NoError(r.b, err)
	require.NoError(r.b, bench.Preload(r.b.Context(), bench.RegionTarget{Client: r.NewClient()}, dataset, bench.Share{}, func(_, _ uint64) {}))
	return dataset
}

// startLoad runs config on a new client, and returns when its warm-up has ended.
func (r *loadedRegion) startLoad(config bench.RunConfig) (waitForSummary func() bench.Summary) {
	config.Seed, config.Timeout, config.WatchedCells = rand.Uint64(), callTimeout, []routing.CellID{faultedCell}
	target := bench.RegionTarget{Client: r.NewClient()}
	measuring, startMeasuring := context.WithCancel(r.b.Context())
	config.MeasureUsage = func(_ context.Context, start, _ time.Time) *bench.ServerUsage {
		time.AfterFunc(time.Until(start), startMeasuring)
		return nil
	}
	var result *bench.Result
	var run errgroup.Group
	run.Go(func() (err error) {
		defer startMeasuring()
		result, err = bench.Run(r.b.Context(), target, config)
		return err
	})
	<-measuring.Done()
	return func() bench.Summary {
		require.NoError(r.b, run.Wait())
		require.Zero(r.b, result.WrongAnswerCount, result.ErrorSamples)
		return result.Summarize(phaseSeconds)
	}
}

func (r *loadedRegion) startProbedLoad(duration time.Duration) (waitForSummary func() bench.Summary) {
	return r.startLoad(bench.RunConfig{Dataset: r.dataset, Rate: callRate, Warmup: warmup, Duration: duration, ProbeCells: true})
}

// measureRestart kills every process under load and restarts the data nodes. It
// returns the time from the restart until the last cell has committed a write.
func (r *loadedRegion) measureRestart() time.Duration {
	waitForSummary := r.startProbedLoad(3 * phaseDuration)
	time.Sleep(phaseDuration)
	killAll(r.Processes()...)
	restartTime := time.Now()
	startAll(r.b, findDataNodes(r.Region)...)
	elapsed := waitForSummary().LongestOutage.EndTime.Sub(restartTime)
	require.Less(r.b, elapsed, 2*phaseDuration-time.Second, "the load ended before the outage did")
	return elapsed
}

// BenchmarkColdRestart has 8 replicas per node. The page cache survives a process,
// so a real power loss adds disk reads.
func BenchmarkColdRestart(b *testing.B) {
	region := startLoadedRegion(b, devcluster.Layout{NodeCount: 48, RackCount: 8, CellCount: 128}, 4_000_000)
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
			waitForSummary := region.startProbedLoad(phaseDuration)
			time.Sleep(time.Second + rand.N(time.Second))
			signalAll(b, mode.signal, leader)
			summary := waitForSummary()
			b.ReportMetric(summary.LongestOutage.Seconds, "write-outage-s")
			b.ReportMetric(float64(summary.Total.Region.Max)/1000, "slowest-call-s")
			b.ReportMetric(float64(summary.ErrorCount), "failed-calls")
		})
	}
}

// In isolationLayout every node has two cells, and two cells share at most one node.
var isolationLayout = devcluster.Layout{NodeCount: 12, RackCount: 12, CellCount: 8}

// reportIsolation reports the other cells' calls before a fault, in the phase in
// which it starts, and in the next.
func (r *loadedRegion) reportIsolation(injectFault func()) {
	waitForSummary := r.startProbedLoad(3 * phaseDuration)
	time.Sleep(phaseDuration + 100*time.Millisecond)
	injectFault()
	var errorCount int64
	for i, window := range waitForSummary().Windows {
		errorCount += window.Other.ErrorCount
		r.b.ReportMetric(float64(window.Other.P99), []string{"p99-before-ms", "p99-onset-ms", "p99-during-ms"}[i])
	}
	r.b.ReportMetric(float64(errorCount), "failed-calls")
}

func BenchmarkCellFailure(b *testing.B) {
	for _, mode := range failureModes {
		b.Run(mode.name, func(b *testing.B) {
			region := startLoadedRegion(b, isolationLayout, 1_000_000)
			voters := findVoters(region.Region, faultedCell)
			region.reportIsolation(func() { signalAll(b, mode.signal, voters...) })
		})
	}
}

// preloadFloodedBucket loads a data set of one bucket in faultedCell, and measures its peak rate.
func (r *loadedRegion) preloadFloodedBucket() (dataset *workload.Dataset, peakRate float64) {
	const objectCount = 100_000
	spec, locator := loadStandardSpec(r.b), r.NewClient()
	spec.ObjectsPerBucket = objectCount
	for i := 0; dataset == nil || locator.Locate(dataset.Buckets[0].Account, dataset.Buckets[0].Name) != faultedCell; i++ {
		spec.Name = fmt.Sprint("flood", i)
		var err error
		dataset, err = workload.NewDataset(spec, objectCount)
		require.NoError(r.b, err)
	}
	dataset = r.preload(spec, objectCount)
	peakRate = r.startLoad(bench.RunConfig{Dataset: dataset, Concurrency: 1024, Warmup: warmup, Duration: phaseDuration})().AchievedRate
	r.b.ReportMetric(peakRate, "peak-calls/s")
	return dataset, peakRate
}

// BenchmarkOverload floods one bucket at a multiple of its peak rate. Each node has
// one core, so that the generator can offer that much.
func BenchmarkOverload(b *testing.B) {
	for _, factor := range []float64{3, 10} {
		b.Run(fmt.Sprintf("%gx", factor), func(b *testing.B) {
			devtest.GetBinary(b)
			b.Setenv("GOMAXPROCS", "1")
			region := startLoadedRegion(b, isolationLayout, 1_000_000)
			dataset, peakRate := region.preloadFloodedBucket()
			region.reportIsolation(func() {
				flood := region.startLoad(bench.RunConfig{Dataset: dataset, Rate: factor * peakRate, Duration: 2 * phaseDuration})()
				b.ReportMetric(100*flood.AchievedRate/peakRate, "%-of-peak")
				b.ReportMetric(float64(flood.SendLag.P99), "flood-send-lag-p99-ms")
			})
		})
	}
}
