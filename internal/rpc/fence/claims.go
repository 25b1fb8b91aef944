package fence

import (
	"context"
	"slices"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

func encodeClaims(spans []routing.Span) *peerpb.SpanClaims {
	claims := &peerpb.SpanClaims{}
	for _, span := range routing.NewSpanSet(spans...) {
		claims.Spans = append(claims.Spans, span.Proto())
	}
	return claims
}

// parseClaims returns every key for claims that are absent or invalid.
func parseClaims(claims *peerpb.SpanClaims) routing.SpanSet {
	if claims == nil {
		return routing.SpanSet{routing.FullSpan}
	}
	spans := make([]routing.Span, len(claims.Spans))
	for i, message := range claims.Spans {
		var err error
		if spans[i], err = routing.ParseSpan(message); err != nil {
			return routing.SpanSet{routing.FullSpan}
		}
	}
	return routing.NewSpanSet(spans...)
}

// mergeClaims combines two versions of the claims of one incarnation, with the same result in any order.
// Its leaders only release keys, and it is unknown which of two recoveries has started it.
func mergeClaims(a, b *peerpb.SpanClaims) *peerpb.SpanClaims {
	switch {
	case a.EqualVT(b):
		return a
	case a.GetIsConfirmed() && b.GetIsConfirmed():
		return encodeConfirmedClaims(parseClaims(a).Intersect(parseClaims(b)))
	case a.GetIsConfirmed():
		return a
	case b.GetIsConfirmed():
		return b
	case a == nil || b == nil:
		return nil
	default:
		return encodeClaims(parseClaims(a).Union(parseClaims(b)))
	}
}

func encodeConfirmedClaims(spans routing.SpanSet) *peerpb.SpanClaims {
	claims := encodeClaims(spans)
	claims.IsConfirmed = true
	return claims
}

// GetKnownClaims returns the claims of the fence of cell, or none if they are unknown.
func (s *Store) GetKnownClaims(cell routing.CellID) routing.SpanSet {
	if claims := s.GetFence(cell).GetClaims(); claims != nil {
		return parseClaims(claims)
	}
	return nil
}

// ListClaimants returns the sorted data cells whose fence claims a key of span, or has unknown claims.
func (s *Store) ListClaimants(span routing.Span) (cells []routing.CellID) {
	for id, fence := range s.current.Load().byCell {
		if routing.CellID(id) != routing.ControlCell && parseClaims(fence.Claims).Overlaps(span) {
			cells = append(cells, routing.CellID(id))
		}
	}
	slices.Sort(cells)
	return cells
}

// ConfirmClaims releases the keys that spans lacks. Only a leader of incarnation may call it.
func (s *Store) ConfirmClaims(ctx context.Context, cell routing.CellID, incarnation uint64, spans routing.SpanSet) {
	s.Merge(ctx, &peerpb.Fence{CellId: uint32(cell), Incarnation: incarnation, Claims: encodeConfirmedClaims(spans)})
}
