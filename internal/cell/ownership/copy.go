package ownership

import (
	"cmp"

	"github.com/vokara/cellindex/internal/base/routing"
)

// Incarnation identifies one log of a cell. A recovery starts a higher one, which reuses sequences.
type Incarnation uint64

// CopyVersion names the state of an owner that a complete copy of a span reflects.
// The zero CopyVersion is unknown.
type CopyVersion struct {
	Owner routing.CellID
	// Epoch is that of Owner. For the copy of an incoming move it is an upper bound.
	Epoch       routing.Epoch
	Incarnation Incarnation
	Sequence    Sequence
}

// Copy is what a cell stores of a span that it does not serve.
type Copy struct {
	// HasData means that the cell stores the span, complete as of Version.
	HasData bool
	Version CopyVersion
}

// isNewerThan reports whether c is known to have writes that other lacks.
// latestEpoch is that of the latest known activation of the span.
func (c Copy) isNewerThan(other Copy, latestEpoch routing.Epoch) bool {
	switch a, b := c.Version, other.Version; {
	case !c.HasData || !other.HasData:
		return c.HasData
	case a.Incarnation == 0 || b.Incarnation == 0:
		return false
	case a.Owner == b.Owner:
		return cmp.Or(cmp.Compare(a.Incarnation, b.Incarnation), cmp.Compare(a.Sequence, b.Sequence)) > 0
	default:
		return min(a.Epoch, latestEpoch) > b.Epoch
	}
}

// describeCopy returns what the destination of move stores.
func (r Receipt) describeCopy(move Move) Copy {
	if r.Cursor != EndCursor {
		return Copy{}
	}
	return Copy{true, CopyVersion{move.Source, move.Epoch - 1, r.SourceIncarnation, r.Sequence}}
}

// describeCopy returns what the source stores after the handoff. incarnation is that of the source.
func (o Outgoing) describeCopy(incarnation Incarnation) Copy {
	return Copy{true, CopyVersion{o.Source, o.Epoch - 1, incarnation, o.FenceSequence}}
}

// spanCopy is a Copy that has data.
type spanCopy struct {
	span routing.Span
	Copy
}

// listCompleteCopies returns the spans that s stores, complete as of some past time.
func (s ReplicaState) listCompleteCopies() (copies []spanCopy) {
	for _, record := range s.ListOwned() {
		version := CopyVersion{s.Cell, record.Epoch, s.Incarnation, s.Sequence}
		copies = append(copies, spanCopy{record.Span, Copy{true, version}})
	}
	for _, outgoing := range s.Outgoing {
		if outgoing.Phase == HandedOff {
			copies = append(copies, spanCopy{outgoing.Span, outgoing.describeCopy(s.Incarnation)})
		}
	}
	for _, move := range s.Incoming {
		if imported := s.Receipts[move].describeCopy(move); imported.HasData {
			copies = append(copies, spanCopy{move.Span, imported})
		}
	}
	for _, dispute := range s.Disputes {
		if dispute.HasData {
			copies = append(copies, spanCopy{dispute.Span, dispute.Copy})
		}
	}
	return copies
}

// ListUnusedSpans returns the parts of the span of an ended move whose data the caller must delete.
func (s *State) ListUnusedSpans(ended Move) []routing.Span {
	unused := []routing.Span{ended.Span}
	for _, record := range s.ListOwned() {
		unused = subtractSpan(unused, record.Span)
	}
	for _, dispute := range s.Disputes {
		unused = subtractSpan(unused, dispute.Span)
	}
	return unused
}

func subtractSpan(spans []routing.Span, removed routing.Span) (remaining []routing.Span) {
	for _, span := range spans {
		remaining = append(remaining, span.Subtract(removed)...)
	}
	return remaining
}
