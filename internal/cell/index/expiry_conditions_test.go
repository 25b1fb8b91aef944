package index

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
)

func (h *history) mapWriteIDsByName() map[string]int64 {
	writeIDs := map[string]int64{}
	for _, listed := range h.executeRequest(&pb.ListObjectVersionsRequest{}).GetListObjectVersions().Versions {
		writeIDs[h.names[listed.VersionId]] = listed.WriteId
		writeIDs[listed.VersionId] = listed.WriteId
	}
	return writeIDs
}

// tryDeletion sends object as a DeleteObject, or as the entry of a DeleteObjects.
func (f *fixture) tryDeletion(object *pb.ObjectIdentifier, isBatch bool) error {
	if !isBatch {
		_, err := f.tryRequest(&pb.DeleteObjectRequest{
			Key: object.Key, VersionId: object.VersionId, IfSupersededByWriteId: object.IfSupersededByWriteId,
			IfNewerNoncurrentWriteIds: object.IfNewerNoncurrentWriteIds, IfOnlyEntry: object.IfOnlyEntry,
			NotBeforeMs: object.NotBeforeMs,
		})
		return err
	}
	response, err := f.tryRequest(&pb.DeleteObjectsRequest{Objects: []*pb.ObjectIdentifier{object}})
	if err != nil || response.GetDeleteObjects().Results[0].Error == nil {
		return err
	}
	return response.GetDeleteObjects().Results[0].Error
}

func TestDeletionDependsOnTheOtherEntriesOfItsKey(t *testing.T) {
	for _, c := range []struct {
		listed, changes, deleted, successor, newer string
		isOnlyEntry, isAccepted                    bool
	}{
		{listed: "enable put:A delete", deleted: "v1", successor: "d1", isAccepted: true},
		{listed: "enable put:A delete", changes: "put:B", deleted: "v1", successor: "d1", isAccepted: true},
		{listed: "enable put:A delete", changes: "delete:d1", deleted: "v1", successor: "d1"},
		{listed: "enable put:A delete", changes: "delete:d1 put:B", deleted: "v1", successor: "d1"},
		{listed: "enable put:A put:B put:C", deleted: "v2", successor: "v1"},
		{listed: "enable put:A put:B", deleted: "v2", successor: "v2"},
		{listed: "put:A enable put:B", deleted: "v1", successor: "null"},
		{listed: "enable put:A suspend put:B", deleted: "v1", successor: "null", isAccepted: true},
		{listed: "enable put:A suspend put:B", changes: "put:C", deleted: "v1", successor: "null"},
		{listed: "enable put:A put:B put:C", deleted: "v1", newer: "v2", isAccepted: true},
		{listed: "enable put:A put:B put:C", changes: "delete:v2", deleted: "v1", newer: "v2"},
		{listed: "enable put:A put:B put:C", changes: "delete:v3", deleted: "v1", newer: "v2"},
		{listed: "enable put:A put:B put:C", deleted: "v2", newer: "v1"},
		{listed: "enable delete", deleted: "d1", isOnlyEntry: true, isAccepted: true},
		{listed: "enable delete", changes: "put:A", deleted: "d1", isOnlyEntry: true},
		{listed: "put:A enable delete", deleted: "d1", isOnlyEntry: true},
	} {
		for _, isBatch := range []bool{false, true} {
			h := buildHistory(t, c.listed)
			writeIDs := h.mapWriteIDsByName()
			object := &pb.ObjectIdentifier{Key: "k", VersionId: h.ids[c.deleted], IfOnlyEntry: c.isOnlyEntry}
			if c.successor != "" {
				object.IfSupersededByWriteId = writeIDs[c.successor]
			}
			if c.newer != "" {
				object.IfNewerNoncurrentWriteIds = []int64{writeIDs[c.newer]}
			}
			h.applySteps(c.changes)
			err := h.tryDeletion(object, isBatch)
			if c.isAccepted {
				require.NoError(t, err, "%+v", c)
				require.NotContains(t, h.mapWriteIDsByName(), c.deleted, "%+v", c)
			} else {
				require.ErrorIs(t, err, pb.Error_PRECONDITION_FAILED, "%+v", c)
				require.Contains(t, h.mapWriteIDsByName(), c.deleted, "%+v", c)
			}
		}
	}
}

func TestExpiryWaitsForTheClocksOfAMajority(t *testing.T) {
	for _, isBatch := range []bool{false, true} {
		f := newFixture(t)
		f.putObject("k", "A")
		deletion := &pb.ObjectIdentifier{Key: "k", NotBeforeMs: testTimeMs}
		abort := &pb.AbortMultipartUploadRequest{Key: "k", UploadId: f.createUpload("k"), NotBeforeMs: testTimeMs}

		f.scope.Clocks = MajorityTime{testTimeMs - 1, testTimeMs + dayMs}
		require.ErrorIs(t, f.tryDeletion(deletion, isBatch), pb.Error_PRECONDITION_FAILED)
		f.requireRejection(pb.Error_PRECONDITION_FAILED, abort)
		require.Empty(t, f.listGarbageLocations())

		f.setMajorityTime(testTimeMs)
		require.NoError(t, f.tryDeletion(deletion, isBatch))
		f.executeRequest(abort)
		require.Equal(t, []string{"A"}, f.listGarbageLocations())
	}
}

