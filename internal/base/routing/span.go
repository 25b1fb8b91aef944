package routing

import (
	"errors"
	"fmt"
	"math"
	"math/bits"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// Span is a half-open interval of positions that is not empty. It starts in the bucket with
// routing key First, and ends in or after the bucket with routing key Last.
type Span struct {
	First, Last Key
	// StartKey is the lowest object key of bucket First in the span.
	StartKey string
	// EndKey is the lowest object key of bucket Last after the span, or empty if the span has all the rest.
	EndKey string
}

// FullSpan contains every position.
var FullSpan = Span{Last: MaxKey}

// SingleKeySpan returns the span of one whole bucket.
func SingleKeySpan(key Key) Span { return Span{First: key, Last: key} }

// NewSpan returns the interval [start, end). start must be below end.
func NewSpan(start, end Position) Span {
	span := Span{First: start.Key, Last: end.Key, StartKey: start.ObjectKey}
	switch {
	case end.ObjectKey == "":
		span.Last = end.Key.Previous()
	case end != EndPosition:
		span.EndKey = end.ObjectKey
	}
	return span
}

// ParseSpan converts and validates the wire form of a span.
func ParseSpan(message *cellindexv1.Span) (Span, error) {
	first, firstErr := ParseKey(message.GetFirst())
	last, lastErr := ParseKey(message.GetLast())
	span := Span{First: first, Last: last, StartKey: message.GetStartKey(), EndKey: message.GetEndKey()}
	if err := errors.Join(firstErr, lastErr, CheckBoundary(span.StartKey), CheckBoundary(span.EndKey)); err != nil {
		return Span{}, fmt.Errorf("parse span: %w", err)
	}
	if first.Compare(last) > 0 {
		return Span{}, fmt.Errorf("parse span: first key %s is above last key %s", first, last)
	}
	if !span.endsAfter(span.Start()) {
		return Span{}, fmt.Errorf("parse span: start key %q is not below end key %q", span.StartKey, span.EndKey)
	}
	return span, nil
}

// Proto returns the wire form of s.
func (s Span) Proto() *cellindexv1.Span {
	keys := [...]Key{s.First, s.Last}
	return &cellindexv1.Span{First: keys[0][:], Last: keys[1][:], StartKey: s.StartKey, EndKey: s.EndKey}
}

// Start returns the first position of s.
func (s Span) Start() Position { return Position{s.First, s.StartKey} }

// End returns the first position after s, which may be EndPosition.
func (s Span) End() Position {
	switch {
	case s.EndKey != "":
		return Position{s.Last, s.EndKey}
	case s.Last == MaxKey:
		return EndPosition
	default:
		return s.Last.Next().Start()
	}
}

// IsPartial reports whether s starts or ends inside a bucket.
func (s Span) IsPartial() bool { return s.StartKey != "" || s.EndKey != "" }

// Contains reports whether position is in s.
func (s Span) Contains(position Position) bool {
	return s.Start().Compare(position) <= 0 && s.endsAfter(position)
}

// endsAfter reports whether position is below s.End().
func (s Span) endsAfter(position Position) bool {
	order := position.Key.Compare(s.Last)
	return order < 0 || (order == 0 && (s.EndKey == "" || position.ObjectKey < s.EndKey))
}

// TouchesBucket reports whether s has any position of the bucket with the given routing key.
func (s Span) TouchesBucket(key Key) bool {
	return s.First.Compare(key) <= 0 && key.Compare(s.Last) <= 0
}

// ClipToBucket returns the part of s in the bucket with the given routing key, which s must touch.
func (s Span) ClipToBucket(key Key) Span {
	if s.First != key {
		s.First, s.StartKey = key, ""
	}
	if s.Last != key {
		s.Last, s.EndKey = key, ""
	}
	return s
}

// ListedBuckets returns the whole buckets whose first position is in s, and whether there are any.
func (s Span) ListedBuckets() (Span, bool) {
	if s.StartKey == "" {
		return Span{First: s.First, Last: s.Last}, true
	}
	if s.First == s.Last {
		return Span{}, false
	}
	return Span{First: s.First.Next(), Last: s.Last}, true
}

// Covers reports whether every position of other is in s.
func (s Span) Covers(other Span) bool {
	return s.Start().Compare(other.Start()) <= 0 && other.End().Compare(s.End()) <= 0
}

// Overlaps reports whether s and other share a position.
func (s Span) Overlaps(other Span) bool {
	return other.endsAfter(s.Start()) && s.endsAfter(other.Start())
}

// Intersect returns the positions that s and other share, and whether there are any.
func (s Span) Intersect(other Span) (Span, bool) {
	if !s.Overlaps(other) {
		return Span{}, false
	}
	if s.Start().Compare(other.Start()) < 0 {
		s.First, s.StartKey = other.First, other.StartKey
	}
	if s.End().Compare(other.End()) > 0 {
		s.Last, s.EndKey = other.Last, other.EndKey
	}
	return s, true
}

// Subtract returns the zero, one or two parts of s outside other, in order.
func (s Span) Subtract(other Span) []Span {
	if !s.Overlaps(other) {
		return []Span{s}
	}
	var parts []Span
	if s.Start().Compare(other.Start()) < 0 {
		parts = append(parts, NewSpan(s.Start(), other.Start()))
	}
	if s.End().Compare(other.End()) > 0 {
		parts = append(parts, NewSpan(other.End(), s.End()))
	}
	return parts
}

// CompareStarts orders spans by their first positions.
func CompareStarts(a, b Span) int { return a.Start().Compare(b.Start()) }

func (s Span) String() string {
	if s == SingleKeySpan(s.First) {
		return s.First.String()
	}
	return s.Start().String() + ".." + Position{s.Last, s.EndKey}.String()
}

// SplitEvenly divides FullSpan into spanCount spans of equal width. No span
// boundary falls inside an account's shard.
func SplitEvenly(spanCount int) []Span {
	spans := make([]Span, spanCount)
	last := MaxKey
	for i := spanCount - 1; i >= 0; i-- {
		high, _ := bits.Div64(uint64(i), 0, uint64(spanCount))
		spans[i] = Span{First: joinKey(high, 0), Last: last}
		last = spans[i].First.Previous()
	}
	return spans
}

// Fraction returns the part of all account shards that s covers, from 0 to 1.
func (s Span) Fraction() float64 { return math.Ldexp(float64(s.Last.high()-s.First.high()), -64) }

// TakeLast returns the end of s that covers fraction of all account shards,
// which must be less than s.Fraction(). It does not start inside a shard.
func (s Span) TakeLast(fraction float64) Span {
	return NewSpan(joinKey(s.Last.high()-uint64(math.Ldexp(fraction, 64)), 0).Start(), s.End())
}
