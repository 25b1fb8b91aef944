package cli

import (
	"context"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
)

func newBucketUsageCommand(env *environment) *cobra.Command {
	runCommand := func(ctx context.Context, region *client.Client, address dataAddress) error {
		usage, err := region.GetBucketUsage(ctx, &cellindexv1.GetBucketUsageRequest{
			Account: address.account,
			Bucket:  address.bucket,
		})
		if err != nil {
			return err
		}
		rows := table{
			{"KIND", "COUNT", "BYTES"},
			{"objects", fmt.Sprint(usage.ObjectCount), fmt.Sprint(usage.ObjectBytes)},
			{
				"noncurrent versions",
				fmt.Sprint(usage.NoncurrentVersionCount),
				fmt.Sprint(usage.NoncurrentVersionBytes),
			},
			{"delete markers", fmt.Sprint(usage.DeleteMarkerCount), "-"},
			{"open uploads", fmt.Sprint(usage.UploadCount), "-"},
			{"parts of open uploads", fmt.Sprint(usage.PartCount), fmt.Sprint(usage.PartBytes)},
			{"pending garbage", fmt.Sprint(usage.GarbageRecordCount), fmt.Sprint(usage.GarbageBytes)},
		}
		for _, class := range usage.StorageClasses {
			if name := strconv.Quote(class.StorageClass); class.StorageClass != "" {
				rows.addRow("objects in "+name, fmt.Sprint(class.ObjectCount), fmt.Sprint(class.ObjectBytes))
				rows.addRow("noncurrent versions in "+name,
					fmt.Sprint(class.NoncurrentVersionCount), fmt.Sprint(class.NoncurrentVersionBytes))
			}
		}
		return printResult(env, usage, rows.print)
	}
	return &cobra.Command{
		Use:     "usage " + string(bucketAddress),
		Short:   "Print the exact object and byte counts of a bucket",
		Example: "  cellindex bucket usage acme/photos",
		Args:    cobra.ExactArgs(1),
		RunE:    newDataRunner(env, bucketAddress, runCommand),
	}
}
