package ownership

import (
	"slices"

	"github.com/vokara/cellindex/internal/base/routing"
)

// spanTable combines facts about overlapping spans into disjoint rows.
type spanTable[Facts comparable] struct {
	updates []spanUpdate[Facts]
}

type spanUpdate[Facts comparable] struct {
	span  routing.Span
	apply func(*Facts)
}

type spanRow[Facts comparable] struct {
	span  routing.Span
	facts Facts
}

// update applies a fact to the rows of span, after all earlier facts.
func (t *spanTable[Facts]) update(span routing.Span, apply func(*Facts)) {
	t.updates = append(t.updates, spanUpdate[Facts]{span, apply})
}

// listRows returns sorted rows that cover every key. Neighbors differ.
func (t *spanTable[Facts]) listRows() (rows []spanRow[Facts]) {
	firstKeys := []routing.Key{{}}
	for _, update := range t.updates {
		firstKeys = append(firstKeys, update.span.First, update.span.Last.Next())
	}
	slices.SortFunc(firstKeys, routing.Key.Compare)
	firstKeys = slices.Compact(firstKeys)

	facts := make([]Facts, len(firstKeys))
	for _, update := range t.updates {
		i, _ := slices.BinarySearchFunc(firstKeys, update.span.First, routing.Key.Compare)
		for ; i < len(firstKeys) && update.span.Contains(firstKeys[i]); i++ {
			update.apply(&facts[i])
		}
	}
	for i := range facts {
		if i == 0 || facts[i] != facts[i-1] {
			rows = append(rows, spanRow[Facts]{routing.Span{First: firstKeys[i]}, facts[i]})
		}
		rows[len(rows)-1].span.Last = firstKeys[(i+1)%len(firstKeys)].Previous()
	}
	return rows
}
