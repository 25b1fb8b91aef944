package devcluster

import (
	"errors"
	"os"
	"slices"
	"sync"
	"syscall"
)

// ListDataNodes returns the nodes that can hold replicas of data cells.
func (r *Region) ListDataNodes() []*Process {
	return slices.DeleteFunc(slices.Clone(r.Nodes), func(node *Process) bool { return node.ControlOnly })
}

// StartAll starts processes at the same time.
func StartAll(processes ...*Process) error { return applyConcurrently(processes, (*Process).Start) }

// SignalAll sends signal to processes at the same time.
func SignalAll(signal os.Signal, processes ...*Process) error {
	return applyConcurrently(processes, func(process *Process) error { return process.Signal(signal) })
}

// KillAll kills processes at the same time, and waits for their exits.
func KillAll(processes ...*Process) { TerminateAll(syscall.SIGKILL, processes...) }

// TerminateAll is Process.Terminate for all processes at the same time.
func TerminateAll(signal os.Signal, processes ...*Process) {
	var exits sync.WaitGroup
	for _, process := range processes {
		exits.Go(func() { process.Terminate(signal) })
	}
	exits.Wait()
}

// RunAll starts processes and waits until each has exited, with any exit code.
func RunAll(processes ...*Process) error {
	return applyConcurrently(processes, func(process *Process) error {
		if err := process.Start(); err != nil {
			return err
		}
		started := process.current.Load()
		started.exitExpected.Store(true)
		<-started.exited
		return nil
	})
}

func applyConcurrently(processes []*Process, action func(*Process) error) error {
	failures := make([]error, len(processes))
	var actions sync.WaitGroup
	for i, process := range processes {
		actions.Go(func() { failures[i] = action(process) })
	}
	actions.Wait()
	return errors.Join(failures...)
}
