package ownership

import (
	"cmp"
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

// Repair gives a span one owner, with an epoch above every claim in the region.
type Repair struct {
	routing.Route
	// Outcome is KEPT, OUTDATED or EMPTY.
	Outcome cellindexv1.SpanRecovery_Outcome
	// Assignments must be committed in order. That of a new owner is last, so by then
	// no other dispute can make its cell an owner.
	Assignments []Assignment
}

// regionClaims is what all cells and the routing map say about one key.
type regionClaims struct {
	mappedCell, owner, secondOwner routing.CellID
	ownerEpoch                     routing.Epoch
	// competingEpoch is the highest of the claims that differ from the owner's.
	competingEpoch routing.Epoch
	// copyHolder disputes the key with newestCopy.
	copyHolder routing.CellID
	newestCopy Copy
	// disputingCell is any cell that disputes the key, and emptyCandidate one whose dispute requires no copy.
	disputingCell, emptyCandidate routing.CellID
	isMoving                      bool
}

// PlanRepairs finds the spans that no further transition would make available. They
// arise when both cells of a move forget an activation that a third cell has recorded.
// states must list every data cell. A span is skipped while it moves.
func PlanRepairs(routes []routing.Route, states []*State) (repairs []Repair, err error) {
	if err := checkDisputesBlocked(states); err != nil {
		return nil, err
	}
	for _, row := range tabulateClaims(routes, states) {
		claims := row.value
		if claims.secondOwner != noCell && !claims.isMoving {
			return nil, newRefusal("%v and %v both serve span %v", claims.secondOwner, claims.owner, row.span)
		}
		if claims.needsRepair() {
			repairs = append(repairs, claims.planRepair(row.span, states))
		}
	}
	return repairs, nil
}

// PlanLosslessRepairs returns the repairs that only raise the epoch of a serving owner. They change
// no owner, so they need no operator. states must list every data cell: an absent one can be a second
// owner, and a repair overrides the epoch that identifies the current copy. states may become outdated:
// the first assignment is that of the owner, which refuses it if it has changed.
func PlanLosslessRepairs(routes []routing.Route, states []*State) (repairs []Repair) {
	var resolving routing.SpanSet
	for _, state := range states {
		for _, dispute := range state.Disputes {
			if peer := findState(states, dispute.Peer); peer != nil && state.canAdvance(dispute, peer) {
				resolving = resolving.Union(routing.SpanSet{dispute.Span})
			}
		}
	}
	for _, row := range tabulateClaims(routes, states) {
		if claims := row.value; claims.owner != noCell && claims.secondOwner == noCell && claims.needsRepair() {
			for _, span := range (routing.SpanSet{row.span}).Subtract(resolving) {
				repair := claims.planRepair(span, states)
				slices.Reverse(repair.Assignments)
				repairs = append(repairs, repair)
			}
		}
	}
	return repairs
}

// PlanRepairsFromCopies returns the result of PlanRepairs for the disputed spans that have no owner. Like any
// dispute, they serve the newest copy of a confirmed recovery, or are empty if it has lost every copy. So they need
// no operator. An empty span whose loss no plan has shown does: no cell disputes it, or each requires a copy.
func PlanRepairsFromCopies(routes []routing.Route, states []*State) []Repair {
	if !slices.ContainsFunc(states, func(state *State) bool { return len(state.Disputes) > 0 }) {
		return nil
	}
	repairs, _ := PlanRepairs(routes, states) // A refusal leaves nothing to repair yet.
	return slices.DeleteFunc(repairs, func(repair Repair) bool {
		if repair.Outcome == cellindexv1.SpanRecovery_KEPT {
			return true
		}
		owner := findState(states, repair.Cell)
		return owner == nil || !slices.ContainsFunc(
			clipDisputes(owner.Disputes, repair.Span),
			func(dispute Dispute) bool { return !dispute.RequiresCopy },
		)
	})
}

func (c regionClaims) needsRepair() bool {
	return !c.isMoving && c.mappedCell != noCell && (c.ownerEpoch <= c.competingEpoch || c.disputingCell != noCell)
}

func (c regionClaims) planRepair(span routing.Span, states []*State) Repair {
	repair := Repair{Route: routing.Route{Span: span, Epoch: max(c.ownerEpoch, c.competingEpoch) + 1}}
	repair.Cell, repair.Outcome = c.chooseOwner()
	for _, state := range states {
		assignment := Assignment{Recipient: state.Cell, Route: repair.Route, ExpectedClaims: state.listClaims(span)}
		if state.Cell == repair.Cell {
			repair.Assignments = append(repair.Assignments, assignment)
		} else if state.IsDisputed(span) {
			repair.Assignments = slices.Insert(repair.Assignments, 0, assignment)
		}
	}
	return repair
}

func (c regionClaims) chooseOwner() (routing.CellID, cellindexv1.SpanRecovery_Outcome) {
	switch {
	case c.owner != noCell:
		return c.owner, cellindexv1.SpanRecovery_KEPT
	case c.copyHolder != noCell:
		return c.copyHolder, cellindexv1.SpanRecovery_OUTDATED
	default:
		return cmp.Or(c.emptyCandidate, c.disputingCell, c.mappedCell), cellindexv1.SpanRecovery_EMPTY
	}
}

// checkDisputesBlocked refuses states in which a dispute can still advance by itself.
func checkDisputesBlocked(states []*State) error {
	for _, state := range states {
		for _, dispute := range state.Disputes {
			if peer := findState(states, dispute.Peer); peer != nil && state.canAdvance(dispute, peer) {
				return newRefusal("%v is still resolving its dispute of span %v", state.Cell, dispute.Span)
			}
		}
	}
	return nil
}

func (s *State) canAdvance(dispute Dispute, peer *State) bool {
	_, _, err := s.Resolve(dispute, peer)
	return err == nil || len(peer.ListOpenMoves(s.Cell, dispute)) > 0
}

// findState returns nil if states lacks cell id.
func findState(states []*State, id routing.CellID) *State {
	if index := slices.IndexFunc(states, func(state *State) bool { return state.Cell == id }); index >= 0 {
		return states[index]
	}
	return nil
}

func tabulateClaims(routes []routing.Route, states []*State) []spanRow[regionClaims] {
	var table spanTable[regionClaims]
	claims := slices.Clone(routes)
	for _, route := range routes {
		table.update(
			route.Span,
			func(c *regionClaims) { c.mappedCell, c.isMoving = route.Cell, route.MoveDestination != noCell },
		)
	}
	for _, state := range states {
		claims = append(claims, state.listClaims(routing.FullSpan)...)
		for _, record := range state.ListOwned() {
			table.update(
				record.Span,
				func(c *regionClaims) { c.secondOwner, c.owner, c.ownerEpoch = c.owner, record.Cell, record.Epoch },
			)
		}
	}
	for _, claim := range claims {
		table.update(claim.Span, func(c *regionClaims) {
			if claim.Cell != c.owner || claim.Epoch != c.ownerEpoch {
				c.competingEpoch = max(c.competingEpoch, claim.Epoch)
			}
		})
	}
	for _, state := range states {
		for _, dispute := range state.Disputes {
			table.update(dispute.Span, func(c *regionClaims) {
				// An announced move neither starts nor ends while its source disputes the span.
				c.disputingCell, c.isMoving = state.Cell, c.isMoving && state.Cell != c.mappedCell
				if !dispute.RequiresCopy {
					c.emptyCandidate = state.Cell
				}
				if dispute.isNewerThan(c.newestCopy, c.competingEpoch) {
					c.copyHolder, c.newestCopy = state.Cell, dispute.Copy
				}
			})
		}
	}
	for _, state := range states {
		for _, move := range state.ListMoves() {
			table.update(move.Span, func(c *regionClaims) { c.isMoving = true })
		}
	}
	return table.listRows()
}
