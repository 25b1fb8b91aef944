package index

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// splitRestore takes the part of the directing node and of the leaders.
type splitRestore struct {
	*splitFixture
	order   RestoreOrder
	earlier earlierBucket
}

func (f *splitFixture) newSplitRestore(earlier earlierBucket) splitRestore {
	f.scope.Time += time.Second
	order := RestoreOrder{
		Key: testBucketKey, EndKey: f.spans[0].EndKey, ID: RestoreID(f.scope.Time), TargetTime: f.scope.WallTime,
	}
	return splitRestore{f, order, earlier}
}

func (r splitRestore) reserve() {
	cell, scope := r.findPartition("")
	require.NoError(r.t, cell.evaluator.ReserveRestore(cell.store, scope, r.order))
	r.publishState()
}

func (r splitRestore) endReservation() {
	cell, scope := r.findPartition("")
	require.NoError(r.t, cell.evaluator.EndReservation(cell.store, scope, r.order))
	r.publishState()
}

func (r splitRestore) tryPartition(key string) error {
	restore := r.readEarlierState(r.earlier, r.order, key)
	restore.NeedsReservation = restore.StartKey == ""
	cell, scope := r.findPartition(key)
	changes, err := cell.listChanges(restore)
	step := RestoreStep{Changes: changes, FollowsAllChanges: restore.StartKey == ""}
	if restore.StartKey != "" {
		step.Result = &pb.BucketRestorePlan{}
	}
	if err == nil {
		err = cell.evaluator.ApplyRestore(cell.store, scope, restore, step)
	}
	r.publishState()
	return err
}

func (r splitRestore) applyPartitions(keys ...string) {
	for _, key := range keys {
		require.NoError(r.t, r.tryPartition(key))
	}
}

func (r splitRestore) finish() {
	cell, scope := r.findPartition("")
	require.NoError(r.t, cell.evaluator.FinishRestore(cell.store, scope, r.order, &pb.BucketRestorePlan{}))
	r.publishState()
}

func (r splitRestore) runAllPhases() {
	r.reserve()
	r.applyPartitions(r.listStartKeys()...)
	r.finish()
}

func (f *splitFixture) findUnfinishedRestore() *UnfinishedRestore {
	found, err := FindUnfinishedRestore(f.spans[0].cell.copyState().store, toPosition(""), time.Time{})
	require.NoError(f.t, err)
	return found
}

// newOverwrittenBucket has "old" in the returned state of "a" and "z", and "new" in the present one.
func newOverwrittenBucket(t *testing.T) (*splitFixture, earlierBucket) {
	f := newSplitFixture(t)
	f.identifierStep = 1000
	f.splitAt("m")
	f.putObject("a", "old-a")
	f.putObject("z", "old-z")
	earlier := f.copyBucket()
	f.putObject("a", "new-a")
	f.putObject("z", "new-z")
	return f, earlier
}

func TestReservationHoldsEveryPartitionUntilARefusalEndsIt(t *testing.T) {
	f, earlier := newOverwrittenBucket(t)
	refused := f.newSplitRestore(earlier)
	refused.reserve()
	require.Empty(t, f.listGarbageLocations())
	require.ErrorIs(t, f.tryMerge("m"), pb.Error_PRECONDITION_FAILED)
	require.True(t, f.findUnfinishedRestore().IsReserved)

	f.newSplitRestore(earlier).endReservation()
	require.Nil(t, f.findUnfinishedRestore())
	require.ErrorContains(t, refused.tryPartition(""), "has interrupted the checks")
	require.Equal(t, []string{"old-a", "old-z"}, f.listGarbageLocations())
}

func TestRefusedRestoreKeepsAnUnfinishedOne(t *testing.T) {
	f, earlier := newOverwrittenBucket(t)
	unfinished := f.newSplitRestore(earlier)
	unfinished.reserve()
	unfinished.applyPartitions("")
	unfinished.endReservation()
	f.scope.WallTime = f.scope.WallTime.Add(time.Second)
	refused := f.newSplitRestore(earlier)
	refused.reserve()
	refused.endReservation()
	require.Empty(t, f.listGarbageLocations())
	require.True(t, unfinished.order.TargetTime.Equal(f.findUnfinishedRestore().TargetTime))
}

