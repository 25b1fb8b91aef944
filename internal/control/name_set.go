package control

import "slices"

// Sets of names are sorted slices, so that they can be stored as they are.

func containsSorted(sorted []string, name string) bool {
	_, found := slices.BinarySearch(sorted, name)
	return found
}

// union returns the sorted union of first and second, which need not be sorted.
func union(first, second []string) []string {
	names := slices.Concat(first, second)
	slices.Sort(names)
	return slices.Compact(names)
}

// subtract returns a copy of names without the sorted excluded ones.
func subtract(names, excluded []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return containsSorted(excluded, name) })
}

// intersect returns a copy of names with only the sorted included ones.
func intersect(names, included []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !containsSorted(included, name) })
}
