package routing

import "slices"

// SpanSet is an immutable set of positions. Its spans are sorted, and neither overlap nor touch,
// so equal sets have equal elements.
type SpanSet []Span

// NewSpanSet returns the union of spans.
func NewSpanSet(spans ...Span) (set SpanSet) {
	for _, span := range slices.SortedFunc(slices.Values(spans), CompareStarts) {
		last := len(set) - 1
		if last < 0 || set[last].End().Compare(span.Start()) < 0 {
			set = append(set, span)
		} else if !set[last].Covers(span) {
			set[last] = NewSpan(set[last].Start(), span.End())
		}
	}
	return set
}

// Overlaps reports whether s has any key of span.
func (s SpanSet) Overlaps(span Span) bool { return slices.ContainsFunc(s, span.Overlaps) }

// Union returns the keys that are in s or in other.
func (s SpanSet) Union(other SpanSet) SpanSet { return NewSpanSet(slices.Concat(s, other)...) }

// Intersect returns the keys that are in both s and other.
func (s SpanSet) Intersect(other SpanSet) SpanSet { return s.Subtract(s.Subtract(other)) }

// Subtract returns the keys of s that are not in other.
func (s SpanSet) Subtract(other SpanSet) SpanSet {
	for _, removed := range other {
		var remaining SpanSet
		for _, span := range s {
			remaining = append(remaining, span.Subtract(removed)...)
		}
		s = remaining
	}
	return s
}
