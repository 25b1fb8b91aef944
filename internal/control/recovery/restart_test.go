package recovery

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/index"
)

var (
	outdated = &peerpb.Suspicion{Reason: "old copy"}
	corrupt  = &peerpb.Suspicion{Reason: "checksum mismatch", Corrupt: true}
)

// newTestInventory returns a cell with voter N on node-N, of which none is reachable.
func newTestInventory() *cellInventory {
	return &cellInventory{cell: 7, reachableNodes: map[string]routing.Node{}, protocolVersions: map[string]uint32{}}
}

func (s *cellInventory) addEmptyNode(number uint64) routing.Node {
	node := routing.Node{Name: fmt.Sprintf("node-%d", number)}
	s.reachableNodes[node.Name], s.protocolVersions[node.Name] = node, peerpb.CurrentProtocol
	return node
}

func (s *cellInventory) addCopy(number, lastTerm, lastIndex uint64, suspicion *peerpb.Suspicion) {
	descriptor := &peerpb.CellDescriptor{
		CellId:        7,
		Incarnation:   1,
		Version:       1,
		NextReplicaId: 4,
		Members: []*peerpb.Member{
			{ReplicaId: 1, Node: "node-1"}, {ReplicaId: 2, Node: "node-2"}, {ReplicaId: 3, Node: "node-3"},
		},
	}
	manifest := &peerpb.ReplicaManifest{ReplicaId: number, Cell: descriptor, Suspicion: suspicion}
	state, _ := cell.InitialEffects(7, time.Hour) // The encoding cannot fail.
	s.copies = append(
		s.copies,
		replicaCopy{
			&peerpb.ReplicaInspection{Manifest: manifest, LastTerm: lastTerm, LastIndex: lastIndex, State: state},
			s.addEmptyNode(number),
			nil,
		},
	)
}

// planFromSource runs the steps of a plan that call no node.
func (s *cellInventory) planFromSource(source Source) (*cellindexv1.CellRecoveryPlan, error) {
	state, err := source.selectState(context.Background(), Region{}, s)
	if err != nil {
		return nil, err
	}
	return s.describeRestart(state), nil
}

func (s *cellInventory) planRecovery(sourceNode string) (*cellindexv1.CellRecoveryPlan, error) {
	return s.planFromSource(replicaSource{&cellindexv1.RecoverCellRequest{SourceNode: sourceNode}})
}

func TestPlanKeepsTheSurvivorAndAddsLearnersOnReachableNodes(t *testing.T) {
	s := newTestInventory()
	s.addEmptyNode(1)
	s.addCopy(3, 2, 90, nil)

	actual, err := s.planRecovery("")
	require.NoError(t, err)
	require.Equal(
		t,
		&peerpb.CellDescriptor{
			CellId: 7, Incarnation: 2, Version: 2, NextReplicaId: 5, ProtocolVersion: peerpb.CurrentProtocol,
			Members: []*peerpb.Member{
				{ReplicaId: 3, Node: "node-3"}, {ReplicaId: 4, Node: "node-1", Role: peerpb.Member_LEARNER},
			}},
		s.newDescriptor(s.copies[0], 2),
	)
	require.Equal(t, []string{"node-1", "node-2"}, actual.DiscardedNodes)
	conditions := map[string]string{}
	for _, replica := range actual.Replicas {
		conditions[replica.Node] = replica.Condition
	}
	require.Equal(t, map[string]string{"node-1": "missing", "node-2": "unreachable", "node-3": "intact"}, conditions)
}

func TestPlanPrefersTheHighestTermAmongCopiesThatAreNotCorrupt(t *testing.T) {
	s := newTestInventory()
	s.addCopy(1, 2, 500, nil)
	s.addCopy(2, 3, 100, outdated)
	s.addCopy(3, 3, 200, corrupt)

	for sourceNode, expected := range map[string]string{"": "node-2", "node-3": "node-3"} {
		actual, err := s.planRecovery(sourceNode)
		require.NoError(t, err)
		require.Equal(t, expected, actual.Source.Node)
	}
}

