package simulation

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/changecursor"
	"github.com/vokara/cellindex/internal/base/routing"
)

// As `bucket changes --start-at-end --cursor-file` does, the reader keeps start_at_end beside its stored cursor.
func TestCursorFromStartAtEndMissesNoLaterChangeOfALostCell(t *testing.T) {
	Run(t, Config{NodeCount: 6, CellCount: 2}, func(t *testing.T, region *Region) {
		b, request := newSplitFeed(region)
		writer := b.writer.client
		require.NoError(t, putKey(t.Context(), writer, "y"))
		request.Cursor, request.StartAtEnd = nil, true
		b.updateAutomation(&cellindexv1.Automation{Paused: new(true)})
		PowerOff(region.WaitForVoters(writer.LocateKey(bulkName, bulkName, "z"))...)

		reader := region.NewClient(ClientHosts[0])
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		result := make(chan error, 1)
		go func() {
			result <- reader.FollowChanges(ctx, request.CloneVT(), func(page *cellindexv1.ReadChangesResponse) error {
				request.Cursor = page.NextCursor
				return context.Canceled
			})
		}()
		time.Sleep(time.Second)
		require.NoError(t, putKey(ctx, writer, "a"))
		time.Sleep(20 * time.Second) // The first attempt fails.
		region.StartAll()
		require.ErrorIs(t, <-result, context.Canceled)

		region.WaitUntilHealthy()
		require.NoError(t, putKey(ctx, reader, "z"))
		require.Equal(t, []string{"z"}, b.writer.readChangedKeys(t, request))
	})
}

func TestSpanCursorOfAnotherRegionIsRejected(t *testing.T) {
	Run(t, Config{CellCount: 1}, func(t *testing.T, region *Region) {
		other := startRegion(t, Config{CellCount: 1, Seed: 1})
		other.enableChangeFeedsByDefault()
		writer := newBulkWriter(other)
		require.NoError(t, putKey(t.Context(), writer.client, "missed"))
		request := &cellindexv1.ReadChangesRequest{Span: routing.FullSpan.Proto()}
		newBulkWriter(region).readChangedKeys(t, request)

		time.Sleep(20 * time.Second) // The other region's span time passes that of the cursor.
		require.NoError(t, putKey(t.Context(), writer.client, "later"))
		_, err := writer.client.ReadChanges(t.Context(), request)
		require.ErrorContains(t, err, "cursor is from another region")
	})
}

func TestCursorWithTooManyRangesInOneSpanIsRejected(t *testing.T) {
	Run(t, Config{CellCount: 1}, func(t *testing.T, region *Region) {
		region.enableChangeFeedsByDefault()
		writer := newBulkWriter(region)
		request := &cellindexv1.ReadChangesRequest{Account: bulkName, Bucket: bulkName}
		writer.readChangedKeys(t, request)
		cursor, err := changecursor.Parse(request.Cursor)
		require.NoError(t, err)
		for i := range 1024 {
			upper := cursor[i]
			upper.Span.StartKey, upper.Position.Time = fmt.Sprintf("%04d", i), upper.Position.Time-1
			cursor = cursor.Replace(upper)
		}
		request.Cursor = cursor.Encode()
		_, err = writer.client.ReadChanges(t.Context(), request)
		require.ErrorContains(t, err, "1025 ranges")
	})
}

func TestFirstCursorReportsTheLossOfALaterChangeInEachPartition(t *testing.T) {
	Run(t, Config{CellCount: 2}, func(t *testing.T, region *Region) {
		b, request := newSplitFeed(region)
		writer := b.writer.client
		request.Cursor = nil
		// The first page has the answer of one partition, which the order of the replies selects.
		readFirstCursors := func() (cursors [][]byte) {
			for range 16 {
				err := writer.FollowChanges(t.Context(), request, func(page *cellindexv1.ReadChangesResponse) error {
					cursors = append(cursors, page.NextCursor)
					return context.Canceled
				})
				require.ErrorIs(t, err, context.Canceled)
			}
			return cursors
		}
		earlierCursors := readFirstCursors()
		require.NoError(t, region.updateRetention(&cellindexv1.UpdateRetentionRequest{
			ChangeFeed: &cellindexv1.ChangeFeedSettings{Retention: durationpb.New(2 * time.Second)},
		}))
		require.NoError(t, putKey(t.Context(), writer, "z"))
		region.WaitUntil("the change has expired", func(*cellindexv1.RegionStatus) bool {
			return len(b.writer.readChangedKeys(t, request.CloneVT())) == 0
		})
		require.NoError(t, putKey(t.Context(), writer, "a"))
		for _, request.Cursor = range readFirstCursors() {
			_, err := writer.ReadChanges(t.Context(), request)
			require.NoError(t, err, "the change had expired before the first page")
		}
		for _, request.Cursor = range earlierCursors {
			_, err := writer.ReadChanges(t.Context(), request)
			require.ErrorIs(t, err, cellindexv1.Error_CHANGES_LOST)
		}
	})
}

func TestFirstPageNeedsEveryCellButNoExistingBucket(t *testing.T) {
	Run(t, Config{NodeCount: 6, CellCount: 2}, func(t *testing.T, region *Region) {
		b, request := newSplitFeed(region)
		writer := b.writer.client
		request.Cursor = nil
		_, err := writer.DeleteBucket(t.Context(),
			&cellindexv1.DeleteBucketRequest{Account: bulkName, Bucket: bulkName})
		require.NoError(t, err)
		require.Len(t, b.writer.readChangedKeys(t, request.CloneVT()), 2)

		PowerOff(region.WaitForVoters(writer.LocateKey(bulkName, bulkName, "z"))...)
		_, err = writer.ReadChanges(t.Context(), request)
		require.ErrorIs(t, err, cellindexv1.Error_UNAVAILABLE)
	})
}

func TestCursorSurvivesTheMergeOfARecoveredPartition(t *testing.T) {
	Run(t, separateCells, func(t *testing.T, region *Region) {
		region.enableChangeFeedsByDefault()
		p := startRestoreProbe(region, time.Hour)
		b := splitBucket{p.injector}
		b.runOperation(cellindexv1.Operation_SPLIT_BUCKET, "m")
		require.NoError(t, putKey(t.Context(), p.writer.client, "y"))
		p.source = p.writer.client.LocateKey(bulkName, bulkName, "z")
		p.recoverFromFollower(func() {})
		requests := []*cellindexv1.ReadChangesRequest{
			{Account: bulkName, Bucket: bulkName, StartAtEnd: true}, {Span: routing.FullSpan.Proto(), StartAtEnd: true},
		}
		for _, request := range requests {
			require.Empty(t, p.writer.readChangedKeys(t, request))
		}
		// This reader has only the start times of a first call.
		end, err := changecursor.Parse(requests[0].Cursor)
		require.NoError(t, err)
		unreached := &cellindexv1.ReadChangesRequest{
			Account: bulkName, Bucket: bulkName, Cursor: end.RewindToOldest().Encode(),
		}
		require.NoError(t, putKey(t.Context(), p.writer.client, "z"))
		b.runOperation(cellindexv1.Operation_MERGE_BUCKET, "m")
		require.Contains(t, p.writer.readChangedKeys(t, unreached), "z")
		for _, request := range requests {
			require.Equal(t, []string{"z"}, p.writer.readChangedKeys(t, request))
		}
	})
}
