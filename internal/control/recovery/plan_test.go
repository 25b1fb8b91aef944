package recovery

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

var (
	outdated = &peerpb.Suspicion{Reason: "old copy"}
	corrupt  = &peerpb.Suspicion{Reason: "checksum mismatch", Corrupt: true}
)

// newTestInventory returns a cell with voter N on node-N, of which none is reachable.
func newTestInventory() *cellInventory {
	return &cellInventory{cell: 7, reachableNodes: map[string]routing.Node{}}
}

func (s *cellInventory) addEmptyNode(number uint64) routing.Node {
	node := routing.Node{Name: fmt.Sprintf("node-%d", number)}
	s.reachableNodes[node.Name] = node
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
	s.copies = append(
		s.copies,
		replicaCopy{
			&peerpb.ReplicaInspection{Manifest: manifest, LastTerm: lastTerm, LastIndex: lastIndex},
			s.addEmptyNode(number),
			nil,
		},
	)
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
		actual.descriptor,
	)
	require.Equal(t, []string{"node-1", "node-2"}, actual.summary.DiscardedNodes)
	conditions := map[string]string{}
	for _, replica := range actual.summary.Replicas {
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
		require.Equal(t, expected, actual.summary.Source.Node)
	}
}

func TestPlanIsRefusedWhileAMajorityIsIntact(t *testing.T) {
	s := newTestInventory()
	s.addCopy(1, 2, 90, nil)
	s.addCopy(3, 0, 0, nil)
	s.copies[1].OpenError = "waiting for witnesses"

	_, err := s.planRecovery("")
	require.EqualError(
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
	require.EqualError(t, err, "cell-007 has no readable replica on any reachable node")
}

func TestRecreationIsRefusedWhileAReplicaMayBeReadable(t *testing.T) {
	s := newTestInventory()
	s.addCopy(1, 2, 90, outdated)
	s.mappedNodes = []string{"node-2", "node-1"}
	_, err := s.planRecreation()
	require.ErrorContains(t, err, "cell-007 has a readable replica on node-1")

	s.copies = nil
	s.addCopy(1, 0, 0, nil)
	s.copies[0].OpenError = "replaying its log"
	_, err = s.planRecreation()
	require.ErrorContains(t, err, "is not known to be damaged: replaying its log")

	s.copies[0].Manifest.Suspicion = corrupt
	actual, err := s.planRecreation()
	require.NoError(t, err)
	require.Equal(t, []string{"node-1", "node-2"}, actual.DiscardedNodes)
}

func TestPlanDiscardsMappedNodesThatTheSurvivorDoesNotKnow(t *testing.T) {
	s := newTestInventory()
	s.addCopy(1, 2, 90, outdated)
	s.mappedNodes = []string{"node-2", "node-3", "node-4"}

	actual, err := s.planRecovery("")
	require.NoError(t, err)
	require.Equal(t, s.mappedNodes, actual.summary.DiscardedNodes)
}
