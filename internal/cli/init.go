package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/shell"
	"github.com/vokara/cellindex/internal/cell/backup"
	"github.com/vokara/cellindex/internal/control/bootstrap"
)

const (
	servingPollInterval    = 100 * time.Millisecond
	acknowledgementTimeout = 5 * time.Second
	// firstWaitMessageDelay keeps init silent if it is started together with the nodes.
	firstWaitMessageDelay = time.Second
	waitMessageInterval   = 15 * time.Second
)

func newInitCommand(env *environment) *cobra.Command {
	request := &cellindexv1.InitializeRegionRequest{}
	var waitTimeout time.Duration
	command := &cobra.Command{
		Use:   "init",
		Short: "Create a region from running nodes",
		Long: `Create the control cell and the data cells on the nodes that --endpoints lists,
and wait until every cell serves. The nodes must span at least three racks.
Repeating the command resumes it, and does not change an existing region.

With --from-backup, the region gets the cells, data and settings of a backup under a
new region ID. Its backup is disabled and its garbage is paused. No backup shows all
garbage that its region has released, so without --accept-unverified-locations the
command prints what it would restore and what to check, and exits 3.`,
		Example: "  cellindex init --endpoints 10.0.1.1:7001,10.0.2.1:7001,10.0.3.1:7001 --cells 16",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if regionID := env.region.getID(); regionID != "" {
				return newUsageError("--region-id", regionID, "none, because init chooses the ID of a new region")
			}
			request.Addresses = env.endpoints
			if request.BackupUrl != "" && !command.Flags().Changed("replicas") {
				request.ReplicaCount = 0
			}
			if err := bootstrap.ValidateRequest(request); err != nil {
				return withExitCode(exitUsage, err)
			}
			if request.BackupUrl != "" && !command.Flags().Changed("wait-timeout") {
				waitTimeout = cellRestoreTimeout
			}
			ctx, cancel := context.WithTimeout(command.Context(), waitTimeout)
			defer cancel()
			region, err := initializeRegion(ctx, env, request)
			if ctx.Err() == context.DeadlineExceeded && err != nil {
				return withExitCode(
					exitWaitTimeout, fmt.Errorf("the region does not serve after %s: %w", waitTimeout, err),
				)
			}
			if status.Code(err) == codes.FailedPrecondition {
				return withExitCode(exitRefused, err)
			}
			if err != nil {
				return err
			}
			if request.BackupUrl != "" && !region.Created && !region.RepeatsRestore {
				return withExitCode(exitRefused, fmt.Errorf(
					"restore refused: the nodes already form region %s, which was not changed", region.RegionId))
			}
			if err := printResult(env, region, printLine(describeInitialization(region))); err != nil {
				return err
			}
			if request.BackupUrl != "" {
				acknowledgeRestore(ctx, env, region.RegionId)
			}
			problems := listRestoreProblems(region)
			if len(problems) == 0 && region.RepeatsRestore {
				return withExitCode(exitRefused, fmt.Errorf(
					"an earlier command has restored region %s, which serves and was not changed; "+
						"a new restore needs empty nodes", region.RegionId))
			}
			if len(problems) == 0 {
				return nil
			}
			return fmt.Errorf("the region is restored and serves, but %s", strings.Join(problems, "\nand "))
		},
	}
	flags := command.Flags()
	flags.Uint32Var(&request.CellCount, "cells", 0, "Number of data cells")
	flags.Uint32Var(&request.ReplicaCount, "replicas", 3, "Replicas per cell: 3 or 5; unchanged with --from-backup")
	flags.Uint32Var(&request.ShardsPerAccount, "shards-per-account", 2,
		"Number of cells over which an account's buckets are spread; permanent")
	flags.DurationVar((*time.Duration)(&request.GarbageGracePeriodNanoseconds), "garbage-grace-period", time.Hour,
		"Time before the location of a deleted object may be freed")
	flags.DurationVar(&waitTimeout, "wait-timeout", 5*time.Minute,
		"Maximum time to wait for the nodes and cells; 2h with --from-backup")
	flags.StringVar(&request.BackupUrl, "from-backup", "", "Start from the end of the backup at `URL`")
	addBackupRegionFlag(command, &request.BackupRegionId)
	addUnverifiedRecoveryFlag(command, &request.AcceptUnverifiedLocations)
	addFreedLocationsFlag(command, &request.AcceptFreedLocations)
	addAcceptLossFlag(command, &request.AcceptedLosses)
	command.MarkFlagsOneRequired("cells", "from-backup")
	for _, restored := range []string{"cells", "shards-per-account", "garbage-grace-period"} {
		command.MarkFlagsMutuallyExclusive("from-backup", restored)
	}
	return command
}

