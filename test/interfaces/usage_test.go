package interfaces

import (
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

// readServerCPUTime sums the scheduler's counters of each thread of the nodes and
// the router, because the total of a process has a resolution of only 10 ms.
func (r *region) readServerCPUTime(b *testing.B) (total time.Duration) {
	for _, server := range r.Processes() {
		threads, err := procfs.AllThreads(server.PID())
		require.NoError(b, err)
		for _, thread := range threads {
			counters, err := thread.Schedstat()
			require.NoError(b, err)
			total += time.Duration(counters.RunningNanoseconds)
		}
	}
	return total
}

func (r *region) readServerResidentBytes(b *testing.B) (total int) {
	for _, server := range r.Processes() {
		process, err := procfs.NewProc(server.PID())
		require.NoError(b, err)
		status, err := process.Stat()
		require.NoError(b, err)
		total += status.ResidentMemory()
	}
	return total
}
