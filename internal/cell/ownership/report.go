package ownership

import (
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// ListOwnedRoutes returns the spans that the cell owns, sorted.
func (s *State) ListOwnedRoutes() (routes []*cellindexv1.Route) {
	for _, record := range s.Records {
		if record.Cell == s.Cell {
			routes = append(routes, record.toRoute().Proto())
		}
	}
	return routes
}

// AddToReport describes s in report, without secrets and proofs.
func (s *State) AddToReport(report *peerpb.CellReport) {
	report.Routes = s.ListOwnedRoutes()
	for _, record := range s.Records {
		if record.Cell != s.Cell {
			report.Redirects = append(report.Redirects, record.toRoute().Proto())
		}
	}
	stored := s.Proto()
	report.OutgoingMoves, report.IncomingMoves = stored.Outgoing, stored.Incoming
	report.Disputes = stored.Disputes
	for _, outgoing := range report.OutgoingMoves {
		outgoing.Move.Secret, outgoing.Proof = nil, nil
	}
	for _, incoming := range report.IncomingMoves {
		incoming.Secret = nil
	}
}

// ParseReport returns as much of the state of cell as its leader's report shows.
func ParseReport(cell routing.CellID, report *peerpb.CellReport) (*State, error) {
	stored := &peerpb.Ownership{
		Cell:     uint32(cell),
		Outgoing: report.GetOutgoingMoves(),
		Incoming: report.GetIncomingMoves(),
		Disputes: report.GetDisputes(),
	}
	for _, route := range slices.Concat(report.GetRoutes(), report.GetRedirects()) {
		stored.Records = append(stored.Records, &peerpb.SpanRecord{
			Span:  route.Span,
			Cell:  route.Cell,
			Epoch: route.Epoch,
		})
	}
	state, err := ParseState(stored)
	sortRecords(state.Records)
	return state, err
}

// ListActivatedRoutes returns the records of s whose cell is known to have activated them.
func (s *State) ListActivatedRoutes() (routes []routing.Route) {
	for _, record := range s.Records {
		isUnfinished := func(outgoing Outgoing) bool { return outgoing.Span.Overlaps(record.Span) }
		if record.Cell == s.Cell || !slices.ContainsFunc(s.Outgoing, isUnfinished) {
			routes = append(routes, record.toRoute())
		}
	}
	return routes
}

func (r Record) toRoute() routing.Route {
	return routing.Route{Span: r.Span, Cell: r.Cell, Epoch: r.Epoch}
}
