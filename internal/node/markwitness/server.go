package markwitness

import (
	"context"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/node/datadir"
	"github.com/vokara/cellindex/internal/node/witness"
)

// Server keeps the marks that the leaders of other nodes' cells report.
type Server struct {
	Directory *datadir.Directory
	Marks     *witness.MarkStore
}

// ExchangeMarks implements peerpb.HostServiceServer.
func (s *Server) ExchangeMarks(
	_ context.Context, request *peerpb.ExchangeMarksRequest,
) (*peerpb.ExchangeMarksResponse, error) {
	cell, err := s.Directory.CheckTarget(request.Target)
	if err != nil {
		return nil, err
	}
	var added []witness.WitnessedMark
	for _, mark := range request.Marks {
		added = append(added, witness.WitnessedMark{Term: mark.Term, LogMark: witness.LogMark{
			Cell: uint64(cell), Incarnation: mark.Incarnation, ReplicaID: mark.ReplicaId, Index: mark.Index,
		}})
	}
	s.Marks.AddMarks(added)
	response := &peerpb.ExchangeMarksResponse{}
	for _, mark := range s.Marks.ListMarks(uint64(cell)) {
		response.Marks = append(response.Marks, &peerpb.LogMark{
			Incarnation: mark.Incarnation, ReplicaId: mark.ReplicaID, Index: mark.Index, Term: mark.Term,
		})
	}
	return response, nil
}
