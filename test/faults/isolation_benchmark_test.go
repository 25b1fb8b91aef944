package faults

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/testing/devcluster"
)

// BenchmarkCellIsolation loses one cell repeatedly, with one replica per 1-core node. It logs the
// other cells' p99 and CPU use before and during each loss. It needs 24 cores.
func BenchmarkCellIsolation(b *testing.B) {
	// These are the wide layout's number of clients and mean rate per cell.
	b.Run("clients=40", func(b *testing.B) { measureIsolation(b, 40, 300_000/128) })
	// The lost cell's calls nearly fill the client's queue for it.
	b.Run("clients=1", func(b *testing.B) { measureIsolation(b, 1, 10_000) })
}

func measureIsolation(b *testing.B, clientCount int, ratePerCell float64) {
	const (
		cellCount                = 6
		lossCount, windowSeconds = 4, 8
		// Each loss has a window before it, one during it, and one for the restart.
		windowsPerLoss = 3
		windowDuration = windowSeconds * time.Second
	)
	layout := devcluster.Layout{NodeCount: 3 * cellCount, RackCount: 3, CellCount: cellCount}
	region, load := startLoadedRegion(b, layout, 1_000_000)
	load.ClientCount, load.Rate = clientCount, cellCount*ratePerCell
	load.Duration = lossCount * windowsPerLoss * windowDuration
	region.PinDataNodes(1)
	lostNodes := findVoters(region.Region, faultedCell)
	isLost := func(node *devcluster.Process) bool { return slices.Contains(lostNodes, node) }
	otherNodes := slices.DeleteFunc(region.ListDataNodes(), isLost)

	run := region.StartLoad(load)
	// samples holds the CPU times at the start of each window.
	var samples []cpuSample
	waitForNextWindow := func() {
		run.SleepUntilOffset(time.Duration(len(samples)) * windowDuration)
		samples = append(samples, cpuSample{sumCPUSeconds(b, otherNodes), sumCPUSeconds(b, run.Generators)})
	}
	for range lossCount {
		waitForNextWindow()
		waitForNextWindow()
		devcluster.KillAll(lostNodes...)
		waitForNextWindow()
		require.NoError(b, devcluster.StartAll(lostNodes...))
	}

	windows := run.WaitForResult().Summarize(windowSeconds).Windows
	var p99Ratio, nodeRatio, clientRatio float64
	for i := 0; i < len(windows); i += windowsPerLoss {
		before, during := samples[i+1].subtract(samples[i]), samples[i+2].subtract(samples[i+1])
		b.Logf("p99 %v, %v ms; other nodes %.2f, %.2f CPU s; clients %.2f, %.2f CPU s",
			windows[i].Other.P99, windows[i+1].Other.P99,
			before.nodeSeconds, during.nodeSeconds, before.clientSeconds, during.clientSeconds)
		require.Zero(b, windows[i+1].Other.ErrorCount)
		p99Ratio += float64(windows[i+1].Other.P99/windows[i].Other.P99) / lossCount
		nodeRatio += during.nodeSeconds / before.nodeSeconds / lossCount
		clientRatio += during.clientSeconds / before.clientSeconds / lossCount
	}
	b.ReportMetric(p99Ratio, "p99-ratio")
	b.ReportMetric(nodeRatio, "node-cpu-ratio")
	b.ReportMetric(clientRatio, "client-cpu-ratio")
}

// BenchmarkSilentCell repeatedly stops the processes of one cell, which shares no node. It logs the
// other cells' p99 in the 2 s before and after each stop. It needs 24 cores.
func BenchmarkSilentCell(b *testing.B) {
	const (
		cellCount, stopCount       = 6, 3
		windowDuration, stopPeriod = 2 * time.Second, 7 * time.Second
	)
	layout := devcluster.Layout{NodeCount: 3 * cellCount, RackCount: 3, CellCount: cellCount}
	region, load := startLoadedRegion(b, layout, 200_000)
	load.ClientCount, load.Rate, load.Duration = 40, cellCount*300_000/128, stopCount*stopPeriod
	region.PinDataNodes(1)
	silentNodes := findVoters(region.Region, faultedCell)

	run := region.StartLoad(load)
	for stopOffset := windowDuration; stopOffset < load.Duration; stopOffset += stopPeriod {
		run.SleepUntilOffset(stopOffset)
		require.NoError(b, devcluster.SignalAll(syscall.SIGSTOP, silentNodes...))
		run.SleepUntilOffset(stopOffset + windowDuration)
		require.NoError(b, devcluster.SignalAll(syscall.SIGCONT, silentNodes...))
	}

	result := run.WaitForResult()
	var p99Ratio float64
	for stopOffset := windowDuration; stopOffset < load.Duration; stopOffset += stopPeriod {
		before := result.SummarizeInterval(stopOffset-windowDuration, stopOffset).Other
		after := result.SummarizeInterval(stopOffset, stopOffset+windowDuration).Other
		b.Logf("p99 %v, %v ms", before.P99, after.P99)
		require.Zero(b, after.ErrorCount)
		p99Ratio += float64(after.P99/before.P99) / stopCount
	}
	b.ReportMetric(p99Ratio, "p99-ratio")
}

// cpuSample holds the CPU time of some nodes, and of the generator.
type cpuSample struct{ nodeSeconds, clientSeconds float64 }

func sumCPUSeconds(b *testing.B, processes []*devcluster.Process) float64 {
	seconds, err := devcluster.SumCPUSeconds(processes)
	require.NoError(b, err)
	return seconds
}

func (s cpuSample) subtract(earlier cpuSample) cpuSample {
	return cpuSample{s.nodeSeconds - earlier.nodeSeconds, s.clientSeconds - earlier.clientSeconds}
}
