package index

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// copyCell returns the store of a cell, as a replica that falls behind has it.
func (f *splitFixture) copyCell(cellIndex int) *fixture { return f.cells[cellIndex].copyState() }

// recoverCell replaces the store of a cell by an earlier one, without the spans that the other cell owns.
func (f *splitFixture) recoverCell(cellIndex int, earlier *fixture) {
	recovered := f.cells[cellIndex]
	recovered.store, recovered.evaluator = earlier.store, Evaluator{}
	for i, owned := range f.spans {
		if owned.cell == recovered {
			owned.historyID++
			continue
		}
		if i+1 < len(f.spans) && f.spans[i+1].cell == recovered {
			require.NoError(f.t, InheritRestoreProgress(recovered.store, f.spans[i+1].Start()))
		}
		for _, bounds := range SpanRanges(owned.Span) {
			recovered.store.DeleteRange(bounds)
		}
	}
}

func (f *splitFixture) readStatus(key string) PartitionStatus {
	cell, scope := f.findPartition(key)
	cell.evaluator.Flush(cell.store)
	status, err := ReadPartitionStatus(cell.store, scope)
	require.NoError(f.t, err)
	return status
}

func (f *splitFixture) repairPartitions() {
	for _, key := range f.listStartKeys() {
		if cell, scope := f.findPartition(key); f.readStatus(key).NeedsRepair {
			repair, err := PlanRepair(cell.store, scope.getPartition(), neverPause)
			require.NoError(f.t, err)
			require.NoError(f.t, cell.evaluator.ApplyRepair(cell.store, scope, repair))
		}
	}
}

// maintainPartitions does what the leaders do until no partition has a status.
func (f *splitFixture) maintainPartitions() {
	f.repairPartitions()
	f.finishTransfers()
	for range 2 {
		f.publishState()
	}
	for _, key := range f.listStartKeys() {
		require.Zero(f.t, f.readStatus(key), "partition %q", key)
	}
	f.requireExactRecords()
}

func (f *splitFixture) requireUnavailable(request pb.RequestBody) {
	_, err := f.tryRequest(request)
	require.ErrorIs(f.t, err, pb.Error_UNAVAILABLE)
}

func TestRecoveryThatForgetsASplitDeliversNoGarbageOfTheOtherPartition(t *testing.T) {
	for _, isPrepared := range []bool{false, true} {
		f := newSplitFixture(t)
		f.putKeys("a", "y")
		f.releaseLocation("b", "B")
		f.releaseLocation("z", "Z")
		if isPrepared {
			f.releaseLocation("h", "H")
			split, err := f.beginSplit("g")
			require.NoError(t, err)
			for !f.advanceTransfer(split) {
			}
		}
		earlier := f.copyCell(0)
		f.finishTransfers()
		f.splitAt("m")
		f.putObject("z", "Z")
		f.recoverCell(0, earlier)
		f.requireUnavailable(&pb.GetBucketUsageRequest{})
		f.requireUnavailable(newPut("a", "A"))
		require.Empty(t, f.listGarbageLocations())
		require.NoError(t, VerifyBuckets(f.cells[0].store, f.spans[0].Span, func(int64) {}))

		f.repairPartitions()
		require.Empty(t, f.listGarbageLocations())
		f.requireUnavailable(newPut("a", "A"))
		f.maintainPartitions()
		f.mergeAll()
		require.Equal(t, isPrepared, slices.Contains(f.listGarbageLocations(), "H"))
		f.acknowledgeGarbage(f.fetchGarbage(0)...)
		requireEqualMessages(t, &pb.GetBucketUsageResponse{ObjectCount: 3, ObjectBytes: 1}, f.getUsage())
		require.Equal(t, 4, f.cells[0].moveToNewStore(), "the bucket record and three versions")
	}
}

// advanceTransfer reports whether its step was the last.
func (f *splitFixture) advanceTransfer(split *Split) bool {
	step := f.planTransfer(split.upper.StartKey, split)
	f.applyTransfer(step)
	return step.IsLast
}

