package replica

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

func TestReadQuorum_NeedsBothHalvesOfAJointConfiguration(t *testing.T) {
	const first, second, outgoing, incoming, learner = 1, 2, 3, 4, 5
	local := &localState{id: learner}
	local.descriptor.Store(&peerpb.CellDescriptor{Members: []*peerpb.Member{
		{ReplicaId: first},
		{ReplicaId: second},
		{ReplicaId: outgoing, Role: peerpb.Member_OUTGOING_VOTER},
		{ReplicaId: incoming, Role: peerpb.Member_INCOMING_VOTER},
		{ReplicaId: learner, Role: peerpb.Member_LEARNER},
	}})
	quorum := newReadQuorum(local, nil)
	quorum.trackMembers()
	isMajority := func(ids ...uint64) bool {
		return quorum.hasMajority(true, func(r *respondent) bool { return slices.Contains(ids, r.id) })
	}
	require.True(t, isMajority(first, second))
	require.True(t, isMajority(first, outgoing, incoming))
	require.False(t, isMajority(first))
	require.False(t, isMajority(first, outgoing))
	require.False(t, isMajority(first, incoming))
}
