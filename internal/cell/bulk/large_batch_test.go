package bulk

import (
	"context"
	"crypto/sha256"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

const largeSegmentCount, largeSegmentPartCount = 60, 10_000

// newLargeSegments returns an import whose parts fill more than one table. Each segment has one version.
func newLargeSegments() (segments []*cellindexv1.ImportSegment) {
	for index := range largeSegmentCount {
		version := &cellindexv1.ObjectVersion{Key: formatKey(index)}
		location := sha256.Sum256([]byte(version.Key))
		for number := range int32(largeSegmentPartCount) {
			next := sha256.Sum256(location[:])
			version.Parts = append(version.Parts, &cellindexv1.Part{PartNumber: number + 1, Location: next[:]})
			location = next
		}
		segments = append(segments, &cellindexv1.ImportSegment{
			Account: account, Bucket: bucket, Cell: 1, ImportId: "input", Offset: int64(index),
			Versions: []*cellindexv1.ObjectVersion{version}, IsLast: index == largeSegmentCount-1,
			Options: newOptions(largeSegmentCount),
		})
	}
	return segments
}

// sendInterruptedBatch runs interruptBatch once the leader has processed all segments but the last.
func (r *region) sendInterruptedBatch(segments []*cellindexv1.ImportSegment, interruptBatch func()) (batchErr error) {
	r.WaitForLeader()
	send := func(ctx context.Context, service cellindexv1.BulkServiceClient, _ routing.CellID) error {
		if _, err := service.CancelImport(ctx, &cellindexv1.CancelImportRequest{
			Account: account, Bucket: "absent", Cell: 1,
		}); err != nil {
			return err // The node is no leader.
		}
		stream, err := service.ImportBatch(ctx)
		require.NoError(r.t, err)
		for _, segment := range segments[:len(segments)-1] {
			require.NoError(r.t, stream.Send(segment))
		}
		time.Sleep(10 * time.Second)
		synctest.Wait()
		require.Positive(r.t, r.WaitForLeader().Store().Tables().MeasureSize(), "a full table must leave the memory")
		interruptBatch()
		_ = stream.Send(segments[len(segments)-1]) // CloseAndRecv reports its error.
		_, batchErr = stream.CloseAndRecv()
		return nil
	}
	require.NoError(r.t, r.client.CallLeader(r.t.Context(), account, bucket, "", time.Hour, send))
	return batchErr
}

func TestLargeBatchCommitsAllOrNothing(t *testing.T) {
	runInRegion(t, func(t *testing.T, r *region) {
		segments := newLargeSegments()
		requireNothingStored := func(event string) {
			isCanceled, err := r.cancelImport("")
			require.NoError(t, err)
			require.False(t, isCanceled, "the batch has stored versions despite %s", event)
			require.ErrorIs(t, r.getObject(0).Error, cellindexv1.Error_NO_SUCH_BUCKET)
		}

		lastPart := segments[len(segments)-1].Versions[0].Parts[0]
		distinctLocation := lastPart.Location
		lastPart.Location = segments[0].Versions[0].Parts[0].Location
		require.ErrorContains(t, r.sendInterruptedBatch(segments, func() {}), "a location has another key in line 1")
		requireNothingStored("its refusal")
		lastPart.Location = distinctLocation
		time.Sleep(time.Minute)
		require.Zero(t, r.WaitForLeader().Store().Tables().MeasureSize())

		move := ownership.Move{ID: "move", Span: routing.FullSpan, Source: 1, Destination: 2, Epoch: 2}
		runAsLeader := func(task cell.LeaderTask) { require.NoError(t, r.FindLeader().RunAsLeader(t.Context(), task)) }
		require.ErrorContains(t, r.sendInterruptedBatch(segments, func() {
			runAsLeader(func(ctx context.Context, leader *cell.Leader) error {
				return leader.Transitions.StartMove(move).Wait(ctx)
			})
		}), "is part of")
		runAsLeader(func(ctx context.Context, leader *cell.Leader) error {
			return leader.Transitions.Cancel(move.ID, "test").Wait(ctx)
		})
		requireNothingStored("a move")

		require.Error(t, r.sendInterruptedBatch(segments, func() {
			leader := r.WaitForLeader()
			leader.Crash()
			r.WaitForLeader()
			leader.Restart()
		}))
		requireNothingStored("a change of leader")

		results, sentCount, err := r.client.SendSegments(t.Context(), segments)
		require.NoError(t, err)
		require.Equal(t, len(segments), sentCount)
		require.Len(t, results, 1)
		require.EqualValues(t, largeSegmentCount, results[0].AddedVersionCount)
		require.True(t, results[0].CompletedByRequest)
		r.WaitForLeader().Crash()
		exportedCount := 0
		checkPage := func(page *cellindexv1.ExportBucketResponse) error {
			for _, version := range page.Versions {
				require.Len(t, version.Parts, largeSegmentPartCount)
				last := largeSegmentPartCount - 1
				require.Equal(t, segments[exportedCount].Versions[0].Parts[last].Location, version.Parts[last].Location)
				exportedCount++
			}
			return nil
		}
		require.NoError(t, r.client.Export(t.Context(), newExportRequest(bucket), checkPage))
		require.Equal(t, largeSegmentCount, exportedCount)
	})
}
