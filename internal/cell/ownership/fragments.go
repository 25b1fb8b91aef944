package ownership

import (
	"slices"

	"github.com/vokara/cellindex/internal/base/routing"
)

// noCell is never a data cell.
const noCell = routing.ControlCell

// fragment is a span about all of whose keys a recovery knows the same.
type fragment struct {
	// Dispute holds the latest known owner. Its Peer is the other cell of an earlier dispute.
	Dispute
	// partition is the span of the survivor's record if that starts or ends inside a bucket. It keeps
	// partitions apart about which everything else is equal.
	partition routing.Span
	// survivorEpoch is the latest epoch that the surviving replica knows.
	survivorEpoch routing.Epoch
	// mappedEpoch is that of the routing map, which follows only an owner's claim.
	mappedEpoch routing.Epoch
	// otherMappedCell is the owner in the routing map, unless that is the recovered cell, or serves and
	// records that it has passed the span to it.
	otherMappedCell routing.CellID
	// movePeer is the other cell of a move that could change the owner, to moveEpoch.
	movePeer  routing.CellID
	moveEpoch routing.Epoch
	// copyHolder stores newestCopy without serving it, unless the recovered cell does.
	copyHolder routing.CellID
	newestCopy Copy
	// isServed means that a serving cell owns the span.
	isServed bool
	// isStoredByServingCell means that a serving cell owns the span, or has not finished its move.
	isStoredByServingCell bool
	// isRelevant means that clients or other cells may ask the recovered cell about the span.
	isRelevant bool
	// isFenced means that a later incarnation, without the survivor's copy, can have offered the span.
	isFenced bool
}

// setOwner also ends any offer, whose outcome the new owner supersedes.
func (f *fragment) setOwner(cell routing.CellID, epoch routing.Epoch) {
	f.Cell, f.Epoch, f.IsOffer = cell, epoch, false
}

// clearClaims keeps the copy and the time of the span.
func (f *fragment) clearClaims() {
	f.setOwner(noCell, 0)
	f.Peer, f.NextPeer, f.survivorEpoch, f.isFenced = noCell, noCell, 0, true
}

// fragmentTable collects what a recovery knows.
type fragmentTable struct {
	spanTable[fragment]
}

// listFragments returns sorted fragments that cover every key.
func (t *fragmentTable) listFragments() (fragments []fragment) {
	for _, row := range t.listRows() {
		row.value.Span = row.span
		fragments = append(fragments, row.value)
	}
	return fragments
}

// addSurvivor starts the table from survivor, whose activated records are records.
func (t *fragmentTable) addSurvivor(survivor ReplicaState, records []Record) {
	known := slices.Clone(survivor.Disputes)
	for _, record := range records {
		known = append(known, Dispute{Record: record})
	}
	for _, dispute := range known {
		span := dispute.Span
		dispute.Span = routing.Span{}
		t.update(span, func(f *fragment) { f.Dispute, f.survivorEpoch, f.isRelevant = dispute, dispute.Epoch, true })
		t.keepBoundaries(span)
	}
	for _, stored := range survivor.listCompleteCopies() {
		t.update(stored.span, func(f *fragment) { f.Copy, f.newestCopy = stored.Copy, stored.Copy })
	}
	for move, receipt := range survivor.Receipts {
		t.update(move.Span, func(f *fragment) { f.TimeOffset = receipt.TimeOffset })
		for _, copied := range receipt.Times.GetRecords() {
			t.update(copied.Span, func(f *fragment) {
				f.TimeOffset, f.SkippedTime, f.ResumeTime = copied.TimeOffset, copied.SkippedTime, copied.ResumeTime
			})
			t.keepBoundaries(copied.Span)
		}
	}
}

func (t *fragmentTable) keepBoundaries(span routing.Span) {
	if span.IsPartial() {
		t.update(span, func(f *fragment) { f.partition = span })
	}
}

// addOwners records the latest activation of each key.
func (t *fragmentTable) addOwners(self routing.CellID, evidence Evidence) {
	routes, isOtherCell := slices.Clone(evidence.Routes), map[routing.CellID]bool{}
	for _, state := range evidence.listStates() {
		isOtherCell[state.Cell] = true
	}
	for _, route := range routes {
		t.update(route.Span, func(f *fragment) {
			f.mappedEpoch = route.Epoch
			if isOtherCell[route.Cell] {
				f.otherMappedCell = route.Cell
			}
		})
	}
	for _, state := range evidence.listStates() {
		for _, dispute := range state.Disputes {
			routes = append(routes, dispute.toRoute())
			if dispute.Peer != self {
				continue
			}
			t.update(dispute.Span, func(f *fragment) {
				// A stopped replica can lack an offer that its cell has made or accepted.
				canBeOffered := (dispute.Cell == state.Cell && !dispute.HasData) || (dispute.Cell == self && !f.HasData)
				f.isRelevant = true
				if (canBeOffered || f.isFenced) && f.Peer == noCell && f.survivorEpoch <= dispute.Epoch {
					f.Peer = state.Cell
				}
			})
		}
	}
	for _, state := range evidence.Serving {
		activated := state.ListActivatedRoutes()
		routes = append(routes, activated...)
		for _, route := range activated {
			t.update(route.Span, func(f *fragment) {
				if f.otherMappedCell == state.Cell && route.Cell == self && route.Epoch > f.mappedEpoch {
					f.otherMappedCell = noCell
				}
			})
		}
	}
	// A cell records another as the owner only after that one has committed its activation.
	for _, state := range evidence.Stopped {
		routes = append(routes, slices.DeleteFunc(state.ListActivatedRoutes(), func(route routing.Route) bool {
			return route.Cell == state.Cell
		})...)
	}
	for _, route := range routes {
		t.update(route.Span, func(f *fragment) {
			f.isRelevant = f.isRelevant || route.Cell == self
			if route.Epoch > f.Epoch {
				f.setOwner(route.Cell, route.Epoch)
			}
		})
	}
	// A serving owner also prevails over a higher epoch, which can come from an
	// incarnation that an earlier recovery has discarded.
	for _, state := range evidence.Serving {
		for _, record := range state.ListOwned() {
			t.update(record.Span, func(f *fragment) {
				f.setOwner(record.Cell, record.Epoch)
				f.isServed = true
			})
		}
	}
}

