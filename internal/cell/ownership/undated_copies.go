package ownership

import (
	"errors"
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

// A copy that its cell does not serve has no time: that cell logs further entries while the owner
// deletes objects and delivers their garbage. Such a copy becomes the owner only after a command has
// discarded the owner's state, so that command decides for every later dispute and repair.

// ListUndatedCopies returns the spans that r can leave to a copy of which the release limit of survivor proves
// nothing. isRecovered reports whether a cell has a fence.
func (r Recovery) ListUndatedCopies(
	survivor ReplicaState, evidence Evidence, isRecovered func(routing.CellID) bool,
) (routing.SpanSet, error) {
	replacing := evidence.listReplacingCopies(survivor.Cell)
	outdated, outdatedErr := r.listSpans(cellindexv1.SpanRecovery_OUTDATED)
	if survivor.Sequence == 0 {
		return outdated.Union(replacing), outdatedErr
	}
	lacking, lackingErr := r.listSpans(cellindexv1.SpanRecovery_RETURNED, cellindexv1.SpanRecovery_EMPTY)
	// Such a copy has every record from before the activation, and the limit covers the later ones.
	replacing = replacing.Intersect(lacking).Subtract(evidence.listHandedOffCopies(survivor.Cell))
	moved := evidence.listMovedSpans(survivor, isRecovered).Subtract(collectOwnedSpans(evidence.Serving...))
	return outdated.Union(replacing).Union(moved), errors.Join(outdatedErr, lackingErr)
}

func (r Recovery) listSpans(outcomes ...cellindexv1.SpanRecovery_Outcome) (routing.SpanSet, error) {
	var spans []routing.Span
	for _, described := range r.Spans {
		span, err := routing.ParseSpan(described.Span)
		if err != nil {
			return nil, err
		}
		if slices.Contains(outcomes, described.Outcome) {
			spans = append(spans, span)
		}
	}
	return routing.NewSpanSet(spans...), nil
}

// listHandedOffCopies returns the spans that a serving source has handed off to destination, and still stores.
func (e Evidence) listHandedOffCopies(destination routing.CellID) routing.SpanSet {
	var spans []routing.Span
	for _, state := range e.Serving {
		for _, outgoing := range state.Outgoing {
			if outgoing.Phase == HandedOff && outgoing.Destination == destination {
				spans = append(spans, outgoing.Span)
			}
		}
	}
	return routing.NewSpanSet(spans...)
}

// listMovedSpans returns the spans that survivor owns, and that another cell can have served since.
// Most nodes store the announcement before a move starts, but all reachable ones can miss its end.
func (e Evidence) listMovedSpans(survivor ReplicaState, isRecovered func(routing.CellID) bool) routing.SpanSet {
	var spans []routing.Span
	for _, record := range survivor.ListOwned() {
		for _, route := range e.Routes {
			span, overlaps := route.Span.Intersect(record.Span)
			// The epoch of a fenced replica can exceed that of its successors.
			hasLaterOwner := route.Epoch > record.Epoch || (survivor.IsFenced && route.Cell != survivor.Cell)
			isLeaving := route.MoveDestination != noCell && route.MoveDestination != survivor.Cell
			if overlaps && (hasLaterOwner || (isLeaving && !e.isMoveInactive(route, isRecovered))) {
				spans = append(spans, span)
			}
		}
	}
	return routing.NewSpanSet(spans...)
}

// isMoveInactive reports whether the destination of the move that route announces shows that it has never activated it.
func (e Evidence) isMoveInactive(route routing.Route, isRecovered func(routing.CellID) bool) bool {
	destination := findState(e.Serving, route.MoveDestination)
	if destination == nil {
		return false
	}
	if _, isIncoming := destination.FindIncoming(route.Span.Start()); isIncoming {
		return true
	}
	isLater := func(record Record) bool { return record.Epoch > route.Epoch }
	return !isRecovered(destination.Cell) && !slices.ContainsFunc(destination.clipRecords(route.Span), isLater)
}

// listReplacingCopies returns the spans that lost can have served, and of which another cell can have a copy.
func (e Evidence) listReplacingCopies(lost routing.CellID) routing.SpanSet {
	var copies []routing.Span
	for _, move := range e.listMoves(NewState(lost)) {
		peer := findState(e.Serving, move.getPeer(lost))
		if peer == nil || slices.Contains(peer.ListMoves(), move) {
			copies = append(copies, move.Span)
		}
	}
	for _, state := range e.listStates() {
		for _, dispute := range state.Disputes {
			if dispute.HasData {
				copies = append(copies, dispute.Span)
			}
		}
	}
	copies = append(copies, e.listSupersededCopies(lost)...)
	return routing.NewSpanSet(copies...).Subtract(collectOwnedSpans(e.Serving...))
}

// listSupersededCopies returns the spans of the complete copies after which owner has served.
// A replica that has missed a whole move has such a copy, and no record of the move.
func (e Evidence) listSupersededCopies(owner routing.CellID) (spans []routing.Span) {
	holders, recorded := slices.Clone(e.Stopped), []routing.Route(nil)
	for _, state := range e.Serving {
		holders = append(holders, ReplicaState{State: state})
	}
	for _, holder := range holders {
		recorded = append(recorded, holder.ListActivatedRoutes()...)
		for _, dispute := range holder.Disputes {
			recorded = append(recorded, dispute.toRoute())
		}
	}
	routes := slices.DeleteFunc(append(recorded, e.Routes...), func(route routing.Route) bool {
		return route.Cell != owner
	})
	for _, holder := range holders {
		for _, stored := range holder.listCompleteCopies() {
			for _, route := range routes {
				// The epoch of a fenced replica can exceed that of its successors.
				isLater := holder.IsFenced || route.Epoch > stored.Version.Epoch
				if span, overlaps := route.Span.Intersect(stored.span); overlaps && isLater {
					spans = append(spans, span)
				}
			}
		}
	}
	return spans
}

func collectOwnedSpans(states ...*State) routing.SpanSet {
	var spans []routing.Span
	for _, state := range states {
		for _, record := range state.ListOwned() {
			spans = append(spans, record.Span)
		}
	}
	return routing.NewSpanSet(spans...)
}
