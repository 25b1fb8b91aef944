// Package ownership decides which cell owns a span, and how that changes.
//
// A State is the part of one cell's replicated state that lists its spans and
// moves. It is immutable: each transition returns a new State, which the caller
// commits through the cell's log. The package performs no I/O and reads no clock.
//
// A move passes through these transitions:
//
//	source                            destination
//	StartMove   copying     ───────►  Accept
//	Fence       fenced      ───────►  Receipt.Advance, through the fence
//	HandOff     handed off  ◄───────  (the committed Progress)
//	            (the proof) ───────►  Activate
//	Finish                  ◄───────
//
// HandOff is the only commit point. Before it, the source can Unfence or Cancel
// without hearing from anyone. The destination decides nothing: it activates
// with the source's proof, and discards its copy only when the source's Decide
// says so. A transition takes only committed results of the other cell as
// input, and is safe with input that is lost, repeated or arbitrarily late.
//
// A cell that is recovered from a minority can have forgotten any of these
// transitions. Recover compares its state with the rest of the region, ends its
// moves, and sets each span in doubt aside as a Dispute with one other cell:
//
//	recovered cell                    peer
//	Recover     disputed    ───────►  Revoke, for each open move
//	Resolve                 ◄───────  (a committed State)
//
// Disputes involve two cells, and overlapping recoveries can leave a third with a claim
// that both have forgotten. Before a dispute makes an owner, ReadThirdCells finds the cells that
// can serve the span or have a newer copy. PlanRepairs compares all cells, and Assign overrides such claims.
package ownership
