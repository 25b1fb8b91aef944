package cli

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/client/replication"
)

func newBucketReleaseHoldCommand(env *environment) *cobra.Command {
	isConfirmed, standby := false, ""
	releaseHold := func(ctx context.Context, region *client.Client, address dataAddress) error {
		if !isConfirmed {
			return withExitCode(exitRefused, fmt.Errorf("release refused: %s would free bytes that %q can reference. "+
				"Pass --confirm if it has caught up with another source, or if neither it nor any copy of it has been "+
				"or will be promoted",
				address.formatBucket(), standby))
		}
		standbys, err := replication.ReleaseHold(ctx, region, address.account, address.bucket, standby)
		if err != nil {
			return err
		}
		if len(standbys) > 0 && !slices.Contains(standbys, standby) {
			return withExitCode(exitRefused,
				fmt.Errorf("%s has no hold of %q, only those of %q", address.formatBucket(), standby, standbys))
		}
		return printResult(env, map[string]bool{"released": len(standbys) > 0},
			printLine(fmt.Sprintf("%s holds no garbage for %q", address.formatBucket(), standby)))
	}
	command := &cobra.Command{
		Use:   "release-hold " + string(bucketAddress) + " STANDBY",
		Short: "Stop holding a bucket's garbage for a standby that is gone",
		Long: `End the hold that 'bucket replicate' has created in its source. The source then frees the
bytes that only the standby references. 'status' and 'bucket delete-standby' print the
command with the standby's name.`,
		Example: "  cellindex bucket release-hold acme/photos 'acme/photos in region 5f3a9c1e' --confirm",
		Args:    cobra.ExactArgs(2),
		PreRun:  func(_ *cobra.Command, arguments []string) { standby = arguments[1] },
		RunE:    newDataRunner(env, bucketAddress, releaseHold),
	}
	command.Flags().BoolVar(&isConfirmed, "confirm", false, "Free the bytes that only the standby references")
	return command
}
