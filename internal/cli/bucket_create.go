package cli

import (
	"context"

	"github.com/spf13/cobra"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
)

func newBucketCreateCommand(env *environment) *cobra.Command {
	runCommand := func(ctx context.Context, region *client.Client, address dataAddress) error {
		response, err := region.CreateBucket(ctx, &cellindexv1.CreateBucketRequest{
			Account: address.account,
			Bucket:  address.bucket,
		})
		if err != nil {
			return err
		}
		return printResult(env, response, printLine("Created bucket "+address.formatBucket()+"."))
	}
	return &cobra.Command{
		Use:     "create " + string(bucketAddress),
		Short:   "Create an empty, unversioned bucket",
		Example: "  cellindex bucket create acme/photos",
		Args:    cobra.ExactArgs(1),
		RunE:    newDataRunner(env, bucketAddress, runCommand),
	}
}
