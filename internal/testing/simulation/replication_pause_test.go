package simulation

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client/replication"
)

// pausedCommand is a command that stops after the reply to each of its calls.
type pausedCommand struct {
	// isPaused is false once the command has ended with err.
	isPaused bool
	err      error
	cancel   context.CancelFunc
	// A call sends a channel to replies, and continues once that is closed.
	replies chan chan struct{}
	resume  func()
	result  chan error
}

// startPaused returns once command has ended, or isPause has returned true after one of its calls.
func startPaused(t *testing.T, isPause func() bool, command func(context.Context) error) *pausedCommand {
	ctx, cancel := context.WithCancel(t.Context())
	c := &pausedCommand{isPaused: true, cancel: cancel, replies: make(chan chan struct{}), result: make(chan error, 1)}
	traced := pb.WithTrace(ctx, pb.Trace{Observe: func(pb.CellTiming) {
		resumed := make(chan struct{})
		select {
		case c.replies <- resumed:
		case <-ctx.Done():
		}
		select {
		case <-resumed:
		case <-ctx.Done():
		}
	}})
	c.resume = func() { go func() { c.result <- command(traced) }() }
	c.runUntil(isPause)
	return c
}

func (c *pausedCommand) runUntil(isPause func() bool) {
	for c.isPaused {
		c.resume()
		select {
		case resumed := <-c.replies:
			if c.resume = func() { close(resumed) }; isPause() {
				return
			}
		case c.err = <-c.result:
			c.isPaused = false
			c.cancel()
		}
	}
}

func (c *pausedCommand) finish() error {
	c.runUntil(func() bool { return false })
	return c.err
}

func pauseAfterCalls(callCount int) func() bool {
	return func() bool {
		callCount--
		return callCount == 0
	}
}

func (p regionPair) startPaused(mode replication.Mode, isPause func() bool) *pausedCommand {
	return startPaused(p.t, isPause, func(ctx context.Context) error { return p.run(ctx, mode) })
}

// fetchSourceState returns nil for an absent bucket.
func (p regionPair) fetchSourceState() *pb.GetBucketStandbyResponse {
	state, _ := p.Source.GetBucketStandby(p.t.Context(),
		&pb.GetBucketStandbyRequest{Account: p.Account, Bucket: p.Bucket})
	return state
}

func (p regionPair) isSourceOwner() bool {
	state := p.fetchSourceState()
	return state != nil && state.Standby == nil
}

func (p regionPair) isSourceStandby() bool { return p.fetchSourceState().GetStandby() != nil }

func (p regionPair) deleteSource(ctx context.Context) error {
	return replication.DeleteStandby(ctx, p.Source, p.Account, p.Bucket)
}

// runAtEachCall gives each call of test a new bucket with one object, until its command ends without a pause.
func runAtEachCall(t *testing.T, test func(p regionPair, isPause func() bool)) {
	runWithTwoRegions(t, func(t *testing.T, p regionPair) {
		for callCount := 1; ; callCount++ {
			t.Logf("pausing after call %d", callCount)
			p.Bucket = fmt.Sprint("bucket-", callCount)
			p.callSource(&pb.CreateBucketRequest{})
			p.putLocation("k", "A")
			isPause, hasPaused := pauseAfterCalls(callCount), false
			test(p, func() bool {
				hasPaused = isPause()
				return hasPaused
			})
			if !hasPaused {
				require.Greater(t, callCount, 3)
				return
			}
		}
	})
}

func TestDelayedOverwriteUndoesNoCutover(t *testing.T) {
	runAtEachCall(t, func(p regionPair, isPause func() bool) {
		backward := p.reverse()
		backward.callSource(&pb.CreateBucketRequest{})
		backward.putLocation("obsolete", "B")
		p.Overwrite = true
		delayed := p.startPaused(replication.CatchUp, isPause)
		require.NoError(p.t, p.run(p.t.Context(), replication.CutOver))
		backward.putLocation("later", "C")
		acknowledged := p.exportLines(p.Destination)
		_ = delayed.finish()
		require.Equal(p.t, acknowledged, p.exportLines(p.Destination))
		require.True(p.t, backward.isSourceOwner())
	})
}

func TestOppositeOverwritesLeaveAnOwnerWithItsWrites(t *testing.T) {
	runAtEachCall(t, func(p regionPair, isPause func() bool) {
		p.Overwrite = true
		backward := p.reverse()
		backward.callSource(&pb.CreateBucketRequest{})
		backward.putLocation("other", "B")
		backward.callSource(&pb.PutBucketChangeFeedRequest{Enabled: true}) // The opposite command keeps its revision.
		expected := map[bool][]string{true: p.exportLines(p.Source), false: p.exportLines(p.Destination)}
		delayed := p.startPaused(replication.CatchUp, isPause)
		_ = backward.run(p.t.Context(), replication.CatchUp)
		_ = delayed.finish()
		require.NotEqual(p.t, p.isSourceOwner(), backward.isSourceOwner())
		require.Equal(p.t, expected[p.isSourceOwner()], p.exportLines(p.Source))
		p.requireEqualBuckets()
	})
}

func TestSecondCommandPromotesNoStandby(t *testing.T) {
	runAtEachCall(t, func(p regionPair, isPause func() bool) {
		first := p.startPaused(replication.CatchUp, p.reverse().isSourceStandby)
		second := p.startPaused(replication.CatchUp, isPause)
		_ = first.finish()
		require.NoError(p.t, second.finish())
		require.True(p.t, p.reverse().isSourceStandby())
		p.requireEqualBuckets()
	})
}