func TestPartitionThatLacksStepsOfAFinishedRestoreReopensItEverywhere(t *testing.T) {
	for cellIndex := range 2 {
		for lostPhaseCount := range 5 {
			f, earlier := newOverwrittenBucket(t)
			restore := f.newSplitRestore(earlier)
			phases := []func(){
				restore.reserve, func() { restore.applyPartitions("a") }, func() { restore.applyPartitions("z") },
				restore.finish,
			}
			survivors := []*fixture{f.copyCell(cellIndex)}
			for _, phase := range phases {
				phase()
				survivors = append(survivors, f.copyCell(cellIndex))
			}
			f.recoverCell(cellIndex, survivors[len(phases)-lostPhaseCount])
			var staged []*peerpb.StagedPartition
			for _, cell := range f.cells {
				described, err := DescribeStagedPartitions(cell.copyState().store,
					func(routing.Position) (routing.Span, bool) { return routing.FullSpan, true })
				require.NoError(t, err)
				staged = append(staged, described...)
			}
			_, isPredicted := PredictUnfinishedRestore(staged)
			f.maintainPartitions()

			// The later partition has all its steps before the last phase.
			isUnfinished := lostPhaseCount > cellIndex
			require.Equal(t, isUnfinished, f.findUnfinishedRestore() != nil,
				"cell %d, %d phases", cellIndex, lostPhaseCount)
			require.Equal(t, isUnfinished, isPredicted)
			if isUnfinished {
				require.Empty(t, f.listGarbageLocations())
				f.newSplitRestore(earlier).runAllPhases()
			}
			require.Equal(t, []string{"new-a", "new-z"}, f.listGarbageLocations())
		}
	}
}

func TestPartitionsFromAfterARestoreDoNotReopenIt(t *testing.T) {
	for _, protocolVersion := range []uint32{peerpb.ProtocolV5, peerpb.ProtocolV6} {
		f, earlier := newOverwrittenBucket(t)
		f.scope.ProtocolVersion = protocolVersion
		f.newSplitRestore(earlier).runAllPhases()
		first := f.readRecord("")
		require.Equal(t, protocolVersion == peerpb.ProtocolV6, first.hasProtocolV6Fields())
		f.splitAt("g", "x")
		f.scope.ProtocolVersion = peerpb.ProtocolV6
		for _, survivor := range []*fixture{f.copyCell(1), newEmptyFixture(t)} {
			f.putDocument("policy", time.Duration(f.scope.MinIdentifier).String())
			f.recoverCell(1, survivor)
			f.maintainPartitions()
			require.Nil(t, f.findUnfinishedRestore())
		}
	}
}

func TestUnfinishedRestoreExcludesTheOtherOperations(t *testing.T) {
	newCutover := func() *pb.PutBucketStandbyRequest {
		cutover := newDemotion()
		cutover.Standby.EarlierGarbage = pb.BucketStandby_WITHHOLD
		return cutover
	}
	ends := map[string]func(splitRestore){
		"its last steps": func(r splitRestore) {
			r.applyPartitions("m")
			r.finish()
		},
		"the end of its backup": func(r splitRestore) { r.scope.BackupStartTime = r.order.TargetTime.Add(1) },
		"a demotion that drops the garbage": func(r splitRestore) {
			r.executeRequest(newDemotion())
			r.executeRequest(newPromotion())
			require.Nil(t, r.findUnfinishedRestore())
		},
	}
	for name, endRestore := range ends {
		t.Run(name, func(t *testing.T) {
			f := newSplitFixture(t)
			f.splitAt("m")
			restore := f.newSplitRestore(f.copyBucket())
			restore.reserve()
			restore.applyPartitions("")
			f.requireRejection(pb.Error_INVALID_BUCKET_STATE, &pb.DeleteBucketRequest{})
			f.requireRejection(pb.Error_INVALID_BUCKET_STATE, newCutover())
			cell, scope := f.findPartition("")
			begin := &pb.BeginImportRequest{Account: testAccount, Bucket: testBucket, ImportId: "1"}
			require.ErrorContains(t, cell.evaluator.BeginImport(cell.store, scope, begin), "unfinished restore")
			require.ErrorContains(t, f.tryMerge("m"), "unfinished restore")
			f.enableVersioning()

			endRestore(restore)
			require.NoError(t, f.tryMerge("m"))
			f.executeRequest(&pb.DeleteBucketRequest{})
		})
	}
}

func TestUnfinishedRestoreExcludesAnImportIntoAWholeBucket(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.applyRestoreStep(f.newRestore(f.copyState()), RestoreStep{}))
	require.ErrorContains(t, f.importSegment(newLastSegment(0, &pb.ObjectVersion{Key: "k"})), "unfinished restore")
}

