package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// alignedRowCount is the number of rows that are buffered, so that their columns can be aligned.
const alignedRowCount = 10_000

func newBucketScanCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use:   "scan",
		Short: "List the buckets of all accounts with their usage",
		Long: `List every bucket of the region with its usage, in no useful order. --output json
prints one document for each page of up to 1,000 buckets, with the usage per storage
class. The command fails at a cell that is unavailable.`,
		Example: "  cellindex bucket scan --output json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			region, err := env.newClient(command.Context())
			if err != nil {
				return err
			}
			defer region.Close()
			rows := table{{"BUCKET", "OBJECTS", "BYTES", "NONCURRENT VERSIONS", "NONCURRENT BYTES", "PART BYTES"}}
			for request := (&cellindexv1.ScanBucketsRequest{}); ; {
				page, err := region.ScanBuckets(command.Context(), request)
				if err != nil {
					return err
				}
				for _, bucket := range page.Buckets {
					usage := bucket.Usage
					rows.addRow(bucket.Account+"/"+bucket.Name,
						fmt.Sprint(usage.GetObjectCount()), fmt.Sprint(usage.GetObjectBytes()),
						fmt.Sprint(usage.GetNoncurrentVersionCount()), fmt.Sprint(usage.GetNoncurrentVersionBytes()),
						fmt.Sprint(usage.GetPartBytes()))
				}
				request.Cursor = page.NextCursor
				isLast := len(request.Cursor) == 0
				var printed table
				if isLast || len(rows) > alignedRowCount {
					printed, rows = rows, nil
				}
				if err := printResult(env, page, printed.print); err != nil || isLast {
					return err
				}
			}
		},
	}
}
