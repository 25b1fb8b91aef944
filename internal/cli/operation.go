package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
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
func (o *waitOptions) waitUntil(
	ctx context.Context, env *environment, poll func(context.Context) (progress string, isDone bool, err error),
) error {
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
	// id is generated if it is empty.
	id             string
	confirmedCount uint32
}

func (o *operationOptions) addFlags(flags *pflag.FlagSet) {
	o.waitOptions.addFlags(flags)
	flags.BoolVar(&o.dryRun, "dry-run", false, "Run the safety checks and print the plan without applying it")
}

// addWithdrawalFlags adds the flags of an operation that takes nodes or cells out of the region.
func (o *operationOptions) addWithdrawalFlags(flags *pflag.FlagSet) {
	o.addFlags(flags)
	flags.Uint32Var(&o.confirmedCount, "confirm-count", 0,
		"Confirm that `COUNT` nodes or cells leave within an hour; needed above 40% of them")
}

// runOperation starts request, waits for it and prints its final state.
func (o *operationOptions) runOperation(
	ctx context.Context, env *environment, request *cellindexv1.StartOperationRequest,
) error {
	return env.withControl(ctx, func(control *controlConnection) error {
		operation, err := o.awaitOperation(ctx, env, control, request)
		if err != nil {
			return err
		}
		return printResult(env, operation, func(output io.Writer) error { return printOperation(output, operation) })
	})
}

// awaitOperation starts request, and returns its final state.
func (o *operationOptions) awaitOperation(
	ctx context.Context, env *environment, control *controlConnection, request *cellindexv1.StartOperationRequest,
) (*cellindexv1.Operation, error) {
	request.Id = cmp.Or(o.id, status.NewOperationID(request.Kind))
	request.DryRun, request.ConfirmedCount = o.dryRun, o.confirmedCount
	operation, err := control.admin().StartOperation(ctx, request)
	if err != nil {
		return nil, explainRefusal(env, status.FormatEnum(request.Kind), err)
	}
	if operation.HeadroomWarning != "" {
		fmt.Fprintf(env.stderr, "Warning: %s.\n", operation.HeadroomWarning)
	}
	if o.dryRun || operation.Kind == cellindexv1.Operation_MAINTENANCE {
		return operation, nil
	}
	acceptedNodes := operation.Nodes
	err = o.waitUntil(ctx, env, func(ctx context.Context) (progress string, isDone bool, err error) {
		if operation, err = fetchOperation(ctx, control, request.Id); err != nil {
			return "", false, err
		}
		isDone = operation.State == cellindexv1.Operation_SUCCEEDED
		return status.DescribeOperation(operation).Detail, isDone, checkNodesRetained(operation, acceptedNodes)
	})
	return operation, err
}

// checkNodesRetained returns an error if operation was canceled for some of acceptedNodes.
func checkNodesRetained(operation *cellindexv1.Operation, acceptedNodes []string) error {
	released := slices.DeleteFunc(slices.Clone(acceptedNodes), func(node string) bool {
		return slices.Contains(operation.Nodes, node)
	})
	if len(released) == 0 {
		return nil
	}
	return fmt.Errorf("%s was canceled for %s, which must not be stopped; it still covers %s",
		operation.Id, strings.Join(released, ", "), strings.Join(operation.Nodes, ", "))
}

func fetchOperation(ctx context.Context, control *controlConnection, id string) (*cellindexv1.Operation, error) {
	response, err := control.admin().ListOperations(ctx, &cellindexv1.ListOperationsRequest{})
	if err != nil {
		return nil, err
	}
	for _, operation := range response.Operations {
		if operation.Id == id && operation.State == cellindexv1.Operation_CANCELED {
			return nil, errors.New(strings.TrimSuffix(id+" was canceled: "+operation.Failure, ": "))
		} else if operation.Id == id {
			return operation, nil
		}
	}
	return nil, fmt.Errorf("the control cell no longer lists %s", id)
}

func buildOperationTable(operations ...*cellindexv1.Operation) table {
	return tabulateActivities(&cellindexv1.ListOperationsResponse{Operations: operations})
}

func tabulateActivities(response *cellindexv1.ListOperationsResponse) table {
	rows := table{{"OPERATION", "STATE", "PROGRESS", "SUBJECTS", "STARTED"}}
	for _, activity := range status.ListActivities(response) {
		rows.addRow(activity.ID, activity.State, activity.Detail, activity.Subject, humanize.Time(activity.StartTime))
	}
	return rows
}

func printOperation(output io.Writer, operation *cellindexv1.Operation) error {
	sections := []table{buildOperationTable(operation)}
	if operation.ExposureBefore != nil {
		sections = append(sections, buildExposureTable(operation.ExposureBefore, operation.ExposureAfter))
	}
	if len(operation.PlannedMoves) > 0 {
		moves := table{{"CELL", "FROM", "TO"}}
		for _, move := range operation.PlannedMoves {
			moves.addRow(move.Cell, move.Source, move.Destination)
		}
		sections = append(sections, moves)
	}
	return printSections(output, sections)
}

func buildExposureTable(before, after *cellindexv1.Exposure) table {
	formatRow := func(label string, exposure *cellindexv1.Exposure) []string {
		loss := fmt.Sprintf("%s: %.3g%% of the buckets",
			strings.Join(exposure.GetCriticalNodes(), " and "), 100*exposure.GetBucketFraction())
		return []string{label, fmt.Sprint(exposure.GetNodeCount()), fmt.Sprint(exposure.GetCellCount()), loss}
	}
	return table{
		{"EXPOSURE", "NODES", "CELLS", "WORST LOSS OF A MAJORITY"},
		formatRow("before", before),
		formatRow("after", after),
	}
}

func newOperationCommand(env *environment) *cobra.Command {
	return newGroupCommand("operation", "List and cancel operations",
		newOperationListCommand(env), newOperationCancelCommand(env))
}

func newOperationCancelCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use:   "cancel ID",
		Short: "End a drain, removal, reservation, split, merge or cell change",
		Long: `End a running operation, also while automation is paused. Completed steps remain.
Its moves are canceled, its nodes are released, and new cells that are still
empty are deleted.`,
		Example: "  cellindex operation cancel drain-k3t7qzv2ab",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return env.withControl(command.Context(), func(control *controlConnection) error {
				request := &cellindexv1.CancelOperationRequest{Id: arguments[0]}
				operation, err := control.admin().CancelOperation(command.Context(), request)
				if err != nil {
					return err
				}
				if operation.State != cellindexv1.Operation_CANCELED {
					return fmt.Errorf("%s has already finished", operation.Id)
				}
				return printResult(env, operation, buildOperationTable(operation).print)
			})
		},
	}
}

func newOperationListCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List running and recent drains, removals, reservations, cell changes, moves and repairs",
		Example: "  cellindex operation list",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return env.withControl(command.Context(), func(control *controlConnection) error {
				response, err := control.admin().ListOperations(command.Context(), &cellindexv1.ListOperationsRequest{})
				if err != nil {
					return err
				}
				return printResult(env, response, func(output io.Writer) error {
					fmt.Fprintf(output, "%s %d cells await repair.\n\n",
						describeAutomation(response.Automation), response.PendingRepairCount)
					return tabulateActivities(response).print(output)
				})
			})
		},
	}
}
