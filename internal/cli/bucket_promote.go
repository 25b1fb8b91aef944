package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/client/replication"
)

func newBucketPromoteCommand(env *environment) *cobra.Command {
	isConfirmed, acceptsFreedLocations := false, false
	promoteBucket := func(ctx context.Context, region *client.Client, address dataAddress) error {
		state, err := region.GetBucketStandby(ctx,
			&cellindexv1.GetBucketStandbyRequest{Account: address.account, Bucket: address.bucket})
		switch {
		case err != nil:
			return err
		case state.Standby == nil:
			return printResult(env, &cellindexv1.PutBucketStandbyResponse{},
				printLine(address.formatBucket()+" is no standby"))
		case !isConfirmed:
			return withExitCode(exitRefused, explainPromotion(address, state))
		}
		switch isHeld, err := replication.IsHeld(ctx, region, address.account, address.bucket, state.Standby); {
		case acceptsFreedLocations:
		case err != nil:
			return err
		case !isHeld:
			return withExitCode(exitRefused, fmt.Errorf(`promotion refused: %s has no hold in its owner, or
was recovered since. The owner can have freed the bytes of versions that it has replaced. Nothing was changed.
Replicate from the owner first. If that is lost, pass --accept-freed-locations`, address.formatBucket()))
		}
		request := &cellindexv1.PutBucketStandbyRequest{
			Account: address.account, Bucket: address.bucket, BucketId: state.BucketId,
			IfWriterId: state.Standby.WriterId,
		}
		// A cutover keeps that writer ID. In any other standby, each checkpoint changes the revision.
		if state.Standby.EarlierGarbage == cellindexv1.BucketStandby_WITHHOLD {
			request.IfRevision = state.Revision
		}
		response, err := region.PutBucketStandby(ctx, request)
		if err != nil {
			return err
		}
		return printResult(env, response, printLine("Promoted "+address.formatBucket()))
	}
	command := &cobra.Command{
		Use:   "promote " + string(bucketAddress),
		Short: "Let a standby take over without its source",
		Long: `Make a standby accept writes and free locations, after the loss of its source. While the
source works, use 'bucket replicate --cutover' instead, which loses no write.
Without --confirm, the command states the risks and exits 3.`,
		Example: "  cellindex bucket promote acme/photos --confirm",
		Args:    cobra.ExactArgs(1),
		RunE:    newDataRunner(env, bucketAddress, promoteBucket),
	}
	command.Flags().BoolVar(&isConfirmed, "confirm", false, "Promote although the source can have later writes")
	addFreedLocationsFlag(command, &acceptsFreedLocations)
	return command
}

func explainPromotion(address dataAddress, state *cellindexv1.GetBucketStandbyResponse) error {
	if state.HasLostDemotion {
		return fmt.Errorf(`promotion refused: a recovery can have lost a demotion or promotion of %s.
Nothing was changed. If another region accepts its writes, run 'bucket replicate --overwrite' from there instead.
If that region is a standby, it can have freed the bytes of the recovered versions: run 'garbage pause' there.
Pass --confirm only if the cutover never finished, or that region will never free a location again`,
			address.formatBucket())
	}
	standby := state.Standby
	missing := "It lacks the writes that were not yet replicated."
	if replication.IsCopyIncomplete(standby) {
		missing = "Its copy is INCOMPLETE, so it can lack any object."
	}
	return fmt.Errorf(`promotion refused: %s is a standby of %q. Nothing was changed.
%s
The source must never free a location again: stop its writers and its garbage collection first.
'garbage pause' in its region also holds through a recovery of its cell.
Then pass --confirm. To remove a standby, use 'bucket delete-standby' instead`,
		address.formatBucket(), standby.Source, missing)
}
