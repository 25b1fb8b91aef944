package ownership

import (
	"fmt"
	"slices"

	"github.com/vokara/cellindex/internal/base/routing"
)

// Dispute is a span whose owner a recovered cell cannot determine alone. The cell
// neither serves nor deletes the span until it has read the state of Peer.
type Dispute struct {
	// Record names the latest owner that was known at the recovery.
	Record
	Peer routing.CellID
	// NextPeer, if set, had the newest copy at the recovery. It replaces Peer where the cell would otherwise serve.
	NextPeer routing.CellID
	Copy
	// IsOffer means that the cell has passed the span to Peer, which has yet to record that.
	IsOffer bool
	// RequiresCopy means that the cell has no data, and that its plan has left the span to another cell.
	// The operator has not confirmed that this cell serves the span empty.
	RequiresCopy bool
}

// ListOpenMoves returns the moves between s and the recovered cell that overlap its dispute. A later
// epoch in dispute does not prove that a move has ended, because it can be of a forgotten activation.
func (s *State) ListOpenMoves(recovered routing.CellID, dispute Dispute) []Move {
	return slices.DeleteFunc(s.ListMoves(), func(move Move) bool { return !dispute.isOpenMove(recovered, move) })
}

func (d Dispute) isOpenMove(recovered routing.CellID, move Move) bool {
	return move.involvesCell(recovered) && move.Span.Overlaps(d.Span)
}

// Revoke ends an open move at the request of the recovered cell, which has forgotten the move and so
// can never activate it. A source that has handed the span off takes it back, or disputes it.
// A destination compares receipt with competitors, the disputes of the recovered cell. For a source,
// receipt has only its own incarnation. Revoke changes nothing if move is not running.
func (s *State) Revoke(move Move, receipt Receipt, competitors ...Dispute) (*State, error) {
	if s.CheckIncoming(move) == nil {
		return s.revokeIncoming(move, receipt, competitors)
	}
	outgoing, found := s.FindOutgoing(move)
	if !found {
		return s, nil
	}
	records, err := outgoing.listHandoffRecords()
	if err != nil {
		return nil, err
	}
	next := s.clone()
	next.Outgoing[s.findOutgoingID(move.ID)] = Outgoing{Move: move}
	for _, record := range records {
		record.Epoch = move.Epoch + 1
		next.setRecord(record)
	}
	next.disputeSupersededHandoff(outgoing, receipt.SourceIncarnation, clipDisputes(competitors, move.Span))
	return next.Cancel(move.ID, fmt.Sprintf("%v was recovered without the activation", move.Destination))
}

// disputeSupersededHandoff replaces the records that the revocation of outgoing has taken back by disputes, where a
// competitor has a later epoch. Only a dispute can tell whether that epoch has followed the activation or is
// a forgotten one. If all competitors have one, the destination can also serve the keys that it does not dispute.
func (s *State) disputeSupersededHandoff(outgoing Outgoing, incarnation Incarnation, competitors []Dispute) {
	later := slices.DeleteFunc(slices.Clone(competitors), func(d Dispute) bool { return d.Epoch <= outgoing.Epoch })
	if outgoing.Phase != HandedOff || len(later) == 0 {
		return
	}
	var claims []Record
	for _, competitor := range later {
		claims = append(claims, competitor.Record)
	}
	if len(later) == len(competitors) {
		claims = append(claims, Record{Span: outgoing.Span, Cell: outgoing.Destination, Epoch: outgoing.Epoch})
	}
	stored := outgoing.describeCopy(incarnation)
	for _, claim := range claims {
		for _, record := range s.clipRecords(claim.Span) {
			record.Cell, record.Epoch = claim.Cell, claim.Epoch
			s.addDispute(Dispute{Record: record, Peer: outgoing.Destination, Copy: stored})
		}
	}
}

// revokeIncoming disputes the keys of which the source has lost writes that the copy has.
func (s *State) revokeIncoming(move Move, receipt Receipt, competitors []Dispute) (*State, error) {
	next, err := s.Discard(move)
	if err != nil {
		return nil, err
	}
	imported := receipt.describeCopy(move)
	for _, competitor := range clipDisputes(competitors, move.Span) {
		if !imported.isNewerThan(competitor.Copy, competitor.Epoch) {
			continue
		}
		spans := []routing.Span{competitor.Span}
		for _, record := range s.Records {
			if record.Epoch > competitor.Epoch {
				spans = subtractSpan(spans, record.Span)
			}
		}
		for _, competitor.Span = range spans {
			for _, record := range receipt.applyTimes(competitor.Record) {
				next.addDispute(Dispute{Record: record, Peer: move.Source, Copy: imported})
			}
		}
	}
	return next, nil
}

