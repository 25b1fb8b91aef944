package memtable

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/vokara/cellindex/internal/base/prefetch"
)

const (
	// digitSize is the number of key bytes that one pass over a group sorts by.
	digitSize = 4
	// A group up to maxComparedLength is sorted by whole keys, and one from minRadixLength on by counting.
	maxComparedLength = 6
	minRadixLength    = 192
	// yieldLength is the number of keys between two calls of a yield function.
	yieldLength = 256
	// A counting pass takes radixKeysPerStep keys in the time of one read of the arena.
	radixKeysPerStep = 8
)

// sortItem is a digit of a key above the address of its record.
type sortItem uint64

func (i sortItem) getDigit() uint32   { return uint32(i >> 32) }
func (i sortItem) getRecord() address { return address(i) }

// keySorter sorts key records by one digit after another, and skips the bytes that all keys of a group share.
// A pass reads its keys independently, so their cache misses overlap, which those of comparisons do not.
type keySorter struct {
	arena *arena
	// scratch has the length of the largest group that is sorted by counting.
	scratch []sortItem
	yield   func()
	// stepCount counts the keys since the last call of yield.
	stepCount int
}

// sortKeys returns records in key order. It calls yield every few microseconds.
func (a *arena) sortKeys(records []address, yield func()) []sortItem {
	sorter, items := keySorter{arena: a, yield: yield}, make([]sortItem, len(records))
	for i, record := range records {
		items[i] = sortItem(record)
	}
	if len(items) >= minRadixLength {
		sorter.scratch = make([]sortItem, len(items))
	}
	sorter.sortGroup(items, 0)
	return items
}

func (s *keySorter) countSteps(count int) {
	if s.stepCount += count; s.stepCount >= yieldLength {
		s.stepCount = 0
		s.yield()
	}
}

// getSuffix returns the bytes of a key from offset on.
func (s *keySorter) getSuffix(item sortItem, offset int) []byte {
	key := s.arena.getKey(item.getRecord())
	return key[min(offset, len(key)):]
}

// sortGroup sorts distinct keys whose first offset bytes are equal once short keys are padded with zeros.
func (s *keySorter) sortGroup(group []sortItem, offset int) {
	if len(group) <= maxComparedLength {
		s.sortByComparison(group)
		return
	}
	offset += s.measureCommonPrefix(group, offset)
	if hasDigits := s.loadDigits(group, offset); !hasDigits {
		s.sortByComparison(group) // The keys differ only in their numbers of trailing zeros.
		return
	}
	s.sortByDigit(group)
	for len(group) > 0 {
		length := 1
		for length < len(group) && group[length].getDigit() == group[0].getDigit() {
			length++
		}
		if length > 1 {
			s.sortGroup(group[:length], offset+digitSize)
		}
		group = group[length:]
	}
}

func (s *keySorter) sortByComparison(group []sortItem) {
	slices.SortFunc(group, func(x, y sortItem) int { return bytes.Compare(s.getSuffix(x, 0), s.getSuffix(y, 0)) })
	s.countSteps(len(group))
}

// measureCommonPrefix returns a number of bytes from offset on that all keys share. It is the highest, or 0 if that
// is less than a digit.
func (s *keySorter) measureCommonPrefix(group []sortItem, offset int) int {
	common := s.getSuffix(group[0], offset)
	for part := range slices.Chunk(group, prefetch.GroupSize) {
		s.arena.prefetchKeyRecords(part)
		for _, item := range part {
			common = common[:countEqualBytes(common, s.getSuffix(item, offset))]
		}
		if len(common) < digitSize {
			return 0
		}
		s.countSteps(len(part))
	}
	return len(common)
}

func countEqualBytes(x, y []byte) (count int) {
	size := min(len(x), len(y))
	for ; count+8 <= size; count += 8 {
		difference := binary.LittleEndian.Uint64(x[count:]) ^ binary.LittleEndian.Uint64(y[count:])
		if difference != 0 {
			return count + bits.TrailingZeros64(difference)/8
		}
	}
	for count < size && x[count] == y[count] {
		count++
	}
	return count
}

// loadDigits reports whether any key extends beyond offset.
func (s *keySorter) loadDigits(group []sortItem, offset int) (hasDigits bool) {
	for part := range slices.Chunk(group, prefetch.GroupSize) {
		s.arena.prefetchKeyRecords(part)
		for i, item := range part {
			suffix := s.getSuffix(item, offset)
			hasDigits = hasDigits || len(suffix) > 0
			if len(suffix) < digitSize {
				var padded [digitSize]byte
				copy(padded[:], suffix)
				suffix = padded[:]
			}
			part[i] = sortItem(binary.BigEndian.Uint32(suffix))<<32 | sortItem(item.getRecord())
		}
		s.countSteps(len(part))
	}
	return hasDigits
}

func (s *keySorter) sortByDigit(group []sortItem) {
	if len(group) < minRadixLength {
		slices.Sort(group)
		return
	}
	// The number of passes is even, so the last one writes to group.
	source, destination := group, s.scratch[:len(group)]
	for shift := 32; shift < 64; shift += 8 {
		var positions [256]uint32
		for part := range slices.Chunk(source, yieldLength) {
			for _, item := range part {
				positions[byte(item>>shift)]++
			}
			s.countSteps(len(part) / radixKeysPerStep)
		}
		sum := uint32(0)
		for i, count := range positions {
			positions[i], sum = sum, sum+count
		}
		for part := range slices.Chunk(source, yieldLength) {
			for _, item := range part {
				position := &positions[byte(item>>shift)]
				destination[*position] = item
				*position++
			}
			s.countSteps(len(part) / radixKeysPerStep)
		}
		source, destination = destination, source
	}
}

// prefetchKeyRecords overlaps the cache misses of reading the keys of items.
func (a *arena) prefetchKeyRecords(items []sortItem) {
	var queue prefetch.Queue
	for _, item := range items {
		queue.AddBytes(a.getRecordStart(item.getRecord(), keyLineCount))
	}
	queue.Flush()
}

// prefetchValues is prefetchKeyRecords for the newest versions of items.
func (a *arena) prefetchValues(items []sortItem) {
	var queue prefetch.Queue
	for _, item := range items {
		queue.AddBytes(a.getRecordStart(address(a.words[item.getRecord()+newestVersionWord]), valueLineCount))
	}
	queue.Flush()
}
