package index

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/changecursor"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/verify/replay"
)

// startReader returns a reader that has passed the changes so far.
func startReader(reader *feedReader) *feedReader {
	reader.catchUp()
	return reader
}

func TestChangesDescribeEachMutation(t *testing.T) {
	f := newFeedFixture(t)
	first := f.executeRequest(newPut("k", "A")).GetPutObject()
	f.requireRejection(pb.Error_PRECONDITION_FAILED, &pb.PutObjectRequest{Key: "k", IfNoneMatch: "*"})
	f.enableVersioning()
	f.executeRequest(&pb.PutObjectTaggingRequest{Key: "k", Tags: buildTags(1)})
	f.executeRequest(&pb.UpdateObjectLocationRequest{Key: "k", ExpectedLocation: []byte("A"), Location: []byte("B")})
	parts := map[int32]string{1: "part"}
	f.executeRequest(newCompletion(f.uploadParts(parts), parts))
	marker := f.deleteObject("k", "")
	f.deleteObject("k", "null")
	require.Zero(t, f.deleteObject("absent", "null").WriteId)

	read := f.newBucketReader().catchUp()
	var actual []string
	for _, change := range read {
		actual = append(actual, fmt.Sprint(change.Kind, " ", change.Cause))
		require.Equal(t, f.bucketID, change.BucketId)
		require.Equal(t, f.scope.WallTime.UnixMilli(), change.CommitTimeMs)
	}
	require.Equal(t, []string{
		"BUCKET_CONFIGURED CAUSE_UNSPECIFIED", "PUT PUT_OBJECT", "BUCKET_CONFIGURED CAUSE_UNSPECIFIED",
		"UPDATE PUT_ATTRIBUTES", "UPDATE UPDATE_OBJECT_LOCATION", "PUT COMPLETE_MULTIPART_UPLOAD",
		"DELETE_MARKER DELETE_OBJECT", "DELETE DELETE_OBJECT",
	}, actual)
	require.Equal(t, pb.Bucket_ENABLED, read[2].Configuration.Versioning)
	requireEqualMessages(t, &pb.ObjectVersion{
		Key: "k", VersionId: "null", Size: 1, Etag: computeETag("A"), Location: []byte("B"), Tags: buildTags(1),
		LastModifiedMs: first.LastModifiedMs, WriteId: first.WriteId,
	}, read[4].Version)
	require.Equal(t, "part", string(read[5].Version.Parts[0].Location))
	require.Equal(t, marker.VersionId, read[6].VersionId)
	require.Equal(t, first.WriteId, read[7].WriteId)
}

func TestReplyOfEachMutationHasTheWriteIDOfItsChange(t *testing.T) {
	f := newFeedFixture(t)
	f.enableVersioning()
	f.setMajorityTime(f.scope.WallTime.UnixMilli())
	f.executeRequest(&pb.PutObjectLockConfigurationRequest{Enabled: true})
	reader, parts := startReader(f.newBucketReader()), map[int32]string{1: "part"}
	completion := newCompletion(f.uploadParts(parts), parts)
	requireChangeWith := func(actual int64) {
		read := reader.catchUp()
		require.Len(t, read, 1)
		require.Positive(t, actual)
		require.Equal(t, read[0].WriteId, actual)
	}
	completed := f.executeRequest(completion).GetCompleteMultipartUpload()
	requireChangeWith(completed.WriteId)
	requireEqualMessages(t, completed, f.executeRequest(completion).GetCompleteMultipartUpload())
	requireChangeWith(f.executeRequest(newPut("k", "A")).GetPutObject().WriteId)
	requireChangeWith(f.executeRequest(&pb.PutObjectTaggingRequest{Key: "k"}).GetPutObjectTagging().WriteId)
	requireChangeWith(f.executeRequest(&pb.PutFrontEndAttributesRequest{Key: "k"}).GetPutFrontEndAttributes().WriteId)
	requireChangeWith(f.executeRequest(&pb.PutObjectRetentionRequest{Key: "k"}).GetPutObjectRetention().WriteId)
	requireChangeWith(f.executeRequest(&pb.PutObjectLegalHoldRequest{Key: "k"}).GetPutObjectLegalHold().WriteId)
	relocation := &pb.UpdateObjectLocationRequest{Key: "k", ExpectedLocation: []byte("A"), Location: []byte("B")}
	requireChangeWith(f.executeRequest(relocation).GetUpdateObjectLocation().WriteId)
	requireChangeWith(f.deleteObject("k", "").WriteId)
	batch := &pb.DeleteObjectsRequest{Objects: []*pb.ObjectIdentifier{{Key: "k", VersionId: completed.VersionId}}}
	requireChangeWith(f.executeRequest(batch).GetDeleteObjects().Results[0].WriteId)
}

