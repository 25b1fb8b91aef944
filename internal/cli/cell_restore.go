package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
)

const cellRestoreTimeout = 2 * time.Hour

func newCellRestoreCommand(env *environment) *cobra.Command {
	var isConfirmed bool
	var minTimeText string
	request := &cellindexv1.RestoreCellRequest{}
	command := &cobra.Command{
		Use:   "restore CELL",
		Short: "Restart a cell that has lost every replica, from its backup",
		Long: `Start a new incarnation of a cell from the end of its backup, on nodes that the
control cell chooses, and wait until it serves. Writes after that time are lost. An
old replica that returns later is archived. Ctrl-C does not stop a confirmed restore.

Without --confirm, the command prints its plan, changes nothing and exits 3. It is
refused in the same cases as 'cellindex cell recreate'.`,
		Example: `  cellindex cell restore cell-017
  cellindex cell restore cell-017 --confirm`,
		Args: requireCellArgument,
		RunE: func(command *cobra.Command, arguments []string) error {
			request.Cell, request.DryRun = arguments[0], !isConfirmed
			if minTimeText != "" {
				minTime, err := time.Parse(time.RFC3339, minTimeText)
				if err != nil {
					return newUsageError("--min-backup-time", minTimeText, "the RFC 3339 time that the plan names")
				}
				request.MinBackupTime = timestamppb.New(minTime)
			}
			return env.withControl(command.Context(), func(control *controlConnection) error {
				control.callTimeout = cellRestoreTimeout
				return restoreCell(command.Context(), env, control, request)
			})
		},
	}
	command.Flags().BoolVar(&isConfirmed, "confirm", false, "Accept the loss that the plan describes")
	command.Flags().StringVar(&minTimeText, "min-backup-time", "",
		"Refuse a state before the `RFC3339` time that the plan names")
	addUnverifiedRecoveryFlag(command, &request.AcceptUnverifiedLocations)
	addFreedLocationsFlag(command, &request.AcceptFreedLocations)
	addAcceptLossFlag(command, &request.AcceptedLosses)
	addConfirmStoppedFlag(command, &request.StoppedNodes)
	return command
}

func addAcceptLossFlag(command *cobra.Command, names *[]string) {
	command.Flags().StringSliceVar(names, "accept-loss", nil,
		"Restore despite the losses `NAME,...` that a refusal lists")
}

func restoreCell(
	ctx context.Context, env *environment, control *controlConnection, request *cellindexv1.RestoreCellRequest,
) error {
	stopProgress := showElapsedTime(env, "Reading the backup of "+request.Cell)
	plan, err := planAndApply(ctx, env, !request.DryRun, func(isDryRun bool) (*cellindexv1.CellRecoveryPlan, error) {
		request.DryRun = isDryRun
		plan, err := cellindexv1.NewBackupServiceClient(control).RestoreCell(ctx, request)
		request.MinBackupTime = cmp.Or(plan.GetBackupTime(), request.MinBackupTime)
		return plan, err
	})
	if err == nil && plan.Applied {
		err = waitForIncarnation(ctx, env, plan)
	}
	stopProgress()
	if err != nil {
		return explainRefusal(env, "restore", err)
	}
	err = printResult(env, plan, func(output io.Writer) error {
		return printRecoveryPlan(output, env.region.getID(), plan)
	})
	if err != nil || plan.Applied {
		return err
	}
	return newConfirmationError("the restore of " + plan.Cell)
}

// incarnationStartTimeout covers opening the stores and an election.
const incarnationStartTimeout = 2 * time.Minute

func waitForIncarnation(ctx context.Context, env *environment, plan *cellindexv1.CellRecoveryPlan) error {
	isStarted := func(cell *cellindexv1.CellStatus) bool { return cell.Id == plan.Cell && cell.Serving }
	for deadline := time.Now().Add(incarnationStartTimeout); time.Now().Before(deadline); {
		region, err := env.fetchStatus(ctx)
		if err != nil || slices.ContainsFunc(region.Cells, isStarted) {
			return err
		}
		concurrent.Sleep(ctx, servingPollInterval)
	}
	return withExitCode(exitWaitTimeout,
		fmt.Errorf("%s is restored, but does not serve after %v", plan.Cell, incarnationStartTimeout))
}

func summarizeRestoration(regionID string, plan *cellindexv1.CellRecoveryPlan) table {
	voters, end := strings.Join(plan.Voters, ", "), formatRestoreTime(plan.BackupTime)
	if plan.Applied {
		return table{{fmt.Sprintf("%s is restored on %s, as incarnation %d. Any write after %s is lost.",
			plan.Cell, voters, plan.Incarnation, end)}}
	}
	return table{
		{fmt.Sprintf("%s would be restored on %s.", plan.Cell, voters)},
		{fmt.Sprintf("Any write after %s would be lost, even if it was acknowledged. To proceed:", end)},
		formatCellCommand(regionID, "cell restore", plan, "--confirm", "--min-backup-time", end),
	}
}
