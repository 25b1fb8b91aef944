package devcluster

import "github.com/prometheus/procfs"

// SumCPUSeconds returns the user and system time of processes since they started. It requires Linux.
func SumCPUSeconds(processes []*Process) (seconds float64, err error) {
	for _, p := range processes {
		process, err := procfs.NewProc(p.PID())
		if err != nil {
			return 0, err
		}
		stat, err := process.Stat()
		if err != nil {
			return 0, err
		}
		seconds += stat.CPUTime()
	}
	return seconds, nil
}