func TestBucketWithoutAFeedStoresNothingForIt(t *testing.T) {
	f := newSplitFixture(t)
	f.putObject("k", "A")
	f.splitAt("k")
	f.mergeAll()
	require.Empty(t, f.cells[0].readRecords()["change chunk"])
	var bucket bucketReader
	require.NoError(t, bucket.loadRecord(f.cells[0].store, testBucketKey.Start()))
	require.Zero(t, bucket.feed)
	f.newBucketReader().requireFailure(pb.Error_INVALID_BUCKET_STATE)
	f.newSpanReader().requireChanges("")
	_, cursor := f.exportWithCursor()
	require.Nil(t, cursor)
}

func TestChangeFeedNeedsProtocolVersion5(t *testing.T) {
	f := newEmptyFixture(t)
	f.scope.ProtocolVersion, f.scope.HasDefaultChangeFeed = peerpb.ProtocolV4, true
	f.executeRequest(&pb.CreateBucketRequest{})
	_, err := f.tryRequest(&pb.PutBucketChangeFeedRequest{Enabled: true})
	require.ErrorContains(t, err, "protocol version 5")
	require.False(t, f.executeRequest(&pb.GetBucketRequest{}).GetGetBucket().ChangeFeedEnabled)
}

func TestFeedContinuesAcrossTheDeletionOfItsBucket(t *testing.T) {
	f := newSplitFixture(t)
	f.timeStep = time.Microsecond
	f.splitAt("m")
	f.executeRequest(&pb.PutBucketChangeFeedRequest{Enabled: true})
	reader := startReader(f.newBucketReader())
	f.putKeys("z")
	f.deleteObject("z", "")
	f.executeRequest(&pb.DeleteBucketRequest{})
	reader.requireChanges("BUCKET_DELETED, PUT z, DELETE z")
	reader.requireFailure(pb.Error_NO_SUCH_BUCKET)

	f.scope.HasDefaultChangeFeed = true
	createdID := f.executeRequest(&pb.CreateBucketRequest{}).GetCreateBucket().BucketId
	f.putKeys("z")
	read := reader.catchUp()
	require.Len(t, read, 2)
	require.Equal(t, createdID, read[1].BucketId)

	f.deleteObject("z", "")
	f.executeRequest(&pb.DeleteBucketRequest{})
	f.scope.HasDefaultChangeFeed = false
	f.executeRequest(&pb.CreateBucketRequest{})
	reader.requireFailure(pb.Error_CHANGES_LOST)
}

func TestNoCursorPassesUnrecordedWrites(t *testing.T) {
	f := newSplitFixture(t)
	f.timeStep = time.Microsecond
	beforeFirstFeed := startReader(f.newSpanReader())
	f.putKeys("unrecorded")
	f.executeRequest(&pb.PutBucketChangeFeedRequest{Enabled: true})
	beforeFirstFeed.requireFailure(pb.Error_CHANGES_LOST)

	beforePause := startReader(f.newBucketReader())
	f.executeRequest(&pb.PutBucketChangeFeedRequest{})
	require.Empty(t, f.cells[0].readRecords()["change chunk"])
	duringPause := startReader(f.newSpanReader())
	f.deleteObject("unrecorded", "")
	f.executeRequest(&pb.PutBucketChangeFeedRequest{Enabled: true})
	beforePause.requireFailure(pb.Error_CHANGES_LOST)
	duringPause.requireFailure(pb.Error_CHANGES_LOST)
	f.newBucketReader().requireChanges("BUCKET_CONFIGURED")
}

