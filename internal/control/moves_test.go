package control

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/base/routing/routingtest"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/control/status"
)

// newMoveLeader returns a leader that observes cells 0 to 3. Cell N is on node-N,
// has N GiB free above the reserve, and serves N thousand calls/s.
func newMoveLeader(t *testing.T) *leader {
	hasher := routingtest.NewHasher(t, 1)
	config := routing.MapConfig{
		RegionID: "test",
		Version:  routing.Version{ControlEpoch: 1, Sequence: 1},
		Hasher:   hasher,
		Routes:   routing.InitialRoutes(3),
	}
	l := newLeader(Config{}, nil)
	l.reports = status.Reports{}
	for id := range routing.CellID(4) {
		node := fmt.Sprintf("node-%d", id)
		config.Nodes = append(config.Nodes, routing.Node{Name: node, Rack: node, Address: node + ":1"})
		config.Cells = append(config.Cells, routing.Cell{ID: id, Nodes: []string{node}})
		l.reports[node] = &peerpb.NodeReport{
			Disk: &peerpb.DiskReport{TotalBytes: 100 << 30, ReserveBytes: 1 << 30, AvailableBytes: uint64(id+1) << 30},
		}
		l.cells = append(l.cells, &status.CellView{ID: id, Status: &cellindexv1.CellStatus{
			Id: id.String(), Serving: true, Voters: []string{node}, CallsPerSecond: 1000 * float64(id),
		}})
	}
	routingMap, err := routing.NewMap(config)
	require.NoError(t, err)
	l.routingMap = routingMap
	l.state = newState(l.routingMap, 1)
	return l
}

func TestChooseDestinationTakesTheLeastUsedCellThatFits(t *testing.T) {
	l := newMoveLeader(t)
	for diskBytes, expected := range map[uint64]routing.CellID{1 << 30: 2, 2 << 30: 3} {
		actual, err := l.mover.chooseDestination("", 1, diskBytes)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}

	_, err := l.mover.chooseDestination("cell-002", 1, 2<<30)
	require.Equal(t, codes.FailedPrecondition, grpcstatus.Code(err))
	require.ErrorContains(t, err, "node-2 has 2.0 GiB free above its reserve, and needs 2.5 GiB")

	l.state.Moves = []*cellindexv1.Move{{State: cellindexv1.Move_COPYING, Destination: "cell-003", DiskBytes: 1 << 30}}
	_, err = l.mover.chooseDestination("", 1, 2<<30)
	require.ErrorContains(t, err, "does not fit")

	l.findCell(2).Status.Replicas = []*cellindexv1.CellReplicaStatus{{Node: "node-2", Voter: true, State: "missing"}}
	_, err = l.mover.chooseDestination("cell-002", 1, 0)
	require.ErrorContains(t, err, "rebuild its replica on node-2")

	l.findCell(2).Status.Serving = false
	_, err = l.mover.chooseDestination("cell-002", 1, 0)
	require.ErrorContains(t, err, "not serving")
}

func TestMoveBetweenCellsWithDifferentFormatsIsRefused(t *testing.T) {
	l := newMoveLeader(t)
	l.reports["node-1"].ProtocolVersion, l.reports["node-3"].ProtocolVersion = 1, 1
	l.reports["node-2"].Name = "node-2"
	_, err := l.mover.chooseDestination("cell-002", 1, 0)
	require.Equal(t, codes.FailedPrecondition, grpcstatus.Code(err))
	require.ErrorContains(t, err, "node-2 has version 0, and the source has version 1")

	actual, err := l.mover.chooseDestination("", 1, 0)
	require.NoError(t, err)
	require.Equal(t, routing.CellID(3), actual)
}

