package cli

import (
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func newGarbageCommand(env *environment) *cobra.Command {
	return newGroupCommand("garbage", "Pause, resume and delay the delivery of garbage records",
		newGarbagePauseCommand(env),
		newGarbageResumeCommand(env),
		newGarbageGracePeriodCommand(env),
	)
}

func newGarbagePauseCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use:   "pause",
		Short: "Withhold all garbage records",
		Long: `After this command succeeds, FetchGarbage returns no record until 'garbage resume'.
It needs no control cell. A collector may still free records that it fetched before.`,
		Example: "  cellindex garbage pause",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			request := &cellindexv1.UpdateRetentionRequest{GarbagePaused: new(true)}
			return updateAndPrintRetention(command.Context(), env, request)
		},
	}
}

func newGarbageResumeCommand(env *environment) *cobra.Command {
	request := &cellindexv1.UpdateRetentionRequest{GarbagePaused: new(false)}
	command := &cobra.Command{
		Use:   "resume",
		Short: "Undo a pause",
		Long: `Deliver garbage records again. It needs the control cell, and keeps a pause that only
unreachable cells have.

A region that 'init --from-backup' created shares locations with its source, so there
the command exits 3 without --confirm. With it, the command retires the backup of the
source. If that backup shows that the source has since released locations of this
region, it also requires --accept-freed-locations, and if the backup is unreadable,
--accept-unverified-locations.`,
		Example: "  cellindex garbage resume",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return updateAndPrintRetention(command.Context(), env, request)
		},
	}
	command.Flags().BoolVar(&request.SourceRegionRetired, "confirm", false,
		"State that the region from whose backup this one was created will never serve again")
	addAbandonStoreFlag(command, request)
	addUnverifiedLocationsFlag(command, &request.AcceptUnverifiedLocations)
	addFreedLocationsFlag(command, &request.AcceptFreedLocations)
	return command
}

func newGarbageGracePeriodCommand(env *environment) *cobra.Command {
	request := &cellindexv1.UpdateRetentionRequest{}
	command := &cobra.Command{
		Use:   "grace-period DURATION",
		Short: "Set how long a garbage record is withheld, in addition to the restore window",
		Long: `The period also applies to existing records. To shorten it, pass --confirm. Without
that, the command prints its plan, changes nothing and exits 3. It also exits 3 while
the control cell is down.`,
		Example: "  cellindex garbage grace-period 6h",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			period, err := time.ParseDuration(arguments[0])
			if err != nil {
				return newUsageError("DURATION", arguments[0], "a value such as 30m or 6h")
			}
			request.GarbageGracePeriod = durationpb.New(period)
			return updateAndPrintRetention(command.Context(), env, request)
		},
	}
	addRetentionConfirmFlag(command, request)
	return command
}
