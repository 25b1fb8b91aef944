package index

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
)

func newVersionPut(versionID string, writeID int64, location string) *pb.PutVersionRequest {
	return &pb.PutVersionRequest{Version: &pb.ObjectVersion{
		Key: "k", VersionId: versionID, WriteId: writeID, LastModifiedMs: 1e12, Size: 1, Location: []byte(location),
	}}
}

func (f *fixture) putVersion(request *pb.PutVersionRequest) *pb.PutVersionResponse {
	return f.executeRequest(request).GetPutVersion()
}

func (f *fixture) listVersionIDs() (ids []string) {
	for _, exported := range f.exportVersions() {
		ids = append(ids, exported.VersionId)
	}
	return ids
}

func TestVersionsInAnyOrderAndTwiceGiveTheImportedBucket(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		imported, copied := newEmptyFixture(t), newFixture(t)
		segment := newLastSegment(0, drawVersions(t, true)...)
		require.NoError(t, imported.importSegment(segment))
		copied.enableVersioning()
		expected := imported.exportVersions()
		for _, exported := range rapid.Permutation(append(imported.exportVersions(), expected...)).Draw(t, "order") {
			request := &pb.PutVersionRequest{Version: exported, AllowMissingLocations: true}
			require.Equal(t, exported.WriteId, copied.putVersion(request).WriteId)
		}
		requireEqualMessages(t, newSegment(0, expected...), newSegment(0, copied.exportVersions()...))
		require.Empty(t, copied.listGarbageLocations())
		for i, marker := range expected {
			copied.requireListedAfter(marker, expected[i+1:])
		}
	})
}

func TestVersionsWithoutWriteIDsAreOrderedByTimeAndThenByArrival(t *testing.T) {
	f := newFixture(t)
	f.enableVersioning()
	for range 2 {
		for _, put := range []struct {
			id     string
			timeMs int64
		}{{"d", 30}, {"b1", 20}, {"a", 10}, {"e", 30}, {"b2", 20}} {
			request := newVersionPut(put.id, 0, put.id)
			request.Version.LastModifiedMs += put.timeMs
			require.False(t, f.putVersion(request).IsSuperseded)
		}
		require.Equal(t, []string{"e", "d", "b2", "b1", "a"}, f.listVersionIDs())
	}
	require.True(t, f.putVersion(newVersionPut("e", 0, "earlier")).IsSuperseded)

	undated := newVersionPut("f", 0, "f")
	undated.Version.LastModifiedMs = 0
	first := f.putVersion(undated)
	f.scope.WallTime = f.scope.WallTime.Add(1e9)
	requireEqualMessages(t, first, f.putVersion(undated))
	require.Equal(t, "f", f.getObject("k", "").VersionId)
	require.Empty(t, f.listGarbageLocations())
}

func TestLaterWriteFollowsAVersionFromTheFuture(t *testing.T) {
	f := newFixture(t)
	f.enableVersioning()
	const writeID = 1 << 59
	f.putVersion(newVersionPut("future", writeID, "A"))
	f.deleteObject("k", "future")
	require.Greater(t, f.executeRequest(newPut("k", "B")).GetPutObject().WriteId, int64(writeID))

	f = newFixture(t)
	f.enableVersioning()
	takenID := sequence(1 << 40).String()
	f.putVersion(newVersionPut(takenID, 5, "A"))
	require.Greater(t, f.putObject("k", "B"), takenID)
}

func TestNullVersionOfFormatVersion1StaysTheOldest(t *testing.T) {
	f := newFixture(t)
	f.enableVersioning()
	f.putVersion(newVersionPut("newer", 7, "A"))
	oldest := newVersionPut("null", 1e15, "B")
	oldest.IsOldest = true
	require.EqualValues(t, 1e15, f.putVersion(oldest).WriteId)
	require.Equal(t, []string{"newer", "null"}, f.listVersionIDs())

	// A lower write ID would be newer than the null version here, and older for a reader of the feed.
	for _, writeID := range []int64{5, 9, 1e15} {
		f.requireRejection(pb.Error_PRECONDITION_FAILED, newVersionPut("late", writeID, "C"))
	}
	f.putVersion(newVersionPut("newest", 2e15, "D"))
	f.requireRejection(pb.Error_PRECONDITION_FAILED, newVersionPut("late", 9, "C"))
	f.executeRequest(newDemotion())
	late := newVersionPut("late", 9, "C")
	late.StandbyWriterId = testWriterID
	require.True(t, f.putVersion(late).IsOrderAssumed)
	require.Equal(t, []string{"newest", "late", "newer", "null"}, f.listVersionIDs())
}

