package index

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
)

func newImportWithWriteID(writeID int64) *pb.ImportSegment {
	segment := newLastSegment(0, &pb.ObjectVersion{Key: "k", WriteId: writeID, BucketVersionCount: new(int64(1))})
	segment.Versioning = pb.Bucket_ENABLED
	return segment
}

func (f *fixture) putAndGetWriteID() int64 {
	return f.executeRequest(newPut("k", "")).GetPutObject().WriteId
}

func TestWritesAfterTheLargestImportedWriteIDCanBeImported(t *testing.T) {
	f := newEmptyFixture(t)
	f.advanceClock(0)
	lastID := minWriteIDLimit + f.scope.WallTime.UnixMicro()*writeIDLimitRate
	for _, refusedID := range []int64{lastID + 1, 1 << 62, math.MaxInt64} {
		require.ErrorContains(t, f.importSegment(newImportWithWriteID(refusedID)), "Remove write_id")
	}
	require.NoError(t, f.importSegment(newImportWithWriteID(lastID)))
	for range 3 {
		f.advanceClock(time.Millisecond)
		for range 1000 {
			nextID := f.putAndGetWriteID()
			require.Greater(t, nextID, lastID)
			lastID = nextID
		}
		segment := newLastSegment(0, f.exportVersions()...)
		segment.Versioning = pb.Bucket_ENABLED
		destination := newEmptyFixture(t)
		destination.scope = f.scope
		require.NoError(t, destination.importSegment(segment))
		f = destination
	}
}

func TestSequencesAfterAnImportAdvanceAndJumpWithTime(t *testing.T) {
	const importedID, writeCount = 1 << 55, 1000
	lost, recovered := newEmptyFixture(t), newEmptyFixture(t)
	for _, f := range []*fixture{lost, recovered} {
		f.advanceClock(0)
		require.NoError(t, f.importSegment(newImportWithWriteID(importedID)))
	}
	var lostID int64
	for range writeCount {
		lost.advanceClock(time.Millisecond)
		lostID = lost.putAndGetWriteID()
	}
	require.EqualValues(t, importedID+writeCount*microsecondsPerMillisecond, lostID)
	recovered.scope.MinIdentifier = resumedIdentifier
	require.Greater(t, recovered.putAndGetWriteID(), lostID)
}

func TestUnversionedWriteIDsDoNotDependOnTheClockAfterARecovery(t *testing.T) {
	lost := newFixture(t)
	lost.advanceClock(0)
	lostID := lost.putAndGetWriteID()

	recovered := newFixture(t)
	recovered.scope.MinIdentifier = resumedIdentifier
	require.Greater(t, recovered.putAndGetWriteID(), lostID)

	recreated := newEmptyFixture(t)
	recreated.scope.MinIdentifier = resumedIdentifier
	require.NoError(t, recreated.importSegment(newLastSegment(0, &pb.ObjectVersion{Key: "k"})))
	require.Greater(t, recreated.getObject("k", "").WriteId, lostID)
}
