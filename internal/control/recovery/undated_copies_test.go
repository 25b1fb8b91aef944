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
	"github.com/vokara/cellindex/internal/cell/backup"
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
			request := &cellindexv1.RecreateCellRequest{DiscardedNodes: []string{"node-1"}}
			_, err := region.PlanRecreation(t.Context(), 1, request)
			require.ErrorContains(t, err, "--accept-freed-locations")
			request.AcceptFreedLocations = true
			restart, err := region.PlanRecreation(t.Context(), 1, request)
			require.NoError(t, err)
			require.NotEmpty(t, restart.Summary.FreedLocationRisk)
		})
	}
}

func TestRecreationWithoutACopyNeedsNoFlag(t *testing.T) {
	request := &cellindexv1.RecreateCellRequest{DiscardedNodes: []string{"node-1"}}
	_, err := startRegionWithPeer(t, ownership.NewState(2)).PlanRecreation(t.Context(), 1, request)
	require.NoError(t, err)
}

// The destination logs entries while its copy lags, so their time does not date the copy.
func TestOutdatedCopyOfARecentStateHasARisk(t *testing.T) {
	receipt := ownership.Receipt{Progress: ownership.Progress{Cursor: ownership.EndCursor}}
	restart, err := startRegionWithPeer(t, ownership.NewState(2)).PlanRestoration(t.Context(), &backup.PastState{
		Ownership: ownership.ReplicaState{
			State:    &ownership.State{Cell: 1, Incoming: []ownership.Move{incomingMove}},
			Receipts: map[ownership.Move]ownership.Receipt{incomingMove: receipt}, Sequence: 9,
		},
		End: backup.End{Point: &peerpb.RestorePoint{Incarnation: 1, LastIndex: 20}},
	})
	require.NoError(t, err)
	require.Equal(t, cellindexv1.SpanRecovery_OUTDATED, restart.Summary.Spans[0].Outcome)
	require.NotEmpty(t, restart.Summary.FreedLocationRisk)
}

func TestOldBackupThatMissedAMoveHasARisk(t *testing.T) {
	region := startRegionWithPeer(t, ownership.NewState(2))
	findRisk := func(epoch routing.Epoch, loss *backup.Loss) string {
		records := []ownership.Record{{Span: routing.FullSpan, Cell: 1, Epoch: epoch}}
		restart, err := region.PlanRestoration(t.Context(), &backup.PastState{
			Ownership: ownership.ReplicaState{State: &ownership.State{Cell: 1, Records: records}, Sequence: 9},
			End:       backup.End{Point: &peerpb.RestorePoint{Incarnation: 1, LastIndex: 20}, Loss: loss},
		})
		require.NoError(t, err)
		return restart.Summary.FreedLocationRisk
	}
	mappedEpoch := region.Map.Lookup(routing.FullSpan.First).Epoch
	require.Contains(t, findRisk(mappedEpoch-1, &backup.Loss{}), "can have moved")
	require.Empty(t, findRisk(mappedEpoch, &backup.Loss{}))
	require.Empty(t, findRisk(mappedEpoch-1, nil))
}
