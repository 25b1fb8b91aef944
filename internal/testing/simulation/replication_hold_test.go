package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client/replication"
)

func TestSourceFreesNoLocationOfALaggingStandby(t *testing.T) {
	runWithPartition(t, laterKey, func(t *testing.T, p *partitionRoleProbe) {
		stop := p.pair.follow()
		p.pair.putLocation(p.key, "replicated")
		time.Sleep(10 * time.Second)
		require.Equal(t, []string{"shared"}, p.pair.collectSourceGarbage())
		require.Error(t, stop())

		p.pair.putLocation(p.key, "lost in the lag")
		backward := p.pair.reverse()
		backward.promoteSource()
		require.Empty(t, p.pair.collectSourceGarbage())
		backward.Overwrite = true
		backward.catchUp()
		require.Empty(t, p.pair.collectSourceGarbage())
	})
}

func (p regionPair) releaseHold() {
	standby := replication.NameBucket(p.Destination, p.Account, p.Bucket)
	released, err := replication.ReleaseHold(p.t.Context(), p.Source, p.Account, p.Bucket, standby)
	require.NoError(p.t, err)
	require.Contains(p.t, released, standby)
}

func (p regionPair) isStandbyHeld() bool {
	isHeld, err := replication.IsHeld(p.t.Context(), p.Destination, p.Account, p.Bucket, p.reverse().getSourceStandby())
	require.NoError(p.t, err)
	return isHeld
}

func TestSourceFreesNoLocationOfAStandbyThatLagsBeyondTheFeed(t *testing.T) {
	runWithTwoRegions(t, func(t *testing.T, p regionPair) {
		require.NoError(t, p.source.updateRetention(&pb.UpdateRetentionRequest{
			ChangeFeed: &pb.ChangeFeedSettings{Retention: durationpb.New(time.Minute)}, Confirmed: true,
		}))
		p.putLocation("k", "replicated")
		p.catchUp()
		require.True(t, p.isStandbyHeld())
		p.putLocation("k", "lost in the lag")
		time.Sleep(time.Minute)
		require.Empty(t, p.collectSourceGarbage())
		p.releaseHold()
		require.Equal(t, []string{"replicated"}, p.collectSourceGarbage())
	})
}

func TestFollowerEndsItsHoldOnceItHasCopiedTheDeletionOfItsSource(t *testing.T) {
	runWithTwoRegions(t, func(t *testing.T, p regionPair) {
		p.putLocation("k", "replicated")
		p.catchUp()
		stop := p.follow()
		time.Sleep(time.Second)
		p.callSource(&pb.DeleteObjectRequest{Key: "k"})
		p.callSource(&pb.DeleteBucketRequest{})
		time.Sleep(3 * time.Second)
		require.ErrorIs(t, stop(), context.Canceled)
		p.callSource(&pb.CreateBucketRequest{})
		p.putLocation("k", "of the later bucket")
		p.putLocation("k", "current")
		require.ElementsMatch(t, []string{"replicated", "of the later bucket"}, p.collectSourceGarbage())
	})
}

func TestCutoverPassesTheHoldOfAnotherStandbyOn(t *testing.T) {
	runWithTwoRegions(t, func(t *testing.T, p regionPair) {
		p.putLocation("k", "replicated")
		toThird := p
		toThird.Destination = startRegion(t, Config{Seed: 2}).NewClient(ClientHosts[1])
		toThird.catchUp()
		require.NoError(t, p.run(t.Context(), replication.CutOver))
		owner := p.reverse()
		require.False(t, owner.isStandbyHeld(), "the former source")
		owner.putLocation("k", "later")
		require.True(t, toThird.isStandbyHeld())
		require.Empty(t, owner.collectSourceGarbage())

		owner.catchUp()
		require.True(t, owner.isStandbyHeld())
		owner.Destination, owner.Overwrite = toThird.Destination, true
		owner.catchUp()
		require.True(t, owner.isStandbyHeld())
		require.Equal(t, []string{"replicated"}, owner.collectSourceGarbage())
	})
}

func TestPromotedStandbyFreesNoLocationOfItsOwnStandby(t *testing.T) {
	runWithTwoRegions(t, func(t *testing.T, p regionPair) {
		p.putLocation("k", "replicated")
		p.catchUp()
		onward := p.reverse()
		onward.Destination = startRegion(t, Config{Seed: 2}).NewClient(ClientHosts[1])
		onward.catchUp()
		require.NoError(t, p.run(t.Context(), replication.CutOver))
		onward.putLocation("k", "later")
		require.Empty(t, onward.collectSourceGarbage())
		onward.catchUp()
		require.True(t, onward.isStandbyHeld())
		require.Equal(t, []string{"replicated"}, onward.collectSourceGarbage())
	})
}

// startChain replicates the pair's destination to a third region.
func (p regionPair) startChain() (onward regionPair) {
	p.putLocation("k", "first")
	p.catchUp()
	onward = p.reverse()
	onward.Destination = startRegion(p.t, Config{Seed: 2}).NewClient(ClientHosts[1])
	onward.catchUp()
	require.True(p.t, onward.isStandbyHeld())
	return onward
}