func TestNullVersionIsOrderedByItsWriteIDInAnyOrderOfCalls(t *testing.T) {
	ids, writeIDs := []string{"v1", "null", "v3"}, []int64{1e15 - 1000, 1e15, 1e15 + 1000}
	for _, order := range [][]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
		f := newFixture(t)
		for _, i := range order {
			if ids[i] != "null" { // A first null version enters an unversioned bucket.
				f.enableVersioning()
			}
			put := newVersionPut(ids[i], writeIDs[i], ids[i])
			put.Version.NewerVersionCount = uint32(2 - i)
			f.putVersion(put)
		}
		require.Equal(t, []string{"v3", "null", "v1"}, f.listVersionIDs(), "%v", order)
		require.Empty(t, f.listGarbageLocations())
	}
}

func TestPutVersionHasTheChecksOfAnImport(t *testing.T) {
	f := newFixture(t)
	f.requireRejection(pb.Error_INVALID_ARGUMENT, &pb.PutVersionRequest{})
	for _, spoil := range []func(*pb.ObjectVersion){
		func(v *pb.ObjectVersion) { v.Location = nil },
		func(v *pb.ObjectVersion) { v.LastModifiedMs = 1e9 },
		func(v *pb.ObjectVersion) { v.WriteId = 1 << 62 },
		func(v *pb.ObjectVersion) { v.DeleteMarker = true },
		func(v *pb.ObjectVersion) { v.Parts = []*pb.Part{nil} },
	} {
		request := newVersionPut("null", 1, "A")
		spoil(request.Version)
		f.requireRejection(pb.Error_INVALID_ARGUMENT, request)
	}
	f.requireRejection(pb.Error_INVALID_BUCKET_STATE, newVersionPut("id", 1, "A"))
	requireEqualMessages(t, newFixture(t).getUsage(), f.getUsage())
}

func TestPutVersionRefusesFreedLocations(t *testing.T) {
	for _, described := range []*pb.ObjectVersion{newVersionPut("v", 0, "A").Version, newMultipartVersion("k", "v")} {
		f := newFixture(t)
		f.enableVersioning()
		described.WriteId, described.LastModifiedMs = 5, 1e12
		request := &pb.PutVersionRequest{Version: described, AllowDeleted: true}
		f.putVersion(request)
		f.putObject("other", "unrelated")
		f.deleteObject("other", f.getObject("other", "").VersionId)
		f.acknowledgeGarbage(f.fetchGarbage(0)...)

		f.deleteObject("k", "v")
		f.putVersion(request) // Its pending record shows that the bytes exist.
		require.Empty(t, f.listGarbageLocations())

		f.deleteObject("k", "v")
		records := f.fetchGarbage(0)
		f.requireRejection(
			pb.Error_LOCATION_COLLECTED,
			&pb.PutVersionRequest{Version: described, AcceptFreedLocations: true, AllowDeleted: true},
		)
		f.acknowledgeGarbage(records...)
		f.requireRejection(pb.Error_LOCATION_COLLECTED, request)
		request.AcceptFreedLocations = true
		f.putVersion(request)
	}
}

func TestFetchWithholdsThePartsOfAConcurrentPutVersion(t *testing.T) {
	f := newFixture(t)
	request := &pb.PutVersionRequest{Version: newMultipartVersion("k", "null")}
	f.putVersion(request)
	f.deleteObject("k", "")
	f.evaluator.Flush(f.store)
	page, err := FetchGarbage(f.store, f.scope, &pb.FetchGarbageRequest{}, func() bool { return false })
	require.NoError(t, err)
	require.True(t, page.HasRecords())
	f.scope.Revision++
	f.putVersion(request)
	response, err := f.evaluator.DeliverGarbage(f.store, f.scope, page)
	require.NoError(t, err)
	require.Empty(t, response.GetFetchGarbage().Records)
}

