package callserver

import (
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/rpc/callpb"
)

// describeHostedVoter answers a term check. It takes no lock and allocates nothing. See journal/term-checks.md.
func (s *Server) describeHostedVoter(check *call) {
	check.reply.Saturated = s.config.Loop.IsSaturated()
	if hosted := s.config.FindCell(routing.CellID(check.message.Cell)); hosted != nil {
		if term := hosted.TermState(); term.CanConfirmReads() {
			check.describeVoter(term)
		}
	}
}

func (c *call) describeVoter(term *replica.TermState) {
	c.voter = callpb.VoterState{
		Incarnation:       term.Incarnation,
		Term:              term.Term,
		DescriptorVersion: term.DescriptorVersion,
		VoterCount:        uint32(len(term.Voters)),
		ReplicaId:         term.ReplicaID,
	}
	c.reply.Voter = &c.voter
}
