package index

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// newSplitFixtureFrom continues the bucket of whole in the first cell.
func newSplitFixtureFrom(whole *fixture) *splitFixture {
	whole.evaluator.Flush(whole.store)
	f := newSplitFixture(whole.t)
	f.cells[0].store, f.cells[0].evaluator = whole.store, Evaluator{}
	return f
}

func (f *splitFixture) requireSplitRefusal(expected pb.Error_Reason, messagePart string) {
	_, err := f.beginSplit("m")
	require.ErrorIs(f.t, err, expected)
	require.ErrorContains(f.t, err, messagePart)
}

// releaseLocation leaves key with a garbage record of location, in a chunk of its own.
func (f *splitFixture) releaseLocation(key, location string) {
	f.putObject(key, location)
	f.deleteObject(key, "")
	f.getUsage()
}

func TestEachRecordOfAKeyMovesWithItsPartition(t *testing.T) {
	for boundary, ownerIndex := range map[string]int{"j": 1, "k": 1, "k\x00": 0} {
		whole := populateBucket(t, peerpb.CurrentProtocol)
		whole.restoreFrom(whole.copyState())
		before := whole.readRecords()
		f := newSplitFixtureFrom(whole)
		f.splitAt(boundary)
		f.requireExactRecords()
		owned, first := f.cells[ownerIndex].readRecords(), f.cells[0].readRecords()
		for _, kind := range recordKinds {
			switch kind.order {
			case byObjectKey, byShiftedKey:
				require.Equal(t, before[kind.name], owned[kind.name], kind.name)
			case inFirstPartition:
				require.Equal(t, before[kind.name], first[kind.name], kind.name)
			}
		}
		require.Equal(t, "A", string(f.getObject("k", "foreign").Location))
		f.requireRejection(pb.Error_LOCATION_COLLECTED, newPut("k", "B"))
		f.deleteAllVersions()
		f.executeRequest(&pb.DeleteBucketRequest{})
		require.Empty(t, f.cells[ownerIndex].readRecords()["alias"])
	}
}

func TestSplitNeedsAKeyInsideAnExistingPartition(t *testing.T) {
	f := newSplitFixture(t)
	f.splitAt("m")
	for _, boundary := range []string{"", "m", "\xff", strings.Repeat("a", maxKeySize+1)} {
		_, err := f.beginSplit(boundary)
		require.ErrorIs(t, err, pb.Error_INVALID_ARGUMENT, "%q", boundary)
	}
	f.mergeAll()
	f.executeRequest(&pb.DeleteBucketRequest{})
	f.requireSplitRefusal(pb.Error_NO_SUCH_BUCKET, "")
}

func TestSplitWaitsForTheUpgradeAndTheMigration(t *testing.T) {
	whole := newFixtureAt(t, peerpb.ProtocolV4)
	f := newSplitFixtureFrom(whole)
	f.requireSplitRefusal(pb.Error_UNAVAILABLE, "migration")
	whole.finishMigration()
	f = newSplitFixtureFrom(whole)
	f.scope.IsRegionUpgraded = false
	f.requireSplitRefusal(pb.Error_UNAVAILABLE, "protocol version 5")

	keyless := newKeylessFixture(t, "A")
	for range 2 {
		keyless.runMigrationRound(finalTransferLimits)
	}
	newSplitFixtureFrom(keyless).requireSplitRefusal(pb.Error_UNAVAILABLE, "before the upgrade")
	newSplitFixtureFrom(populateBucket(t, peerpb.CurrentProtocol)).
		requireSplitRefusal(pb.Error_PRECONDITION_FAILED, "unfinished restore")
}

func TestSplitWaitsForTheAcknowledgementOfAnIDWithoutAKey(t *testing.T) {
	f := newSplitFixture(t)
	f.scope.IsRegionUpgraded = false
	f.releaseLocation("y", "A")
	delivered := f.fetchGarbage(0)
	f.releaseLocation("z", "B")
	f.scope.IsRegionUpgraded = true
	f.requireSplitRefusal(pb.Error_UNAVAILABLE, "before the upgrade")
	f.acknowledgeGarbage(delivered...)
	f.splitAt("m")
	f.acknowledgeGarbage(f.fetchGarbage(0)...)
	require.Zero(t, f.getUsage().GarbageRecordCount)
}

