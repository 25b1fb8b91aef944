package rangecache

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
)

const (
	rowHeaderSize = 8
	// deletedValueSize marks a row that deletes its key.
	deletedValueSize = math.MaxUint32
)

// rows is a sequence of rows: the sizes of a key and a value, 4 bytes each, and
// then the key and the value.
type rows []byte

type row struct {
	key, value []byte
	isDeleted  bool
}

func appendRow(buffer rows, added row) rows {
	valueSize := uint32(len(added.value))
	if added.isDeleted {
		valueSize = deletedValueSize
	}
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(added.key)))
	buffer = binary.LittleEndian.AppendUint32(buffer, valueSize)
	return append(append(buffer, added.key...), added.value...)
}

// decodeFirst sets first to the first row, which must exist, and returns the others.
func (r rows) decodeFirst(first *row) rows {
	keySize, valueSize := binary.LittleEndian.Uint32(r), binary.LittleEndian.Uint32(r[4:])
	if first.isDeleted = valueSize == deletedValueSize; first.isDeleted {
		valueSize = 0
	}
	first.key, r = r[rowHeaderSize:][:keySize:keySize], r[rowHeaderSize+keySize:]
	first.value = r[:valueSize:valueSize]
	return r[valueSize:]
}

// splitAt divides sorted rows into those before key and the others.
func (r rows) splitAt(key []byte) (before, remaining rows) {
	var first row
	for remaining = r; len(remaining) > 0; {
		following := remaining.decodeFirst(&first)
		if bytes.Compare(first.key, key) >= 0 {
			break
		}
		remaining = following
	}
	return r[:len(r)-len(remaining)], remaining
}

// applyWrites returns a copy of the sorted rows r with writes, oldest first, applied.
func (r rows) applyWrites(writes rows) rows {
	merged := make(rows, 0, len(r)+len(writes))
	for _, write := range writes.sortLatest() {
		var before rows
		before, r = r.splitAt(write.key)
		merged = append(merged, before...)
		if len(r) > 0 {
			var first row
			if following := r.decodeFirst(&first); bytes.Equal(first.key, write.key) {
				r = following
			}
		}
		if !write.isDeleted {
			merged = appendRow(merged, write)
		}
	}
	if merged = append(merged, r...); len(merged) < cap(merged)/2 {
		return slices.Clone(merged)
	}
	return merged
}

// sortLatest returns the last row of each key, in key order.
func (r rows) sortLatest() (sorted []row) {
	for len(r) > 0 {
		var first row
		r = r.decodeFirst(&first)
		sorted = append(sorted, first)
	}
	// The writes of a batch usually ascend, which is the best case of the sort.
	slices.SortStableFunc(sorted, func(a, b row) int { return bytes.Compare(a.key, b.key) })
	slices.Reverse(sorted)
	sorted = slices.CompactFunc(sorted, func(a, b row) bool { return bytes.Equal(a.key, b.key) })
	slices.Reverse(sorted)
	return sorted
}
