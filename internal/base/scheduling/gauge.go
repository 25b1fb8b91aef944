package scheduling

import "runtime/metrics"

const runnableMetric = "/sched/goroutines/runnable:goroutines"

// ProcessorGauge reads the state of the Go scheduler without allocating. It is
// not safe for concurrent use.
type ProcessorGauge [3]metrics.Sample

// Read returns the number of running or runnable goroutines, and GOMAXPROCS.
func (g *ProcessorGauge) Read() (activeCount, processorCount int) {
	g[0].Name, g[1].Name = "/sched/goroutines/running:goroutines", runnableMetric
	g[2].Name = "/sched/gomaxprocs:threads"
	metrics.Read(g[:])
	return int(g[0].Value.Uint64() + g[1].Value.Uint64()), int(g[2].Value.Uint64())
}
