package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/control/status"
)

func newBucketListCommand(env *environment) *cobra.Command {
	request := &cellindexv1.ListBucketsRequest{}
	runCommand := func(ctx context.Context, region *client.Client, address dataAddress) error {
		request.Account = address.account
		result, err := listAllBuckets(ctx, region, request)
		if err != nil {
			return err
		}
		if result.Partial {
			fmt.Fprintln(env.stderr, "Warning: a cell did not answer, so buckets may be missing.")
		}
		rows := table{{"BUCKET", "VERSIONING", "CREATED"}}
		for _, bucket := range result.Buckets {
			rows.addRow(bucket.Name, formatVersioning(bucket), formatUnixMilliseconds(bucket.CreationTimeMs))
		}
		return printResult(env, result, rows.print)
	}
	command := &cobra.Command{
		Use:   "list " + string(accountAddress),
		Short: "List the buckets of an account",
		Long: `List the buckets of an account by name. The command fails if a cell that could
hold one of them is unavailable, unless --allow-partial is set.`,
		Example: "  cellindex bucket list acme --prefix logs-",
		Args:    cobra.ExactArgs(1),
		RunE:    newDataRunner(env, accountAddress, runCommand),
	}
	command.Flags().StringVar(&request.Prefix, "prefix", "", "List only names that start with `PREFIX`")
	command.Flags().BoolVar(&request.AllowPartial, "allow-partial", false, "List the buckets of the cells that answer")
	return command
}

func listAllBuckets(
	ctx context.Context,
	region *client.Client,
	request *cellindexv1.ListBucketsRequest,
) (*cellindexv1.ListBucketsResponse, error) {
	result := &cellindexv1.ListBucketsResponse{}
	for {
		page, err := region.ListBuckets(ctx, request)
		if err != nil {
			return nil, err
		}
		result.Buckets = append(result.Buckets, page.Buckets...)
		result.Partial = result.Partial || page.Partial
		request.ContinuationToken = page.NextContinuationToken
		if request.ContinuationToken == "" {
			return result, nil
		}
	}
}

func formatVersioning(bucket *cellindexv1.Bucket) string {
	return status.FormatEnum(bucket.Versioning)
}
