package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/cell/backup"
)

func addRetentionConfirmFlag(command *cobra.Command, request *cellindexv1.UpdateRetentionRequest) {
	command.Flags().BoolVar(&request.Confirmed, "confirm", false, "Accept the loss that the plan describes")
}

func addAbandonStoreFlag(command *cobra.Command, request *cellindexv1.UpdateRetentionRequest) {
	command.Flags().BoolVar(&request.AbandonStore, "abandon-store", false,
		"Proceed if the previous backup store is not writable, and so cannot refuse later restores")
}

// updateRetention prints the plan of an update that lacks its confirmation.
func updateRetention(
	ctx context.Context, env *environment, request *cellindexv1.UpdateRetentionRequest,
) (*cellindexv1.UpdateRetentionResponse, error) {
	if err := backup.ValidateUpdate(request); err != nil {
		return nil, withExitCode(exitUsage, err)
	}
	response, err := sendRetentionUpdate(ctx, env, request)
	for _, detail := range status.Convert(err).Details() {
		if plan, isPlan := detail.(*cellindexv1.RetentionPlan); isPlan {
			printPlan := func(output io.Writer) error { return printRetentionPlan(output, plan) }
			err = cmp.Or(printResult(env, plan, printPlan), err)
		}
	}
	return response, explainRefusal(env, "change", err)
}

func sendRetentionUpdate(
	ctx context.Context, env *environment, request *cellindexv1.UpdateRetentionRequest,
) (*cellindexv1.UpdateRetentionResponse, error) {
	return callAnyEndpoint(ctx, env, func(connection *grpc.ClientConn) (*cellindexv1.UpdateRetentionResponse, error) {
		return cellindexv1.NewBackupServiceClient(connection).UpdateRetention(ctx, request)
	})
}

func printRetentionPlan(output io.Writer, plan *cellindexv1.RetentionPlan) error {
	settings := table{{"SETTINGS", "BACKUP URL", "RESTORE WINDOW", "GRACE PERIOD"}}
	addSettings := func(label string, added *cellindexv1.RetentionSettings) {
		settings.addRow(label, cmp.Or(added.BackupUrl, "-"),
			formatRestoreWindow(added), added.GarbageGracePeriod.AsDuration().String())
	}
	addSettings("current", plan.Current)
	addSettings("proposed", plan.Proposed)
	var losses table
	for _, loss := range plan.Losses {
		losses.addRow(loss)
	}
	return printSections(output, []table{settings, losses})
}

func formatRestoreWindow(settings *cellindexv1.RetentionSettings) string {
	if settings.BackupUrl == "" {
		return "-"
	}
	return settings.RestoreWindow.AsDuration().String()
}

func updateAndPrintRetention(ctx context.Context, env *environment, request *cellindexv1.UpdateRetentionRequest) error {
	response, err := updateRetention(ctx, env, request)
	if err != nil {
		return err
	}
	err = printResult(env, response, describeRetention(response.Settings).print)
	return cmp.Or(err, checkUpdateIsComplete(response))
}

// waitForPendingCells repeats an empty update, which spreads the newest settings, until every cell has answered.
func waitForPendingCells(
	ctx context.Context, env *environment, response *cellindexv1.UpdateRetentionResponse, deadline time.Time,
) (err error) {
	for err == nil && len(response.PendingCells) > 0 {
		if time.Now().After(deadline) {
			return withExitCode(exitWaitTimeout, checkUpdateIsComplete(response))
		}
		fmt.Fprintln(env.stderr, "Waiting for", strings.Join(response.PendingCells, ", "))
		concurrent.Sleep(ctx, backupPollInterval)
		response, err = sendRetentionUpdate(ctx, env, &cellindexv1.UpdateRetentionRequest{})
	}
	return err
}

func checkUpdateIsComplete(response *cellindexv1.UpdateRetentionResponse) error {
	switch {
	case len(response.GetPendingCells()) > 0:
		return fmt.Errorf("%s did not answer, and get the change from the control cell shortly after they serve again",
			strings.Join(response.PendingCells, ", "))
	case response.GetPauseLacksQuorum():
		return errors.New("every cell is paused, but fewer than half of the nodes have stored the pause, " +
			"so a recovery can lose it: repeat the command once they run")
	default:
		return nil
	}
}
