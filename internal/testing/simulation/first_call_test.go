package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func TestFirstWriteOfAClientNeedsOneCommit(t *testing.T) {
	t.Parallel()
	Run(t, Config{}, func(t *testing.T, region *Region) {
		const syncDelay = 400 * time.Millisecond
		writer, newClient := newBulkWriter(region), region.NewClient("new-client")
		newClient.ConnectAll(t.Context())
		region.SlowDownAllSyncs(syncDelay)
		require.NoError(t, putKey(t.Context(), writer.client, "a")) // No periodic entry follows it soon.
		startTime := time.Now()
		require.NoError(t, putKey(t.Context(), newClient, "b"))
		require.Less(t, time.Since(startTime), 2*syncDelay)
	})
}

func TestScanOfASpanNeedsNoOtherCell(t *testing.T) {
	t.Parallel()
	Run(t, separateCells, func(t *testing.T, region *Region) {
		b := newSplitBucket(region)
		b.runOperation(cellindexv1.Operation_SPLIT_BUCKET, "m")
		partitions := b.listPartitions()
		PowerOff(region.WaitForVoters(partitions[0].Cell)...)
		page, err := b.writer.client.ScanBuckets(t.Context(),
			&cellindexv1.ScanBucketsRequest{Span: partitions[1].Span.Proto(), OmitUsage: true})
		require.NoError(t, err)
		require.Empty(t, page.Buckets)
	})
}

func TestImportWithAnInvalidOffsetIsRejectedAtOnce(t *testing.T) {
	t.Parallel()
	Run(t, Config{}, func(t *testing.T, region *Region) {
		writer := newBulkWriter(region)
		for _, offset := range []int64{-10_000_000, -1 << 40, 1 << 50} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			segment := &cellindexv1.ImportSegment{
				Account: bulkName, Bucket: bulkName, ImportId: "id", RequestId: "id", Offset: offset,
			}
			response, err := writer.client.ImportBatch(ctx, []*cellindexv1.ImportSegment{segment})
			cancel()
			if err == nil {
				err = response.Results[0].Error
			}
			require.Equal(t, cellindexv1.Error_REJECTED, cellindexv1.AsError(err).GetOutcome(), "error: %v", err)
		}
	})
}
