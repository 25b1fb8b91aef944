package scenario

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"
)

const (
	// stopTimeout is the time between SIGTERM and SIGKILL.
	stopTimeout      = 30 * time.Second
	exitPollInterval = 5 * time.Millisecond
)

// errAlreadyRunning means that another Execute acts for the same host.
var errAlreadyRunning = errors.New("another scenario is running on this host")

// pidFile identifies a process that outlives the command which started it. The process holds a lock
// on the file while it runs, so a stale file never leads to a signal to another process.
type pidFile string

func getExecutorPIDFile(hostDirectory string) pidFile {
	return pidFile(filepath.Join(hostDirectory, "scenario.pid"))
}

func getServerPIDFile(hostDirectory string) pidFile {
	return pidFile(filepath.Join(hostDirectory, "server.pid"))
}

// acquireLock returns the emptied file. Its lock lasts until every copy of its descriptor is closed.
func (p pidFile) acquireLock() (*os.File, error) {
	file, err := os.OpenFile(string(p), os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		err = errAlreadyRunning
	} else if err == nil {
		err = file.Truncate(0)
	}
	if err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

// readPID returns 0 unless the process is running.
func (p pidFile) readPID() (pid int) {
	file, err := os.Open(string(p))
	if err != nil {
		return 0
	}
	defer file.Close()
	if errors.Is(syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB), syscall.EWOULDBLOCK) {
		_, _ = fmt.Fscan(file, &pid) // The file is empty until the process has started.
	}
	return pid
}

func (p pidFile) isRunning() bool { return p.readPID() > 0 }

// startProcess runs command in its own session, and appends its output to logPath.
func (p pidFile) startProcess(command *exec.Cmd, logPath string) error {
	lock, err := p.acquireLock()
	if err != nil {
		return err
	}
	defer lock.Close()
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	command.Stdout, command.Stderr, command.ExtraFiles = log, log, []*os.File{lock}
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := command.Start(); err != nil {
		return err
	}
	go func() { _ = command.Wait() }() // The log has the cause of an exit.
	_, err = lock.WriteString(strconv.Itoa(command.Process.Pid))
	return err
}

func (p pidFile) sendSignal(signal syscall.Signal) error {
	pid := p.readPID()
	if pid <= 0 {
		return fmt.Errorf("the process of %s is not running", p)
	}
	return syscall.Kill(pid, signal)
}

// terminateProcess returns once the process, if there is one, has exited.
func (p pidFile) terminateProcess(signal syscall.Signal) {
	// Signals fail only if the process has exited.
	_ = p.sendSignal(signal)
	_ = p.sendSignal(syscall.SIGCONT)
	defer time.AfterFunc(stopTimeout, func() { _ = p.sendSignal(syscall.SIGKILL) }).Stop()
	for p.isRunning() {
		time.Sleep(exitPollInterval)
	}
}

// Stop kills the scenario and the server of a host, if they run. It keeps their data.
func Stop(dataDirectory, hostName string) {
	hostDirectory := filepath.Join(dataDirectory, hostName)
	getExecutorPIDFile(hostDirectory).terminateProcess(syscall.SIGTERM)
	getServerPIDFile(hostDirectory).terminateProcess(syscall.SIGKILL)
}
