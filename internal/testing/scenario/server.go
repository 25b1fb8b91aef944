package scenario

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
)

const (
	// backupURLPlaceholder in the arguments of a command stands for the bucket on the backup host.
	backupURLPlaceholder = "BACKUP_URL"
	backupBucket         = "backups"
	s3AccessKey          = "scenario"
	listenPollInterval   = 50 * time.Millisecond
)

// actOnServer performs a process action on this host's node or S3 server.
func (e *executor) actOnServer(ctx context.Context, action Action) error {
	switch action.Kind {
	case kindPause:
		if err := e.server.sendSignal(syscall.SIGSTOP); err != nil {
			return err
		}
		concurrent.Sleep(ctx, action.Duration)
		return e.server.sendSignal(syscall.SIGCONT)
	case kindRestart:
		e.stopServer(syscall.SIGTERM)
	case kindKill, kindWipe:
		e.stopServer(syscall.SIGKILL)
		if action.Kind == kindWipe {
			if err := os.RemoveAll(e.getPath("data")); err != nil {
				return err
			}
		}
		if action.Duration == 0 || !concurrent.Sleep(ctx, action.Duration) {
			return ctx.Err()
		}
	}
	return e.startServer(ctx, action)
}

func (e *executor) stopServer(signal syscall.Signal) {
	e.expectsServer.Store(false)
	e.server.terminateProcess(signal)
}

// startServer returns once the server listens. It keeps one that is running.
func (e *executor) startServer(ctx context.Context, action Action) error {
	commandLine := e.buildNodeCommandLine(action)
	if e.self.Role == roleBackup {
		if e.S3ServerBinary == "" {
			return nil
		}
		if err := os.MkdirAll(e.getPath("data", backupBucket), 0o700); err != nil {
			return err
		}
		commandLine = []string{
			e.S3ServerBinary, "--quiet", "--port", e.self.formatListenAddress(e.Port),
			"posix", "--nometa", e.getPath("data"),
		}
	}
	if !e.server.isRunning() {
		command := e.newCommand(context.Background(), commandLine...)
		if err := e.server.startProcess(command, e.getLogPath()); err != nil {
			return err
		}
	}
	e.expectsServer.Store(true)
	for e.checkServer() == nil {
		connection, err := net.Dial("tcp", e.self.formatListenAddress(e.Port))
		if err == nil {
			return connection.Close()
		}
		if !concurrent.Sleep(ctx, listenPollInterval) {
			return err
		}
	}
	return e.checkServer()
}

// checkServer returns an error if the server has exited by itself.
func (e *executor) checkServer() error {
	if !e.expectsServer.Load() || e.server.isRunning() {
		return nil
	}
	log, _ := os.ReadFile(e.getLogPath())
	return fmt.Errorf("the server has exited; %s ends with: %s", e.getLogPath(), summarizeOutput(string(log)))
}

func (e *executor) getLogPath() string { return filepath.Join(e.ResultsDirectory, e.self.Name+".log") }

func (e *executor) buildNodeCommandLine(action Action) []string {
	commandLine := []string{
		e.getBinary(action), "node", "start",
		"--name", e.self.Name,
		"--rack", e.self.Rack,
		"--advertise", e.self.formatAddress(e.Port),
		"--listen", e.self.formatListenAddress(e.Port),
		"--http-listen", e.self.formatListenAddress(e.Port + httpPortOffset),
		"--join", strings.Join(e.listEndpoints(), ","),
		"--data-dir", e.getPath("data"),
		fmt.Sprint("--control-only=", e.self.Role == roleControl),
	}
	if e.self.Zone != "" {
		commandLine = append(commandLine, "--zone", e.self.Zone)
	}
	return slices.Concat(commandLine, e.Layout.NodeFlags, e.NodeFlags)
}

func (p *Plan) formatBackupURL() string {
	address := strings.Join(p.Hosts.filterByRole(roleBackup).listAddresses(p.Port), "")
	return fmt.Sprintf("s3://%s/index?region=us-east-1&endpoint=http://%s", backupBucket, address)
}