func TestImportInvalidatesEveryCursor(t *testing.T) {
	f := newFeedFixture(t)
	reader, cell := startReader(f.newBucketReader()), f.cells[0]
	importSegment := func(segment *pb.ImportSegment) {
		_, scope := f.findPartition("")
		require.NoError(t, cell.importInScope(scope, segment))
	}
	importSegment(newSegment(0, &pb.ObjectVersion{Key: "a"}))
	reader.requireChanges("")
	importSegment(newLastSegment(1, &pb.ObjectVersion{Key: "b"}))
	reader.requireFailure(pb.Error_CHANGES_LOST)

	_, reader.request.Cursor = f.exportWithCursor()
	f.putKeys("c")
	reader.requireChanges("PUT c")
}

func TestRestoreAppearsAsChangesAndKeepsTheFeed(t *testing.T) {
	f := newFixture(t)
	parts := map[int32]string{1: "part"}
	f.executeRequest(newCompletion(f.uploadParts(parts), parts))
	f.putObject("overwritten", "A")
	earlier := f.copyState()
	f.scope.Time++
	f.executeRequest(&pb.PutBucketChangeFeedRequest{Enabled: true})
	f.enableVersioning()
	f.deleteObject("k", "null")
	f.putObject("overwritten", "B")
	replica := replay.NewReplica(f.exportVersions(), true)
	cursor, err := GetChangeCursor(f.store, f.getBucketScope(), routing.SingleKeySpan(testBucketKey))
	require.NoError(t, err)

	f.scope.Time++
	restore := f.newRestore(earlier)
	planned, err := f.listChanges(restore)
	require.NoError(t, err)
	require.NoError(t, f.applyRestoreStep(restore, RestoreStep{Changes: planned}))
	for _, change := range f.executeRequest(&pb.ReadChangesRequest{Cursor: cursor}).GetReadChanges().Changes {
		require.NoError(t, replica.Apply(change))
		require.Equal(t, change.Key != "", change.Cause == pb.Change_BUCKET_RESTORE)
	}
	require.NoError(t, replica.Compare(earlier.exportVersions()))
	require.True(t, f.executeRequest(&pb.GetBucketRequest{}).GetGetBucket().ChangeFeedEnabled)
}

func TestCursorOfAnotherHistoryIsRefused(t *testing.T) {
	f := newFeedFixture(t)
	reader := startReader(f.newBucketReader())
	f.putKeys("before")
	f.cells[0].evaluator.Flush(f.cells[0].store)
	f.spans[0].historyID, f.scope.ResumeTime = 7, f.scope.Time+f.timeStep
	f.putKeys("after")
	reader.requireFailure(pb.Error_CHANGES_LOST)
	reader.request.ReportGaps = true
	reader.requireChanges("GAP, PUT after")

	future := changecursor.Segment{Span: routing.FullSpan, HistoryID: 7, Position: changePosition{Time: time.Hour}}
	reader.request.Cursor, reader.request.ReportGaps = changecursor.Cursor{future}.Encode(), false
	reader.requireFailure(pb.Error_CHANGES_LOST)
}

func TestRepairInvalidatesEveryCursor(t *testing.T) {
	f := newFeedFixture(t)
	f.splitAt("b")
	f.mergeAll()
	reader := startReader(f.newBucketReader())
	f.putKeys("a", "z")
	f.cutSpan("m")
	f.maintainPartitions()
	for _, owned := range f.spans {
		_, err := reader.readSpan(owned)
		require.ErrorIs(t, err, pb.Error_CHANGES_LOST)
	}
	f.requireExactRecords()
}