func TestDeletionOrImportOfTheBucketAbandonsASplit(t *testing.T) {
	for name, refill := range map[string]func(*splitFixture){
		"deletion": func(f *splitFixture) {
			f.createUpload("z")
			f.executeRequest(&pb.DeleteBucketRequest{})
			f.executeRequest(&pb.CreateBucketRequest{})
		},
		"import": func(f *splitFixture) {
			require.NoError(t, f.cells[0].importSegment(newLastSegment(0, &pb.ObjectVersion{Key: "z"})))
		},
	} {
		f := newSplitFixture(t)
		split, err := f.beginSplit("m")
		require.NoError(t, err)
		require.NoError(t, f.countRecords(split))
		refill(f)
		require.ErrorIs(t, f.finishSplit(split), pb.Error_UNAVAILABLE, name)
		f.finishTransfers()
		f.splitAt("m")
		f.requireExactRecords()
	}
}

func TestPageThatPrecedesASplitDeliversNothing(t *testing.T) {
	f := newSplitFixture(t)
	f.releaseLocation("z", "A")
	cell, scope := f.findPartition("")
	page, err := FetchGarbage(cell.store, scope, &pb.FetchGarbageRequest{}, func() bool { return false })
	require.NoError(t, err)
	split, err := f.beginSplit("m")
	require.NoError(t, err)
	f.applyTransfer(f.planTransfer("m", split))
	response, err := cell.evaluator.DeliverGarbage(cell.store, scope, page)
	require.NoError(t, err)
	require.Empty(t, response.GetFetchGarbage().Records)
}

func TestMergeKeepsTheRecordsOfEqualSequencesApart(t *testing.T) {
	f := newSplitFixture(t)
	f.splitAt("m")
	f.scope.GarbageGracePeriod = time.Hour
	f.releaseLocation("a", "A")
	f.scope.Time += time.Minute
	f.releaseLocation("z", "Z")
	f.mergeAll()
	f.scope.Time += time.Hour - time.Second
	require.Empty(t, f.fetchGarbage(1), "the chunk has the later time")
	f.scope.Time += time.Second
	records := f.fetchGarbage(1)
	require.Len(t, records, 2)
	require.Equal(t, records[0].RecordId[:recordIDSize], records[1].RecordId[:recordIDSize])
	f.acknowledgeGarbage(records[1])
	require.Equal(t, []string{"A"}, f.listGarbageLocations())
}

func TestMergeKeepsTheLaterSequenceAndCollectedTime(t *testing.T) {
	f := newSplitFixture(t)
	f.enableVersioning()
	f.splitAt("m")
	f.scope.MinIdentifier, f.scope.WallTime = 1000, f.scope.WallTime.Add(time.Hour)
	f.deleteObject("z", f.putObject("z", "A"))
	f.acknowledgeGarbage(f.fetchGarbage(0)...)
	f.scope.MinIdentifier = 2000
	latestID := f.putObject("z", "B")
	f.deleteObject("z", latestID)
	collectedTimeMs := f.scope.WallTime.UnixMilli()
	f.scope.MinIdentifier, f.scope.WallTime = 0, f.scope.WallTime.Add(-time.Hour)
	f.mergeAll()
	require.Greater(t, f.putObject("z", "C"), latestID)
	cell, scope := f.findPartition("")
	merged, err := cell.evaluator.loadPartition(cell.store, scope.getPartition())
	require.NoError(t, err)
	require.Equal(t, collectedTimeMs, merged.getCollectedTimeMs())
}

func TestMergeOfALongStreamContinuesInSteps(t *testing.T) {
	f := newSplitFixture(t)
	f.splitAt("m")
	recordCount := finalTransferLimits.WriteSize/maxLocationSize + 2*maxChunkItemCount
	for i := range recordCount + 1 {
		f.putObject("z", fmt.Sprintf("%0*d", maxLocationSize, i))
	}
	records := f.fetchGarbage(0)
	require.NoError(t, f.tryMerge("m"))
	f.requireSplitRefusal(pb.Error_UNAVAILABLE, "still moving")
	require.Empty(t, f.fetchGarbage(0))
	f.requireRejection(pb.Error_LOCATION_COLLECTED, newPut("z", string(records[recordCount-2].Location)))
	f.acknowledgeGarbage(records[0], records[recordCount-1])
	f.finishTransfers()
	f.requireExactRecords()
	require.Len(t, f.fetchGarbage(0), recordCount-2)
}

func TestGarbageOfASpanInsideAPartitionHasOnlyItsKeys(t *testing.T) {
	f := newSplitFixture(t)
	for _, key := range []string{"a", "m", "z"} {
		f.releaseLocation(key, key)
	}
	request := &pb.FetchGarbageRequest{Span: routing.NewSpan(toPosition("b"), toPosition("z")).Proto()}
	page := f.executeRequest(request).GetFetchGarbage()
	require.Len(t, page.Records, 1)
	require.Equal(t, "m", page.Records[0].Key)
	require.Empty(t, page.NextCursor)

	position := recordID{routingKey: testBucketKey}
	for _, cursor := range [][]byte{
		append(position.encode(), 1),
		garbageCursor{position, "c", "c", ""}.encode(),
		garbageCursor{position, "c", "\xff", ""}.encode(),
		garbageCursor{position, "a", "", ""}.encode(),
	} {
		request.Cursor = cursor
		f.requireRejection(pb.Error_INVALID_ARGUMENT, request)
	}
}

