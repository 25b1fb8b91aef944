package index

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
)

// newImportFixture has the partitions "", "h" and "p". The first and the last share a cell.
func newImportFixture(t *testing.T) *splitFixture {
	f := newSplitFixture(t)
	f.splitAt("h", "p")
	return f
}

func (f *splitFixture) tryBeginImport() error {
	request := &pb.BeginImportRequest{
		Account: testAccount, Bucket: testBucket, ImportId: "input", Versioning: pb.Bucket_ENABLED,
	}
	cell, scope := f.findPartition("")
	err := cell.evaluator.BeginImport(cell.store, scope, request)
	if errors.Is(err, ErrNeedsClosing) {
		require.NoError(f.t, cell.evaluator.CloseBucket(cell.store, scope))
		f.publishState()
		err = cell.evaluator.BeginImport(cell.store, scope, request)
	}
	f.publishState()
	return err
}

func (f *splitFixture) importInto(start string, segment *pb.ImportSegment) error {
	cell, scope := f.findPartition(start)
	segment.PartitionKey = &start
	return cell.importInScope(scope, segment)
}

func (f *splitFixture) finishImportInFirstPartition(versionCount int64) error {
	var staged []*peerpb.BucketStateResult
	for _, key := range f.listStartKeys() {
		staged = append(staged, f.exchangeState(key, nil))
	}
	request := &pb.FinishImportRequest{ImportId: "input", RequestId: "request", VersionCount: versionCount}
	cell, scope := f.findPartition("")
	return cell.evaluator.FinishImport(cell.store, scope, request, staged)
}

func (f *splitFixture) cancelSplitImport() {
	f.cancelImportInFirstPartition()
	f.publishState()
}

func (f *splitFixture) cancelImportInFirstPartition() {
	cell, scope := f.findPartition("")
	isCanceled, err := cell.evaluator.CancelImport(cell.store, scope,
		&pb.CancelImportRequest{Account: testAccount, Bucket: testBucket})
	require.NoError(f.t, err)
	require.True(f.t, isCanceled)
}

// stageImport stores two versions of "a" and of "z" in two batches each, and none in the middle partition.
func (f *splitFixture) stageImport() {
	require.NoError(f.t, f.tryBeginImport())
	for start, key := range map[string]string{"": "a", "p": "z"} {
		require.NoError(f.t, f.importInto(start, newSegment(0, newMultipartVersion(key, "v2"))))
		require.NoError(f.t, f.importInto(start, newLastSegment(1, newMultipartVersion(key, "v1"))))
	}
	require.NoError(f.t, f.importInto("h", newLastSegment(0)))
}

func (f *splitFixture) requireImported() {
	f.requireExactRecords()
	usage := f.getUsage()
	require.Equal(f.t, [2]int64{2, 2}, [2]int64{usage.ObjectCount, usage.NoncurrentVersionCount})
	for _, key := range []string{"a", "z"} {
		require.EqualValues(f.t, 2, f.getObject(key, "v1").PartCount)
		f.deleteObject(key, f.putObject(key, "new"))
		require.Equal(f.t, "v2", f.getObject(key, "").VersionId)
	}
}

func (f *splitFixture) requireHidden() {
	for _, key := range []string{"a", "i", "z"} {
		f.requireRejection(pb.Error_NO_SUCH_BUCKET, &pb.GetObjectRequest{Key: key})
	}
	f.requireRejection(pb.Error_BUCKET_ALREADY_OWNED_BY_YOU, &pb.CreateBucketRequest{})
}

func TestSplitBucketAppearsOnlyOnceEveryPartitionIsImported(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		f := newImportFixture(t)
		if isDeleted {
			f.executeRequest(&pb.DeleteBucketRequest{})
		}
		require.NoError(t, f.tryBeginImport())
		require.ErrorContains(t, f.finishImportInFirstPartition(0), "lacks its last batch")
		require.ErrorIs(t, f.tryMerge("h"), pb.Error_UNAVAILABLE)
		f.cancelSplitImport()
		f.stageImport()
		f.requireHidden()
		require.NoError(t, f.importInto("p", newLastSegment(2, newMultipartVersion("zz", "late"))))
		for _, owned := range f.spans {
			f.moveSpan(owned, f.cells[1])
		}
		require.ErrorIs(t, f.finishImportInFirstPartition(5), pb.Error_INVALID_ARGUMENT)
		require.NoError(t, f.finishImportInFirstPartition(4))
		f.publishState()
		f.requireImported()
		bucketID := f.executeRequest(&pb.GetBucketRequest{}).GetGetBucket().Bucket.BucketId
		require.Equal(t, isDeleted, f.bucketID != bucketID)

		f.deleteAllVersions()
		require.NoError(t, f.importInto("p", newSegment(0, newMultipartVersion("z", "v2"))), "a delayed batch")
		f.executeRequest(&pb.DeleteBucketRequest{})
		f.acknowledgeGarbage(f.fetchGarbage(0)...)
		f.mergeAll()
		require.Equal(t, 2, f.spans[0].cell.moveToNewStore(), "the bucket record and the receipt")
	}
}

