package scenario

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
)

const (
	statusPollInterval = time.Second
	statusTimeout      = 20 * time.Second
)

// commandOutputFormat accepts the output of another release.
var commandOutputFormat = protojson.UnmarshalOptions{DiscardUnknown: true}

// newCommand replaces inherited settings and credentials by those of the scenario's region.
func (e *executor) newCommand(ctx context.Context, commandLine ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, commandLine[0], commandLine[1:]...)
	command.Env = slices.DeleteFunc(os.Environ(), func(variable string) bool {
		return strings.HasPrefix(variable, "CELLINDEX_") || strings.HasPrefix(variable, "AWS_")
	})
	// A command tries the endpoints in order, and the first ones may all be in a stopped rack.
	endpoints := e.listEndpoints()
	rand.Shuffle(len(endpoints), func(i, j int) { endpoints[i], endpoints[j] = endpoints[j], endpoints[i] })
	command.Env = append(command.Env,
		"CELLINDEX_ENDPOINTS="+strings.Join(endpoints, ","),
		"CELLINDEX_CERTS_DIR="+e.getCertificatesDirectory(e.self),
		"AWS_ACCESS_KEY_ID="+s3AccessKey,
		"AWS_SECRET_ACCESS_KEY="+e.s3Secret,
		"ROOT_ACCESS_KEY="+s3AccessKey,
		"ROOT_SECRET_KEY="+e.s3Secret,
	)
	return command
}

// runProgram returns the standard output of commandLine, and an error unless it exits with expectedExitCode.
func (e *executor) runProgram(ctx context.Context, expectedExitCode int, commandLine ...string) (string, error) {
	command := e.newCommand(ctx, commandLine...)
	var stdout, stderr strings.Builder
	command.Stdout, command.Stderr = &stdout, &stderr
	err := command.Run()
	switch exitCode := command.ProcessState.ExitCode(); {
	case exitCode == expectedExitCode:
		return stdout.String(), nil
	case ctx.Err() != nil:
		return "", context.Cause(ctx)
	case exitCode < 0:
		return "", err
	default:
		return "", fmt.Errorf("exit code is %d, expected %d: %s",
			exitCode, expectedExitCode, summarizeOutput(stderr.String()))
	}
}

// summarizeOutput returns the line that names the cause of a failure, or else the last one.
func summarizeOutput(output string) string {
	lines := strings.Split(strings.TrimSpace(output), "\n")
	for _, line := range slices.Backward(lines) {
		if prefix, _, _ := strings.Cut(line, ": "); prefix == "Error" || prefix == "panic" || prefix == "fatal error" {
			return line
		}
	}
	return lines[len(lines)-1]
}

// runCommand runs a cellindex command, with the selected nodes as its last arguments.
func (e *executor) runCommand(ctx context.Context, action Action) (output string, _ error) {
	arguments := strings.Fields(strings.ReplaceAll(action.Arguments, backupURLPlaceholder, e.formatBackupURL()))
	nodes, _ := action.Nodes.selectHosts(e.Hosts) // It fails only for an action without nodes.
	commandLine := slices.Concat([]string{e.getBinary(action), "--output=json"}, arguments, nodes.ListNames())
	return e.runProgram(ctx, action.ExitCode, commandLine...)
}

// runBulkJob runs this generator's share of "bench preload" or "bench audit".
func (e *executor) runBulkJob(ctx context.Context, action Action) (output string, _ error) {
	commandLine := []string{e.getBinary(action), "bench", string(action.Kind)}
	if action.Kind == kindAudit {
		commandLine = append(commandLine, "--list")
	}
	return e.runProgram(ctx, 0, slices.Concat(commandLine, action.formatDatasetFlags(), e.formatShareFlags())...)
}

func (t Traffic) formatDatasetFlags() []string {
	return []string{"--workload", t.Workload, fmt.Sprint("--objects=", t.Objects)}
}

func (e *executor) formatShareFlags() []string {
	return []string{fmt.Sprint("--generator-index=", e.share.Index), fmt.Sprint("--generator-count=", e.share.Count)}
}

func (e *executor) fetchStatus(ctx context.Context) (*cellindexv1.RegionStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	output, err := e.runCommand(ctx, Action{Arguments: "status"})
	if err != nil {
		return nil, fmt.Errorf("get status: %w", err)
	}
	status := &cellindexv1.RegionStatus{}
	return status, commandOutputFormat.Unmarshal([]byte(output), status)
}

func (e *executor) waitForStatus(ctx context.Context, condition func(*cellindexv1.RegionStatus) bool) error {
	lastProblem := "no status"
	for {
		status, err := e.fetchStatus(ctx)
		if err == nil && condition(status) {
			return nil
		}
		if problems := status.GetProblems(); len(problems) > 0 {
			lastProblem = problems[0].Subject + ": " + problems[0].Message
		} else if err != nil && ctx.Err() == nil {
			lastProblem = err.Error()
		}
		if !concurrent.Sleep(ctx, statusPollInterval) {
			return fmt.Errorf("%w: %s", context.Cause(ctx), lastProblem)
		}
	}
}
