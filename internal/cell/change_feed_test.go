package cell_test

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/celltest"
)

var otherBucketKey = routing.Key{2}

// feedReader reads one bucket, or a span.
type feedReader struct {
	key     routing.Key
	request *cellindexv1.ReadChangesRequest
}

func (f *fixture) enableChangeFeed(key routing.Key) {
	request := &cellindexv1.PutBucketChangeFeedRequest{Account: account, Bucket: bucket, Enabled: true}
	f.requireSuccess(f.newCall(key, request.Envelope()))
}

func (f *fixture) startBucketReader(key routing.Key) feedReader {
	r := feedReader{key, &cellindexv1.ReadChangesRequest{Account: account, Bucket: bucket}}
	r.readKeys(f)
	return r
}

func (f *fixture) startSpanReader(span routing.Span) feedReader {
	r := feedReader{span.First, &cellindexv1.ReadChangesRequest{Span: span.Proto()}}
	r.readKeys(f)
	return r
}

func (r feedReader) newCall() cell.Call {
	return cell.Call{Request: r.request.CloneVT().Envelope(), Key: r.key}
}

// readKeys catches up, and returns the key of each change.
func (r feedReader) readKeys(f *fixture) (keys []string) {
	for hasMore := true; hasMore; {
		page := f.requireSuccess(r.newCall()).GetReadChanges()
		for _, change := range page.Changes {
			keys = append(keys, change.Key)
		}
		r.request.Cursor, hasMore = page.NextCursor, page.HasMore
	}
	return keys
}

func (f *fixture) setChangeFeedSettings(settings *cellindexv1.ChangeFeedSettings) {
	retention := &cellindexv1.RetentionSettings{Revision: 1, ChangeFeed: settings}
	require.NoError(f.t, f.leader.Load().Retention.UpdateSettings(f.t.Context(), retention, 0))
}

// The simulated clock stands still between the entries.
func TestCursorPassesNoLaterEntryOfTheSameInstant(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		f.enableChangeFeed(bucketKey)
		startTime := time.Now()
		for _, reader := range []feedReader{f.startBucketReader(bucketKey), f.startSpanReader(ownedSpan)} {
			reader.readKeys(f)
			for _, key := range []string{"a", "b"} {
				f.requireSuccess(f.newPut(bucketKey, key))
				require.Equal(t, []string{key}, reader.readKeys(f))
			}
		}
		require.Zero(t, time.Since(startTime))
	})
}

func TestCursorSurvivesAPowerLossAndAMove(t *testing.T) {
	runInTransfer(t, func(t *testing.T, m *transfer) {
		m.source.enableChangeFeed(bucketKey)
		span := routing.SingleKeySpan(bucketKey)
		readers := []feedReader{m.source.startBucketReader(bucketKey), m.source.startSpanReader(span)}
		m.source.requireSuccess(m.source.newPut(bucketKey, "before the power loss"))
		m.copyAll()
		m.source.powerCycle(time.Minute)
		m.source.requireSuccess(m.source.newPut(bucketKey, "before the move"))
		for _, reader := range readers {
			require.Equal(t, []string{"before the power loss", "before the move"}, reader.readKeys(m.source))
		}
		m.source.requireSuccess(m.source.newPut(bucketKey, "unread"))
		m.fenceSource()
		m.activateDestination(m.handOff())
		for _, reader := range readers {
			m.source.requireFailure(reader.newCall(), cellindexv1.Error_WRONG_CELL)
			require.Equal(t, []string{"unread"}, reader.readKeys(m.destination))
		}
		m.destination.requireSuccess(m.destination.newPut(bucketKey, "after the move"))
		for _, reader := range readers {
			require.Equal(t, []string{"after the move"}, reader.readKeys(m.destination))
		}
	})
}

func TestReaderOfASpanGetsTheChangesOfAnEarlierTerm(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		f.enableChangeFeed(bucketKey)
		reader := f.startSpanReader(ownedSpan)
		f.requireSuccess(f.newPut(bucketKey, "k"))
		f.powerCycle(0)
		require.Equal(t, []string{"k"}, reader.readKeys(f))
	})
}

