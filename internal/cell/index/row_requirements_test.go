package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
)

func TestVersionsThatHaveLostTheirRecordKeepTheirBucketAndLocks(t *testing.T) {
	for _, isCreatedAgain := range []bool{false, true} {
		f := newSplitFixture(t)
		f.identifierStep = 1000
		f.enableVersioning()
		f.setDefaultRetention(nil)
		id := f.executeRequest(&pb.PutObjectRequest{Key: "z", LegalHold: true}).GetPutObject().VersionId
		earlier := f.copyCell(0)
		f.splitAt("m")
		f.moveSpan(f.spans[0], f.cells[1])
		f.moveSpan(f.spans[1], f.cells[0])
		f.executeRequest(&pb.PutObjectLegalHoldRequest{Key: "z"})
		f.deleteAllVersions()
		f.executeRequest(&pb.DeleteBucketRequest{})
		if isCreatedAgain {
			f.executeRequest(&pb.CreateBucketRequest{})
		}
		f.recoverCell(0, earlier)
		f.maintainPartitions()

		lock := f.executeRequest(&pb.GetObjectLockConfigurationRequest{})
		require.True(t, lock.GetGetObjectLockConfiguration().Enabled)
		f.requireRejection(pb.Error_OBJECT_LOCKED, &pb.DeleteObjectRequest{Key: "z", VersionId: id})
	}
}

func TestRecoveredVersionsGiveVersioningToAllPartitions(t *testing.T) {
	for versionCount := 1; versionCount <= 2; versionCount++ {
		f := newSplitFixture(t)
		f.identifierStep = 1000
		f.enableVersioning()
		f.splitAt("m")
		for range versionCount {
			f.putKeys("z")
		}
		earlier := f.copyCell(1)
		f.deleteAllVersions()
		f.executeRequest(&pb.DeleteBucketRequest{})
		f.executeRequest(&pb.CreateBucketRequest{})
		f.recoverCell(1, earlier)
		f.maintainPartitions()
		require.Equal(t, pb.Bucket_SUSPENDED, f.readRecord("").versioning)
		require.Equal(t, f.readRecord("").sharedFields, f.readRecord("m").sharedFields)
		f.mergeAll()
		f.maintainPartitions()
		f.deleteAllVersions()
		f.executeRequest(&pb.DeleteBucketRequest{})
	}
}

func TestMergeKeepsTheVersioningThatOnePartitionHasStoredAlone(t *testing.T) {
	f := newSplitFixture(t)
	f.splitAt("g", "m")
	cell, scope := f.findPartition("m")
	upper, err := cell.evaluator.loadPartition(cell.store, scope.getPartition())
	require.NoError(t, err)
	require.NoError(t, upper.writeConfiguration(&pb.BucketConfiguration{Versioning: pb.Bucket_SUSPENDED}))
	require.NoError(t, f.tryMerge("m"))
	require.True(t, f.readStatus("m").NeedsExchange)
	f.maintainPartitions()
	require.Equal(t, pb.Bucket_SUSPENDED, f.readRecord("").versioning)
}

func TestRecoveryToBeforeTheFirstSplitGivesTheOtherPartitionItsState(t *testing.T) {
	f := newSplitFixture(t)
	f.identifierStep = 1000
	f.putKeys("a", "z")
	earlier := f.copyCell(0)
	f.splitAt("m")
	f.moveSpan(f.spans[1], f.cells[0])
	f.recoverCell(0, earlier)
	f.maintainPartitions()
	require.NotNil(t, f.getObject("z", ""))
	require.Equal(t, f.readRecord("").sharedFields, f.readRecord("m").sharedFields)
}

func TestRowsWithoutAnyStateKeepTheirLocksInTheNextBucket(t *testing.T) {
	f := newSplitFixture(t)
	f.identifierStep = 1000
	f.enableVersioning()
	f.setDefaultRetention(nil)
	id := f.executeRequest(&pb.PutObjectRequest{Key: "z", LegalHold: true}).GetPutObject().VersionId
	earlier := f.copyCell(0)
	f.splitAt("m")
	f.moveSpan(f.spans[0], f.cells[1])
	f.moveSpan(f.spans[1], f.cells[0])
	f.recoverCell(0, earlier)
	f.recoverCell(1, newEmptyFixture(t))
	f.maintainPartitions()
	f.executeRequest(&pb.CreateBucketRequest{})
	f.requireRejection(pb.Error_OBJECT_LOCKED, &pb.DeleteObjectRequest{Key: "z", VersionId: id})
}

func TestStoredStateWithoutARevisionOutlastsTheLossOfEitherPartition(t *testing.T) {
	for lostIndex, key := range []string{"a", "z"} {
		f := newSplitFixture(t)
		f.splitAt("m")
		for _, start := range f.listStartKeys() {
			cell, scope := f.findPartition(start)
			stored, err := cell.evaluator.loadPartition(cell.store, scope.getPartition())
			require.NoError(t, err)
			stored.stateRevision, stored.modified = 0, true // A repair of protocol version 5 has left that.
			require.True(t, f.readStatus(start).NeedsExchange)
		}
		f.recoverCell(lostIndex, newEmptyFixture(t))
		f.maintainPartitions()
		f.putKeys(key)
	}
}