// Resolve decides dispute. peer is a state that dispute.Peer had after the recovery.
// The caller deletes the data of the relinquished spans in the same entry.
//
// The highest epoch wins. If peer disputes the same keys, both cells compare the
// same two epochs, so only the winner decides and the other waits for its record.
// A winner first offers the keys to a peer that has a newer copy.
// others is the result of ReadThirdCells.
func (s *State) Resolve(
	dispute Dispute, peer *State, others ...*State,
) (next *State, relinquished []routing.Span, err error) {
	if !slices.Contains(s.Disputes, dispute) {
		return nil, nil, newRefusal("%v does not dispute span %v", s.Cell, dispute.Span)
	}
	if err := peer.checkSettled(s.Cell, dispute); err != nil {
		return nil, nil, err
	}
	next = s.clone()
	next.Disputes = slices.DeleteFunc(next.Disputes, func(other Dispute) bool { return other == dispute })
	next.setRecord(dispute.Record)
	if dispute.IsOffer {
		// This remains only where the peer has lost its copy in another recovery.
		next.setRecord(dispute.passTo(s.Cell))
	}
	for _, record := range peer.clipRecords(dispute.Span) {
		if record.Cell == peer.Cell {
			// A serving owner prevails over the epoch of a forgotten activation.
			next.setRecord(record)
		} else if record.Epoch >= dispute.Epoch {
			next.setRecord(dispute.merge(record))
		}
	}
	for _, competitor := range clipDisputes(peer.Disputes, dispute.Span) {
		switch record := dispute.merge(competitor.Record); {
		case record.Cell == peer.Cell:
			return nil, nil, newRefusal("%v must first resolve its dispute of span %v", peer.Cell, competitor.Span)
		case record.Cell == s.Cell && dispute.prefersCopy(competitor.Copy, record.Epoch):
			offer := dispute.continueWith(peer.Cell, record.passTo(peer.Cell))
			offer.IsOffer = true
			next.addDispute(offer)
		default:
			next.setRecord(record)
		}
	}
	next.awaitThirdCells(dispute)
	states := append([]*State{peer}, others...)
	next.awaitNewestCopies(dispute, states)
	if err := next.checkWonKeysNotMoving(dispute, states); err != nil {
		return nil, nil, err
	}
	if dispute.RequiresCopy && next.ownsAnyKey(dispute.Span) {
		return nil, nil, newRefusal("%v lacks span %v, and its plan did not show it empty", s.Cell, dispute.Span)
	}
	relinquished, err = next.listRelinquished(dispute, peer)
	return next, relinquished, err
}

// deleteDisputes replaces Disputes by a new slice without the keys of span.
func (s *State) deleteDisputes(span routing.Span) {
	var disputes []Dispute
	for _, dispute := range s.Disputes {
		for _, dispute.Span = range dispute.Span.Subtract(span) {
			disputes = append(disputes, dispute)
		}
	}
	s.Disputes = disputes
}

// prefersCopy reports whether the peer's copy is the newest. Only one of latestEpoch,
// which a revoked move can reveal, is newer than that of NextPeer.
func (d Dispute) prefersCopy(peerCopy Copy, latestEpoch routing.Epoch) bool {
	return peerCopy.isNewerThan(d.Copy, latestEpoch) && (d.NextPeer == noCell || peerCopy.Version.Epoch >= latestEpoch)
}

func (s *State) addDispute(dispute Dispute) {
	s.deleteRecords(dispute.Span)
	s.Disputes = append(s.Disputes, dispute)
}

// listRelinquished returns the spans of a resolved dispute whose data s no longer needs. It refuses
// an owner that does not confirm its epoch: the dispute must remain, or the span could have no owner.
func (s *State) listRelinquished(dispute Dispute, peer *State) (spans []routing.Span, err error) {
	for _, record := range s.clipRecords(dispute.Span) {
		if record.Cell == s.Cell {
			continue
		}
		isConfirmation := func(known *Record) bool { return known.Cell == peer.Cell && known.Epoch >= record.Epoch }
		if record.Cell == peer.Cell && !peer.coversSpan(record.Span, isConfirmation) {
			return nil, newRefusal("%v does not confirm epoch %d of span %v", peer.Cell, record.Epoch, record.Span)
		}
		if dispute.HasData {
			spans = append(spans, record.Span)
		}
	}
	return spans, nil
}

// passTo returns the record with which owner succeeds the owner of r.
func (r Record) passTo(owner routing.CellID) Record {
	r.Cell, r.Epoch = owner, r.Epoch+1
	return r
}

// IsDisputed reports whether any key of span is in dispute.
func (s *State) IsDisputed(span routing.Span) bool { return len(clipDisputes(s.Disputes, span)) > 0 }

// merge returns the record of the span of other, with the later of the two owners.
func (d Dispute) merge(other Record) Record {
	record := d.Record
	record.Span = other.Span
	if other.Epoch > record.Epoch {
		record.Cell, record.Epoch = other.Cell, other.Epoch
	}
	return record
}

// checkSettled refuses a state in which a move can still pass the span of dispute
// to or from the recovered cell, or which records a later owner that is not activated.
func (s *State) checkSettled(recovered routing.CellID, dispute Dispute) error {
	unsettled := s.ListOpenMoves(recovered, dispute)
	for _, outgoing := range s.Outgoing {
		if outgoing.Phase == HandedOff && outgoing.Span.Overlaps(dispute.Span) && outgoing.Epoch > dispute.Epoch {
			unsettled = append(unsettled, outgoing.Move)
		}
	}
	if len(unsettled) > 0 {
		return newRefusal("%v must end first", unsettled[0])
	}
	return nil
}

// clipDisputes returns the disputes that overlap span, clipped to it.
func clipDisputes(disputes []Dispute, span routing.Span) (clipped []Dispute) {
	for _, dispute := range disputes {
		var overlaps bool
		dispute.Span, overlaps = dispute.Span.Intersect(span)
		if overlaps {
			clipped = append(clipped, dispute)
		}
	}
	return clipped
}