func TestWaitingReaderIsAnsweredByTheNextChangeOfItsBuckets(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		f.createBucket(otherBucketKey)
		f.enableChangeFeed(bucketKey)
		f.enableChangeFeed(otherBucketKey)
		startWait := func(reader feedReader) <-chan cell.Result {
			reader.request.WaitMs = 100
			return celltest.Submit(f.FindLeader(), reader.newCall())
		}
		ofBucket, ofSpan := startWait(f.startBucketReader(bucketKey)), startWait(f.startSpanReader(ownedSpan))
		ofOtherBucket, startTime := startWait(f.startBucketReader(otherBucketKey)), time.Now()
		time.Sleep(10 * time.Millisecond)
		f.requireSuccess(f.newPut(bucketKey, "k"))
		for _, result := range []<-chan cell.Result{ofBucket, ofSpan} {
			require.Len(t, (<-result).Response.GetReadChanges().GetChanges(), 1)
		}
		require.Equal(t, 10*time.Millisecond, time.Since(startTime))
		require.NotEmpty(t, (<-ofOtherBucket).Response.GetReadChanges().GetNextCursor())
		require.Equal(t, 100*time.Millisecond, time.Since(startTime))
	})
}

func TestReaderThatStartsAtTheEndMissesNoChangeDuringItsCall(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		f.enableChangeFeed(bucketKey)
		reader := feedReader{bucketKey,
			&cellindexv1.ReadChangesRequest{Account: account, Bucket: bucket, StartAtEnd: true, WaitMs: 100}}
		result := celltest.Submit(f.FindLeader(), reader.newCall())
		synctest.Wait()
		f.requireSuccess(f.newPut(bucketKey, "k"))
		reader.request.Cursor = (<-result).Response.GetReadChanges().GetNextCursor()
		require.Equal(t, []string{"k"}, reader.readKeys(f))
	})
}

func TestChangesExpireWithoutAReader(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		f.setChangeFeedSettings(&cellindexv1.ChangeFeedSettings{Retention: durationpb.New(time.Minute)})
		f.enableChangeFeed(bucketKey)
		stalled := f.startBucketReader(bucketKey)
		f.requireSuccess(f.newPut(bucketKey, "k"))
		idle := f.startBucketReader(bucketKey)
		time.Sleep(55 * time.Second)
		f.requireSuccess(stalled.newCall())
		time.Sleep(20 * time.Second)
		f.requireFailure(stalled.newCall(), cellindexv1.Error_CHANGES_LOST)
		require.Empty(t, idle.readKeys(f))
	})
}

func TestSizeLimitShortensOnlyTheLargestFeed(t *testing.T) {
	const maxSize, objectSize, objectCount = 256 << 10, 4 << 10, 600
	runInCell(t, func(t *testing.T, f *fixture) {
		f.setChangeFeedSettings(
			&cellindexv1.ChangeFeedSettings{EnabledByDefault: new(true), MaxCellBytes: new(int64(maxSize))})
		f.enableChangeFeed(bucketKey)
		f.createBucket(otherBucketKey)
		stalled, quiet := f.startBucketReader(bucketKey), f.startBucketReader(otherBucketKey)
		f.requireSuccess(f.newPut(otherBucketKey, "quiet"))
		var writers sync.WaitGroup
		for i := range objectCount {
			call := f.newPut(bucketKey, fmt.Sprint(i))
			call.Request.GetPutObject().FrontEndAttributes = make([]byte, objectSize)
			writers.Go(func() { f.Do(call) })
		}
		writers.Wait()
		time.Sleep(5 * time.Second)

		f.requireFailure(stalled.newCall(), cellindexv1.Error_CHANGES_LOST)
		stalled.request.Cursor = nil
		require.InDelta(t, 0.85, float64(len(stalled.readKeys(f)))*objectSize/maxSize, 0.15)
		require.Equal(t, []string{"quiet"}, quiet.readKeys(f))
	})
}
