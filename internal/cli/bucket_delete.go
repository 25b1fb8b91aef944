package cli

import (
	"context"

	"github.com/spf13/cobra"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
)

func newBucketDeleteCommand(env *environment) *cobra.Command {
	runCommand := func(ctx context.Context, region *client.Client, address dataAddress) error {
		response, err := region.DeleteBucket(ctx, &cellindexv1.DeleteBucketRequest{
			Account: address.account,
			Bucket:  address.bucket,
		})
		if err != nil {
			return err
		}
		return printResult(env, response, printLine("Deleted bucket "+address.formatBucket()+"."))
	}
	return &cobra.Command{
		Use:   "delete " + string(bucketAddress),
		Short: "Delete an empty bucket",
		Long: `Delete a bucket and abort its open multipart uploads. The command fails if the
bucket has any version or delete marker.`,
		Example: "  cellindex bucket delete acme/photos",
		Args:    cobra.ExactArgs(1),
		RunE:    newDataRunner(env, bucketAddress, runCommand),
	}
}
