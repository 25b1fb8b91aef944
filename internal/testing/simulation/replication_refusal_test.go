package simulation

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client/replication"
)

// requireRefusal expects what the command line reports with exit code 3.
func (p regionPair) requireRefusal(mode replication.Mode, message string) {
	p.t.Helper()
	p.Mode = mode
	source, destination := p.fetchSourceState(), p.reverse().fetchSourceState()
	progress, err := replication.Run(p.t.Context(), p.Config)
	require.ErrorIs(p.t, err, replication.ErrRefused)
	require.ErrorContains(p.t, err, message)
	require.False(p.t, progress.HasChanged)
	require.True(p.t, source.EqualVT(p.fetchSourceState()) && destination.EqualVT(p.reverse().fetchSourceState()))
}

func TestRecreatedPartitionDoesNotEmptyTheStandby(t *testing.T) {
	runWithPartition(t, laterKey, func(t *testing.T, p *partitionRoleProbe) {
		overwriting := p.pair
		overwriting.Overwrite = true // It covers no later loss.
		expected, stop := p.pair.exportLines(p.pair.Destination), overwriting.follow()
		time.Sleep(time.Second)
		p.pauseAutomation()
		p.destroyAndRestart(p.WaitForVoters(p.source))
		p.recreateCell(p.source)
		time.Sleep(20 * time.Second)
		require.Equal(t, expected, p.pair.exportLines(p.pair.Destination))
		require.ErrorIs(t, stop(), replication.ErrRefused)
		p.pair.requireRefusal(replication.CatchUp, "can have the only copy")
		p.pair.Overwrite = true
		p.pair.catchUp()
	})
}

func TestStandbyFollowsARecoveryThatHasLostNothing(t *testing.T) {
	runWithStandby(t, func(_ *testing.T, p *cutoverProbe) {
		p.loseWrites(func() {})
		p.putETag("later")
		p.pair.catchUp()
	})
}

func TestRefusedCutoverCreatesNoDestination(t *testing.T) {
	runWithTwoRegions(t, func(t *testing.T, p regionPair) {
		require.NoError(t, p.run(t.Context(), replication.CutOver))
		p.reverse().callSource(&pb.DeleteBucketRequest{})
		p.requireRefusal(replication.CutOver, "no longer has")
	})
}

func TestRepeatedCutoverPromotesNoStandbyOfAThirdRegion(t *testing.T) {
	runWithTwoRegions(t, func(t *testing.T, p regionPair) {
		onward := p.reverse()
		onward.Destination = startRegion(t, Config{Seed: 2}).NewClient(ClientHosts[1])
		require.NoError(t, p.run(t.Context(), replication.CutOver))
		require.NoError(t, onward.run(t.Context(), replication.CutOver))
		p.Overwrite = true
		p.requireRefusal(replication.CutOver, "which has become one of")
	})
}

func TestRepeatedCutoverDoesNotConfirmAForcedPromotion(t *testing.T) {
	runWithTwoRegions(t, func(_ *testing.T, p regionPair) {
		p.catchUp()
		p.interruptCutoverAfterDemotion()
		p.reverse().promoteSource()
		p.requireRefusal(replication.CutOver, "before the cutover had copied the last writes")
	})
}

func TestDestinationThatIsRecoveredToItsCreationIsFilledAgain(t *testing.T) {
	t.Parallel()
	Run(t, Config{}, func(t *testing.T, region *Region) {
		p := &cutoverProbe{restoreProbe: newRestoreProbe(newBackupRun(region))}
		p.pair = newRegionPair(region, startRegion(t, Config{Seed: 1}), bulkName, bulkName)
		p.pair.reverse().callSource(&pb.CreateBucketRequest{})
		p.pair.reverse().putLocation("k", "A")
		acknowledged := p.pair.exportLines(p.pair.Destination)
		p.loseWrites(func() { require.NoError(t, p.pair.reverse().run(t.Context(), replication.CutOver)) })
		p.pair.requireRefusal(replication.CatchUp, "can have the only copy")
		require.NoError(t, p.pair.reverse().run(t.Context(), replication.CutOver))
		require.Equal(t, acknowledged, p.pair.exportLines(p.pair.Source))
		p.putETag("next")
	})
}

func TestStandbyKeepsNoSettingOfADeletedSource(t *testing.T) {
	runWithTwoRegions(t, func(_ *testing.T, p regionPair) {
		replaceSource := func(hasObjectLock bool) {
			p.callSource(&pb.DeleteBucketRequest{})
			p.callSource(&pb.CreateBucketRequest{ObjectLockEnabled: hasObjectLock})
		}
		replaceSource(true)
		p.catchUp()
		replaceSource(false)
		p.putLocation("k", "A")
		p.catchUp()

		p.Bucket = "created-in-both"
		p.callSource(&pb.CreateBucketRequest{})
		p.reverse().callSource(&pb.CreateBucketRequest{ObjectLockEnabled: true})
		p.requireRefusal(replication.CatchUp, "Object Lock, which the source lacks")
		p.reverse().putLocation("k", "B")
		p.Overwrite = true
		p.catchUp()
	})
}

