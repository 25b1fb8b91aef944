package index

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// earlierBucket has a copy of the cell of each partition.
type earlierBucket []ownedSpan

func (f *splitFixture) copyBucket() (copied earlierBucket) {
	for _, owned := range f.spans {
		copied = append(copied, ownedSpan{Span: owned.ClipToBucket(testBucketKey), cell: owned.cell.copyState()})
	}
	return copied
}

// readEarlierState returns the restore of the partition with key.
func (f *splitFixture) readEarlierState(earlier earlierBucket, order RestoreOrder, key string) *BucketRestore {
	partition := f.findSpan(toPosition(key)).ClipToBucket(testBucketKey)
	order.Key, order.StartKey, order.EndKey = testBucketKey, partition.StartKey, partition.EndKey
	restore := &BucketRestore{RestoreOrder: order}
	for _, owned := range earlier {
		if owned.Overlaps(partition) {
			_, err := restore.AddEarlierPartition(owned.cell.store, owned.Span)
			require.NoError(f.t, err)
		}
	}
	return restore
}

func (f *splitFixture) checkRestore(earlier earlierBucket) error {
	for _, owned := range f.spans {
		if _, err := owned.cell.listChanges(f.readEarlierState(earlier, RestoreOrder{}, owned.StartKey)); err != nil {
			return err
		}
	}
	return nil
}

func TestMergeKeepsTheTimesRestorableThatNoDeliveryFollows(t *testing.T) {
	for _, busyKey := range []string{"a", "z"} {
		f := newSplitFixture(t)
		f.identifierStep = 1000
		f.splitAt("g", "m")
		beforeRelease := f.copyBucket()
		f.releaseLocation(busyKey, "A")
		f.acknowledgeGarbage(f.fetchGarbage(0)...)
		f.releaseLocation(busyKey, "B")
		beforeMerge := f.copyBucket()
		f.mergeAll()
		f.acknowledgeGarbage(f.fetchGarbage(0)...)
		require.NoError(t, f.checkRestore(beforeMerge))
		require.ErrorContains(t, f.checkRestore(beforeRelease), "later garbage was delivered")
		f.splitAt("k")
		require.NoError(t, f.checkRestore(beforeMerge))

		f.releaseLocation("h", "C")
		f.acknowledgeGarbage(f.fetchGarbage(0)...)
		require.ErrorContains(t, f.checkRestore(beforeMerge), "later garbage was delivered")
		require.Empty(t, f.readRecord("h").lastMerge.encodedRanges)
	}
}

func TestDeliveryAfterAMergeExcludesTheTimesBeforeItsRecord(t *testing.T) {
	for _, key := range []string{"a", "z"} {
		f := newSplitFixture(t)
		f.identifierStep = 1000
		f.splitAt("m")
		f.putObject(key, "A")
		earlier := f.copyBucket()
		f.deleteObject(key, "")
		f.mergeAll()
		require.NoError(t, f.checkRestore(earlier))
		require.Len(t, f.fetchGarbage(0), 1)
		require.ErrorContains(t, f.checkRestore(earlier), "later garbage was delivered")
	}
}

func TestMergesOfManyPartitionsKeepTheDeliveriesOfEach(t *testing.T) {
	const boundaryCount = 5 * maxInlineEntryCount
	f := newSplitFixture(t)
	f.identifierStep = 1000
	for i := range boundaryCount {
		f.splitAt(fmt.Sprintf("%02d", i))
	}
	var beforeLastRelease earlierBucket
	for i := range boundaryCount {
		beforeLastRelease = f.copyBucket()
		f.releaseLocation(fmt.Sprintf("%02d", i), "A")
	}
	f.acknowledgeGarbage(f.fetchGarbage(0)...)
	afterDeliveries := f.copyBucket()
	f.releaseLocation("00", "B")
	f.mergeAll()
	require.Len(t, f.readRecord("").lastMerge.encodedRanges, 1)
	f.splitAt("20x")
	f.mergeAll()
	require.ErrorContains(t, f.checkRestore(beforeLastRelease), "later garbage was delivered")
	require.NoError(t, f.checkRestore(afterDeliveries))

	f.acknowledgeGarbage(f.fetchGarbage(0)...)
	require.ErrorContains(t, f.checkRestore(afterDeliveries), "later garbage was delivered")
	f.releaseLocation("00", "C")
	require.Len(t, f.fetchGarbage(0), 1)
	f.requireNoOverflowRow(mergedRangesRow)
}

