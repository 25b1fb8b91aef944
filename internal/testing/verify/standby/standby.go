// Package standby compares a replicated bucket with its source, for the tests on simulated and on real processes.
package standby

import (
	"context"
	"fmt"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
)

// ExportLines returns the settings of a bucket, and then one text for each of its versions.
func ExportLines(ctx context.Context, region *client.Client, account, bucket string) (lines []string, _ error) {
	request := &cellindexv1.ExportBucketRequest{Account: account, Bucket: bucket}
	err := region.ExportBucket(ctx, request, func(page *cellindexv1.ExportBucketResponse) error {
		if settings := page.Configuration; len(lines) == 0 {
			lines = append(lines, fmt.Sprint(settings.Versioning, settings.ObjectLock, settings.Documents))
		}
		for _, version := range page.Versions {
			version.BucketVersioning, version.BucketVersionCount = cellindexv1.Bucket_UNVERSIONED, nil
			lines = append(lines, version.String())
		}
		return nil
	})
	return lines, err
}

// CollectGarbage returns the locations that region delivers for bucket in one scan, and acknowledges all records.
func CollectGarbage(ctx context.Context, region *client.Client, bucket string) (locations []string, _ error) {
	for request := (&cellindexv1.FetchGarbageRequest{}); ; {
		page, err := region.FetchGarbage(ctx, request)
		if err != nil {
			return locations, err
		}
		var recordIDs [][]byte
		for _, record := range page.Records {
			if recordIDs = append(recordIDs, record.RecordId); record.Bucket == bucket {
				locations = append(locations, string(record.Location))
			}
		}
		for len(recordIDs) > 0 {
			acknowledged, err := region.AcknowledgeGarbage(
				ctx,
				&cellindexv1.AcknowledgeGarbageRequest{RecordIds: recordIDs},
			)
			if err != nil {
				return locations, err
			}
			recordIDs = recordIDs[acknowledged.ProcessedCount:]
		}
		if request.Cursor = page.NextCursor; len(request.Cursor) == 0 {
			return locations, nil
		}
	}
}
