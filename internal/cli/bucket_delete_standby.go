package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/client/replication"
	"github.com/vokara/cellindex/internal/base/shell"
)

func newBucketDeleteStandbyCommand(env *environment) *cobra.Command {
	isConfirmed := false
	deleteStandby := func(ctx context.Context, region *client.Client, address dataAddress) error {
		if !isConfirmed {
			return withExitCode(exitRefused, fmt.Errorf("deletion refused: %s can be the only copy of its versions. "+
				"Check that its source serves them, and pass --confirm", address.formatBucket()))
		}
		state, err := region.GetBucketStandby(ctx,
			&cellindexv1.GetBucketStandbyRequest{Account: address.account, Bucket: address.bucket})
		if err != nil {
			return err
		}
		switch err := replication.DeleteStandby(ctx, region, address.account, address.bucket); {
		case errors.Is(err, replication.ErrRefused):
			return withExitCode(exitRefused, err)
		case err != nil:
			return err
		}
		operands := []string{address.formatBucket(), replication.NameBucket(region, address.account, address.bucket)}
		advice := "If it was replicated to, run this in its source's region: " +
			shell.FormatCommand("", "bucket release-hold", operands, "--confirm")
		if len(state.Holds) > 0 {
			advice = fmt.Sprintf("Its hold in its source also protects its own standbys %q. Keep that hold until each "+
				"is deleted, or has been replicated to from the owner", state.Holds)
		}
		return printResult(env, &cellindexv1.DeleteBucketResponse{},
			printLine("Deleted the standby "+operands[0]+". "+advice))
	}
	command := &cobra.Command{
		Use:   "delete-standby " + string(bucketAddress),
		Short: "Delete a standby, and free none of its bytes",
		Long: `Delete a standby with all its versions, such as the old source after a cutover. Their
locations do not become garbage, because another region owns them. Only a compliance
retention stops the command. Stop the standby's replicator first. If the command is
interrupted, run it again.`,
		Example: "  cellindex bucket delete-standby acme/photos --confirm",
		Args:    cobra.ExactArgs(1),
		RunE:    newDataRunner(env, bucketAddress, deleteStandby),
	}
	command.Flags().BoolVar(&isConfirmed, "confirm", false, "Delete every version of the standby")
	return command
}