func TestListingPassesOverThePartitionsOfOneCommonPrefix(t *testing.T) {
	f := newSplitFixture(t)
	f.putKeys("a/1", "a/3", "a/5", "b")
	f.splitAt("a/2", "a/4", "a/6")
	request := &pb.ListObjectsRequest{Delimiter: "/"}
	response, err := f.callPartition(addressRequest(request))
	require.NoError(t, err)
	require.Equal(t, "a/6", f.findSpan(toPosition(response.GetListObjects().NextPartitionKey)).StartKey)
	require.Equal(t, "<a/> b", f.listPages(request))

	response, err = f.callPartition(addressRequest(&pb.ListObjectsRequest{Prefix: "a/1"}))
	require.NoError(t, err)
	require.False(t, response.GetListObjects().IsTruncated, "no other partition has the prefix")
}

func TestSplitKeyDividesTheVersionsEvenly(t *testing.T) {
	f := newSplitFixture(t)
	findSplitKey := func() (string, error) {
		cell, scope := f.findPartition("é")
		cell.evaluator.Flush(cell.store)
		return FindSplitKey(cell.store, newCountEstimator(cell.store), scope.getPartition())
	}
	f.enableVersioning()
	f.putKeys("a", "b", "c", "é0", "é0", "é0")
	f.splitAt("d")
	_, err := findSplitKey()
	require.ErrorIs(t, err, pb.Error_PRECONDITION_FAILED)
	for i := range 200 {
		f.putKeys(fmt.Sprintf("é/%03d-suffix", i))
	}
	boundary, err := findSplitKey()
	require.NoError(t, err)
	require.Equal(t, "é/101", boundary)

	cell, scope := f.findPartition("é")
	bucket := bucketReader{reader: cell.store, routingKey: testBucketKey}
	versions, err := bucket.newVersionCursor(&listing{partition: scope.getPartition()}, "")
	require.NoError(t, err)
	estimated, err := estimateMedian(versions, newCountEstimator(cell.store), scope.getPartition())
	require.NoError(t, err)
	require.Equal(t, "é/101-", estimated)
	require.NoError(t, versions.close())
}

func TestOutdatedTransferStepLosesNoGarbage(t *testing.T) {
	f := newSplitFixture(t)
	abandonSplit := func() {
		split, err := f.beginSplit("m")
		require.NoError(t, err)
		for !f.advanceTransfer(split) {
		}
		f.applyTransfer(f.planTransfer("m", nil))
	}
	f.releaseLocation("z", "A")
	abandonSplit()
	outdated := f.planTransfer("m", nil)
	f.finishTransfers()
	f.releaseLocation("z", "B")
	abandonSplit()
	f.applyTransfer(outdated)
	f.finishTransfers()
	require.Equal(t, []string{"A", "B"}, f.listGarbageLocations())
}

// releaseOlderGarbageAbove leaves one record above "m", and two later ones below.
func (f *splitFixture) releaseOlderGarbageAbove() {
	f.releaseLocation("z", "Z")
	f.releaseLocation("a", "A")
	f.releaseLocation("b", "B")
	f.splitAt("m")
}

func TestScanOmitsNoGarbageAfterAMerge(t *testing.T) {
	f := newSplitFixture(t)
	f.releaseOlderGarbageAbove()
	var keys []string
	for request := (&pb.FetchGarbageRequest{MaxRecords: 1}); len(keys) == 0 || request.Cursor != nil; f.mergeAll() {
		page := f.executeRequest(request).GetFetchGarbage()
		for _, record := range page.Records {
			keys = append(keys, record.Key)
		}
		request.Cursor = page.NextCursor
	}
	require.Equal(t, []string{"a", "b", "z"}, keys)
}

func TestMergeRejectsOnlyDeliveredLocations(t *testing.T) {
	f := newSplitFixture(t)
	f.releaseLocation("a", "First")
	f.releaseOlderGarbageAbove()
	require.Len(t, f.executeRequest(&pb.FetchGarbageRequest{}).GetFetchGarbage().Records, 3)
	f.mergeAll()
	f.requireRejection(pb.Error_LOCATION_COLLECTED, newPut("a", "A"))
	f.putObject("z", "Z")
}
