package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
)

const (
	backupPollInterval = 500 * time.Millisecond
	// backupRetryDelay is how long a cell may still report its refusal of the previous settings.
	backupRetryDelay = 5 * time.Second
)

func newBackupCommand(env *environment) *cobra.Command {
	return newGroupCommand("backup", "Enable, inspect and verify continuous backup",
		newBackupEnableCommand(env),
		newBackupDisableCommand(env),
		newBackupStatusCommand(env),
		newBackupVerifyCommand(env),
	)
}

func newBackupEnableCommand(env *environment) *cobra.Command {
	var window, uploadInterval, waitTimeout time.Duration
	request := &cellindexv1.UpdateRetentionRequest{}
	command := &cobra.Command{
		Use:   "enable URL",
		Short: "Back up every cell continuously",
		Long: `Make every cell copy its snapshots and its log to URL, and wait until each is
restorable. Garbage is then withheld for the restore window. Ctrl-C and
--wait-timeout end only the wait. Repeat the command to change the window.

A shorter window, a longer upload interval or another URL removes protection. Without
--confirm, the command then prints its plan, changes nothing and exits 3. It also exits 3
while the control cell is down.

URL is file:///DIRECTORY on a file system that all nodes share, or
s3://BUCKET/PREFIX with the optional parameters endpoint and region. Each node takes
its credentials from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or ~/.aws/credentials.`,
		Example: `  cellindex backup enable file:///mnt/backup
  cellindex backup enable 's3://backups/index?endpoint=https://s3.example.com' --restore-window 72h`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if arguments[0] == "" {
				return newUsageError("URL", "", "file:///DIRECTORY or s3://BUCKET/PREFIX")
			}
			request.BackupUrl = &arguments[0]
			if command.Flags().Changed("restore-window") {
				request.RestoreWindow = durationpb.New(window)
			}
			if command.Flags().Changed("upload-interval") {
				request.UploadInterval = durationpb.New(uploadInterval)
			}
			response, err := updateRetention(command.Context(), env, request)
			if err != nil {
				return err
			}
			deadline := time.Now().Add(waitTimeout)
			if err := waitForPendingCells(command.Context(), env, response, deadline); err != nil {
				return err
			}
			return waitUntilRestorable(command.Context(), env, max(time.Until(deadline), 0).Round(time.Millisecond))
		},
	}
	command.Flags().DurationVar(&window, "restore-window", 0,
		"How far back a bucket can be restored (default: unchanged, initially 24h)")
	command.Flags().DurationVar(&uploadInterval, "upload-interval", 0,
		"How often each cell uploads its log, 1s to 1m; a restore loses that much (default: unchanged, initially 1s)")
	command.Flags().DurationVar(&waitTimeout, "wait-timeout", time.Hour, "Maximum time to wait for the first snapshots")
	addRetentionConfirmFlag(command, request)
	addAbandonStoreFlag(command, request)
	return command
}

func waitUntilRestorable(ctx context.Context, env *environment, timeout time.Duration) error {
	var printed string
	for startTime := time.Now(); ; concurrent.Sleep(ctx, backupPollInterval) {
		status, err := fetchBackupStatus(ctx, env)
		if err != nil {
			return err
		}
		waiting := slices.DeleteFunc(slices.Clone(status.Cells), func(cell *cellindexv1.CellBackupStatus) bool {
			return cell.RestorableUntil != nil
		})
		if len(waiting) == 0 {
			return printBackupStatus(env, status)
		}
		i := slices.IndexFunc(waiting, (*cellindexv1.CellBackupStatus).GetDiverged)
		if i >= 0 && time.Since(startTime) > backupRetryDelay {
			return fmt.Errorf("%s: %s", waiting[i].Cell, waiting[i].Problem)
		}
		progress := fmt.Sprintf("%d of %d cells are restorable", len(status.Cells)-len(waiting), len(status.Cells))
		if first := waiting[0]; first.Problem != "" {
			progress += fmt.Sprintf("; %s: %s", first.Cell, escapeText(first.Problem))
		}
		if time.Since(startTime) > timeout {
			return withExitCode(exitWaitTimeout,
				fmt.Errorf("backup is enabled, but after %v only %s", timeout, progress))
		}
		if progress != printed {
			fmt.Fprintln(env.stderr, progress)
		}
		printed = progress
	}
}