func TestTrimFailsOnlyTheReadersThatAreBehindIt(t *testing.T) {
	f := newFeedFixture(t)
	behind := startReader(f.newBucketReader())
	for i := range 2 * maxPointDeletionCount {
		f.putKeys(fmt.Sprint(i))
		f.cells[0].evaluator.Flush(f.cells[0].store)
	}
	current := startReader(f.newBucketReader())
	f.scope.Time += time.Hour
	f.putKeys("recent")
	require.Nil(t, f.planTrim("", 2*time.Hour, math.MaxInt64))
	trim := f.planTrim("", time.Hour, math.MaxInt64)
	f.applyTrim(trim)
	f.applyTrim(trim)

	require.Len(t, f.cells[0].readRecords()["change chunk"], 1)
	current.requireChanges("PUT recent")
	f.newBucketReader().requireChanges("PUT recent")
	behind.requireFailure(pb.Error_CHANGES_LOST)
	behind.request.ReportGaps, behind.request.MaxChanges = true, 1
	behind.requireChanges("GAP, PUT recent")
	f.requireExactRecords()
}

func TestMergeKeepsTheFloorOfEachSide(t *testing.T) {
	f := newFeedFixture(t)
	f.splitAt("m")
	f.spans[1].skippedTime = time.Hour
	behind := startReader(f.newBucketReader())
	f.putKeys("z")
	reader := startReader(f.newBucketReader())
	f.applyTrim(f.planTrim("m", time.Hour, 0))
	f.putKeys("a", "y")
	f.mergeAll()
	behind.requireFailure(pb.Error_CHANGES_LOST)
	f.splitAt("b", "m", "x")
	reader.requireChanges("PUT a, PUT y")
	_, err := behind.readSpan(f.spans[2])
	require.ErrorIs(t, err, pb.Error_CHANGES_LOST)
}

func TestTrimDeletesTheChangesBelowAJoinedFloor(t *testing.T) {
	f := newFeedFixture(t)
	f.scope.ProtocolVersion = peerpb.ProtocolV5
	for i := range maxInlineEntryCount + 1 {
		f.splitAt(fmt.Sprint(i))
	}
	f.putKeys("!") // The floor of this key is joined with a later one.
	for _, key := range f.listStartKeys()[1:] {
		f.putKeys(key)
		f.applyTrim(f.planTrim(key, time.Hour, 0))
	}
	f.mergeAll()
	f.applyTrim(f.planTrim("", time.Hour, 0))
	require.Empty(t, f.spans[0].cell.readRecords()["change chunk"])
}

func TestReaderMergesBothStreamsOfATransfer(t *testing.T) {
	f := newFeedFixture(t)
	during, after := startReader(f.newBucketReader()), startReader(f.newBucketReader())
	f.putKeys("z", "a", "z")
	split, err := f.beginSplit("m")
	require.NoError(t, err)
	require.NoError(t, f.countRecords(split))
	for isLast := false; !isLast; {
		step := f.planTransfer("", split)
		f.applyTransfer(step)
		isLast = step.IsLast
	}
	during.requireChanges("PUT z, PUT a, PUT z")
	f.putKeys("y")
	require.NoError(t, f.finishSplit(split))
	after.requireChanges("PUT a, PUT z, PUT z, PUT y")
}

func TestDeletedPartitionNamesTheUnreadKeys(t *testing.T) {
	f := newFeedFixture(t)
	f.splitAt("m")
	f.executeRequest(&pb.DeleteBucketRequest{})
	page := f.executeRequest(&pb.ReadChangesRequest{Keys: &pb.KeyRange{Start: "a"}}).GetReadChanges()
	require.Equal(t, "m", page.Unread.GetStartKey())
}

