package ownership

import (
	"slices"

	"github.com/vokara/cellindex/internal/base/routing"
)

// Assignment tells one cell the owner that a Repair has chosen.
type Assignment struct {
	Recipient routing.CellID
	routing.Route
	// ExpectedClaims are those of Recipient on which the plan relies.
	ExpectedClaims []routing.Route
}

// Assign makes the cell the owner of the span, or directs its disputes of the span to
// the owner. It deletes no data: Resolve does that once the owner confirms the epoch.
func (s *State) Assign(assignment Assignment) (*State, error) {
	if err := s.checkAssignment(assignment); err != nil {
		return nil, err
	}
	next := s.clone()
	next.deleteDisputes(assignment.Span)
	// Each record and dispute keeps the time of its span.
	assign := func(record Record) Record {
		record.Cell, record.Epoch = assignment.Cell, assignment.Epoch
		return record
	}
	if assignment.Cell == s.Cell {
		for _, record := range slices.Insert(s.clipRecords(assignment.Span), 0, Record{Span: assignment.Span}) {
			next.setRecord(assign(record))
		}
	}
	for _, dispute := range clipDisputes(s.Disputes, assignment.Span) {
		if assignment.Cell == s.Cell {
			next.setRecord(assign(dispute.Record))
		} else {
			next.Disputes = append(next.Disputes, dispute.continueWith(assignment.Cell, assign(dispute.Record)))
		}
	}
	return next, nil
}

// checkAssignment refuses an assignment that was planned from another state of the span.
func (s *State) checkAssignment(assignment Assignment) error {
	span := assignment.Span
	if actual := s.listClaims(span); !slices.Equal(actual, assignment.ExpectedClaims) {
		return newRefusal("%v has the claims %v, expected %v", s.Cell, actual, assignment.ExpectedClaims)
	}
	isMoving := slices.ContainsFunc(s.ListMoves(), func(move Move) bool { return move.Span.Overlaps(span) })
	if isMoving || (s.ownsAnyKey(span) && assignment.Cell != s.Cell) {
		return newRefusal("%v has begun to serve or move span %v", s.Cell, span)
	}
	return nil
}

// listClaims returns the sorted owners that the records and disputes of span name.
func (s *State) listClaims(span routing.Span) (claims []routing.Route) {
	records := s.clipRecords(span)
	for _, dispute := range clipDisputes(s.Disputes, span) {
		records = append(records, dispute.Record)
	}
	sortRecords(records)
	for _, record := range records {
		claims = append(claims, record.toRoute())
	}
	return claims
}
