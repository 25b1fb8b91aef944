package devcluster

import (
	"cmp"
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
)

// RefusalExitCode is the exit code of a command that a safety check has refused.
const RefusalExitCode = 3

const commandPollInterval = 200 * time.Millisecond

// CommandResult is the outcome of a command. ExitCode is -1 unless the command exited by itself.
type CommandResult struct {
	ExitCode       int
	Stdout, Stderr string
}

// NewCommand returns a cellindex command that addresses the region as its operator.
func (r *Region) NewCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := newCommand(ctx, append([]string{r.config.Binary}, arguments...))
	command.Env = append(command.Env,
		"CELLINDEX_ENDPOINTS="+strings.Join(r.Endpoints(), ","),
		"CELLINDEX_CERTS_DIR="+r.CertsDirectory)
	return command
}

// RunCommand runs a command of NewCommand, and also returns an error unless its exit code is 0.
func (r *Region) RunCommand(ctx context.Context, arguments ...string) (CommandResult, error) {
	var stdout, stderr strings.Builder
	command := r.NewCommand(ctx, arguments...)
	command.Stdout, command.Stderr = &stdout, &stderr
	err := command.Run()
	if err != nil {
		err = fmt.Errorf("cellindex %s: %w: %s",
			strings.Join(arguments, " "), cmp.Or(ctx.Err(), err), strings.TrimSpace(stderr.String()))
	}
	return CommandResult{command.ProcessState.ExitCode(), stdout.String(), stderr.String()}, err
}

// RunJSONCommand runs a command that must succeed, and decodes its result into output.
func (r *Region) RunJSONCommand(ctx context.Context, output proto.Message, arguments ...string) error {
	result, err := r.RunCommand(ctx, append(arguments, "--output=json")...)
	if err != nil {
		return err
	}
	return protojson.Unmarshal([]byte(result.Stdout), output)
}

// WaitForOperations waits until the control cell serves and lists no running operation on nodes or cells.
func (r *Region) WaitForOperations(ctx context.Context) error {
	isRunning := func(operation *cellindexv1.Operation) bool {
		return operation.State == cellindexv1.Operation_RUNNING && len(operation.Nodes)+len(operation.Cells) > 0
	}
	for response := new(cellindexv1.ListOperationsResponse); ; {
		err := r.RunJSONCommand(ctx, response, "operation", "list")
		if err == nil && !slices.ContainsFunc(response.Operations, isRunning) {
			return nil
		}
		if !concurrent.Sleep(ctx, commandPollInterval) {
			return fmt.Errorf("wait for the operations %v: %w", response.Operations, cmp.Or(err, ctx.Err()))
		}
	}
}