// addMoves records, for each key, the first of moves that its latest activation has not ended.
func (t *fragmentTable) addMoves(self routing.CellID, moves []Move) {
	for _, move := range moves {
		t.update(move.Span, func(f *fragment) {
			f.isRelevant = true
			if f.movePeer == noCell && move.Epoch > f.Epoch {
				f.movePeer, f.moveEpoch = move.getPeer(self), move.Epoch
			}
		})
	}
}

// addRevocableMoves records the unfinished moves to self whose activation only other
// cells know. A dispute of any key of such a move returns all of them to the source.
func (t *fragmentTable) addRevocableMoves(self routing.CellID, evidence Evidence) {
	for _, move := range evidence.listMoves(NewState(self)) {
		t.update(move.Span, func(f *fragment) {
			if f.movePeer == noCell && move.Destination == self && move.Epoch == f.Epoch && f.survivorEpoch < f.Epoch {
				f.movePeer, f.moveEpoch = move.Source, move.Epoch
			}
		})
	}
}

// addAnnouncedMoves records the moves of self that only the routes show to be open. A route
// gives only a lower bound of the move's epoch, which exceeds those of all routes of its span.
func (t *fragmentTable) addAnnouncedMoves(self routing.CellID, evidence Evidence) {
	for _, move := range evidence.filterMoves(self, evidence.listAnnouncedMoves()) {
		t.update(move.Span, func(f *fragment) {
			switch {
			case f.movePeer != noCell:
			case f.Cell == move.Source:
				f.movePeer, f.moveEpoch = move.getPeer(self), f.Epoch+1
			case f.Cell == self && f.survivorEpoch < f.Epoch:
				f.movePeer, f.moveEpoch = move.Source, f.Epoch
			}
		})
	}
}

// addUnconfirmedMoves records the moves from or to self that only the records of stopped cells imply.
// It follows addMoves, because a third cell can have a record of a move without being able to end it.
func (t *fragmentTable) addUnconfirmedMoves(self routing.CellID, stopped []ReplicaState) {
	for _, state := range stopped {
		for _, record := range state.Records {
			t.update(record.Span, func(f *fragment) {
				if (f.Cell == self || record.Cell == self) && record.Epoch > max(f.Epoch, f.moveEpoch) {
					f.movePeer, f.moveEpoch = state.Cell, record.Epoch
				}
			})
		}
	}
}

// addSupersededMoves records the running moves of self that only an unconfirmed epoch seems to have ended. That
// epoch can be of a forgotten activation, and the other cell of the move can then have the newest copy.
func (t *fragmentTable) addSupersededMoves(self routing.CellID, evidence Evidence) {
	running := evidence.listAnnouncedMoves()
	for _, state := range evidence.Serving {
		running = append(running, state.ListMoves()...)
	}
	for _, move := range evidence.filterMoves(self, running) {
		t.update(move.Span, func(f *fragment) {
			isInDoubt := f.Epoch > f.survivorEpoch || f.Peer != noCell
			if f.movePeer == noCell && !f.isServed && f.Epoch > f.mappedEpoch && isInDoubt {
				f.movePeer, f.moveEpoch = move.getPeer(self), move.Epoch
			}
		})
	}
}

// addOtherCopies records which other cells store each key.
func (t *fragmentTable) addOtherCopies(evidence Evidence) {
	states := slices.Clone(evidence.Stopped)
	for _, state := range evidence.Serving {
		states = append(states, ReplicaState{State: &State{Cell: state.Cell, Disputes: state.Disputes}})
		undisputed := ReplicaState{State: &State{Cell: state.Cell, Records: state.Records, Outgoing: state.Outgoing}}
		for _, stored := range undisputed.listCompleteCopies() {
			t.update(stored.span, func(f *fragment) { f.isStoredByServingCell = true })
		}
	}
	for _, state := range states {
		for _, stored := range state.listCompleteCopies() {
			t.addCopy(state.Cell, stored)
		}
	}
}

func (t *fragmentTable) addCopy(holder routing.CellID, stored spanCopy) {
	t.update(stored.span, func(f *fragment) {
		if stored.isNewerThan(f.newestCopy, f.Epoch) {
			f.copyHolder, f.newestCopy = holder, stored.Copy
		}
	})
}