func newBackupDisableCommand(env *environment) *cobra.Command {
	request := &cellindexv1.UpdateRetentionRequest{BackupUrl: new("")}
	command := &cobra.Command{
		Use:   "disable",
		Short: "Stop the backup, and release the garbage that it withholds",
		Long: `Stop the backup. Its files stay, but the locations that they reference can then be
freed, so restores refuse them. Without --confirm, the command prints its plan,
changes nothing and exits 3. It also exits 3 while the control cell is down.`,
		Example: "  cellindex backup disable --confirm",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return updateAndPrintRetention(command.Context(), env, request)
		},
	}
	addRetentionConfirmFlag(command, request)
	addAbandonStoreFlag(command, request)
	return command
}

func newConfirmationError(action string) error {
	return withExitCode(exitRefused, fmt.Errorf("%s requires --confirm. Nothing was changed", action))
}

func newBackupStatusCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use:     "status",
		Short:   "Print each cell's restorable interval, and the garbage settings",
		Example: "  cellindex backup status --output json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			status, err := fetchBackupStatus(command.Context(), env)
			if err != nil {
				return err
			}
			return printBackupStatus(env, status)
		},
	}
}

func fetchBackupStatus(ctx context.Context, env *environment) (*cellindexv1.BackupStatus, error) {
	return callAnyEndpoint(ctx, env, func(connection *grpc.ClientConn) (*cellindexv1.BackupStatus, error) {
		backups := cellindexv1.NewBackupServiceClient(connection)
		return backups.GetBackupStatus(ctx, &cellindexv1.GetBackupStatusRequest{})
	})
}

func printBackupStatus(env *environment, status *cellindexv1.BackupStatus) error {
	sections := []table{describeRetention(status.Settings)}
	if len(status.Cells) > 0 {
		rows := table{{"CELL", "RESTORABLE FROM", "UNTIL", "LAG", "PROBLEM"}}
		for _, cell := range status.Cells {
			rows.addRow(cell.Cell, formatRestoreTime(cell.RestorableFrom), formatRestoreTime(cell.RestorableUntil),
				cell.Lag.AsDuration().Round(100*time.Millisecond).String(), cmp.Or(cell.Problem, cell.Damage, "-"))
		}
		sections = append(sections, rows)
	}
	if status.RoutingMapProblem != "" {
		sections = append(sections, table{{"The region's backup fails: " + status.RoutingMapProblem}})
	}
	return printResult(env, status, func(output io.Writer) error { return printSections(output, sections) })
}

// formatRestoreTime keeps every digit, so that the result is a valid --time.
func formatRestoreTime(instant *timestamppb.Timestamp) string {
	if instant == nil {
		return "-"
	}
	return instant.AsTime().Format(time.RFC3339Nano)
}

func describeRetention(settings *cellindexv1.RetentionSettings) table {
	backupLine, delay := "Backup is disabled.", settings.GarbageGracePeriod.AsDuration()
	if settings.BackupUrl != "" {
		window := settings.RestoreWindow.AsDuration()
		backupLine = fmt.Sprintf("Backup to %s is enabled, with a restore window of %v.", settings.BackupUrl, window)
		if settings.UploadInterval != nil {
			backupLine += fmt.Sprintf(" Cells upload every %v.", settings.UploadInterval.AsDuration())
		}
		delay += window
	}
	if settings.GarbagePaused {
		return table{{backupLine}, {"Garbage is paused."}}
	}
	return table{{backupLine}, {fmt.Sprintf("Garbage is delivered after %v.", delay)}}
}
