package resources

import (
	"context"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/scheduling"
)

const (
	loadSampleInterval = time.Second
	// speedSampleWeight averages the speed over about 20 samples.
	speedSampleWeight = 0.05
	// A reference core sorts speedProbeLength integers in referenceProbeDuration.
	speedProbeLength       = 2048
	referenceProbeDuration = 100 * time.Microsecond
	speedProbeRunCount     = 3
)

// LoadMonitor measures how much CPU the machine has left for this process. The
// process's own CPU time would miss the network stack, other processes and the
// hypervisor. The methods of a nil LoadMonitor report an unknown load.
type LoadMonitor struct {
	latest atomic.Pointer[peerpb.MachineReport]
}

// StartLoadMonitor samples the load until ctx ends.
func StartLoadMonitor(ctx context.Context) *LoadMonitor {
	monitor, sampler := &LoadMonitor{}, &loadSampler{root: os.DirFS("/")}
	update := func() {
		monitor.latest.Store(sampler.addSample(processSample{
			time:           time.Now(),
			cpuTime:        GetProcessUsage().CPUTime,
			processorCount: scheduling.GetCoreCount(),
			coreSpeed:      measureCoreSpeed(),
		}))
	}
	update()
	go func() {
		for concurrent.Sleep(ctx, loadSampleInterval) {
			update()
		}
	}()
	return monitor
}

// Report returns the latest measurement, or nil. The caller must not modify it.
func (m *LoadMonitor) Report() *peerpb.MachineReport {
	if m == nil {
		return nil
	}
	return m.latest.Load()
}

// Utilization returns the share of the usable cores that was not idle in the last second.
func (m *LoadMonitor) Utilization() float64 { return m.Report().GetUtilization() }

type processSample struct {
	time           time.Time
	cpuTime        time.Duration
	processorCount int
	coreSpeed      float64
}

// loadSampler turns cumulative counters into rates.
type loadSampler struct {
	root            fs.FS
	previousProcess processSample
	previousTicks   cpuTicks
	// These are exponential moving averages.
	coreSpeed, busyTicks, stolenTicks float64
	sampleCount                       int
}

func (s *loadSampler) addSample(process processSample) *peerpb.MachineReport {
	mask := readField(s.root, "proc/self/status", "Cpus_allowed:")
	ticks, cpuCount := readCPUTicks(s.root, mask)
	report := &peerpb.MachineReport{
		CpuMask:     mask,
		CoreCount:   min(float64(process.processorCount), readCPUQuota(s.root)),
		MemoryBytes: uint64(readMemoryBytes(s.root)),
	}
	if cpuCount > 0 {
		report.CoreCount = min(report.CoreCount, float64(cpuCount))
	}
	s.sampleCount++
	weight := max(speedSampleWeight, 1/float64(s.sampleCount))
	s.coreSpeed += weight * (process.coreSpeed - s.coreSpeed)
	if s.sampleCount > 1 {
		usedTime, interval := process.cpuTime-s.previousProcess.cpuTime, process.time.Sub(s.previousProcess.time)
		idleCores := report.CoreCount - float64(usedTime)/float64(interval)
		elapsed := ticks.subtract(s.previousTicks)
		if total := elapsed.busy + elapsed.idle + elapsed.stolen; total > 0 {
			idleCores = min(idleCores, float64(cpuCount)*elapsed.idle/total)
		}
		report.Utilization = 1 - max(0, idleCores)/report.CoreCount
		s.busyTicks += weight * (elapsed.busy - s.busyTicks)
		s.stolenTicks += weight * (elapsed.stolen - s.stolenTicks)
	}
	// The added tick keeps an idle machine from dividing by zero.
	report.CoreSpeed = s.coreSpeed * (1 - s.stolenTicks/(s.busyTicks+s.stolenTicks+1))
	s.previousProcess, s.previousTicks = process, ticks
	return report
}

// measureCoreSpeed times a fixed computation. The fastest run excludes preemption.
func measureCoreSpeed() float64 {
	shortest := time.Duration(math.MaxInt64)
	var values [speedProbeLength]uint32
	for range speedProbeRunCount {
		for i := range values {
			values[i] = rand.Uint32()
		}
		startTime := time.Now()
		slices.Sort(values[:])
		shortest = min(shortest, time.Since(startTime))
	}
	return float64(referenceProbeDuration) / float64(max(shortest, time.Microsecond))
}
