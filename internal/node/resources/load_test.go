package resources

import (
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLoadSamplerReportsWhatTheMachineHasLeft(t *testing.T) {
	root := fstest.MapFS{
		"proc/self/status": {Data: []byte("Cpus_allowed:\t00000000,00000006\nCpus_allowed_list:\t1-2\n")},
		"proc/self/cgroup": {Data: []byte("0::/system.slice/node\n")},
	}
	sampler := loadSampler{root: root}
	process := processSample{time: time.Now(), processorCount: 8, coreSpeed: 2}
	sampler.addSample(process)

	// CPU 0 is outside the mask. The others spend 20% in the process, 30% in interrupts, and lose 25%.
	root["proc/stat"] = &fstest.MapFile{Data: []byte("cpu  1 1 1 1 1 1 1 1 0 0\ncpu0 0 0 0 100 0 0 0 0 0 0\n" +
		"cpu1 10 0 10 20 5 10 20 25 0 0\ncpu2 10 0 10 20 5 10 20 25 0 0\nintr 5\n")}
	process.time, process.cpuTime = process.time.Add(time.Second), 400*time.Millisecond
	actual := sampler.addSample(process)
	require.EqualValues(t, 2, actual.CoreCount)
	require.InDelta(t, 0.75, actual.Utilization, 0.001)
	require.InDelta(t, 2*50.0/75, actual.CoreSpeed, 0.02)

	root["sys/fs/cgroup/system.slice/node/cpu.max"] = &fstest.MapFile{Data: []byte("max 100000\n")}
	root["sys/fs/cgroup/system.slice/cpu.max"] = &fstest.MapFile{Data: []byte("50000 100000\n")}
	process.time, process.cpuTime = process.time.Add(time.Second), 850*time.Millisecond
	actual = sampler.addSample(process)
	require.Equal(t, 0.5, actual.CoreCount)
	require.InDelta(t, 0.9, actual.Utilization, 0.001)
}

func TestNilLoadMonitorReportsNoLoad(t *testing.T) {
	require.Zero(t, (*LoadMonitor)(nil).Utilization())
}

func TestLoadMonitorDescribesThisMachineAtOnce(t *testing.T) {
	report := StartLoadMonitor(t.Context()).Report()
	t.Log(report)
	require.Positive(t, report.CoreCount)
	require.Positive(t, report.CoreSpeed)
	require.Positive(t, report.MemoryBytes)
}
