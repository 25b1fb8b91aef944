package cli

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/control/status"
)

const progressPollInterval = 250 * time.Millisecond

// waitOptions holds the flags of a command that waits for the region.
type waitOptions struct {
	skipWait bool
	timeout  time.Duration
}

func (o *waitOptions) addFlags(flags *pflag.FlagSet) {
	flags.BoolVar(&o.skipWait, "no-wait", false, "Return as soon as the request is accepted")
	flags.DurationVar(&o.timeout, "wait-timeout", 30*time.Minute, "Maximum time to wait for completion")
}

// waitUntil polls until isDone, and prints each new progress text. It outlasts
// a loss of the control cell, as the operation does.
func (o *waitOptions) waitUntil(ctx context.Context, env *environment, poll func(context.Context) (progress string, isDone bool, err error)) error {
	if o.skipWait {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, o.timeout)
	defer cancel()
	for printed := ""; ctx.Err() == nil; concurrent.Sleep(ctx, progressPollInterval) {
		progress, isDone, err := poll(ctx)
		if errors.Is(err, errControlUnavailable) {
			progress = errControlUnavailable.Error()
		} else if isDone || (err != nil && ctx.Err() == nil) {
			return err
		}
		if progress != printed && ctx.Err() == nil {
			printed = progress
			fmt.Fprintln(env.stderr, progress)
		}
	}
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return withExitCode(exitWaitTimeout, fmt.Errorf("not finished after %s; the region continues", o.timeout))
	}
	return errors.New("interrupted; the region continues")
}

// operationOptions holds the flags of a command that starts an operation.
type operationOptions struct {
	waitOptions
	dryRun bool
}

func (o *operationOptions) addFlags(flags *pflag.FlagSet) {
	o.waitOptions.addFlags(flags)
	flags.BoolVar(&o.dryRun, "dry-run", false, "Run the safety checks and print the plan without applying it")
}

// runOperation starts request, waits for it and prints its final state.
func (o *operationOptions) runOperation(ctx context.Context, env *environment, request *cellindexv1.StartOperationRequest) error {
	request.Id, request.DryRun = status.FormatEnum(request.Kind)+"-"+strings.ToLower(rand.Text()[:10]), o.dryRun
	return env.withControl(ctx, func(control *controlConnection) error {
		operation, err := control.admin().StartOperation(ctx, request)
		if err != nil {
			return explainRefusal(env, status.FormatEnum(request.Kind), err)
		}
		if !o.dryRun && operation.Kind != cellindexv1.Operation_MAINTENANCE {
			if err := o.waitUntil(ctx, env, func(ctx context.Context) (progress string, isDone bool, err error) {
				if operation, err = fetchOperation(ctx, control, request.Id); err != nil {
					return "", false, err
				}
				return describeProgress(operation), operation.State == cellindexv1.Operation_SUCCEEDED, nil
			}); err != nil {
				return err
			}
		}
		return printResult(env, operation, func(output io.Writer) error { return printOperation(output, operation) })
	})
}

func fetchOperation(ctx context.Context, control *controlConnection, id string) (*cellindexv1.Operation, error) {
	response, err := control.admin().ListOperations(ctx, &cellindexv1.ListOperationsRequest{})
	if err != nil {
		return nil, err
	}
	for _, operation := range response.Operations {
		if operation.Id == id && operation.State == cellindexv1.Operation_CANCELED {
			return nil, fmt.Errorf("%s was canceled", id)
		} else if operation.Id == id {
			return operation, nil
		}
	}
	return nil, fmt.Errorf("the control cell no longer lists %s", id)
}

func describeProgress(operation *cellindexv1.Operation) string {
	switch {
	case operation.State == cellindexv1.Operation_PLANNED:
		return "safe; nothing was changed"
	case operation.Kind != cellindexv1.Operation_MAINTENANCE:
		return strings.Join(append([]string{fmt.Sprintf("%d of %d done", operation.DoneCount, operation.TotalCount)}, operation.Obstacles...), "; ")
	case operation.State == cellindexv1.Operation_RUNNING:
		return "nodes may be stopped"
	}
	return "released"
}

func buildOperationTable(operations ...*cellindexv1.Operation) table {
	rows := table{{"OPERATION", "STATE", "PROGRESS", "SUBJECTS"}}
	for _, operation := range operations {
		rows.addRow(operation.Id, status.FormatEnum(operation.State), describeProgress(operation), strings.Join(slices.Concat(operation.Nodes, operation.Cells), " "))
	}
	return rows
}

func printOperation(output io.Writer, operation *cellindexv1.Operation) error {
	if err := buildOperationTable(operation).print(output); err != nil || len(operation.PlannedMoves) == 0 {
		return err
	}
	moves := table{{}, {"CELL", "FROM", "TO"}}
	for _, move := range operation.PlannedMoves {
		moves.addRow(move.Cell, move.Source, move.Destination)
	}
	return moves.print(output)
}

func newOperationListCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List running and recent drains, removals, reservations and cell changes",
		Example: "  cellindex operation list",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return env.withControl(command.Context(), func(control *controlConnection) error {
				response, err := control.admin().ListOperations(command.Context(), &cellindexv1.ListOperationsRequest{})
				if err != nil {
					return err
				}
				return printResult(env, response, func(output io.Writer) error {
					fmt.Fprintf(output, "%s %d cells await repair.\n\n", describeAutomation(response.Automation), response.PendingRepairCount)
					return buildOperationTable(response.Operations...).print(output)
				})
			})
		},
	}
}
