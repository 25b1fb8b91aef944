package ownership

import (
	"slices"

	"github.com/vokara/cellindex/internal/base/routing"
)

// spanTable combines updates of overlapping spans into disjoint rows.
type spanTable[Value comparable] struct {
	updates []spanUpdate[Value]
}

type spanUpdate[Value comparable] struct {
	span  routing.Span
	apply func(*Value)
}

type spanRow[Value comparable] struct {
	span  routing.Span
	value Value
}

// update runs apply on the rows of span, after all earlier updates.
func (t *spanTable[Value]) update(span routing.Span, apply func(*Value)) {
	t.updates = append(t.updates, spanUpdate[Value]{span, apply})
}

// listRows returns sorted rows that cover every position. Neighbors differ.
func (t *spanTable[Value]) listRows() (rows []spanRow[Value]) {
	bounds := []routing.Position{{}, routing.EndPosition}
	for _, update := range t.updates {
		bounds = append(bounds, update.span.Start(), update.span.End())
	}
	slices.SortFunc(bounds, routing.Position.Compare)
	bounds = slices.Compact(bounds)

	values := make([]Value, len(bounds)-1)
	for _, update := range t.updates {
		i, _ := slices.BinarySearchFunc(bounds, update.span.Start(), routing.Position.Compare)
		for ; i < len(values) && update.span.Contains(bounds[i]); i++ {
			update.apply(&values[i])
		}
	}
	start := 0
	for i, value := range values {
		if i+1 == len(values) || value != values[i+1] {
			rows = append(rows, spanRow[Value]{routing.NewSpan(bounds[start], bounds[i+1]), value})
			start = i + 1
		}
	}
	return rows
}
