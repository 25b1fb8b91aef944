package ownership

import (
	"fmt"
	"slices"

	"github.com/vokara/cellindex/internal/base/routing"
)

// Sequence numbers the log entries in which a cell has evaluated commands.
type Sequence uint64

// Move describes one transfer of a span. Transitions compare whole Moves, so an
// order that is repeated with the same ID never continues an earlier copy.
type Move struct {
	ID                  string
	Span                routing.Span
	Source, Destination routing.CellID
	// Epoch is the epoch of the span after the move.
	Epoch routing.Epoch
	// BytesPerSecond limits the copy. 0 means no limit.
	BytesPerSecond int64
	// Secret is random and known only to the two cells. It authenticates the
	// handoff proof, which clients carry.
	Secret [16]byte
}

func (m Move) String() string {
	return fmt.Sprintf("%s of span %v from %v to %v", m.ID, m.Span, m.Source, m.Destination)
}

func (m Move) involvesCell(cell routing.CellID) bool {
	return m.Source == cell || m.Destination == cell
}

// getPeer returns the other cell of a move that involves cell.
func (m Move) getPeer(cell routing.CellID) routing.CellID {
	if m.Source == cell {
		return m.Destination
	}
	return m.Source
}

// EndCursor is the cursor of a complete copy. It sorts after every storage key.
const EndCursor = "\xff"

// Progress says how much of a span the destination has.
//
// Invariant: below Cursor, the destination's copy equals the source's data as
// of Sequence. At and above Cursor, it is empty.
type Progress struct {
	Cursor   string
	Sequence Sequence
	// CopiedKeyCount counts the index keys that Cursor has passed, for display.
	CopiedKeyCount int64
}

func (p Progress) String() string {
	return fmt.Sprintf("sequence %d and cursor %q", p.Sequence, p.Cursor)
}

// Includes reports whether the copy is complete and reflects the entry at sequence.
func (p Progress) Includes(sequence Sequence) bool {
	return p.Cursor == EndCursor && p.Sequence >= sequence
}

// ListMoves returns the incoming and the outgoing moves.
func (s *State) ListMoves() []Move {
	moves := slices.Clone(s.Incoming)
	for _, outgoing := range s.Outgoing {
		moves = append(moves, outgoing.Move)
	}
	return moves
}

// ListMovedRecords returns the records of the span of move.
func (s *State) ListMovedRecords(move Move) []Record { return s.clipRecords(move.Span) }

// CheckRunning refuses a move that is neither incoming nor outgoing.
func (s *State) CheckRunning(move Move) error {
	if !slices.Contains(s.ListMoves(), move) {
		return newRefusal("%v is not running in %v", move, s.Cell)
	}
	return nil
}

// checkNewMove refuses a move that is outdated or overlaps another or a dispute.
func (s *State) checkNewMove(move Move) error {
	if s.IsDisputed(move.Span) {
		return newRefusal("%v overlaps a span that %v disputes since its recovery", move, s.Cell)
	}
	for _, record := range s.clipRecords(move.Span) {
		if record.Epoch >= move.Epoch {
			return newRefusal("%v has epoch %d, but %v knows epoch %d", move, move.Epoch, s.Cell, record.Epoch)
		}
	}
	for _, other := range s.ListMoves() {
		if other.Span.Overlaps(move.Span) {
			return newRefusal("%v overlaps %v", move, other)
		}
	}
	return nil
}
