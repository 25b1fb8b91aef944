package cli

import (
	"context"

	"github.com/spf13/cobra"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/base/shell"
	"github.com/vokara/cellindex/internal/cell/index"
)

func newBucketSplitCommand(env *environment) *cobra.Command {
	request := &cellindexv1.StartOperationRequest{Kind: cellindexv1.Operation_SPLIT_BUCKET}
	command := newPartitionCommand(env, request, &cobra.Command{
		Use:   "split " + string(bucketAddress),
		Short: "Divide a bucket's keys between two cells",
		Long: `Add a boundary to a bucket, and move the smaller of its two partitions to another
cell. Calls continue. Clients and routers without support for partitions get an
error for the bucket from then on.

Exit codes: 0 split, 1 error or canceled, 2 invalid usage, 3 refused, 4 wait timeout`,
		Example: "  cellindex bucket split acme/photos --at 2026/",
	})
	command.Flags().StringVar(&request.Boundary, "at", "",
		"First object `KEY` of the upper partition (default: the middle of the largest partition)")
	command.Flags().StringVar(&request.Destination, "to", "",
		"Preferred destination `CELL` (default: the least used cell with enough space)")
	return command
}

func newBucketMergeCommand(env *environment) *cobra.Command {
	request := &cellindexv1.StartOperationRequest{Kind: cellindexv1.Operation_MERGE_BUCKET}
	command := newPartitionCommand(env, request, &cobra.Command{
		Use:   "merge " + string(bucketAddress) + " --at KEY",
		Short: "Join two adjacent partitions of a bucket",
		Long: `Move the smaller of the two partitions of a boundary to the cell of the other,
and remove the boundary. Calls continue.

Exit codes: 0 merged, 1 error or canceled, 2 invalid usage, 3 refused, 4 wait timeout`,
		Example: "  cellindex bucket merge acme/photos --at 2026/",
	})
	command.Flags().StringVar(&request.Boundary, "at", "", "The boundary `KEY`, as 'bucket partitions' prints it")
	return command
}

// newPartitionCommand completes command, which sends request for the bucket in its argument.
func newPartitionCommand(
	env *environment, request *cellindexv1.StartOperationRequest, command *cobra.Command,
) *cobra.Command {
	var options operationOptions
	options.addFlags(command.Flags())
	command.Args = cobra.ExactArgs(1)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		address, err := parseDataAddress(arguments[0], bucketAddress)
		if err != nil {
			return err
		}
		needsBoundary := request.Kind == cellindexv1.Operation_MERGE_BUCKET || command.Flags().Changed("at")
		if (needsBoundary && request.Boundary == "") || routing.CheckBoundary(request.Boundary) != nil {
			return newUsageError("--at", request.Boundary, "an object key of 1 to 1,024 bytes of UTF-8")
		}
		request.Account, request.Bucket = address.account, address.bucket
		return options.runOperation(command.Context(), env, request)
	}
	return command
}

type partitionList struct {
	Partitions []partitionLocation `json:"partitions"`
}

type partitionLocation struct {
	Start string `json:"start"`
	End   string `json:"end"`
	Cell  string `json:"cell"`
}

func (l partitionList) buildTable() table {
	rows := table{{"START", "END", "CELL"}}
	for _, partition := range l.Partitions {
		rows.addRow(shell.QuoteWord(partition.Start), shell.QuoteWord(partition.End), partition.Cell)
	}
	return rows
}

func newBucketPartitionsCommand(env *environment) *cobra.Command {
	runCommand := func(_ context.Context, region *client.Client, address dataAddress) error {
		if err := index.ValidateBucketName(address.account, address.bucket); err != nil {
			return err
		}
		routes := routing.MustParseMap(region.Map())
		var list partitionList
		for _, route := range routes.ListPartitions(routes.Hasher().Key(address.account, address.bucket)) {
			span, cell := route.Span, route.Cell.String()
			list.Partitions = append(list.Partitions, partitionLocation{span.StartKey, span.EndKey, cell})
		}
		return printResult(env, list, list.buildTable().print)
	}
	return &cobra.Command{
		Use:   "partitions " + string(bucketAddress),
		Short: "Print the key ranges of a bucket, and their cells",
		Long: `Print each partition of a bucket according to the routing map. It has the keys
from START up to, but not including, END. The last has an empty END. Each key is
quoted for a shell, and is a placeholder unless the certificate covers the account.`,
		Example: "  cellindex bucket partitions acme/photos --output json",
		Args:    cobra.ExactArgs(1),
		RunE:    newDataRunner(env, bucketAddress, runCommand),
	}
}
