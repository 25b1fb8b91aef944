package cli

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/concurrent"
)

// maxRestoreEndpointCount lets a restore survive the failure of the node that directs it.
const maxRestoreEndpointCount = 3

func newBucketRestoreCommand(env *environment) *cobra.Command {
	var timeText string
	var isConfirmed bool
	request := &cellindexv1.RestoreBucketRequest{}
	command := &cobra.Command{
		Use:   "restore " + string(bucketAddress),
		Short: "Return a bucket to an earlier state from the backup",
		Long: `Give a bucket, also a deleted one, the versions and delete markers that it had at
--time. Later versions are removed; a restore to a later time brings them back. The
bucket serves meanwhile, and shows a mix of both states until the command ends.
A version under a retention or legal hold stays as it is.

An existing bucket keeps its settings, except that it gets the versioning and Object
Lock which the restored versions need. A deleted bucket returns with its settings,
but without its lifecycle rules. The plan lists each setting that differs.

Without --confirm, the command prints its plan, changes nothing and exits 3. It also
exits 3 if the time is not restorable. Ctrl-C does not stop a confirmed restore.`,
		Example: "  cellindex bucket restore acme/photos --time 2027-01-08T14:30:00Z --confirm",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			instant, err := time.Parse(time.RFC3339, timeText)
			if err != nil {
				return newUsageError("--time", timeText, "an RFC 3339 time such as 2027-01-08T14:30:00Z")
			}
			restore := func(ctx context.Context, _ *client.Client, address dataAddress) error {
				request.Account, request.Bucket = address.account, address.bucket
				request.Time, request.DryRun = timestamppb.New(instant), !isConfirmed
				return restoreBucket(ctx, env, request)
			}
			return newDataRunner(env, bucketAddress, restore)(command, arguments)
		},
	}
	command.Flags().StringVar(&timeText, "time", "", "The `RFC3339` time whose state to restore")
	command.Flags().BoolVar(&isConfirmed, "confirm", false, "Apply the plan")
	command.Flags().BoolVar(&request.RestoreSettings, "restore-settings", false,
		"Also restore all documents, the versioning and the default retention")
	addUnverifiedLocationsFlag(command, &request.AcceptUnverifiedLocations)
	addFreedLocationsFlag(command, &request.AcceptFreedLocations)
	requireFlags(command, "time")
	return command
}

func restoreBucket(ctx context.Context, env *environment, request *cellindexv1.RestoreBucketRequest) error {
	subject := fmt.Sprintf("%s to %s", escapeText(request.Account+"/"+request.Bucket), formatRestoreTime(request.Time))
	stopProgress := showElapsedTime(env, "Comparing the bucket with its backup")
	plan, err := requestBucketRestore(ctx, env, request)
	stopProgress()
	if err != nil {
		return explainRefusal(env, "restore", err)
	}
	format := "Restoring %s would bring back %d versions and remove %d."
	if plan.Applied {
		format = "Restored %s: brought back %d versions and removed %d."
	}
	summary := fmt.Sprintf(format, subject, plan.RestoredVersionCount, plan.RemovedVersionCount)
	if plan.LockedVersionCount > 0 {
		summary += fmt.Sprintf(" Object Lock keeps %d other versions as they are.", plan.LockedVersionCount)
	}
	if len(plan.ChangedSettings) > 0 {
		summary += "\nChanges to the settings: " + strings.Join(plan.ChangedSettings, "; ") + "."
	}
	if len(plan.OmittedSettings) > 0 {
		summary += "\nOnly --restore-settings would " + strings.Join(plan.OmittedSettings, "; ") + "."
	}
	if err := printResult(env, plan, printLine(summary)); err != nil || plan.Applied {
		return err
	}
	return newConfirmationError("the restore")
}

// requestBucketRestore gives all attempts one restore ID, so that at most one of them takes effect.
func requestBucketRestore(
	ctx context.Context, env *environment, request *cellindexv1.RestoreBucketRequest,
) (*cellindexv1.BucketRestorePlan, error) {
	call := func(connection *grpc.ClientConn) (*cellindexv1.BucketRestorePlan, error) {
		backups := cellindexv1.NewBackupServiceClient(connection)
		request.Interrupted = request.RestoreId != 0
		if request.DryRun || request.Interrupted {
			return backups.RestoreBucket(ctx, request)
		}
		allocated, err := backups.AllocateRestoreID(ctx,
			&cellindexv1.AllocateRestoreIDRequest{Account: request.Account, Bucket: request.Bucket})
		if err != nil {
			return nil, err
		}
		request.RestoreId = allocated.RestoreId
		return backups.RestoreBucket(ctx, request)
	}
	plan, err := callAnyEndpoint(ctx, env, call)
	for count := 1; count < maxRestoreEndpointCount && status.Code(err) == codes.Unavailable; count++ {
		plan, err = callAnyEndpoint(ctx, env, call)
	}
	return plan, err
}

const elapsedTimeInterval = 5 * time.Second

// showElapsedTime reports on a long call until stop returns.
func showElapsedTime(env *environment, activity string) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var printer sync.WaitGroup
	printer.Go(func() {
		for startTime := time.Now(); concurrent.Sleep(ctx, elapsedTimeInterval); {
			fmt.Fprintf(env.stderr, "%s: %v\n", activity, time.Since(startTime).Round(time.Second))
		}
	})
	return func() {
		cancel()
		printer.Wait()
	}
}
