package routing

import "math/bits"

// maxPrefixBits keeps a prefixIndex at 256 KiB, which fits a core's cache.
const maxPrefixBits = 16

// prefixIndex narrows the search of a table by the leading bits of a key.
// Routing keys are uniform, so it leaves a few adjacent entries, where a full
// binary search would miss the cache at most of its steps.
type prefixIndex struct {
	shift int
	// entryIndexes[p] is the entry that contains the lowest key with prefix p.
	// A final element is the last entry.
	entryIndexes []uint32
}

func newPrefixIndex(entries table) prefixIndex {
	prefixBits := min(bits.Len(uint(len(entries))), maxPrefixBits)
	index := prefixIndex{shift: 64 - prefixBits}
	current := 0
	for prefix := range uint64(1) << prefixBits {
		lowest := joinKey(prefix<<index.shift, 0).Start()
		for current+1 < len(entries) && entries[current+1].start.Compare(lowest) <= 0 {
			current++
		}
		index.entryIndexes = append(index.entryIndexes, uint32(current))
	}
	index.entryIndexes = append(index.entryIndexes, uint32(len(entries)-1))
	return index
}

// findBounds returns a half-open interval of entries of which one contains key.
func (p *prefixIndex) findBounds(key Key) (lower, upper int) {
	prefix := key.high() >> p.shift
	return int(p.entryIndexes[prefix]), int(p.entryIndexes[prefix+1]) + 1
}