// acknowledgeRestore ignores a failure, after which a repeated command prints the same result and fails.
func acknowledgeRestore(ctx context.Context, env *environment, regionID string) {
	ctx, cancel := context.WithTimeout(ctx, acknowledgementTimeout)
	defer cancel()
	pool := env.newPool()
	defer pool.Close()
	if connection, err := pool.Get(env.endpoints[0]); err == nil {
		request := &cellindexv1.AcknowledgeRestoreRequest{Addresses: env.endpoints, RegionId: regionID}
		_, _ = cellindexv1.NewBootstrapServiceClient(connection).AcknowledgeRestore(ctx, request)
	}
}

func listRestoreProblems(region *cellindexv1.InitializeRegionResponse) []string {
	problems := slices.Clone(region.UnacceptedLosses)
	for _, restore := range region.UnfinishedRestores {
		problems = append(problems, fmt.Sprintf(
			"its backup ends within a restore of %s, which mixes two states. Before 'garbage resume', run: %s",
			shell.QuoteWord(restore.Account+"/"+restore.Bucket), backup.FormatRestoreCommand(region.RegionId, restore)))
	}
	return problems
}

func describeInitialization(region *cellindexv1.InitializeRegionResponse) string {
	verb := "Found existing"
	if region.Created {
		verb = "Created"
	}
	text := fmt.Sprintf("%s region %s with %d cells on %d nodes",
		verb, region.RegionId, region.CellCount, region.NodeCount)
	if end := region.RestoredUntil; end != nil {
		text += fmt.Sprintf("\nWrites after %s may be lost.", end.AsTime().Format(time.RFC3339Nano))
	}
	return text
}

// waitForEndpoint returns once any server answers at address, and meanwhile prints why none does.
func waitForEndpoint(ctx context.Context, env *environment, connection *grpc.ClientConn, address string) error {
	var failure error
	for messageTime := time.Now().Add(firstWaitMessageDelay); ; {
		callContext, cancel := context.WithTimeout(ctx, endpointTimeout)
		_, err := grpc_health_v1.NewHealthClient(connection).Check(callContext, &grpc_health_v1.HealthCheckRequest{})
		cancel()
		if code := status.Code(err); code != codes.Unavailable && code != codes.DeadlineExceeded {
			return nil // The next call reports any other error.
		}
		if failure == nil || ctx.Err() == nil {
			failure = env.explainEndpointError(simplifyRPCError(err))
		}
		if time.Now().After(messageTime) {
			fmt.Fprintf(env.stderr, "Waiting for a node at %s: %v\n", address, failure)
			messageTime = time.Now().Add(waitMessageInterval)
		}
		if !concurrent.Sleep(ctx, servingPollInterval) {
			return fmt.Errorf("no node answers at %s: %w", address, failure)
		}
	}
}

func initializeRegion(
	ctx context.Context, env *environment, request *cellindexv1.InitializeRegionRequest,
) (*cellindexv1.InitializeRegionResponse, error) {
	pool := env.newPool()
	defer pool.Close()
	connection, err := pool.Get(request.Addresses[0])
	if err != nil {
		return nil, err
	}
	if err := waitForEndpoint(ctx, env, connection, request.Addresses[0]); err != nil {
		return nil, err
	}
	service := cellindexv1.NewBootstrapServiceClient(connection)
	response, err := service.InitializeRegion(ctx, request, grpc.WaitForReady(true))
	for ; err == nil; concurrent.Sleep(ctx, servingPollInterval) {
		var region *cellindexv1.RegionStatus
		region, err = cellindexv1.NewStatusServiceClient(connection).GetStatus(ctx, &cellindexv1.GetStatusRequest{})
		if err == nil && region.Control.GetServing() &&
			countIf(region.Cells, (*cellindexv1.CellStatus).GetServing) == len(region.Cells) {
			warnOfZoneLimit(env, region.ZoneCount)
			return response, nil
		}
	}
	return nil, simplifyRPCError(err)
}