func TestPartitionAcceptsOnlyItsKeysOfTheBegunImport(t *testing.T) {
	f := newImportFixture(t)
	version := &pb.ObjectVersion{Key: "i", Location: []byte("A")}
	require.ErrorIs(t, f.importInto("h", newSegment(0, version)), pb.Error_PRECONDITION_FAILED)
	require.NoError(t, f.tryBeginImport())
	cell, scope := f.findPartition("")
	require.ErrorIs(t, cell.importInScope(scope, newLastSegment(0)), pb.Error_NOT_IMPLEMENTED)
	require.ErrorIs(t, f.importInto("i", newSegment(0, version)), pb.Error_PRECONDITION_FAILED)
	require.ErrorIs(t, f.importInto("", newSegment(0, version)), pb.Error_INVALID_ARGUMENT)
	require.ErrorIs(t, f.importInto("p", newSegment(0, version)), pb.Error_INVALID_ARGUMENT)

	require.NoError(t, f.importInto("", newSegment(0, &pb.ObjectVersion{Key: "a", Location: []byte("A")})))
	f.moveSpan(f.spans[2], f.cells[1])
	err := f.importInto("", newLastSegment(1, &pb.ObjectVersion{Key: "b", Location: []byte("A")}))
	require.ErrorContains(t, err, "a location has another key")
}

func TestImportOfALockedVersionIntoAPartitionNeedsObjectLock(t *testing.T) {
	f := newImportFixture(t)
	require.NoError(t, f.tryBeginImport())
	locked := &pb.ObjectVersion{Key: "z", VersionId: "v", ExtendedAttributes: &pb.ExtendedAttributes{LegalHold: true}}
	require.NoError(t, errors.Join(
		f.importInto("", newLastSegment(0)), f.importInto("h", newLastSegment(0)),
		f.importInto("p", newLastSegment(0, locked))))
	require.ErrorContains(t, f.finishImportInFirstPartition(1), "legal hold")
}

func TestCanceledImportOfASplitBucketLeavesOnlyItsGarbage(t *testing.T) {
	f := newImportFixture(t)
	f.suspendVersioning()
	uploadID := f.createUpload("z")
	part := newPart(uploadID, 1, "part")
	part.Key = "z"
	f.executeRequest(part)
	f.executeRequest(&pb.AbortMultipartUploadRequest{Key: "z", UploadId: uploadID})
	f.stageImport()
	require.Empty(t, f.listGarbageLocations())
	f.cancelSplitImport()
	require.Equal(t, pb.Bucket_SUSPENDED,
		f.executeRequest(&pb.GetBucketRequest{Key: "z"}).GetGetBucket().Bucket.Versioning)
	require.ErrorIs(t, f.tryMerge("p"), pb.Error_UNAVAILABLE)
	f.spans[2].cell.finishMigration()
	f.mergeAll()
	require.Equal(t, []string{"part"}, f.listGarbageLocations())
	f.acknowledgeGarbage(f.fetchGarbage(0)...)
	require.Equal(t, 2, f.spans[0].cell.moveToNewStore(), "the bucket record and the configuration")
}

func TestImportAbortsNoUploadOfAPartition(t *testing.T) {
	f := newImportFixture(t)
	f.createUpload("z")
	require.NoError(t, f.tryBeginImport())
	require.Nil(t, f.exchangeState("", nil).State.LastImport)
	require.EqualValues(t, 1, f.getUsage().UploadCount)
}

func TestFirstPartitionThatForgetsAnImportDoesNotCancelItElsewhere(t *testing.T) {
	f := newImportFixture(t)
	f.moveSpan(f.spans[2], f.cells[1])
	earlier := f.copyCell(0)
	f.stageImport()
	require.NoError(t, f.finishImportInFirstPartition(4))
	f.exchangeState("h", f.exchangeState("", nil).State)
	f.recoverCell(0, earlier)
	f.maintainPartitions()
	require.Equal(t, "v2", f.getObject("z", "").VersionId)
}

func TestRepairKeepsAnIncompleteImportHidden(t *testing.T) {
	f := newSplitFixture(t)
	require.NoError(t, f.cells[0].importSegment(
		newSegment(0, newMultipartVersion("a", "v"), newMultipartVersion("z", "v"))))
	f.cutSpan("m")
	f.repairPartitions()
	cell, scope := f.findPartition("")
	bucket, err := cell.evaluator.loadPartition(cell.store, scope.getPartition())
	require.NoError(t, err)
	record, err := bucket.readImport()
	require.NoError(t, err)
	require.Equal(t, [2]int64{0, 1}, [2]int64{bucket.usage.countVersions(), record.usage.countVersions()})
}

func TestPartitionHidesACanceledImportUntilItHasDeletedIt(t *testing.T) {
	f := newImportFixture(t)
	f.stageImport()
	f.cancelImportInFirstPartition()
	f.requireRejection(pb.Error_NO_SUCH_KEY, &pb.GetObjectRequest{Key: "a"})
	f.requireRejection(pb.Error_NO_SUCH_BUCKET, &pb.GetObjectRequest{Key: "z"})
}
