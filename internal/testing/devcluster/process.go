package devcluster

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// stopTimeout is the time between SIGTERM and SIGKILL.
	stopTimeout      = 15 * time.Second
	logTailLineCount = 20
)

// Process is a node or router that can be stopped and started again. Its
// methods are safe for concurrent use.
type Process struct {
	Name string
	// Rack, Zone and DataDirectory are empty for the router.
	Rack, Zone, DataDirectory string
	Address, HTTPURL          string
	ControlOnly               bool
	LogFile                   string
	// Command may be changed before a call of Start.
	Command []string

	logger  *slog.Logger
	current atomic.Pointer[execution]
	// startMutex serializes Start.
	startMutex sync.Mutex
}

// execution is one run of a Process.
type execution struct {
	process      *os.Process
	exited       chan struct{}
	exitExpected atomic.Bool
}

// newCommand drops the CELLINDEX_ variables, which would set the child's flags.
func newCommand(ctx context.Context, arguments []string) *exec.Cmd {
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Env = slices.DeleteFunc(os.Environ(), func(variable string) bool {
		return strings.HasPrefix(variable, "CELLINDEX_")
	})
	command.SysProcAttr = newProcessAttributes()
	return command
}

// Start runs Command and appends its output to LogFile. It does not wait until the process serves.
func (p *Process) Start() error {
	p.startMutex.Lock()
	defer p.startMutex.Unlock()
	if p.IsRunning() {
		return fmt.Errorf("start %s: it is running as process %d", p.Name, p.PID())
	}
	log, err := os.OpenFile(p.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	command := newCommand(context.Background(), p.Command)
	command.Stdout, command.Stderr = log, log
	if err := command.Start(); err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	started := &execution{process: command.Process, exited: make(chan struct{})}
	p.current.Store(started)
	go func() {
		defer close(started.exited)
		if err := command.Wait(); !started.exitExpected.Load() {
			cmp.Or(p.logger, slog.Default()).Warn("process exited and is not restarted",
				"name", p.Name, "error", err, "log", p.LogFile)
		}
	}()
	return nil
}

// PID returns the process ID of the latest run, or 0 if there was none.
func (p *Process) PID() int {
	if latest := p.current.Load(); latest != nil {
		return latest.process.Pid
	}
	return 0
}

// IsRunning reports whether the process has started and not exited. A paused process is running.
func (p *Process) IsRunning() bool { return p.Signal(syscall.Signal(0)) == nil }

// Signal sends signal, such as SIGSTOP or SIGCONT, to the running process.
func (p *Process) Signal(signal os.Signal) error {
	if latest := p.current.Load(); latest != nil {
		return latest.process.Signal(signal)
	}
	return os.ErrProcessDone
}

// Kill sends SIGKILL and waits for the exit. It does nothing if the process is not running.
func (p *Process) Kill() { p.Terminate(syscall.SIGKILL) }

// Stop is like Kill, but first lets the process shut down.
func (p *Process) Stop() { p.Terminate(syscall.SIGTERM) }

// Terminate sends signal and waits for the exit, which it forces after stopTimeout.
func (p *Process) Terminate(signal os.Signal) {
	latest := p.current.Load()
	if latest == nil {
		return
	}
	latest.exitExpected.Store(true)
	// Signals fail only if the process has exited.
	_ = latest.process.Signal(signal)
	_ = latest.process.Signal(syscall.SIGCONT)
	defer time.AfterFunc(stopTimeout, func() { _ = latest.process.Kill() }).Stop()
	<-latest.exited
}

// ReadLogTail returns the last lines of LogFile, for a failure report.
func (p *Process) ReadLogTail() string {
	content, err := os.ReadFile(p.LogFile)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(content)), "\n")
	return strings.Join(lines[max(0, len(lines)-logTailLineCount):], "\n")
}
