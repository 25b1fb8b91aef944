package routing

import (
	"errors"
	"fmt"
	"math"
	"math/bits"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// Span is the inclusive interval [First, Last] of routing keys. First <= Last.
type Span struct {
	First, Last Key
}

// FullSpan contains every routing key.
var FullSpan = Span{Last: MaxKey}

// SingleKeySpan returns the span of one bucket.
func SingleKeySpan(key Key) Span { return Span{First: key, Last: key} }

// ParseSpan converts and validates the wire form of a span.
func ParseSpan(message *cellindexv1.Span) (Span, error) {
	first, firstErr := ParseKey(message.GetFirst())
	last, lastErr := ParseKey(message.GetLast())
	if err := errors.Join(firstErr, lastErr); err != nil {
		return Span{}, fmt.Errorf("parse span: %w", err)
	}
	if first.Compare(last) > 0 {
		return Span{}, fmt.Errorf("parse span: first key %s is above last key %s", first, last)
	}
	return Span{First: first, Last: last}, nil
}

// Proto returns the wire form of s.
func (s Span) Proto() *cellindexv1.Span {
	return &cellindexv1.Span{First: s.First[:], Last: s.Last[:]}
}

// Contains reports whether key is in s.
func (s Span) Contains(key Key) bool {
	return s.First.Compare(key) <= 0 && key.Compare(s.Last) <= 0
}

// Covers reports whether every key of other is in s.
func (s Span) Covers(other Span) bool { return s.Contains(other.First) && s.Contains(other.Last) }

// Overlaps reports whether s and other share a key.
func (s Span) Overlaps(other Span) bool {
	return s.First.Compare(other.Last) <= 0 && other.First.Compare(s.Last) <= 0
}

// Intersect returns the keys that s and other share, and whether there are any.
func (s Span) Intersect(other Span) (Span, bool) {
	if !s.Overlaps(other) {
		return Span{}, false
	}
	if s.First.Compare(other.First) < 0 {
		s.First = other.First
	}
	if s.Last.Compare(other.Last) > 0 {
		s.Last = other.Last
	}
	return s, true
}

// Subtract returns the zero, one or two parts of s outside other, in order.
func (s Span) Subtract(other Span) []Span {
	if !s.Overlaps(other) {
		return []Span{s}
	}
	var parts []Span
	if s.First.Compare(other.First) < 0 {
		parts = append(parts, Span{First: s.First, Last: other.First.Previous()})
	}
	if s.Last.Compare(other.Last) > 0 {
		parts = append(parts, Span{First: other.Last.Next(), Last: s.Last})
	}
	return parts
}

func (s Span) String() string {
	if s.First == s.Last {
		return s.First.String()
	}
	return s.First.String() + ".." + s.Last.String()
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
	return Span{First: joinKey(s.Last.high()-uint64(math.Ldexp(fraction, 64)), 0), Last: s.Last}
}
