package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
)

func (f *splitFixture) requireResolution(expected pb.ResolveLocationResponse_State, key string, historyID uint64) {
	state, err := f.resolveExpiredWrite(key, historyID)
	require.NoError(f.t, err)
	require.Equal(f.t, expected, state)
}

func TestLostPartitionResolvesTheWritesOfLaterHistoriesAndOtherKeys(t *testing.T) {
	f := newSplitFixture(t)
	f.scope.Time += time.Hour
	f.splitAt("m")
	f.recoverCell(1, newEmptyFixture(t))
	f.maintainPartitions()
	laterHistoryID := f.spans[1].historyID
	f.recoverCell(1, f.copyCell(1))
	f.maintainPartitions()
	for range 2 {
		f.requireResolution(pb.ResolveLocationResponse_UNREFERENCED, "z", laterHistoryID)
		f.requireResolution(pb.ResolveLocationResponse_UNREFERENCED, "a", 0)
		_, err := f.resolveExpiredWrite("z", 0)
		require.ErrorIs(t, err, pb.Error_NO_SUCH_BUCKET)
		f.mergeAll()
	}
}

// The collector resolves every label of a recovered partition, so a lost record is like a lost write.
func TestLocationWhoseGarbageRecordARecoveryHasLostIsUnreferenced(t *testing.T) {
	for _, upperKeys := range [][]string{{"y"}, nil} {
		f := newSplitFixture(t)
		f.scope.Time += time.Hour
		f.putKeys(upperKeys...)
		f.releaseLocation("z", "A")
		earlier := f.copyCell(0)
		f.splitAt("m")
		f.recoverCell(1, earlier)
		f.maintainPartitions()
		require.Empty(t, f.listGarbageLocations())
		f.requireResolution(pb.ResolveLocationResponse_UNREFERENCED, "z", 0)
		require.False(t, f.readRecord("m").hasLostAllRows, "a release row shows that the partition has survived")
	}
}

func TestBucketThatIsDeletedAfterARecoveryStaysKnown(t *testing.T) {
	f := newSplitFixture(t)
	f.scope.Time += time.Hour
	earlier := f.copyCell(0)
	replaceBucket := func() string {
		f.executeRequest(&pb.DeleteBucketRequest{})
		_, err := f.tryRequest(&pb.GetBucketRequest{})
		require.Equal(t, f.spans[0].historyID, pb.AsError(err).DeletedHistoryId)
		f.scope.MinIdentifier += 100
		return f.executeRequest(&pb.CreateBucketRequest{}).GetCreateBucket().BucketId
	}
	isKnown := func(bucketID string) bool {
		request := &pb.ResolveLocationRequest{BucketId: bucketID, Key: "k", Location: []byte("A"), WriteDeadline: 1}
		return f.executeRequest(request).GetResolveLocation().IsBucketKnown
	}
	survivingID, lostID := f.bucketID, replaceBucket()
	f.recoverCell(0, earlier)
	for range 2 {
		require.True(t, isKnown(replaceBucket()))
	}
	require.True(t, isKnown(survivingID))
	require.False(t, isKnown(lostID))
	f.splitAt("m")
	f.spans[1].historyID = 7
	f.maintainPartitions()
	f.mergeAll()
	require.True(t, isKnown(survivingID))
	f.recoverCell(0, f.copyCell(0))
	require.False(t, isKnown(survivingID), "the recovery can have lost its restore")
}

func TestOmittedHistoryIDShortensNoDeadline(t *testing.T) {
	f := newSplitFixture(t)
	f.recoverCell(0, f.copyCell(0))
	f.scope.Time += time.Hour
	f.scope.ForeignHistoryTime = f.scope.Time - time.Second
	for historyID, expected := range map[uint64]pb.ResolveLocationResponse_State{
		0: pb.ResolveLocationResponse_PENDING, pb.FirstHistoryID: pb.ResolveLocationResponse_UNREFERENCED,
	} {
		response := f.executeRequest(&pb.ResolveLocationRequest{
			BucketId: f.bucketID, Key: "k", Location: []byte("A"), HistoryId: historyID,
			WriteDeadline: int64(f.scope.Time + time.Minute),
		})
		require.Equal(t, expected, response.GetResolveLocation().State)
	}
}