func TestReportedMoveReplacesItsRecoveredPlaceholder(t *testing.T) {
	l := newMoveLeader(t)
	expected := ownership.Move{
		ID:          "move-a",
		Span:        routing.SingleKeySpan(routing.Key{1}),
		Source:      1,
		Destination: 2,
		Epoch:       2,
	}
	announced, err := l.routingMap.Apply(
		routing.Change{SetRoutes: l.mover.listMoveRoutes(expected, cellindexv1.Move_ANNOUNCING)},
	)
	require.NoError(t, err)
	moves := recoverMoves(announced)
	require.Len(t, moves, 1)
	require.NotEmpty(t, moves[0].CancelReason)

	l.findCell(1).Leader = &peerpb.ReplicaReport{
		Cell: &peerpb.CellReport{OutgoingMoves: []*peerpb.OutgoingMove{{Move: expected.Proto()}}},
	}
	moves = adoptReportedMoves(moves, l.cells)
	require.Len(t, moves, 1)
	require.Empty(t, moves[0].CancelReason)
	actual, err := parseMoveOrder(moves[0])
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestForgetOldMovesKeepsRunningAndRecentlyEndedOnesWithAnyClock(t *testing.T) {
	running := &cellindexv1.Move{Id: "running", State: cellindexv1.Move_COPYING}
	previous := []*cellindexv1.Move{{Id: "ending", State: cellindexv1.Move_COPYING}, running}
	for index := range maxEndedMoveCount {
		previous = append(previous, &cellindexv1.Move{
			Id: fmt.Sprint(index), State: cellindexv1.Move_SUCCEEDED, EndTime: timestamppb.New(time.Unix(1000, 0)),
		})
	}
	moves := slices.Clone(previous)
	moves[0] = &cellindexv1.Move{
		Id: "ending", State: cellindexv1.Move_SUCCEEDED, EndTime: timestamppb.New(time.Unix(1, 0)),
	}
	expected := slices.Concat(moves[1:2], moves[3:], moves[:1])
	require.Equal(t, expected, forgetOldMoves(moves, previous))
	require.Equal(t, expected, forgetOldMoves(slices.Clone(expected), expected))
}

func (l *leader) reportOwnership(state *ownership.State) {
	report := &peerpb.CellReport{IsLeader: true}
	state.AddToReport(report)
	l.findCell(state.Cell).Leader = &peerpb.ReplicaReport{Cell: report}
}

func TestMapAdoptsALaterOwnerUnlessItsMoveIsAnnounced(t *testing.T) {
	l := newMoveLeader(t)
	announced, unannounced := routing.SingleKeySpan(routing.Key{1}), routing.SingleKeySpan(routing.Key{2})
	announcement := routing.Route{Span: announced, Cell: 1, Epoch: 1, MoveDestination: 2}
	routingMap, err := l.routingMap.Apply(routing.Change{SetRoutes: []routing.Route{announcement}})
	require.NoError(t, err)
	l.reportOwnership(&ownership.State{
		Cell:    2,
		Records: []ownership.Record{{Span: announced, Cell: 2, Epoch: 2}, {Span: unannounced, Cell: 2, Epoch: 3}},
	})

	actual, err := adoptNewerRoutes(routingMap, l.cells)
	require.NoError(t, err)
	require.Equal(t, announcement, actual.Lookup(announced.Start()))
	require.Equal(t, routing.Route{Span: unannounced, Cell: 2, Epoch: 3}, actual.Lookup(unannounced.Start()))
}

func TestMapKeepsAnAnnouncementIfItsSourceClaimsALaterEpoch(t *testing.T) {
	l := newMoveLeader(t)
	announcement := routing.Route{Span: routing.SingleKeySpan(routing.Key{1}), Cell: 1, Epoch: 1, MoveDestination: 2}
	routingMap, err := l.routingMap.Apply(routing.Change{SetRoutes: []routing.Route{announcement}})
	require.NoError(t, err)
	record := ownership.Record{Span: announcement.Span, Cell: 1, Epoch: 3}
	l.reportOwnership(&ownership.State{Cell: 1, Records: []ownership.Record{record}})
	actual, err := adoptNewerRoutes(routingMap, l.cells)
	require.NoError(t, err)
	require.Equal(t, announcement, actual.Lookup(announcement.Span.Start()))
}

func TestMapDoesNotFollowTheRecordOfAThirdCell(t *testing.T) {
	l := newMoveLeader(t)
	record := ownership.Record{Span: routing.SingleKeySpan(routing.Key{1}), Cell: 2, Epoch: 3}
	l.reportOwnership(&ownership.State{Cell: 3, Records: []ownership.Record{record}})
	actual, err := adoptNewerRoutes(l.routingMap, l.cells)
	require.NoError(t, err)
	require.EqualValues(t, 1, actual.Lookup(record.Span.Start()).Cell)
}

func TestAutomationLeavesBothCellsOfADisputeAlone(t *testing.T) {
	l := newMoveLeader(t)
	l.reportOwnership(&ownership.State{Cell: 1, Disputes: []ownership.Dispute{{Peer: 2}}})
	l.disputingCells = findDisputingCells(l.cells)
	for id, expected := range map[routing.CellID]bool{1: false, 2: false, 3: true} {
		require.Equal(t, expected, l.canMoveSpans(l.findCell(id)), id)
	}
}
