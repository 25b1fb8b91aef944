package memtable

import (
	"bytes"
	"slices"
	"sort"

	"github.com/vokara/cellindex/internal/base/kv"
)

// deletion hides the older data of a store in its range, and the versions that precede end.
type deletion struct {
	kv.Range
	end address
}

// deletions is sorted and disjoint. Each key has its last deletion.
type deletions []deletion

// search returns the index of the first deletion that ends after key.
func (d deletions) search(key []byte) int {
	return sort.Search(len(d), func(i int) bool { return bytes.Compare(d[i].End, key) > 0 })
}

// findCovering returns nil unless a deletion contains key.
func (d deletions) findCovering(key []byte) *deletion {
	if len(d) == 0 {
		return nil
	}
	if index := d.search(key); index < len(d) && bytes.Compare(d[index].Start, key) <= 0 {
		return &d[index]
	}
	return nil
}

// selectOverlapping returns the deletions that overlap bounds, and the index of the first.
func (d deletions) selectOverlapping(bounds kv.Range) (_ deletions, firstIndex int) {
	firstIndex = d.search(bounds.Start)
	later := d[firstIndex:]
	count := sort.Search(len(later), func(i int) bool { return bytes.Compare(later[i].Start, bounds.End) >= 0 })
	return later[:count], firstIndex
}

// deletionList copies its deletions at the first change after it has shared them.
type deletionList struct {
	current  deletions
	isShared bool
}

func (l *deletionList) share() deletions {
	l.isShared = true
	return l.current
}

func (l *deletionList) add(added deletion) {
	if l.isShared {
		l.current, l.isShared = slices.Clone(l.current), false
	}
	replaced, firstIndex := l.current.selectOverlapping(added.Range)
	replacements := []deletion{added}
	if len(replaced) > 0 {
		before, after := replaced[0], replaced[len(replaced)-1]
		before.End, after.Start = added.Start, added.End
		replacements = slices.DeleteFunc([]deletion{before, added, after}, deletion.IsEmpty)
	}
	l.current = slices.Replace(l.current, firstIndex, firstIndex+len(replaced), replacements...)
}