func TestDeliveryAfterALookaheadRejectsAPutVersion(t *testing.T) {
	for _, location := range []string{"part-2", "released later"} {
		f := newFixtureWithDeliveredPart(t)
		put := newVersionPut("null", 1<<55, location)
		outdated := f.requireLongScan(put, nil)
		f.putObject("k", "released later")
		f.deleteObject("k", "")
		f.fetchGarbage(0)
		require.ErrorIs(t, f.evaluateOnce(put, f.requireLongScan(put, outdated), 0), pb.Error_LOCATION_COLLECTED)
	}
	f := newFixtureWithDeliveredPart(t)
	put := newVersionPut("null", 1<<55, "part-2")
	outdated := f.requireLongScan(put, nil)
	f.executeRequest(&pb.FetchGarbageRequest{MaxRecords: 2})
	require.ErrorIs(t, f.evaluateOnce(put, f.requireLongScan(put, outdated), 0), pb.Error_LOCATION_COLLECTED)

	put = newVersionPut("null", 1<<55, "new")
	lookahead := f.requireLongScan(put, nil)
	f.executeRequest(&pb.FetchGarbageRequest{MaxRecords: 3})
	require.NoError(t, f.evaluateOnce(put, lookahead, 0))
}

func TestLateVersionOutdatesOnlyTheLookaheadsOfItsKey(t *testing.T) {
	f := newMeteredFixture(t)
	f.enableVersioning()
	const lastWriteID = longScanKeyCount + 2
	for writeID := int64(1); writeID <= lastWriteID; writeID++ {
		f.putVersion(newVersionPut(sequence(writeID).String(), writeID, "A"))
		if writeID > 2 {
			f.deleteObject("k", sequence(writeID-1).String())
		}
	}
	deletion := &pb.DeleteObjectRequest{Key: "k", VersionId: sequence(lastWriteID).String()}
	outdated := f.requireLongScan(deletion, nil)
	f.putVersion(newVersionPut("late", 2, "B"))
	lookahead := f.requireLongScan(deletion, outdated)
	other := newVersionPut("late", 2, "C")
	for i := 0; f.evaluator.insertions.getCounter(other.Version.Key) == f.evaluator.insertions.getCounter("k"); i++ {
		other.Version.Key = fmt.Sprint("other-", i)
	}
	f.putVersion(other)
	require.NoError(t, f.evaluateOnce(deletion, lookahead, searchScanLimit))
	require.Equal(t, "late", f.getObject("k", "").VersionId)
}

func TestPutVersionNeitherReplacesAProtectedVersionNorWeakensItsLock(t *testing.T) {
	for _, lock := range []*pb.ExtendedAttributes{
		{LegalHold: true}, {Retention: newRetention(compliance, 1)}, {Retention: newRetention(governance, 1)},
	} {
		f := newLockFixture(t)
		original := newVersionPut("null", 5, "A")
		original.Version.ExtendedAttributes = lock
		f.putVersion(original)
		for _, change := range []func(*pb.ObjectVersion){
			func(v *pb.ObjectVersion) { v.Location = []byte("B") },
			func(v *pb.ObjectVersion) { v.WriteId++ },
			func(v *pb.ObjectVersion) { v.Etag = "other" },
			func(v *pb.ObjectVersion) { v.ContentType = "text/html" },
			func(v *pb.ObjectVersion) { v.ExtendedAttributes = nil },
			func(v *pb.ObjectVersion) { *v = pb.ObjectVersion{Key: "k", WriteId: 6, DeleteMarker: true} },
		} {
			request := original.CloneVT()
			change(request.Version)
			f.requireRejection(pb.Error_OBJECT_LOCKED, request)
		}
		f.requireRejection(pb.Error_PRECONDITION_FAILED, newVersionPut("other", 5, "B"))

		original.Version.Tags, original.Version.SystemMetadata = buildTags(1), &pb.SystemMetadata{StorageClass: "COLD"}
		f.putVersion(original)
		stored := f.getObject("k", "null")
		require.Equal(t, "A", string(stored.Location))
		require.Equal(t, "COLD", stored.SystemMetadata.StorageClass)
		require.Len(t, stored.Tags, 1)
		require.Empty(t, f.listGarbageLocations())
	}
}

func TestStandbyGuessesNoOrderOfANullVersionWithNewerVersions(t *testing.T) {
	f := newFixture(t)
	f.enableVersioning()
	f.putVersion(newVersionPut("lower", 7, "A"))
	f.executeRequest(newDemotion())
	null := newVersionPut("null", 1e15, "B")
	null.StandbyWriterId, null.Version.NewerVersionCount = testWriterID, 1
	f.requireRejection(pb.Error_PRECONDITION_FAILED, null)
	null.Version.NewerVersionCount = 0
	require.True(t, f.putVersion(null).IsOrderAssumed)
}