func TestPartitionWhoseRecordLeftWithAnotherKeepsItsVersions(t *testing.T) {
	f := newSplitFixture(t)
	f.enableVersioning()
	firstID := f.putObject("z", "A")
	latestID := f.deleteObject("z", "").VersionId
	earlier := f.copyCell(0)
	f.splitAt("m")
	f.moveSpan(f.spans[0], f.cells[1])
	f.moveSpan(f.spans[1], f.cells[0])
	f.recoverCell(0, earlier)
	for range 2 {
		f.requireUnavailable(&pb.GetObjectRequest{Key: "z"})
		f.requireUnavailable(&pb.ListObjectVersionsRequest{})
		f.repairPartitions()
	}
	f.maintainPartitions()
	require.Greater(t, f.putObject("z", "B"), latestID)
	require.Equal(t, "A", string(f.getObject("z", firstID).Location))

	f.scope.Time += time.Hour
	state, err := f.resolveExpiredWrite("y", 0)
	require.NoError(t, err)
	require.Equal(t, pb.ResolveLocationResponse_UNREFERENCED, state)
}

func TestRepairDeletesTheRecordsOfPartitionsInsideIt(t *testing.T) {
	f := newSplitFixture(t)
	f.enableVersioning()
	f.splitAt("m")
	f.putKeys("a", "z")
	f.moveSpan(f.spans[1], f.cells[0])
	f.spans = []*ownedSpan{{Span: routing.FullSpan, cell: f.cells[0]}}
	f.maintainPartitions()
	require.EqualValues(t, 2, f.getUsage().ObjectCount)
	isFound, err := hasRows(f.cells[0].store, kv.PrefixRange([]byte{partitionKeyspace}))
	require.NoError(t, err)
	require.False(t, isFound)
}

func TestRecoveredPartitionGetsTheAcknowledgedConfiguration(t *testing.T) {
	for cellIndex, key := range []string{"a", "z"} {
		f := newSplitFixture(t)
		f.splitAt("m")
		earlier := f.copyCell(cellIndex)
		f.enableVersioning()
		f.recoverCell(cellIndex, earlier)
		f.requireUnavailable(newPut(key, "A"))
		f.maintainPartitions()
		require.NotEqual(t, nullVersionID, f.putObject(key, "A"))
	}
}

func TestRecoveredPartitionIsNotConfirmedByAnUnconfirmedOne(t *testing.T) {
	f := newSplitFixture(t)
	f.splitAt("m")
	for cellIndex := range f.cells {
		f.recoverCell(cellIndex, f.copyCell(cellIndex))
	}
	f.exchangeState("z", f.exchangeState("", nil).State)
	f.requireUnavailable(newPut("z", "A"))
}

func TestRecoveredVersionsAreNeverDeletedWithTheirBucket(t *testing.T) {
	for _, isCreatedAgain := range []bool{false, true} {
		f := newSplitFixture(t)
		f.identifierStep = 1000
		f.enableVersioning()
		f.splitAt("m")
		olderID := f.putObject("z", "A")
		f.putObject("z", "B")
		earlier := f.copyCell(1)
		f.deleteAllVersions()
		f.executeRequest(&pb.DeleteBucketRequest{})
		if isCreatedAgain {
			f.executeRequest(&pb.CreateBucketRequest{})
		}
		f.recoverCell(1, earlier)
		f.maintainPartitions()
		f.putObject("a", "C")
		f.deleteObject("z", olderID)
		require.Equal(t, "B", string(f.getObject("z", "").Location))
	}
}

func TestRecoveredPartitionOfADeletedBucketChangesNoLaterOne(t *testing.T) {
	for _, isClosed := range []bool{false, true} {
		f := newSplitFixture(t)
		f.identifierStep = 1000
		f.enableVersioning()
		f.setDefaultRetention(nil)
		f.executeRequest(&pb.PutBucketConfigurationRequest{Name: "lifecycle", Value: []byte("expire all")})
		f.splitAt("m")
		id := f.executeRequest(&pb.PutObjectRequest{Key: "a", LegalHold: true}).GetPutObject().VersionId
		earlier := f.copyCell(0)
		f.executeRequest(&pb.PutObjectLegalHoldRequest{Key: "a"})
		f.deleteAllVersions()
		f.executeRequest(&pb.DeleteBucketRequest{})
		bucketID := f.executeRequest(&pb.CreateBucketRequest{}).GetCreateBucket().BucketId
		f.executeRequest(&pb.CreateMultipartUploadRequest{Key: "z"})
		if cell, scope := f.findPartition(""); isClosed {
			require.NoError(t, cell.evaluator.CloseBucket(cell.store, scope))
			f.publishState()
		}
		f.recoverCell(0, earlier)
		f.maintainPartitions()

		require.EqualValues(t, 1, f.getUsage().UploadCount)
		require.Equal(t, bucketID, f.executeRequest(&pb.GetBucketRequest{}).GetGetBucket().Bucket.BucketId)
		document := f.executeRequest(&pb.GetBucketConfigurationRequest{Name: "lifecycle"})
		require.Empty(t, document.GetGetBucketConfiguration().Value)
		f.requireRejection(pb.Error_OBJECT_LOCKED, &pb.DeleteObjectRequest{Key: "a", VersionId: id})
	}
}

