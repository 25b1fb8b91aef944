package callserver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/rpc/callpb"
)

type fixedTermCell struct {
	fakeCell
	term *replica.TermState
}

func (f *fixedTermCell) TermState() *replica.TermState { return f.term }

func TestTermCheck_DescribesOnlyAVoterWithALeader(t *testing.T) {
	hosted := &fixedTermCell{term: &replica.TermState{
		Incarnation: 2, Term: 3, ReplicaID: 4, Voters: []uint64{1, 4, 6}, DescriptorVersion: 5,
	}}
	server := &Server{config: Config{FindCell: func(routing.CellID) CellReplica { return hosted }}}
	check := &call{}
	server.describeHostedVoter(check)
	require.Nil(t, check.reply.Voter)

	hosted.term.Leader = &peerpb.Member{ReplicaId: 1}
	require.Zero(t, testing.AllocsPerRun(10, func() { server.describeHostedVoter(check) }))
	expected := &callpb.VoterState{Incarnation: 2, Term: 3, DescriptorVersion: 5, VoterCount: 3, ReplicaId: 4}
	require.True(t, expected.EqualVT(check.reply.Voter), "actual: %v", check.reply.Voter)
}
