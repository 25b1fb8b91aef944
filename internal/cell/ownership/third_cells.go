package ownership

import (
	"slices"

	"github.com/vokara/cellindex/internal/base/routing"
)

// ReadThirdCells returns the states of the cells besides s and peer that can serve span or dispute a copy
// of it: those in its routes, recoveredCells, and the peers of their disputes. The recovery of s can
// have seen only a lagging replica of such a cell.
func (s *State) ReadThirdCells(
	span routing.Span, peer *State, routes []routing.Route, recoveredCells []routing.CellID,
	readState func(routing.CellID) (*State, error),
) ([]*State, error) {
	states, pending := []*State{s, peer}, slices.Concat(recoveredCells, peer.listDisputePeers(span))
	for _, route := range routes {
		pending = append(pending, route.Cell, route.MoveDestination)
	}
	for ; len(pending) > 0; pending = pending[1:] {
		id := pending[0]
		if id == noCell || slices.ContainsFunc(states, func(state *State) bool { return state.Cell == id }) {
			continue
		}
		state, err := readState(id)
		if err != nil {
			return nil, err
		}
		states, pending = append(states, state), append(pending, state.listDisputePeers(span)...)
	}
	return states[2:], nil
}

func (s *State) listDisputePeers(span routing.Span) (peers []routing.CellID) {
	for _, dispute := range clipDisputes(s.Disputes, span) {
		peers = append(peers, dispute.Peer, dispute.NextPeer)
	}
	return peers
}

// awaitThirdCells continues a resolved dispute where a third cell can have a newer
// copy than s, or is a later owner that can have lost its own.
func (s *State) awaitThirdCells(resolved Dispute) {
	for _, record := range s.clipRecords(resolved.Span) {
		switch {
		case record.Cell == s.Cell && resolved.NextPeer != noCell:
			s.addDispute(resolved.continueWith(resolved.NextPeer, record))
		case record.Cell != s.Cell && record.Cell != resolved.Peer && resolved.HasData:
			s.addDispute(resolved.continueWith(record.Cell, record))
		}
	}
}

// awaitNewestCopies continues a resolved dispute where s would serve or offer
// keys that a cell other than the peer serves, or of which it disputes the newest copy.
func (s *State) awaitNewestCopies(resolved Dispute, states []*State) {
	won := slices.DeleteFunc(s.clipRecords(resolved.Span), func(record Record) bool { return record.Cell != s.Cell })
	for _, offer := range clipDisputes(s.Disputes, resolved.Span) {
		if offer.IsOffer {
			offer.Cell, offer.Epoch = s.Cell, offer.Epoch-1
			won = append(won, offer.Record)
		}
	}
	for _, record := range won {
		var table fragmentTable
		table.update(record.Span, func(f *fragment) { f.Epoch, f.newestCopy = record.Epoch, resolved.Copy })
		for _, state := range states {
			for _, dispute := range clipDisputes(state.Disputes, record.Span) {
				table.addCopy(state.Cell, spanCopy{dispute.Span, dispute.Copy})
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
	return Dispute{Record: record, Peer: peer, Copy: d.Copy}
}
