package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

func newCopy(descriptor *peerpb.CellDescriptor, replicaID uint64) replicaCopy {
	manifest := &peerpb.ReplicaManifest{ReplicaId: replicaID, Cell: descriptor}
	return replicaCopy{ReplicaInspection: &peerpb.ReplicaInspection{Manifest: manifest}, node: routing.Node{Name: "a"}}
}

// addRecovery fences s for an incarnation that continues sourceIncarnation at the Unix time sourceSeconds.
func (s *cellInventory) addRecovery(sourceIncarnation uint64, sourceSeconds int64) {
	incarnation := max(s.fence.GetIncarnation(), s.findNewestDescriptor().GetIncarnation()) + 1
	fork := s.newFork(sourceIncarnation, time.Unix(sourceSeconds, 0), nil)
	s.fence = &peerpb.Fence{Incarnation: incarnation, Forks: s.appendFork(incarnation, fork)}
}

// listForkSeconds has 0 for an unknown time.
func (s cellInventory) listForkSeconds(incarnation uint64) (seconds []int64) {
	for _, fork := range s.listLaterForks(incarnation) {
		seconds = append(seconds, fork.Time.GetSeconds())
	}
	return seconds
}

func TestRecoveryFromADiscardedIncarnationKeepsItsForkTime(t *testing.T) {
	s := cellInventory{copies: []replicaCopy{newCopy(&peerpb.CellDescriptor{Incarnation: 1}, 1)}}
	require.Empty(t, s.listForkSeconds(1))
	s.addRecovery(1, 100)
	s.addRecovery(1, 200)
	s.addRecovery(3, 300)
	require.Equal(t, []int64{100, 300}, s.listForkSeconds(2))
	require.Equal(t, []int64{300}, s.listForkSeconds(3))
	require.Empty(t, s.listForkSeconds(4))
}

func TestIncarnationWithoutAForkHasAnUnknownTime(t *testing.T) {
	s := cellInventory{copies: []replicaCopy{newCopy(&peerpb.CellDescriptor{Incarnation: 2}, 1)}}
	require.Equal(t, []int64{0}, s.listForkSeconds(1))
	s.addRecovery(2, 100)
	require.Equal(t, []int64{0}, s.listForkSeconds(1))
	require.Equal(t, []int64{100}, s.listForkSeconds(2))
	for range maxForkCount {
		s.addRecovery(s.fence.Incarnation, 200)
	}
	require.Equal(t, []int64{0}, s.listForkSeconds(2))
	require.Len(t, s.listForkSeconds(3), maxForkCount)
}

func TestReplicaThatWasRebuiltOnItsNodeIsNoMember(t *testing.T) {
	newMemberCopy := func(replicaID uint64) replicaCopy {
		members := []*peerpb.Member{{ReplicaId: replicaID, Node: "a"}}
		return newCopy(&peerpb.CellDescriptor{Incarnation: 1, Version: replicaID, Members: members}, replicaID)
	}
	replaced, rebuilt := newMemberCopy(1), newMemberCopy(4)
	s := cellInventory{mappedNodes: []string{"a"}, copies: []replicaCopy{replaced, rebuilt}}
	require.False(t, s.wasMember(replaced))
	require.True(t, s.wasMember(rebuilt))
}
