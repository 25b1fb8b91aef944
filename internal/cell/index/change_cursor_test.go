package index

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

func (f *splitFixture) trimAllChanges(key string) { f.applyTrim(f.planTrim(key, time.Hour, 0)) }

func (f *splitFixture) requireFloorCount(expected int) {
	var bucket bucketReader
	cell, _ := f.findPartition("")
	cell.evaluator.Flush(cell.store)
	require.NoError(f.t, bucket.loadRecord(cell.store, testBucketKey.Start()))
	floors, err := bucket.readFloors()
	require.NoError(f.t, err)
	require.Len(f.t, floors.ranges, expected)
}

// newTwoBucketReader returns a reader of a span whose first page has ended in one bucket, and the other bucket.
func newTwoBucketReader(t *testing.T) (_ *splitFixture, _ *feedReader, unreachedBucket string) {
	f := newSplitFixture(t)
	f.timeStep = time.Microsecond
	buckets := []string{"first", "second"}
	for _, bucket := range buckets {
		f.executeRequest(&pb.CreateBucketRequest{Bucket: bucket})
		f.executeRequest(&pb.PutObjectRequest{Bucket: bucket, Key: "unrecorded"})
	}
	findKey := func(bucket string) routing.Key {
		return f.buildScope((&pb.GetBucketRequest{Account: testAccount, Bucket: bucket}).Envelope()).Key
	}
	slices.SortFunc(buckets, func(a, b string) int { return findKey(a).Compare(findKey(b)) })
	for _, bucket := range buckets {
		f.executeRequest(&pb.PutBucketChangeFeedRequest{Bucket: bucket, Enabled: true})
		f.executeRequest(&pb.PutObjectRequest{Bucket: bucket, Key: "k"})
	}
	reader := f.newSpanReader()
	reader.request.Span = routing.Span{First: findKey(buckets[0]), Last: routing.MaxKey}.Proto()
	reader.request.MaxChanges = 1
	page, err := reader.readSpan(f.spans[0])
	require.NoError(t, err)
	require.Equal(t, buckets[0], page.Changes[0].Bucket)
	return f, reader, buckets[1]
}

func TestFirstPageOfASpanLosesNothingToAnEarlierFloorOfALaterBucket(t *testing.T) {
	_, reader, _ := newTwoBucketReader(t)
	reader.requireChanges("PUT k, BUCKET_CONFIGURED, PUT k")
}

func TestFirstPageOfASpanReportsALaterLossInABucketThatItHasNotReached(t *testing.T) {
	f, reader, unreachedBucket := newTwoBucketReader(t)
	f.executeRequest(&pb.PutObjectRequest{Bucket: unreachedBucket, Key: "discarded"})
	f.executeRequest(&pb.PutBucketChangeFeedRequest{Bucket: unreachedBucket})
	reader.requireFailure(pb.Error_CHANGES_LOST)
}

func TestRecoveryEndsACursorThatHasNotReachedItsKeys(t *testing.T) {
	f, reader, _ := newTwoBucketReader(t)
	reader.request.Span.First = reader.request.Span.Last
	f.scope.Time += time.Hour
	f.scope.ResumeTime = f.scope.Time
	reader.requireFailure(pb.Error_CHANGES_LOST)
}

func TestExpiryAfterAMergeEndsNoCursorThatHasPassedTheChange(t *testing.T) {
	f := newFeedFixture(t)
	f.splitAt("m")
	f.spans[0].skippedTime = time.Hour
	behind := startReader(f.newBucketReader())
	f.putKeys("a")
	current, stopped := startReader(f.newBucketReader()), startReader(f.newBucketReader())
	f.mergeAll()
	f.trimAllChanges("")
	behind.requireFailure(pb.Error_CHANGES_LOST)
	f.putKeys("z")
	current.requireChanges("PUT z")

	f.trimAllChanges("")
	stopped.requireFailure(pb.Error_CHANGES_LOST)
	current.requireChanges("")
	f.requireFloorCount(1)
}

func TestMergeAtProtocolV5StoresNoMergeTime(t *testing.T) {
	f := newFeedFixture(t)
	f.scope.ProtocolVersion = peerpb.ProtocolV5
	f.splitAt("m")
	f.mergeAll()
	f.requireFloorCount(1)
}

