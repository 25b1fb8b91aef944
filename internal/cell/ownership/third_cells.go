package ownership

import (
	"fmt"
	"slices"

	"github.com/vokara/cellindex/internal/base/routing"
)

// RegionReader gives a dispute access to the cells besides its peer.
type RegionReader interface {
	// ListClaimants returns the cells that can serve or dispute span although no replica of theirs is
	// reachable: those in its routes, and those whose fence has it. See ListUnroutedClaims.
	ListClaimants(span routing.Span) []routing.CellID
	// CollectEvidence returns what the reachable replicas show. It does not wait for a stopped cell.
	CollectEvidence() (Evidence, error)
	// ReadState returns a committed state, and fails for a stopped cell.
	ReadState(routing.CellID) (*State, error)
}

// ReadThirdCells returns the states that Resolve needs besides peer. If s would serve or offer any key,
// those are of the cells that can serve it or have a newer copy, and of the peers of their disputes.
// The recovery of s can have seen only a lagging replica of such a cell, or none.
func (s *State) ReadThirdCells(dispute Dispute, peer *State, region RegionReader) ([]*State, error) {
	next, _, err := s.Resolve(dispute, peer)
	if err != nil {
		return nil, err
	}
	won := next.listWonRecords(dispute)
	if len(won) == 0 {
		return nil, nil
	}
	// The evidence comes second, because it costs a call to every node.
	pending := slices.Concat(region.ListClaimants(dispute.Span), peer.listDisputePeers(dispute.Span))
	states, err := readCells(region, dispute.Span, []*State{s, peer}, pending)
	if err != nil {
		return nil, err
	}
	evidence, err := region.CollectEvidence()
	if err != nil {
		return nil, err
	}
	// Collecting the evidence can have updated the routes and the fences.
	pending = region.ListClaimants(dispute.Span)
	for _, record := range won {
		pending = append(pending, evidence.listCompetitors(record, dispute.Copy)...)
	}
	if states, err = readCells(region, dispute.Span, states, pending); err != nil {
		return nil, err
	}
	return states[2:], nil
}

// readCells extends states by those of pending, and of the peers of their disputes of span.
func readCells(region RegionReader, span routing.Span, states []*State, pending []routing.CellID) ([]*State, error) {
	for ; len(pending) > 0; pending = pending[1:] {
		id := pending[0]
		if id == noCell || findState(states, id) != nil {
			continue
		}
		state, err := region.ReadState(id)
		if err != nil {
			return nil, fmt.Errorf("%v can have span %v: %w", id, span, err)
		}
		states, pending = append(states, state), append(pending, state.listDisputePeers(span)...)
	}
	return states, nil
}

// listCompetitors returns the cells that serve or dispute a key of won, or are stopped with a newer copy than own.
func (e Evidence) listCompetitors(won Record, own Copy) (cells []routing.CellID) {
	for _, state := range e.Serving {
		if state.IsDisputed(won.Span) || state.ownsAnyKey(won.Span) {
			cells = append(cells, state.Cell)
		}
	}
	isNewer := func(stored spanCopy) bool {
		return stored.span.Overlaps(won.Span) && stored.isNewerThan(own, won.Epoch)
	}
	for _, state := range e.Stopped {
		if slices.ContainsFunc(state.listCompleteCopies(), isNewer) {
			cells = append(cells, state.Cell)
		}
	}
	return cells
}

func (s *State) listDisputePeers(span routing.Span) (peers []routing.CellID) {
	for _, dispute := range clipDisputes(s.Disputes, span) {
		peers = append(peers, dispute.Peer, dispute.NextPeer)
	}
	return peers
}

// awaitThirdCells continues a resolved dispute where a third cell can have a newer
// copy than s, or is a later owner that can have forgotten its activation.
func (s *State) awaitThirdCells(resolved Dispute) {
	for _, record := range s.clipRecords(resolved.Span) {
		switch {
		case record.Cell == s.Cell && resolved.NextPeer != noCell:
			s.addDispute(resolved.continueWith(resolved.NextPeer, record))
		case record.Cell != s.Cell && record.Cell != resolved.Peer:
			s.addDispute(resolved.continueWith(record.Cell, record))
		}
	}
}

// listWonRecords returns the keys of a resolved dispute that s serves or offers, as its own records.
func (s *State) listWonRecords(resolved Dispute) []Record {
	won := slices.DeleteFunc(s.clipRecords(resolved.Span), func(record Record) bool { return record.Cell != s.Cell })
	for _, offer := range clipDisputes(s.Disputes, resolved.Span) {
		if offer.IsOffer {
			offer.Cell, offer.Epoch = s.Cell, offer.Epoch-1
			won = append(won, offer.Record)
		}
	}
	return won
}

// checkWonKeysNotMoving refuses to serve or offer a key that a move between other cells can still activate or
// take back. Its epoch does not matter: a higher one in resolved can be of a forgotten activation.
func (s *State) checkWonKeysNotMoving(resolved Dispute, states []*State) error {
	for _, record := range s.listWonRecords(resolved) {
		for _, state := range states {
			for _, move := range state.ListMoves() {
				if !move.involvesCell(s.Cell) && move.Span.Overlaps(record.Span) && !state.ownsAnyKey(record.Span) {
					return newRefusal("%v must end first", move)
				}
			}
		}
	}
	return nil
}

// awaitNewestCopies continues a resolved dispute where s would serve or offer
// keys that a cell other than the peer serves, or disputes with the newest copy or with a later epoch of its own.
func (s *State) awaitNewestCopies(resolved Dispute, states []*State) {
	for _, record := range s.listWonRecords(resolved) {
		var table fragmentTable
		table.update(record.Span, func(f *fragment) { f.Epoch, f.newestCopy = record.Epoch, resolved.Copy })
		for _, state := range states {
			for _, dispute := range clipDisputes(state.Disputes, record.Span) {
				table.addCopy(state.Cell, spanCopy{dispute.Span, dispute.Copy})
			}
		}
		for _, state := range states {
			for _, dispute := range clipDisputes(state.Disputes, record.Span) {
				if dispute.Cell == state.Cell && dispute.Epoch > record.Epoch {
					table.update(dispute.Span, func(f *fragment) { f.copyHolder = state.Cell })
				}
			}
		}
		for _, state := range states {
			for _, owned := range state.clipRecords(record.Span) {
				if owned.Cell == state.Cell {
					table.update(owned.Span, func(f *fragment) { f.copyHolder = state.Cell })
				}
			}
		}
		for _, f := range table.listFragments() {
			if f.copyHolder != noCell && f.copyHolder != resolved.Peer {
				record.Span = f.Span
				s.deleteDisputes(f.Span)
				s.addDispute(resolved.continueWith(f.copyHolder, record))
			}
		}
	}
}

func (d Dispute) continueWith(peer routing.CellID, record Record) Dispute {
	return Dispute{Record: record, Peer: peer, Copy: d.Copy, RequiresCopy: d.RequiresCopy}
}
