package recovery

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

var (
	incomingMove = ownership.Move{ID: "in", Span: routing.FullSpan, Source: 2, Destination: 1, Epoch: 2}
	outgoingMove = ownership.Move{ID: "out", Span: routing.FullSpan, Source: 1, Destination: 2, Epoch: 2}
)

// twoCellHost has a stopped replica of cell 2, and none of cell 1.
type twoCellHost struct {
	scriptedHost
	peer *peerpb.ReplicaInspection
}

func (h *twoCellHost) InspectReplicas(
	_ context.Context, target *peerpb.HostTarget,
) (*peerpb.InspectReplicasResponse, error) {
	if target.CellId != 2 {
		return &peerpb.InspectReplicasResponse{}, nil
	}
	return &peerpb.InspectReplicasResponse{Replicas: []*peerpb.ReplicaInspection{h.peer}}, nil
}

func startRegionWithPeer(t *testing.T, peer *ownership.State) Region {
	initial, err := cell.InitialEffects(2, time.Hour)
	require.NoError(t, err)
	effects, err := cell.RecoveryEffects(ownership.Recovery{State: peer})
	require.NoError(t, err)
	manifest := &peerpb.ReplicaManifest{Cell: &peerpb.CellDescriptor{}}
	return startRegion(t, &twoCellHost{
		peer: &peerpb.ReplicaInspection{Manifest: manifest, LastIndex: 9, State: slices.Concat(initial, effects)},
	})
}

func TestRecreationThatLeavesASpanToACopyNeedsTheFlag(t *testing.T) {
	dispute := ownership.Dispute{Record: ownership.Record{Span: routing.FullSpan, Cell: 1, Epoch: 2}, Peer: 1}
	dispute.HasData = true
	source := ownership.NewState(2, routing.FullSpan)
	source.Outgoing = []ownership.Outgoing{{Move: incomingMove}}
	for name, peer := range map[string]*ownership.State{
		"source":      source,
		"destination": {Cell: 2, Incoming: []ownership.Move{outgoingMove}},
		"dispute":     {Cell: 2, Disputes: []ownership.Dispute{dispute}},
	} {
		t.Run(name, func(t *testing.T) {
			region := startRegionWithPeer(t, peer)
			source := newEmptySource()
			require.ErrorContains(t, planAndFence(t.Context(), region, source), "--accept-unverified-locations")
			source.AcceptUnverifiedLocations = true
			require.NoError(t, planAndFence(t.Context(), region, source))
		})
	}
}

func TestRecreationWithoutACopyNeedsNoFlag(t *testing.T) {
	require.NoError(t, fenceForRecreation(t.Context(), startRegionWithPeer(t, ownership.NewState(2))))
}

// The destination logs entries while its copy lags, so their time does not date the copy.
func TestOutdatedCopyOfARecentStateIsUnverified(t *testing.T) {
	receipt := ownership.Receipt{Progress: ownership.Progress{Cursor: ownership.EndCursor}}
	source := newBackupSource(ownership.ReplicaState{
		State:    &ownership.State{Cell: 1, Incoming: []ownership.Move{incomingMove}},
		Receipts: map[ownership.Move]ownership.Receipt{incomingMove: receipt}, Sequence: 9,
	})
	restart, err := startRegionWithPeer(t, ownership.NewState(2)).PlanRestart(t.Context(), 1, source)
	require.NoError(t, err)
	require.Equal(t, cellindexv1.SpanRecovery_OUTDATED, restart.Summary.Spans[0].Outcome)
	require.NotEmpty(t, restart.Summary.UnverifiedLocationRisk)
}

func TestBackupThatMissedAMoveIsUnverified(t *testing.T) {
	region := startRegionWithPeer(t, ownership.NewState(2))
	findRisk := func(epoch routing.Epoch) string {
		records := []ownership.Record{{Span: routing.FullSpan, Cell: 1, Epoch: epoch}}
		restart, err := region.PlanRestart(t.Context(), 1,
			newBackupSource(ownership.ReplicaState{State: &ownership.State{Cell: 1, Records: records}, Sequence: 9}))
		require.NoError(t, err)
		return restart.Summary.UnverifiedLocationRisk
	}
	mappedEpoch := region.Map.Lookup(routing.FullSpan.Start()).Epoch
	require.Contains(t, findRisk(mappedEpoch-1), "precedes a move")
	require.Empty(t, findRisk(mappedEpoch))
}

func TestBackupThatMissedARecoveryNamesItAndNoMove(t *testing.T) {
	region := startRegionWithPeer(t, ownership.NewState(2))
	region.Fences.Merge(t.Context(), &peerpb.Fence{CellId: 1, Incarnation: 2})
	state := ownership.ReplicaState{State: ownership.NewState(1, routing.FullSpan), Incarnation: 1, Sequence: 9}
	err := planAndFence(t.Context(), region, newBackupSource(state))
	require.ErrorContains(t, err, "precedes the cell's last recovery or restore")
	require.ErrorContains(t, err, "--accept-unverified-locations")
	require.NotContains(t, err.Error(), "move")
}