func TestPlanIsRefusedWhileAMajorityIsIntact(t *testing.T) {
	s := newTestInventory()
	s.addCopy(1, 2, 90, nil)
	s.addCopy(3, 0, 0, nil)
	s.copies[1].OpenError = "waiting for witnesses"

	_, err := s.planRecovery("")
	require.ErrorContains(
		t,
		err,
		"cell-007 needs no recovery: "+
			"the replicas on node-1, node-3 are a majority of its 3 voters, and none is suspect",
	)
}

func TestPlanIsRefusedWithoutAReadableCopy(t *testing.T) {
	s := newTestInventory()
	s.addCopy(1, 0, 0, corrupt)

	_, err := s.planRecovery("")
	require.ErrorContains(t, err, "cell-007 has no readable replica on any reachable node")
}

// A recovery prefers the outdated replica, and then advises a restore.
func TestRestoreIsAllowedBesideACorruptReplicaAndAnOlderOne(t *testing.T) {
	s := newTestInventory()
	s.addCopy(1, 2, 90, corrupt)
	s.addCopy(2, 2, 10, outdated)
	end := &peerpb.RestorePoint{Incarnation: s.copies[0].Manifest.Cell.Incarnation, LastIndex: 20, WriterTerm: 2}
	require.NoError(t, s.checkNoLaterReplica(end))
	require.ErrorContains(t, s.checkNoLaterReplica(&peerpb.RestorePoint{}), "has a readable replica on node-1")
	end.LastIndex = 10
	require.ErrorContains(t, s.checkNoLaterReplica(end), "has a readable replica on node-2")
}

func TestRecreationIsRefusedWhileAReplicaMayBeReadable(t *testing.T) {
	s := newTestInventory()
	s.addCopy(1, 2, 90, outdated)
	s.mappedNodes = []string{"node-2", "node-1"}
	_, err := s.planFromSource(newEmptySource())
	require.ErrorContains(t, err, "cell-007 has a readable replica on node-1")

	s.copies = nil
	s.addCopy(1, 0, 0, nil)
	s.copies[0].OpenError = "replaying its log"
	_, err = s.planFromSource(newEmptySource())
	require.ErrorContains(t, err, "is not known to be damaged: replaying its log")

	s.copies[0].Manifest.Suspicion = corrupt
	actual, err := s.planFromSource(newEmptySource())
	require.NoError(t, err)
	require.Equal(t, []string{"node-1", "node-2", "node-3"}, actual.DiscardedNodes)
}

func TestPlanDiscardsMappedNodesThatTheSurvivorDoesNotKnow(t *testing.T) {
	s := newTestInventory()
	s.addCopy(1, 2, 90, outdated)
	s.mappedNodes = []string{"node-2", "node-3", "node-4"}

	actual, err := s.planRecovery("")
	require.NoError(t, err)
	require.Equal(t, s.mappedNodes, actual.DiscardedNodes)
}

func TestIncarnationFollowsEveryKnownOneWithTheNextIdentifierClass(t *testing.T) {
	s, previous := newTestInventory(), uint64(1)
	s.addCopy(1, 2, 90, outdated)
	fromReplica := sourceState{replica: &s.copies[0]}
	for i, state := range []sourceState{fromReplica, {}, {}, fromReplica, {}} {
		next := s.chooseIncarnation(state, routing.Version{ControlEpoch: 1, Sequence: uint64(i / 3)})
		require.Greater(t, next, previous)
		require.Equal(t, index.NewIdentifierClass(previous+1), index.NewIdentifierClass(next))
		previous, s.fence = next, &peerpb.Fence{Incarnation: next}
	}
	withoutRecords := newTestInventory().chooseIncarnation(sourceState{}, routing.Version{ControlEpoch: 1, Sequence: 2})
	require.Greater(t, withoutRecords, previous)
}
