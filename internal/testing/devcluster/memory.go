package devcluster

import "github.com/prometheus/procfs"

// ReadPeakMemoryBytes returns the highest resident size of the running process. It requires Linux.
func (p *Process) ReadPeakMemoryBytes() (uint64, error) {
	process, err := procfs.NewProc(p.PID())
	if err != nil {
		return 0, err
	}
	status, err := process.NewStatus()
	return status.VmHWM, err
}