func TestDeletionOfTheSourceNeverReachesTheDestinationOfACutover(t *testing.T) {
	runAtEachCall(t, func(p regionPair, isPause func() bool) {
		acknowledged := p.exportLines(p.Source)
		cutover := p.startPaused(replication.CutOver, isPause)
		if err := p.deleteSource(p.t.Context()); err != nil {
			require.ErrorIs(p.t, err, replication.ErrRefused)
			require.Equal(p.t, acknowledged, p.exportLines(p.Source))
		}
		require.NoError(p.t, cutover.finish())
		require.Equal(p.t, acknowledged, p.exportLines(p.Destination))
	})
}

func TestDelayedCutoverLeavesTheOwnerOfALaterCutback(t *testing.T) {
	runAtEachCall(t, func(p regionPair, isPause func() bool) {
		delayed := p.startPaused(replication.CutOver, isPause)
		hasClaimed := p.reverse().isSourceStandby()
		require.NoError(p.t, p.run(p.t.Context(), replication.CutOver))
		p.reverse().putLocation("k", "B")
		require.NoError(p.t, p.reverse().run(p.t.Context(), replication.CutOver))
		p.putLocation("k", "C")
		acknowledged := p.exportLines(p.Source)
		_ = delayed.finish()
		require.NotEqual(p.t, p.isSourceOwner(), p.reverse().isSourceOwner())
		require.True(p.t, p.isSourceOwner() || !hasClaimed, "the command has continued after a takeover")
		if require.Equal(p.t, acknowledged, p.exportLines(p.Source)); !p.isSourceOwner() {
			p.requireEqualBuckets()
		}
	})
}

func TestDelayedDeletionChangesNoPromotedBucket(t *testing.T) {
	runAtEachCall(t, func(p regionPair, isPause func() bool) {
		p.callSource(&pb.CreateMultipartUploadRequest{Key: "ended"})
		require.NoError(p.t, p.run(p.t.Context(), replication.CutOver))
		delayed := startPaused(p.t, isPause, p.deleteSource)
		p.reverse().callSource(&pb.DeleteObjectRequest{Key: "k"})
		require.NoError(p.t, p.reverse().run(p.t.Context(), replication.CutOver))
		p.callSource(&pb.PutBucketChangeFeedRequest{Enabled: true})
		p.callSource(&pb.CreateMultipartUploadRequest{Key: "open"})
		_ = delayed.finish()
		require.True(p.t, p.callSource(&pb.GetBucketRequest{}).GetGetBucket().ChangeFeedEnabled)
		require.EqualValues(p.t, 1, p.callSource(&pb.GetBucketUsageRequest{}).GetGetBucketUsage().UploadCount)
	})
}

func TestCutoverEndsAfterATakeoverBeforeItsDemotion(t *testing.T) {
	runWithTwoRegions(t, func(t *testing.T, p regionPair) {
		p.putLocation("k", "A")
		cutover := p.startPaused(replication.CutOver, p.reverse().isSourceStandby)
		stop := p.follow()
		time.Sleep(time.Second)
		require.ErrorContains(t, cutover.finish(), "another replicator has taken over")
		require.ErrorIs(t, stop(), context.Canceled)
		require.True(t, p.isSourceOwner())
	})
}

func TestCutoverChecksForATakeoverJustBeforeItsDemotion(t *testing.T) {
	unnoticedCount := 0
	runAtEachCall(t, func(p regionPair, isPause func() bool) {
		cutover := p.startPaused(replication.CutOver, isPause)
		isTakenOver := p.isSourceOwner() && p.reverse().isSourceStandby()
		if isTakenOver {
			p.catchUp()
		}
		if cutover.finish() == nil && isTakenOver {
			unnoticedCount++
		}
	})
	require.Equal(t, 1, unnoticedCount, "only a takeover after the last read of the destination")
}

func TestThirdRegionKeepsItsCopyOfADeletedStandby(t *testing.T) {
	runWithTwoRegions(t, func(t *testing.T, p regionPair) {
		third := p
		third.destination = startRegion(t, Config{Seed: 2})
		third.Destination = third.destination.NewClient(ClientHosts[1])
		// The follower runs during the deletion, or only after it.
		for _, followsMeanwhile := range []bool{true, false} {
			p.Bucket = fmt.Sprint("bucket-", followsMeanwhile)
			third.Bucket = p.Bucket
			p.callSource(&pb.CreateBucketRequest{})
			p.putLocation("k", "A")
			third.catchUp()
			expected, endTime := p.exportLines(p.Source), time.Now().Add(15*time.Second)
			follower := startPaused(t, pauseAfterCalls(10), func(ctx context.Context) error {
				ctx, cancel := context.WithDeadline(ctx, endTime)
				defer cancel()
				return third.run(ctx, replication.Follow)
			})
			require.NoError(t, p.run(t.Context(), replication.CutOver))
			deletion := startPaused(t, func() bool {
				return followsMeanwhile && len(p.exportLines(p.Source)) == 1
			}, p.deleteSource)
			require.Equal(t, followsMeanwhile, deletion.isPaused)
			require.Error(t, follower.finish())
			require.Equal(t, expected, third.exportLines(third.Destination))
			require.NoError(t, deletion.finish())
		}
	})
}