func TestTrimFromBeforeAMergeIsOutdated(t *testing.T) {
	f := newFeedFixture(t)
	f.putKeys("a")
	outdated := f.planTrim("", time.Hour, 0)
	f.splitAt("m")
	f.spans[1].skippedTime = time.Hour
	behind := startReader(f.newBucketReader())
	f.putKeys("z")
	f.trimAllChanges("m")
	f.mergeAll()
	f.applyTrim(outdated)
	behind.requireFailure(pb.Error_CHANGES_LOST)
	require.NotNil(t, f.planTrim("", 0, math.MaxInt64))
}

// recoverPartition starts a new history in the span with index, which loses no change.
func (f *splitFixture) recoverPartition(index int, historyID uint64) {
	f.spans[index].historyID = historyID
	f.maintainPartitions()
}

func TestCursorSurvivesMergesOfHistoriesButNoRecovery(t *testing.T) {
	f := newFeedFixture(t)
	f.spans[0].Span = routing.SingleKeySpan(testBucketKey)
	f.splitAt("g", "p")
	beforeRecovery := startReader(f.newBucketReader())
	f.recoverPartition(1, 7)
	f.recoverPartition(2, 8)
	readers := []*feedReader{startReader(f.newBucketReader()), startReader(f.newSpanReader())}
	beforeSecondRecovery := startReader(f.newBucketReader())
	f.putKeys("a", "h", "z")
	f.mergeAll()
	f.splitAt("k")
	for _, reader := range readers {
		require.Len(t, reader.catchUp(), 3)
	}
	beforeRecovery.requireFailure(pb.Error_CHANGES_LOST)

	f.recoverPartition(1, 9)
	beforeSecondRecovery.requireFailure(pb.Error_CHANGES_LOST)
	f.mergeAll()
	beforeSecondRecovery.requireFailure(pb.Error_CHANGES_LOST)
}

func TestReaderOfASpanSurvivesTheMergeOfHistoriesWithoutAFeed(t *testing.T) {
	f := newSplitFixture(t)
	f.timeStep = time.Microsecond
	f.spans[0].Span = routing.SingleKeySpan(testBucketKey)
	f.splitAt("g", "p")
	f.recoverPartition(1, 7)
	reader := startReader(f.newSpanReader())
	f.mergeAll()
	reader.requireChanges("")
}

func TestStoppedReaderSurvivesMergesOfManyPartitions(t *testing.T) {
	const boundaryCount = 5 * maxInlineEntryCount
	for _, hasRecoveries := range []bool{false, true} {
		f := newFeedFixture(t)
		f.spans[0].Span = routing.SingleKeySpan(testBucketKey)
		for i := range boundaryCount {
			f.splitAt(fmt.Sprintf("%02d", i))
		}
		for i := 0; hasRecoveries && i < boundaryCount; i += 3 {
			f.recoverPartition(i, uint64(1000+i))
		}
		behind := startReader(f.newBucketReader())
		f.spans[0].skippedTime = time.Hour
		f.putKeys("!")
		running, stopped := startReader(f.newBucketReader()), startReader(f.newBucketReader())
		f.mergeAll()
		f.requireFloorCount(boundaryCount + 1)
		require.Len(t, f.readRecord("").feed.encodedFloors, 1)
		running.requireChanges("")

		f.trimAllChanges("")
		f.splitAt("20x")
		f.mergeAll()
		f.putKeys("05", "35")
		require.Len(t, running.catchUp(), 2)
		require.Len(t, stopped.catchUp(), 2)
		behind.requireFailure(pb.Error_CHANGES_LOST)

		f.trimAllChanges("")
		f.requireFloorCount(1)
		f.requireNoOverflowRow(changeFloorsRow)
	}
}

func (f *splitFixture) requireNoOverflowRow(id overflowRowID) {
	for _, cell := range f.cells {
		for _, rows := range cell.readRecords() {
			for key := range rows {
				require.False(f.t, strings.HasSuffix(key, overflowLayout.prefix+string(id)), "key %x", key)
			}
		}
	}
}

func TestMergesAtProtocolVersion5KeepTheFloorsInTheRecord(t *testing.T) {
	f := newFeedFixture(t)
	f.scope.ProtocolVersion = peerpb.ProtocolV5
	for i := range 2 * maxInlineEntryCount {
		f.splitAt(fmt.Sprintf("%02d", i))
		f.putKeys(fmt.Sprintf("%02d", i))
		f.trimAllChanges(fmt.Sprintf("%02d", i))
	}
	f.mergeAll()
	f.requireFloorCount(maxInlineEntryCount)
	f.requireNoOverflowRow(changeFloorsRow)
}