func TestSettingsAreReadOnlyOnceEveryPartitionHasThem(t *testing.T) {
	f := newSplitFixture(t)
	f.splitAt("m")
	requireWithheldUntilPublication := func() {
		reads := []pb.RequestBody{
			&pb.GetBucketRequest{}, &pb.GetObjectLockConfigurationRequest{},
			&pb.GetBucketConfigurationRequest{Name: "policy"},
		}
		for _, read := range reads {
			f.requireUnavailable(read)
		}
		f.executeRequest(&pb.GetBucketRequest{Key: "a"})
		f.publishState()
		for _, read := range reads {
			f.executeRequest(read)
		}
	}
	_, err := f.callPartition(addressRequest(&pb.PutBucketVersioningRequest{Enabled: true}))
	require.NoError(t, err)
	requireWithheldUntilPublication()
	f.recoverCell(0, f.copyCell(0))
	requireWithheldUntilPublication()
}

func TestClosedPartitionsRefuseWritesAndBoundaryChanges(t *testing.T) {
	f := newSplitFixture(t)
	f.splitAt("m")
	cell, scope := f.findPartition("")
	require.NoError(t, cell.evaluator.CloseBucket(cell.store, scope))
	_, err := f.callPartition(addressRequest(&pb.DeleteBucketRequest{}))
	require.ErrorIs(t, err, ErrNeedsClosing, "the closed state is not published")
	require.Empty(t, f.publishState())
	for _, key := range []string{"a", "z"} {
		f.requireUnavailable(newPut(key, "A"))
		_, err := f.beginSplit(key)
		require.ErrorIs(t, err, pb.Error_UNAVAILABLE)
	}
	require.ErrorIs(t, f.tryMerge("m"), pb.Error_UNAVAILABLE)
	require.Zero(t, f.getUsage().GarbageRecordCount, "a later attempt can still store the location")
}

func TestPartitionWithAVersionRefusesToClose(t *testing.T) {
	f := newSplitFixture(t)
	f.splitAt("m")
	f.putKeys("z")
	f.requireRejection(pb.Error_BUCKET_NOT_EMPTY, &pb.DeleteBucketRequest{})
	f.putKeys("a", "y")
}

func (f *splitFixture) resolveExpiredWrite(key string, historyID uint64) (pb.ResolveLocationResponse_State, error) {
	response, err := f.tryRequest(&pb.ResolveLocationRequest{
		BucketId: f.bucketID, Key: key, Location: []byte("A"), WriteDeadline: 1, HistoryId: historyID,
	})
	return response.GetResolveLocation().GetState(), err
}

func TestLostPartitionNeverCallsItsLocationsUnreferenced(t *testing.T) {
	for cellIndex, key := range []string{"a", "z"} {
		f := newSplitFixture(t)
		f.scope.Time += time.Hour
		f.splitAt("m")
		f.putObject(key, "A")
		f.recoverCell(cellIndex, newEmptyFixture(t))
		f.maintainPartitions()
		requireKeptLocation := func() {
			state, err := f.resolveExpiredWrite(key, 0)
			require.ErrorIs(t, err, pb.Error_NO_SUCH_BUCKET, "key %q has state %v", key, state)
			state, err = f.resolveExpiredWrite(key, 1)
			require.NoError(t, err)
			require.Equal(t, pb.ResolveLocationResponse_UNREFERENCED, state, "a write of the current history")
		}
		requireKeptLocation()
		f.mergeAll()
		f.spans[0].historyID = 1 // A merge of two histories starts a new one.
		requireKeptLocation()
		f.splitAt("m")
		requireKeptLocation()

		f.putObject(key, "A")
		state, err := f.resolveExpiredWrite(key, 0)
		require.NoError(t, err)
		require.Equal(t, pb.ResolveLocationResponse_REFERENCED, state)
	}
}