type reusedClockReading struct{ MajorityTime }

func (reusedClockReading) IsReadingReused() bool { return true }

func TestBatchAsksForNewClockReadingBeforeItsFirstDeletion(t *testing.T) {
	f := newFixture(t)
	f.putKeys("a", "b")
	f.scope.Clocks = reusedClockReading{MajorityTime{testTimeMs, testTimeMs}}
	_, err := f.tryRequest(&pb.DeleteObjectsRequest{Objects: []*pb.ObjectIdentifier{
		{Key: "a", NotBeforeMs: testTimeMs}, {Key: "b", NotBeforeMs: testTimeMs + 1},
	}})
	require.ErrorIs(t, err, ErrNeedsClocks)
	require.Equal(t, "a b", f.listPages(&pb.ListObjectsRequest{}))
}

func TestAbortDependsOnTheConfigurationRevision(t *testing.T) {
	f := newFixture(t)
	revision := f.putDocument("lifecycle", "A")
	abort := &pb.AbortMultipartUploadRequest{Key: "k", UploadId: f.createUpload("k")}
	abort.IfConfigurationRevision = &revision
	nextRevision := f.putDocument("lifecycle", "B")
	f.requireRejection(pb.Error_PRECONDITION_FAILED, abort)
	abort.IfConfigurationRevision = &nextRevision
	f.executeRequest(abort)
}

func TestInvalidExpiryConditionsAreRejected(t *testing.T) {
	f, writeIDs := newFixture(t), slices.Repeat([]int64{1}, maxNewerWriteIDCount)
	for _, object := range []*pb.ObjectIdentifier{
		{Key: "k", IfOnlyEntry: true},
		{Key: "k", IfSupersededByWriteId: 1},
		{Key: "k", NotBeforeMs: -1},
		{Key: "k", VersionId: "null", IfSupersededByWriteId: -1},
		{Key: "k", VersionId: "null", IfNewerNoncurrentWriteIds: []int64{0}},
		{Key: "k", VersionId: "null", IfNewerNoncurrentWriteIds: append(writeIDs, 1)},
	} {
		require.ErrorIs(t, f.tryDeletion(object, false), pb.Error_INVALID_ARGUMENT)
		require.ErrorIs(t, f.tryDeletion(object, true), pb.Error_INVALID_ARGUMENT)
	}
	largest := &pb.ObjectIdentifier{Key: "k", VersionId: "null", IfNewerNoncurrentWriteIds: writeIDs}
	require.NoError(t, f.tryDeletion(largest, true))
	f.requireRejection(pb.Error_INVALID_ARGUMENT,
		&pb.DeleteObjectsRequest{Objects: []*pb.ObjectIdentifier{largest, largest}})
}

func TestPageAfterANullEntryRepeatsNoEntry(t *testing.T) {
	for steps, expected := range map[string]string{
		"put:A enable put:B suspend":                      "",
		"enable put:A suspend put:B enable put:C suspend": "k:v1",
	} {
		for _, change := range []string{"", "delete", "put:D", "delete:null"} {
			h := buildHistory(t, steps)
			h.putKeys("m")
			page := h.executeRequest(&pb.ListObjectVersionsRequest{MaxKeys: new(int32(2))}).GetListObjectVersions()
			require.Equal(t, nullVersionID, page.Versions[1].VersionId)
			h.applySteps(change)
			require.Equal(t, expected, h.listVersionPage(&pb.ListObjectVersionsRequest{
				Prefix: "k", KeyMarker: page.NextKeyMarker, VersionIdMarker: page.NextVersionIdMarker,
			}), "%s, then %s", steps, change)
		}
	}
}

func TestRejectionQuotesAVersionIDThatCouldBreakALine(t *testing.T) {
	const id = "a\nb"
	for _, err := range []error{
		newNoSuchVersion("k", id), newDeleteMarkerError(pb.Error_METHOD_NOT_ALLOWED, "k", &version{importedID: id}),
	} {
		require.Contains(t, err.Error(), `"a\nb"`)
	}
}

func TestDefaultRetentionNeedsAnUpperBoundOfTheTime(t *testing.T) {
	f := newLockFixture(t)
	f.setDefaultRetention(&pb.DefaultRetention{Mode: compliance, Days: 1})
	f.scope.Clocks = MajorityTime{testTimeMs, UnknownUpperMs}
	_, err := f.tryRequest(newPut("k", "A"))
	require.ErrorIs(t, err, ErrNeedsClocks)
	require.Empty(t, f.listGarbageLocations())
}