func TestEarlierFirstPartitionDecidesWhetherImportedRowsWereVisible(t *testing.T) {
	for _, isCanceled := range []bool{false, true} {
		f := newImportFixture(t)
		f.identifierStep = 1000
		f.stageImport()
		if isCanceled {
			f.cancelImportInFirstPartition()
		} else {
			require.NoError(t, f.finishImportInFirstPartition(4))
		}
		earlier := f.copyBucket()
		f.publishState()
		if !isCanceled {
			f.deleteObject("z", "v2")
		}
		restore := f.readEarlierState(earlier, RestoreOrder{}, "z")
		require.NoError(t, restore.AddEarlierFirstPartition(earlier[0].cell.store))
		changes, err := f.spans[2].cell.listChanges(restore)
		require.NoError(t, err)
		if isCanceled {
			require.Empty(t, changes)
			continue
		}
		require.Len(t, changes, 1)
		require.Equal(t, "v2", changes[0].versionID)
		require.False(t, changes[0].IsRemoval)
	}
}

func TestPartitionThatHasAdoptedAFinishedRestoreDoesNotReopenIt(t *testing.T) {
	whole := newFixture(t)
	whole.restoreFrom(whole.copyState())
	f := newSplitFixtureFrom(whole)
	f.identifierStep = 1000
	beforeSplit := f.copyCell(0)
	f.splitAt("m")
	f.recoverCell(0, beforeSplit)
	f.recoverCell(1, newEmptyFixture(t))
	f.maintainPartitions()
	survivor := f.copyCell(1)
	f.enableVersioning()
	f.recoverCell(1, survivor)
	f.maintainPartitions()
	require.Nil(t, f.findUnfinishedRestore())
}

func TestPartitionFromBeforeItsSplitReopensOnlyARestoreThatItLacks(t *testing.T) {
	for _, steps := range []string{"copy split restore", "copy restore split", "restore copy split", "copy split"} {
		for _, isLowerDeleted := range []bool{true, false} {
			f := newSplitFixture(t)
			f.identifierStep = 1000
			f.putObject("z", "old-z")
			earlier := f.copyBucket()
			f.putObject("z", "new-z")
			var survivor *fixture
			for _, step := range strings.Fields(steps) {
				switch step {
				case "copy":
					survivor = f.copyCell(0)
				case "split":
					f.splitAt("m")
					f.moveSpan(f.spans[0], f.cells[1])
					f.moveSpan(f.spans[1], f.cells[0])
				case "restore":
					f.newSplitRestore(earlier).runAllPhases()
				}
			}
			if isLowerDeleted {
				f.recoverCell(0, survivor)
			} else { // The dispute of the lower keys ends after the repair.
				f.cells[0].store, f.cells[0].evaluator = survivor.store, Evaluator{}
				f.spans[1].historyID++
				f.repairPartitions()
				f.cells[0].evaluator.Flush(f.cells[0].store)
				f.recoverCell(0, f.cells[0])
			}
			f.maintainPartitions()
			lacksRestore := strings.Index(steps, "restore") > strings.Index(steps, "copy")
			require.Equal(t, lacksRestore, f.findUnfinishedRestore() != nil, steps)
			if lacksRestore {
				require.Equal(t, "new-z", string(f.getObject("z", "").Location))
				f.newSplitRestore(earlier).runAllPhases()
				require.Equal(t, "old-z", string(f.getObject("z", "").Location))
				require.Nil(t, f.findUnfinishedRestore())
			}
		}
	}
}

func TestRestoreFinishesAfterAnUpgradeOfItsFirstPartition(t *testing.T) {
	f, earlier := newOverwrittenBucket(t)
	f.scope.ProtocolVersion = peerpb.ProtocolV5
	restore := f.newSplitRestore(earlier)
	restore.reserve()
	restore.applyPartitions("a")
	f.scope.ProtocolVersion = peerpb.ProtocolV6
	restore.applyPartitions("z")
	restore.finish()
	require.Nil(t, f.findUnfinishedRestore())
}

func TestUnpublishedPhaseOfARestoreHidesNoSettings(t *testing.T) {
	f, earlier := newOverwrittenBucket(t)
	order := f.newSplitRestore(earlier).order
	cell, scope := f.findPartition("")
	require.NoError(t, cell.evaluator.ReserveRestore(cell.store, scope, order))
	f.executeRequest(&pb.GetBucketRequest{})
	require.NoError(t, cell.evaluator.EndReservation(cell.store, scope, order))
	f.executeRequest(&pb.GetBucketRequest{})
	require.True(t, f.readStatus("").NeedsExchange)

	_, err := f.callPartition(addressRequest(&pb.PutBucketVersioningRequest{Enabled: true}))
	require.NoError(t, err)
	f.requireUnavailable(&pb.GetBucketRequest{})
	require.NoError(t, cell.evaluator.ReserveRestore(cell.store, scope, f.newSplitRestore(earlier).order))
	f.requireUnavailable(&pb.GetBucketRequest{})
}
