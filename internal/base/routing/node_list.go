package routing

import (
	"cmp"
	"slices"
)

// SortAndCompactNodes sorts nodes in place by name and address, and removes duplicates.
func SortAndCompactNodes(nodes []Node) []Node {
	slices.SortFunc(nodes, func(a, b Node) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Address, b.Address))
	})
	return slices.Compact(nodes)
}
