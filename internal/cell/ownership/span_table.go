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

// listRows returns sorted rows that cover every key. Neighbors differ.
func (t *spanTable[Value]) listRows() (rows []spanRow[Value]) {
	firstKeys := []routing.Key{{}}
	for _, update := range t.updates {
		firstKeys = append(firstKeys, update.span.First, update.span.Last.Next())
	}
	slices.SortFunc(firstKeys, routing.Key.Compare)
	firstKeys = slices.Compact(firstKeys)

	values := make([]Value, len(firstKeys))
	for _, update := range t.updates {
		i, _ := slices.BinarySearchFunc(firstKeys, update.span.First, routing.Key.Compare)
		for ; i < len(firstKeys) && update.span.Contains(firstKeys[i]); i++ {
			update.apply(&values[i])
		}
	}
	for i := range values {
		if i == 0 || values[i] != values[i-1] {
			rows = append(rows, spanRow[Value]{routing.Span{First: firstKeys[i]}, values[i]})
		}
		rows[len(rows)-1].span.Last = firstKeys[(i+1)%len(firstKeys)].Previous()
	}
	return rows
}
