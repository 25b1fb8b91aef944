package main

import (
	"context"
	"os/exec"
	"slices"
	"time"
)

const (
	slowNodeDuration     = 15 * time.Second
	busyProcessesPerCore = 2
)

// slowDownNode runs busy processes on the cores of a data node, which leave it about a third of its CPU time.
func (e *experiment) slowDownNode(ctx context.Context) error {
	// The command of a pinned node begins with taskset, its option and the cores.
	pinCommand := e.region.ListDataNodes()[0].Command[:3]
	arguments := slices.Concat(pinCommand[1:], []string{"sh", "-c", "while :; do :; done"})
	for range busyProcessesPerCore * e.regionConfig.CoresPerNode {
		busyProcess := exec.CommandContext(ctx, pinCommand[0], arguments...)
		if err := busyProcess.Start(); err != nil {
			return err
		}
		defer func() {
			_ = busyProcess.Process.Kill()
			_ = busyProcess.Wait()
		}()
	}
	return waitFor(slowNodeDuration)(ctx)
}
