package move

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/replica/replicatest"
)

func TestReceiverProposesNoBatchBeforeARequestedDigest(t *testing.T) {
	batch := &stagedRequest{TransferRequest: &peerpb.TransferRequest{
		Body: &peerpb.TransferRequest_Batch{Batch: &peerpb.TransferBatch{}},
	}}
	digest := &stagedRequest{TransferRequest: &peerpb.TransferRequest{
		Body: &peerpb.TransferRequest_Digest{Digest: &peerpb.TransferDigestRequest{}},
	}}
	r := &receiver{proposed: make([]proposedBatch, 1)}
	require.True(t, r.canStart(batch))

	require.NoError(t, r.startRequest(digest))
	require.False(t, r.canStart(batch))

	r.proposed = make([]proposedBatch, maxProposedBatchCount)
	require.False(t, r.canStart(batch))
	require.True(t, r.canStart(digest))
}

func TestMoveWaitsForADegradedDestination(t *testing.T) {
	for _, step := range []string{"copying", "verified", "fenced"} {
		t.Run(step, func(t *testing.T) {
			runInRegion(t, func(t *testing.T, r *region) {
				w, destination := r.startWriter(bucketKey), r.cells[2]
				resume := r.startUntil(bucketMove, "move is "+step)
				follower := destination.ListOthers(destination.WaitForLeader())[0]
				restart := crashNodes(follower)
				resume()
				time.Sleep(10 * time.Second)
				status := r.reconcileMove(bucketMove, "")
				require.Equal(t, peerpb.TransferStatus_RUNNING, status.State)
				require.Equal(t, ownership.Copying, status.Phase)
				require.Contains(t, status.WaitReason, follower.Name)

				restart()
				r.requireOutcome(bucketMove, peerpb.TransferStatus_FINISHED)
				require.Zero(t, follower.InstalledSnapshotCount())
				crashNodes(destination.WaitForLeader())
				w.finish(2)
				require.LessOrEqual(t, w.longestDelay, 2*fenceTimeout)
			})
		})
	}
}

func TestMoveOutlastsTablesThatTakeLongerThanTheResponseTimeout(t *testing.T) {
	runInRegion(t, func(_ *testing.T, r *region) {
		r.cells[2].SetFilter(func(_, _ *replicatest.Node, message *peerpb.RaftMessage) (rule replicatest.DeliveryRule) {
			if message == nil {
				rule.Delay = responseTimeout + time.Second
			}
			return rule
		})
		w := r.startWriter(bucketKey)
		r.requireOutcome(bucketMove, peerpb.TransferStatus_FINISHED)
		w.finish(2)
	})
}

func TestReceiverSendsKeepalivesOnlyWhileADigestAdvances(t *testing.T) {
	runInRegion(t, func(t *testing.T, r *region) {
		w, destination := r.startWriter(bucketKey), r.cells[2]
		resume := r.startUntil(bucketMove, "move is verified")
		time.Sleep(time.Second) // The last batch commits.
		checkKeepalives := func(ctx context.Context, leader *cell.Leader) error {
			state, _ := leader.Ownership()
			incoming := state.ListMoves()[0]
			view := leader.Moves.OpenView(incoming)
			defer view.Close()
			progress, err := view.ReadProgress()
			require.NoError(t, err)
			receiving := &receiver{term: &term{ctx: ctx, leader: leader}, move: incoming}
			require.NoError(t, receiving.startDigest(&peerpb.TransferDigestRequest{Progress: progress.Proto()}))
			receiving.tasks.Wait()
			require.True(t, receiving.needsKeepalive(&stager{}))
			require.False(t, receiving.needsKeepalive(&stager{}), "no key was read since the last keepalive")
			return nil
		}
		leading := destination.GetReplica(destination.WaitForLeader())
		require.NoError(t, leading.RunAsLeader(t.Context(), checkKeepalives))
		resume()
		r.requireOutcome(bucketMove, peerpb.TransferStatus_FINISHED)
		w.finish(2)
	})
}
