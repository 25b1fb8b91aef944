package ownership

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

// planRepairs mirrors the command, up to its assignments.
func (m *regionModel) planRepairs() (assignments []Assignment) {
	evidence := m.collectEvidence(nil)
	if len(evidence.Stopped) > 0 {
		return nil
	}
	repairs, _ := PlanRepairs(evidence.Routes, evidence.Serving)
	for _, repair := range repairs {
		m.getCell(repair.Cell).addToPlan(repair.Span, repair.Outcome)
		assignments = append(assignments, repair.Assignments...)
		m.trace = append(m.trace, func() string { return fmt.Sprint("repair ", repair) })
	}
	return assignments
}

func (c *recoverableCell) addToPlan(span routing.Span, outcome cellindexv1.SpanRecovery_Outcome) {
	c.plan = append(slices.Clip(c.plan), &cellindexv1.SpanRecovery{Span: span.Proto(), Outcome: outcome})
}

func (m *regionModel) commitAssignment(assignment Assignment) bool {
	recipient := m.getCell(assignment.Recipient)
	return recipient.commit(recipient.Assign(assignment))
}

// repairSpans follows the documented procedure, and checks the result.
func (m *regionModel) repairSpans() error {
	for range 2 {
		for _, c := range m.cells {
			for _, outgoing := range c.Outgoing {
				c.commit(c.Cancel(outgoing.ID, "by operator"))
			}
		}
		m.runUntilStable()
		for _, assignment := range m.planRepairs() {
			m.commitAssignment(assignment)
		}
		m.runUntilStable()
	}
	return m.checkSettled()
}

// addFalseClaim gives a cell the record or dispute that a forgotten activation leaves behind, which is
// too rare to wait for.
func (m *regionModel) addFalseClaim(route routing.Route, precedesLoss bool) (isAdded bool) {
	c, claimed := m.cells[m.random.IntN(len(m.cells))], m.cells[m.random.IntN(len(m.cells))]
	claim := Record{Span: route.Span, Cell: claimed.Cell, Epoch: route.Epoch + routing.Epoch(m.random.IntN(3))}
	if c.IsDisputed(claim.Span) || c == claimed || c.FindOwned(claim.Span.Start()) != nil ||
		c.checkNewMove(Move{Span: claim.Span, Epoch: claim.Epoch}) != nil {
		return false
	}
	// The claim can pass the key to claimed, with the loss that the plan of another cell has shown.
	for _, other := range m.cells {
		if other.IsDisputed(claim.Span) && other.isPlannedEmpty(claim.Span) {
			claimed.addToPlan(claim.Span, cellindexv1.SpanRecovery_EMPTY)
		}
	}
	// An unknown version is not older than that of a real copy, so a key that is or will be disputed gets the oldest.
	planted := Copy{HasData: true}
	isDisputing := func(other *recoverableCell) bool { return other.IsDisputed(claim.Span) }
	if precedesLoss || slices.ContainsFunc(m.cells, isDisputing) {
		planted.Version = CopyVersion{c.Cell, 0, 1, 0}
	}
	next := c.clone()
	next.setRecord(claim)
	if m.random.IntN(2) == 0 {
		next.addDispute(Dispute{Record: claim, Peer: claim.Cell, Copy: planted})
		c.getCopies(claim.Span)[0].latest = &acknowledgedWrite{isLost: true}
	}
	return c.commit(next, nil)
}

// runWithRepairs interleaves the assignments of repairs with moves and disputes. Cells no longer stop.
func (m *regionModel) runWithRepairs(stepCount int) error {
	for range stepCount {
		m.takeRandomStep()
	}
	for m.stopPeriod = math.MaxInt; len(m.collectEvidence(nil).Stopped) > 0; {
		m.takeRandomStep()
	}
	var pending []Assignment
	claimCount := 0
	for range stepCount {
		switch action := m.random.IntN(12); {
		case action == 0 && claimCount < modelKeyCount:
			isAdded := m.addFalseClaim(m.routes[claimCount], false)
			if isAdded {
				claimCount++
			}
		case action > 4:
			m.takeRandomStep()
		case action == 1 || len(pending) == 0:
			pending = m.planRepairs()
		case m.commitAssignment(pending[0]):
			pending = pending[1:]
		default:
			pending = nil
		}
		if err := errors.Join(m.violation, m.checkExclusiveOwnership()); err != nil {
			return err
		}
	}
	return m.repairSpans()
}

func runRepairModels(t *testing.T, seedCount uint64) {
	for seed := range seedCount {
		m := newRegionModel(seed)
		if err := m.runWithRepairs(10 + int(seed%200)); err != nil {
			t.Fatalf("seed %d: %v\n%s", seed, err, m.formatTrace())
		}
	}
}

func TestRepairOverridesFalseClaims(t *testing.T) {
	t.Parallel()
	runRepairModels(t, 200)
}

func runFalseClaimModels(t *testing.T, seedCount uint64) {
	for seed := range seedCount {
		m := newRegionModel(seed)
		err := m.run(10 + int(seed%100))
		for _, route := range m.routes {
			m.addFalseClaim(route, false)
		}
		m.stopPeriod = math.MaxInt
		if err := errors.Join(err, m.run(int(seed%50))); err != nil {
			t.Fatalf("seed %d: %v\n%s", seed, err, m.formatTrace())
		}
	}
}

func TestFalseClaimsOfAServedSpanNeedNoOperator(t *testing.T) {
	t.Parallel()
	runFalseClaimModels(t, 200)
}