func TestOwnerFreesNoLocationOfTheStandbyOfItsStandby(t *testing.T) {
	runWithTwoRegions(t, func(t *testing.T, p regionPair) {
		onward := p.startChain()
		p.putLocation("k", "second")
		p.catchUp()
		require.Empty(t, p.collectSourceGarbage())
		onward.catchUp()
		p.putLocation("k", "third")
		p.catchUp()
		require.Equal(t, []string{"first"}, p.collectSourceGarbage())

		require.NoError(t, p.run(t.Context(), replication.CutOver))
		require.Empty(t, p.collectSourceGarbage())
		p.Destination = onward.Destination
		p.releaseHold()
		require.Equal(t, []string{"second"}, p.collectSourceGarbage())
	})
}

func TestFollowersOfAChainLetTheOwnerFreeItsGarbage(t *testing.T) {
	runWithTwoRegions(t, func(t *testing.T, p regionPair) {
		p.startChain().follow()
		stop := p.follow()
		p.putLocation("k", "second")
		time.Sleep(25 * time.Second)
		require.Equal(t, []string{"first"}, p.collectSourceGarbage())
		require.ErrorIs(t, stop(), context.Canceled)
		p.putLocation("k", "third")
		require.NoError(t, p.run(t.Context(), replication.CutOver))
		require.Equal(t, []string{"second"}, p.collectSourceGarbage())
	})
}

func TestRunAfterAChangeOfSettingsStoresItsCursor(t *testing.T) {
	runWithTwoRegions(t, func(t *testing.T, p regionPair) {
		p.catchUp()
		p.callSource(&pb.PutBucketVersioningRequest{Enabled: true})
		p.putLocation("k", "A")
		for _, expected := range []int64{1, 0} {
			progress, err := replication.Run(t.Context(), p.Config)
			require.NoError(t, err)
			require.Equal(t, expected, progress.WriteCount)
		}
	})
}

func TestFollowerAppliesTheLastDeletionsAfterAnInterruption(t *testing.T) {
	runWithTwoRegions(t, func(t *testing.T, p regionPair) {
		p.putLocation("k", "replicated")
		stop := p.follow()
		time.Sleep(2 * time.Second)
		PowerOff(p.destination.Machines...)
		time.Sleep(20 * time.Second)
		p.callSource(&pb.DeleteObjectRequest{Key: "k"})
		p.callSource(&pb.DeleteBucketRequest{})
		require.Empty(t, p.collectSourceGarbage())
		for _, machine := range p.destination.Machines {
			machine.Start()
		}
		p.destination.WaitUntilHealthy()
		time.Sleep(15 * time.Second)
		require.ErrorIs(t, stop(), context.Canceled)
		require.Empty(t, p.exportLines(p.Destination)[1:])
		require.Equal(t, []string{"replicated"}, p.collectSourceGarbage())
	})
}

// runWithLostHold recovers the source to a time before its first copy, which has the location "replicated".
func runWithLostHold(t *testing.T, test func(*testing.T, regionPair)) {
	t.Parallel()
	Run(t, Config{}, func(t *testing.T, region *Region) {
		p := &cutoverProbe{restoreProbe: newRestoreProbe(newBackupRun(region))}
		p.pair = newRegionPair(region, startRegion(t, Config{Seed: 1}), bulkName, bulkName)
		p.pair.putLocation("k", "replicated")
		p.loseWrites(func() {
			p.pair.putLocation("lost", "only in the standby")
			p.pair.catchUp()
		})
		test(t, p.pair)
	})
}

func TestRefusedRunRestoresALostHold(t *testing.T) {
	runWithLostHold(t, func(t *testing.T, p regionPair) {
		require.ErrorIs(t, p.run(t.Context(), replication.CatchUp), replication.ErrRefused)
		p.requireRefusal(replication.CatchUp, "can have the only copy")
		p.putLocation("k", "later")
		require.Empty(t, p.collectSourceGarbage())
	})
}

func TestRecoveredStandbyIsNotHeldUntilItHasCaughtUp(t *testing.T) {
	runWithStandby(t, func(t *testing.T, p *cutoverProbe) {
		p.cutOver()
		p.pair.reverse().catchUp()
		require.True(t, p.pair.reverse().isStandbyHeld())
		p.loseWrites(func() {})
		backward := p.pair.reverse()
		require.False(t, backward.isStandbyHeld())
		claimed := backward.startPaused(replication.CatchUp,
			func() bool { return replication.IsCopyIncomplete(p.pair.getSourceStandby()) })
		require.False(t, backward.isStandbyHeld())
		require.NoError(t, claimed.finish())
		require.True(t, backward.isStandbyHeld())
	})
}

func TestStandbyCopiesANullVersionThatGetsAnotherTime(t *testing.T) {
	runWithTwoRegions(t, func(_ *testing.T, p regionPair) {
		const timeMs = 9e11
		for _, offsets := range [][]int64{{5, 0}, {5}} {
			for _, offset := range offsets {
				p.callSource(&pb.PutVersionRequest{Version: &pb.ObjectVersion{
					Key: "k", Location: []byte("A"), WriteId: 1000 * timeMs, LastModifiedMs: timeMs + offset,
				}})
			}
			p.catchUp()
		}
	})
}

func TestEarlierHoldInTheOwnerDoesNotReplaceThatOfAChain(t *testing.T) {
	runWithTwoRegions(t, func(t *testing.T, p regionPair) {
		onward := p.startChain()
		direct := p
		direct.Destination, direct.Overwrite, onward.Overwrite = onward.Destination, true, true
		p.putLocation("k", "second")
		direct.catchUp()
		onward.catchUp() // The third region has "first" again.
		p.catchUp()
		require.Empty(t, p.collectSourceGarbage())
		require.NoError(t, p.run(t.Context(), replication.CutOver))
		require.Empty(t, p.collectSourceGarbage())
	})
}