func TestRestoredCopyHandsOverOnlyWhatItOwns(t *testing.T) {
	runWithStandby(t, func(t *testing.T, p *cutoverProbe) {
		p.setWindow(time.Hour)
		drill := p.startDrill()
		fromCopy := p.pair
		fromCopy.Source = drill.NewClient(ClientHosts[0])
		fromCopy.Destination = startRegion(t, Config{Seed: 2}).NewClient(ClientHosts[0])
		require.ErrorContains(t, fromCopy.run(t.Context(), replication.CutOver), "is a restored copy")
		require.True(t, fromCopy.isSourceOwner())

		p.cutOver()
		require.NoError(t, drill.promoteCopy(false))
		require.ErrorContains(t, putKey(t.Context(), fromCopy.Source, key), "lost a demotion")
	})
}

func TestRepeatedCutoverReportsAPartitionThatHasLostItsCopy(t *testing.T) {
	runWithPartition(t, laterKey, func(t *testing.T, p *partitionRoleProbe) {
		p.pair.callSource(&pb.DeleteObjectRequest{Key: p.key})
		p.cutOver()
		backward := p.pair.reverse()
		p.loseWrites(func() {
			backward.putLocation(p.key, "only in the former source")
			require.NoError(t, backward.run(t.Context(), replication.CutOver))
		})
		time.Sleep(5 * time.Second)
		p.pair.reverse().requireRefusal(replication.CutOver, "can have lost versions that the source still has")
		p.pair.requireRefusal(replication.CatchUp, "can have the only copy")
	})
}

func TestMergeAfterAnAbandonedHandoverStopsNoWrite(t *testing.T) {
	runWithPartition(t, laterKey, func(t *testing.T, p *partitionRoleProbe) {
		p.loseWrites(func() {})
		splitBucket{p.injector}.updateAutomation(&pb.Automation{Paused: new(false)})
		p.WaitUntilHealthy()
		historyID := p.pair.callSource(&pb.GetBucketRequest{Key: p.key}).GetGetBucket().HistoryId
		_, err := p.pair.Source.RecordHandover(t.Context(), &pb.RecordHandoverRequest{
			Account: bulkName, Bucket: bulkName, DemotionCount: 1, HistoryIds: []uint64{0, historyID},
		})
		require.NoError(t, err)
		require.NoError(t, splitBucket{p.injector}.startOperation(pb.Operation_MERGE_BUCKET, "m"))
		p.waitForOperations()
		p.requireWritable()
	})
}

func TestHandoverWaitsForTheUpgradeOfEveryCell(t *testing.T) {
	t.Parallel()
	Run(t, Config{StartsAtProtocolV4: true}, func(t *testing.T, region *Region) {
		writer := newBulkWriter(region).client
		request := &pb.RecordHandoverRequest{
			Account: bulkName, Bucket: bulkName, DemotionCount: 1, HistoryIds: []uint64{0},
		}
		_, err := writer.RecordHandover(t.Context(), request)
		require.ErrorContains(t, err, "finish the upgrade first")
		region.FinishUpgrade()
		region.WaitUntil("the handover is recorded", func(*pb.RegionStatus) bool {
			_, err := writer.RecordHandover(t.Context(), request)
			return err == nil
		})
	})
}

func TestCutoverOfProtocolV5IsFinishedAfterTheUpgrade(t *testing.T) {
	runWithTwoRegions(t, func(t *testing.T, p regionPair) {
		p.catchUp()
		p.interruptCutoverAfterDemotion()
		standby := p.getSourceStandby()
		standby.Checkpoint = fmt.Appendf(nil, `{"sourceBucketId":%q,"isDemoted":true}`,
			p.reverse().fetchSourceState().BucketId)
		p.callSource(&pb.PutBucketStandbyRequest{IfWriterId: standby.WriterId, Standby: standby})
		require.NoError(t, p.run(t.Context(), replication.CutOver))
		p.requireEqualBuckets()
	})
}

func TestCutoverIsRepeatedToAStandbyThatWasRecoveredBeforeIt(t *testing.T) {
	runWithStandby(t, func(t *testing.T, p *cutoverProbe) {
		p.fillHandoverList()
		p.cutOver()
		p.loseWrites(func() {})
		require.True(t, p.pair.fetchSourceState().IsRoleUnconfirmed)
		backward := p.pair.reverse()
		backward.catchUp()
		backward.interruptCutoverAfterDemotion()
		require.NoError(t, backward.run(t.Context(), replication.CutOver))
	})
}

func TestRestoredSourceIsDemotedWhileItsGarbageIsPaused(t *testing.T) {
	runWithStandby(t, func(t *testing.T, p *cutoverProbe) {
		p.setWindow(time.Hour)
		backward := p.pair.reverse()
		backward.Destination, backward.Overwrite = p.startDrill().NewClient(ClientHosts[0]), true
		backward.promoteSource()
		backward.catchUp()
		require.True(t, backward.reverse().isSourceStandby())
	})
}

func TestCheckpointOfProtocolV5ContinuesInTheHistoryOfItsCursor(t *testing.T) {
	runWithStandby(t, func(t *testing.T, p *cutoverProbe) {
		p.loseWrites(func() {})
		p.pair.catchUp()
		backward := p.pair.reverse()
		standby := backward.getSourceStandby()
		standby.Checkpoint = bytes.Replace(standby.Checkpoint, []byte("sourceHistoryIds"), []byte("unknown"), 1)
		backward.callSource(&pb.PutBucketStandbyRequest{IfWriterId: standby.WriterId, Standby: standby})
		p.pair.callSource(&pb.DeleteObjectRequest{Key: key})
		p.pair.catchUp()
	})
}