func TestMergeDropsOnlyTheDisownedGarbageOfEachSide(t *testing.T) {
	f := newSplitFixture(t)
	f.splitAt("m")
	f.releaseLocation("a", "disowned-a")
	f.scope.MinIdentifier = 1 << 30
	f.releaseLocation("z", "disowned-z")
	f.scope.MinIdentifier = 0
	f.executeRequest(newDemotion())
	f.executeRequest(newPromotion())
	f.releaseLocation("a", "A")
	f.releaseLocation("z", "Z")
	f.mergeAll()
	require.ElementsMatch(t, []string{"A", "Z"}, f.listGarbageLocations())

	f.acknowledgeGarbage(f.fetchGarbage(0)...)
	f.splitAt("m")
	f.releaseLocation("a", "B")
	f.mergeAll()
	f.executeRequest(newDemotion())
	f.executeRequest(newPromotion())
	require.Empty(t, f.listGarbageLocations())
}

func TestMergeWithAYoungerSpanDelaysGarbageByOneGracePeriod(t *testing.T) {
	f := newSplitFixture(t)
	f.identifierStep, f.scope.GarbageGracePeriod = 1000, time.Hour
	f.splitAt("m")
	f.scope.Time += 1000 * time.Hour
	f.releaseLocation("a", "A")
	f.scope.SkippedTime = 1000 * time.Hour
	f.mergeAll()
	f.releaseLocation("a", "B")
	f.scope.Time += time.Hour - time.Second
	require.Empty(t, f.listGarbageLocations())
	f.scope.Time += time.Second
	require.Equal(t, []string{"A", "B"}, f.listGarbageLocations())
}

func TestMergeKeepsTheLastRecoveryOfEachSide(t *testing.T) {
	f := newSplitFixture(t)
	f.splitAt("m")
	f.moveSpan(f.spans[1], f.cells[0])
	cell, scope := f.findPartition("")
	scope.Span, scope.ResumeTime = routing.FullSpan, time.Hour
	require.NoError(t, cell.evaluator.MergePartitions(cell.store, scope, "m", [2]MergedSide{{ResumeTime: time.Hour}}))
	readResumeTime := func(startKey string, current time.Duration) time.Duration {
		found, err := ReadResumeTime(cell.copyState().store, toPosition(""), routing.Span{StartKey: startKey}, current)
		require.NoError(t, err)
		return found
	}
	require.Equal(t, time.Hour, readResumeTime("", time.Hour))
	require.Zero(t, readResumeTime("m", time.Hour))
	require.Equal(t, 2*time.Hour, readResumeTime("m", 2*time.Hour), "after a further recovery")
}

func TestMergeBeforeTheUpgradeStoresNoMergeRecord(t *testing.T) {
	f := newSplitFixture(t)
	f.scope.ProtocolVersion = peerpb.ProtocolV5
	f.splitAt("m")
	f.mergeAll()
	merged := f.readRecord("")
	require.False(t, merged.hasProtocolV6Fields())
}

func TestMergeKeepsADemotionThatOneSideHasLost(t *testing.T) {
	f := newSplitFixture(t)
	f.identifierStep = 1000
	f.splitAt("m")
	earlier, survivor := f.copyBucket(), f.copyCell(0)
	f.executeRequest(newDemotion())
	f.executeRequest(newPromotion())
	f.recoverCell(0, survivor)
	f.maintainPartitions()
	f.mergeAll()
	require.ErrorContains(t, f.checkRestore(earlier), "has been a standby")
}

func TestPromotedBucketIsRestoredAfterTheLossOfItsRecord(t *testing.T) {
	earlier, f := newFixture(t), newEmptyFixture(t)
	beforeDemotion := earlier.copyState()
	earlier.executeRequest(newDemotion())
	earlier.executeRequest(newPromotion())
	earlier.putKeys("a")
	require.Len(t, f.restoreFrom(earlier.copyState()), 1)
	_, err := f.listChanges(f.newRestore(beforeDemotion))
	require.ErrorIs(t, err, pb.Error_PRECONDITION_FAILED)
}
