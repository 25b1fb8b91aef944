package ownership

import (
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/base/routing"
)

// Receipt is what a destination records with each batch of an incoming move. It
// is stored apart from the State because it changes so often. The zero Receipt
// means that nothing has arrived.
type Receipt struct {
	Progress
	// TimeOffset is the source's cell time minus the destination's, at the batch where it was highest.
	// Each batch converts the expiry times of its retry results with its own offset. A result has
	// therefore expired only if the destination's time plus TimeOffset is past its expiry.
	TimeOffset time.Duration
	// SourceIncarnation is the log to which Sequence belongs, or 0 if unknown.
	SourceIncarnation Incarnation
	// Times may be nil.
	Times *CopyTimes
}

// CopyTimes holds the times of the parts of a copied span, relative to the destination's
// cell time. They replace the handoff proof if a recovery makes the copy the owner.
type CopyTimes struct{ Records []Record }

// GetRecords returns nil if t is nil, or if the source has a protocol version before 4.
func (t *CopyTimes) GetRecords() []Record {
	if t == nil {
		return nil
	}
	return t.Records
}

// ConvertRecords returns the Times for the records of the source. batchOffset is the offset of the last batch.
func (r Receipt) ConvertRecords(sourceRecords []Record, batchOffset time.Duration) *CopyTimes {
	records := slices.Clone(sourceRecords)
	for i := range records {
		records[i].TimeOffset += r.TimeOffset
		records[i].SkippedTime += r.TimeOffset - batchOffset
	}
	return &CopyTimes{records}
}

// applyTimes splits a record of a recovered source into parts that have the times of the copy.
// Those of record count only if r has none, because a recreated source has lost them.
func (r Receipt) applyTimes(record Record) (parts []Record) {
	if len(r.Times.GetRecords()) == 0 {
		record.TimeOffset += r.TimeOffset
		return []Record{record}
	}
	for _, copied := range r.Times.Records {
		if span, overlaps := copied.Span.Intersect(record.Span); overlaps {
			part := record
			part.Span, part.TimeOffset = span, copied.TimeOffset
			part.SkippedTime, part.ResumeTime = copied.SkippedTime, copied.ResumeTime
			parts = append(parts, part)
		}
	}
	return parts
}

// Advance records a batch that turns the copy at from into the copy at to.
// Comparing from makes batches of any number of senders safe in any order.
func (r Receipt) Advance(from, to Progress, sourceTime, now time.Duration) (Receipt, error) {
	if from != r.Progress {
		return r, newRefusal("batch starts at %v, expected %v", from, r.Progress)
	}
	offset := sourceTime - now
	if r != (Receipt{}) {
		offset = max(offset, r.TimeOffset)
	}
	r.Progress, r.TimeOffset = to, offset
	return r, nil
}

// Accept reserves the span of move for a copy. It changes nothing if move is
// already accepted.
func (s *State) Accept(move Move) (*State, error) {
	if slices.Contains(s.Incoming, move) {
		return s, nil
	}
	if move.Destination != s.Cell {
		return nil, newRefusal("%v does not lead to %v", move, s.Cell)
	}
	if err := s.checkNewMove(move); err != nil {
		return nil, err
	}
	next := s.clone()
	next.Incoming = append(next.Incoming, move)
	return next, nil
}

// Activate makes the cell the owner of the span of move. now is its cell time.
// It changes nothing if the cell has already activated move.
func (s *State) Activate(move Move, proof []byte, receipt Receipt, now time.Duration) (*State, error) {
	verified, err := verifyHandoff(move, proof)
	if err != nil {
		return nil, err
	}
	if record := s.FindRecord(move.Span.Start()); record != nil && record.Epoch >= move.Epoch {
		return s, nil
	}
	next, err := s.removeIncoming(move)
	if err != nil {
		return nil, err
	}
	if !receipt.Includes(verified.fenceSequence) {
		return nil, newRefusal(
			"the copy of %v is at %v, expected all keys and sequence %d",
			move,
			receipt.Progress,
			verified.fenceSequence,
		)
	}

	// Span time would continue from the handoff, but retry results may have
	// expired here since then. It skips ahead until their deadlines have passed.
	offset := verified.sourceTime - now
	skippedTime := min(max(receipt.TimeOffset-offset, 0), MaxDeadlineRetention)
	for _, record := range verified.records {
		record.Cell, record.Epoch = s.Cell, move.Epoch
		record.TimeOffset += offset + skippedTime
		if !verified.hasResumeTimes {
			record.restoreResumeTime(now)
		}
		record.SkippedTime += skippedTime
		next.setRecord(record)
	}
	return next, nil
}

// Discard ends a move that the source's Decision reports as canceled. The caller
// deletes the copy in the same entry.
func (s *State) Discard(move Move) (*State, error) { return s.removeIncoming(move) }

// FindIncoming returns the incoming move that contains position, and whether there is one.
func (s *State) FindIncoming(position routing.Position) (Move, bool) {
	for _, move := range s.Incoming {
		if move.Span.Contains(position) {
			return move, true
		}
	}
	return Move{}, false
}

// CheckIncoming refuses a move that the cell is not receiving.
func (s *State) CheckIncoming(move Move) error {
	if !slices.Contains(s.Incoming, move) {
		return newRefusal("%v is not receiving %v", s.Cell, move)
	}
	return nil
}

func (s *State) removeIncoming(move Move) (*State, error) {
	if err := s.CheckIncoming(move); err != nil {
		return nil, err
	}
	next := s.clone()
	next.Incoming = slices.DeleteFunc(next.Incoming, func(incoming Move) bool { return incoming == move })
	return next, nil
}
