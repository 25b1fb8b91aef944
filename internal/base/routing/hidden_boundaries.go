package routing

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// Visibility selects the buckets whose object keys a caller may see. Each boundary is a key, or a prefix of one.
type Visibility struct {
	// ID differs between selections, and is never 0.
	ID    uint64
	spans []Span
}

// NewVisibility selects the buckets of accounts.
func NewVisibility(hasher Hasher, accounts []string) Visibility {
	visibility, digest := Visibility{}, xxhash.New()
	for _, account := range accounts {
		visibility.spans = append(visibility.spans, hasher.AccountSpans(account)...)
		_, _ = digest.WriteString(account + "/")
	}
	visibility.ID = digest.Sum64() | 1
	return visibility
}

func (v Visibility) showsBucket(key Key) bool {
	return slices.ContainsFunc(v.spans, func(span Span) bool { return span.Contains(key.Start()) })
}

// TrimSpan removes a partial bucket that v hides from each end of span. It returns false if nothing remains.
func (v Visibility) TrimSpan(span Span) (_ Span, isLeft bool) {
	start, end := span.Start(), span.End()
	if span.StartKey != "" && !v.showsBucket(span.First) {
		start = SingleKeySpan(span.First).End()
	}
	if span.EndKey != "" && !v.showsBucket(span.Last) {
		end = span.Last.Start()
	}
	if start.Compare(end) >= 0 {
		return Span{}, false
	}
	return NewSpan(start, end), true
}

// ShowsSpan reports whether v shows the object keys in the bounds of span.
func (v Visibility) ShowsSpan(span *cellindexv1.Span) bool {
	parsed, err := ParseSpan(span)
	trimmed, _ := v.TrimSpan(parsed)
	return err == nil && trimmed == parsed
}

// ShowsDelta reports whether v shows every boundary in delta.
func (v Visibility) ShowsDelta(delta *cellindexv1.RoutingMapDelta) bool {
	return !slices.ContainsFunc(delta.ExactRoutes, func(route *cellindexv1.Route) bool {
		return !v.ShowsSpan(route.Span)
	})
}

// HideBoundaries gives each boundary that v hides a numbered placeholder as its key. It replaces
// message.Entries, and modifies no element of it.
func (v Visibility) HideBoundaries(message *cellindexv1.RoutingMap) {
	message.Entries = slices.Clone(message.Entries)
	for i, entry := range message.Entries {
		if len(entry.Boundaries) == 0 || v.showsBucket(Key(entry.First)) {
			continue
		}
		message.Entries[i], message.VisibilityId = entry.CloneVT(), v.ID
		for index, boundary := range message.Entries[i].Boundaries {
			boundary.SharedSize, boundary.Suffix = 0, fmt.Appendf(nil, "hidden-%06d", index+1)
		}
	}
}

// GetVisibilityID returns the ID of the Visibility that has hidden boundaries of m, or 0 if m is complete.
func (m *Map) GetVisibilityID() uint64 { return m.visibilityID }