// With protocol version 5 the merged keys have one floor, as they do once floors have been joined.
func TestPageDoesNotEndBetweenChangesWithOnePosition(t *testing.T) {
	for _, protocolVersion := range []uint32{peerpb.ProtocolV5, peerpb.CurrentProtocol} {
		f := newFeedFixture(t)
		f.scope.ProtocolVersion = protocolVersion
		f.splitAt("m")
		reader := startReader(f.newBucketReader())
		f.scope.Time, f.timeStep = f.scope.Time+1, 0
		f.putKeys("a", "y", "b", "z")
		f.timeStep = 1
		f.mergeAll()
		reader.request.MaxChanges = 1
		reader.requireChanges("PUT a, PUT y, PUT b, PUT z")
	}
}

func TestChangeOfACollectedMultipartVersionSaysSo(t *testing.T) {
	f := newFeedFixture(t)
	reader, parts := startReader(f.newBucketReader()), map[int32]string{1: "part"}
	f.executeRequest(newCompletion(f.uploadParts(parts), parts))
	f.deleteObject("k", "")
	f.acknowledgeGarbage(f.fetchGarbage(0)...)
	read := reader.catchUp()
	require.True(t, read[0].PartsCollected)
	require.Equal(t, pb.Change_DELETE, read[1].Kind)
}

func TestBusyBucketsStarveNoOtherAndKeepTheCursorSmall(t *testing.T) {
	const bucketCount, pageSize = 20, 3
	f := newFeedFixture(t)
	f.scope.HasDefaultChangeFeed = true
	for i := range bucketCount {
		f.executeRequest(&pb.CreateBucketRequest{Bucket: fmt.Sprint("bucket-", i)})
	}
	reader, counts := startReader(f.newSpanReader()), map[string]int{}
	reader.request.MaxChanges = pageSize
	for range 2 * bucketCount {
		for i := range bucketCount * pageSize {
			f.executeRequest(&pb.PutObjectRequest{Bucket: fmt.Sprint("bucket-", i%bucketCount), Key: "k"})
		}
		page, err := reader.readSpan(f.spans[0])
		require.NoError(t, err)
		require.Len(t, page.Changes, pageSize)
		for _, change := range page.Changes {
			counts[change.Account+"/"+change.Bucket]++
		}
		cursor, err := changecursor.Parse(page.NextCursor)
		require.NoError(t, err)
		require.LessOrEqual(t, len(cursor), 3)
	}
	require.Len(t, counts, bucketCount)
	require.Contains(t, counts, testAccount+"/bucket-0")
}

func TestPageOfChangesIsBounded(t *testing.T) {
	f := newFeedFixture(t)
	reader := startReader(f.newBucketReader())
	for range 600 {
		f.executeRequest(&pb.PutObjectRequest{Key: "large", FrontEndAttributes: make([]byte, 4096)})
	}
	page, err := reader.readSpan(f.spans[0])
	require.NoError(t, err)
	require.True(t, page.HasMore)
	require.Less(t, page.SizeVT(), changecursor.MaxPageSize+8192)
	require.Len(t, reader.catchUp(), 600-len(page.Changes))
}

func TestInvalidReadOfChangesIsRefused(t *testing.T) {
	f := newFeedFixture(t)
	reader := f.newBucketReader()
	reader.request.Keys = &pb.KeyRange{End: "m"}
	cursor := startReader(reader).request.Cursor
	for expected, request := range map[string]*pb.ReadChangesRequest{
		"max_changes is -1":   {MaxChanges: -1},
		"wait_ms is 60001":    {WaitMs: 60_001},
		"is not below end":    {Keys: &pb.KeyRange{Start: "b", End: "a"}},
		"expected no account": {Span: routing.FullSpan.Proto()},
		"checksum is wrong":   {Cursor: cursor[:len(cursor)-1]},
		"has no position":     {Cursor: cursor},
		"has two positions":   {Cursor: append(cursor, cursor...)},
		"cursor has 2097153":  {Cursor: make([]byte, changecursor.MaxEncodedSize+1)},
	} {
		rejection := f.getRejection(request)
		require.ErrorIs(t, rejection, pb.Error_INVALID_ARGUMENT)
		require.ErrorContains(t, rejection, expected)
	}
}
