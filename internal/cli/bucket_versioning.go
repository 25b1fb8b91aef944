package cli

import (
	"context"

	"github.com/spf13/cobra"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
)

// versioningStates maps each accepted spelling to PutBucketVersioningRequest.Enabled.
var versioningStates = map[string]bool{"enable": true, "enabled": true, "suspend": false, "suspended": false}

func newBucketVersioningCommand(env *environment) *cobra.Command {
	var change *cellindexv1.PutBucketVersioningRequest
	runCommand := func(ctx context.Context, region *client.Client, address dataAddress) error {
		if change != nil {
			change.Account, change.Bucket = address.account, address.bucket
			if _, err := region.PutBucketVersioning(ctx, change); err != nil {
				return err
			}
		}
		response, err := region.GetBucket(ctx, &cellindexv1.GetBucketRequest{
			Account: address.account, Bucket: address.bucket, OmitSpanTime: true,
		})
		if err != nil {
			return err
		}
		return printResult(env, response.Bucket, printLine(formatVersioning(response.Bucket)))
	}
	return &cobra.Command{
		Use:   "versioning " + string(bucketAddress) + " [enable | suspend]",
		Short: "Print or change the versioning state of a bucket",
		Long: `Print the versioning state of a bucket, after changing it if a state is given.
A bucket never returns to unversioned. Suspending keeps the existing versions.`,
		Example: "  cellindex bucket versioning acme/photos enable",
		Args:    cobra.RangeArgs(1, 2),
		PreRunE: func(_ *cobra.Command, arguments []string) error {
			if len(arguments) == 2 {
				enabled, valid := versioningStates[arguments[1]]
				if !valid {
					return newUsageError("state", arguments[1], "enable or suspend")
				}
				change = &cellindexv1.PutBucketVersioningRequest{Enabled: enabled}
			}
			return nil
		},
		RunE: newDataRunner(env, bucketAddress, runCommand),
	}
}
