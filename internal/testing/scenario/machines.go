package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/testing/bench/workload"
)

// Hooks are shell commands, to which Run appends arguments.
type Hooks struct {
	// Exec gets a host and a shell command, like ssh. It is empty if all hosts are loopback addresses.
	Exec string
	// Fault gets ExternalFault.Operation and the hosts.
	Fault string
}

// SelectMode returns the argument of NewPlan for a Run with h.
func (h Hooks) SelectMode() Mode {
	if h.Exec != "" && h.Fault == "" {
		return Controlled
	}
	return ControlledWithFaults
}

func newMachines(plan *Plan, hooks Hooks) (machines, error) {
	executable, err := os.Executable()
	workingDirectory, directoryErr := os.Getwd()
	if err := cmp.Or(err, directoryErr); err != nil {
		return nil, err
	}
	if hooks.Exec != "" {
		return remoteMachines{plan, hooks, executable, workingDirectory}, nil
	}
	if index := slices.IndexFunc(plan.Hosts, func(host Host) bool { return !host.isLoopback() }); index >= 0 {
		return nil, fmt.Errorf("host %s is no loopback address, expected --exec-hook", plan.Hosts[index].Name)
	}
	return localMachine{plan, hooks, executable}, nil
}

// runToCompletion returns an error that names the cause in the command's standard error.
func runToCompletion(command *exec.Cmd) error {
	var stderr strings.Builder
	command.Stderr, command.WaitDelay = &stderr, 2*shutdownTimeout
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	if err := command.Run(); err != nil {
		return fmt.Errorf("%w: %s", err, summarizeOutput(stderr.String()))
	}
	return nil
}

func runPipeline(producer, consumer *exec.Cmd) error {
	reader, writer, err := os.Pipe()
	if err != nil {
		return err
	}
	producer.Stdout, consumer.Stdin = writer, reader
	produced := make(chan error, 1)
	go func() { produced <- errors.Join(runToCompletion(producer), writer.Close()) }()
	return errors.Join(runToCompletion(consumer), reader.Close(), <-produced)
}

func newHookCommand(ctx context.Context, hook string, arguments ...string) *exec.Cmd {
	return exec.CommandContext(ctx, "sh", append([]string{"-c", "exec " + hook + ` "$@"`, "hook"}, arguments...)...)
}

func (h Hooks) injectFault(ctx context.Context, fault ExternalFault) error {
	arguments := append([]string{fault.Operation}, fault.Hosts.ListNames()...)
	return runToCompletion(newHookCommand(ctx, h.Fault, arguments...))
}

// localMachine runs every host as a process of this machine.
type localMachine struct {
	plan       *Plan
	hooks      Hooks
	executable string
}

func (m localMachine) getHostOptions(Host) Options              { return m.plan.Options }
func (localMachine) installFiles(context.Context, Host) error   { return nil }
func (localMachine) collectResults(context.Context, Host) error { return nil }

func (m localMachine) runCommand(ctx context.Context, _ Host, arguments []string) error {
	return runToCompletion(exec.CommandContext(ctx, m.executable, arguments...))
}

// injectFault imitates a fault with signals, unless there is a hook. That rehearses a
// scenario, but drops no unsynced write and slows no disk.
func (m localMachine) injectFault(ctx context.Context, fault ExternalFault) error {
	if m.hooks.Fault != "" {
		return m.hooks.injectFault(ctx, fault)
	}
	return concurrent.ForEach(ctx, len(fault.Hosts), fault.Hosts, func(_ context.Context, _ int, host Host) error {
		directory := filepath.Join(m.plan.DataDirectory, host.Name)
		executor, server := getExecutorPIDFile(directory), getServerPIDFile(directory)
		switch Kind(fault.Operation) {
		case kindPowerLoss:
			executor.terminateProcess(syscall.SIGKILL)
			server.terminateProcess(syscall.SIGKILL)
		case kindPartition:
			return errors.Join(executor.sendSignal(syscall.SIGSTOP), server.sendSignal(syscall.SIGSTOP))
		case endPrefix + kindPartition:
			return errors.Join(executor.sendSignal(syscall.SIGCONT), server.sendSignal(syscall.SIGCONT))
		}
		return nil
	})
}

// remoteMachines reaches the hosts through hooks. Each host gets its files below its data directory,
// at their absolute paths on this machine, so that the paths in a layout stay valid.
type remoteMachines struct {
	plan *Plan
	Hooks
	executable, workingDirectory string
}

func (m remoteMachines) getFilesDirectory(host Host) string {
	return path.Join(m.plan.DataDirectory, host.Name, "files")
}

func (m remoteMachines) makeAbsolute(localPath string) string {
	if filepath.IsAbs(localPath) {
		return filepath.Clean(localPath)
	}
	return filepath.Join(m.workingDirectory, localPath)
}

func (m remoteMachines) translatePath(host Host, localPath string) string {
	return path.Join(m.getFilesDirectory(host), m.makeAbsolute(localPath))
}

// listInputFiles returns the fields of o that name a file which every host needs.
func (o *Options) listInputFiles() []*string {
	return append(o.ListPrograms(), &o.HostsFile, &o.LayoutFile)
}

func (m remoteMachines) getHostOptions(host Host) Options {
	options := m.plan.Options
	for _, field := range append(options.listInputFiles(), &options.CertificatesDirectory, &options.ResultsDirectory) {
		*field = m.translatePath(host, *field)
	}
	return options
}

func (p *Plan) listWorkloadFiles() (files []string) {
	for _, step := range p.Steps {
		for _, action := range step.listActions() {
			files = append(files, action.Workload, cmp.Or(action.WatchedTraffic, &Traffic{}).Workload)
		}
	}
	return slices.DeleteFunc(files, func(file string) bool { return file == "" || file == workload.StandardName })
}

func (m remoteMachines) installFiles(ctx context.Context, host Host) error {
	files := append(m.plan.listWorkloadFiles(), m.executable, m.plan.getCertificatesDirectory(host))
	for _, field := range m.plan.listInputFiles() {
		files = append(files, *field)
	}
	for i, file := range files {
		files[i] = "." + m.makeAbsolute(file)
	}
	slices.Sort(files)
	packing := exec.CommandContext(ctx, "tar", append([]string{"-chf", "-", "-C", "/"}, slices.Compact(files)...)...)
	extraction := fmt.Sprintf("mkdir -p %[1]s && tar -xf - -C %[1]s", quoteWords(m.getFilesDirectory(host)))
	return runPipeline(packing, newHookCommand(ctx, m.Exec, host.Name, extraction))
}

func (m remoteMachines) runCommand(ctx context.Context, host Host, arguments []string) error {
	commandLine := append([]string{m.translatePath(host, m.executable)}, arguments...)
	return runToCompletion(newHookCommand(ctx, m.Exec, host.Name, "exec "+quoteWords(commandLine...)))
}

func (m remoteMachines) collectResults(ctx context.Context, host Host) error {
	directory := quoteWords(m.getHostOptions(host).ResultsDirectory)
	packing := fmt.Sprintf("mkdir -p %[1]s && tar -czf - -C %[1]s .", directory)
	extraction := exec.CommandContext(ctx, "tar", "-xzf", "-", "-C", m.plan.ResultsDirectory)
	return runPipeline(newHookCommand(ctx, m.Exec, host.Name, packing), extraction)
}

// quoteWords returns words as the literal arguments of a POSIX shell.
func quoteWords(words ...string) string {
	quoted := make([]string, len(words))
	for i, word := range words {
		quoted[i] = "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
	}
	return strings.Join(quoted, " ")
}
