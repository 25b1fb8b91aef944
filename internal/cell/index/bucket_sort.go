package index

import (
	"encoding/binary"
	"slices"
	"strings"
)

// A sortKey holds sortDigitSize bytes of a bucket's name, padded with zeros, above
// the bucket's index. Integers sort several times faster than listedBuckets.
type sortKey uint64

const sortDigitSize = 6

// The index of each bucket of a scan must fit in a sortKey.
const _ = uint16(maxRunRecordCount)

func (k sortKey) index() uint16 { return uint16(k) }

func (k sortKey) digit() sortKey { return k >> 16 }

// withDigit returns k with the first bytes of suffix as its digit.
func (k sortKey) withDigit(suffix string) sortKey {
	var padded [8]byte
	copy(padded[:sortDigitSize], suffix)
	return sortKey(binary.BigEndian.Uint64(padded[:])) | sortKey(k.index())
}

// isPadded relies on validation, which rejects a name with a zero byte.
func (k sortKey) isPadded() bool { return byte(k.digit()) == 0 }

// sortBuckets returns a sorted copy of up to maxRunRecordCount buckets. Its names
// share one allocation, so that a page reads adjacent memory.
func sortBuckets(buckets []listedBucket) sortedBuckets {
	keys, namesSize := make([]sortKey, len(buckets)), 0
	for i := range buckets {
		keys[i], namesSize = sortKey(i), namesSize+len(buckets[i].name)
	}
	sortKeysByName(keys, buckets, 0)

	sorted := make(sortedBuckets, len(buckets))
	var names strings.Builder
	names.Grow(namesSize)
	for i, key := range keys {
		sorted[i] = buckets[key.index()]
		start := names.Len()
		names.WriteString(sorted[i].name)
		sorted[i].name = names.String()[start:]
	}
	return sorted
}

// sortKeysByName sorts the keys of buckets whose names share their first offset bytes.
func sortKeysByName(keys []sortKey, buckets []listedBucket, offset int) {
	for i, key := range keys {
		keys[i] = key.withDigit(buckets[key.index()].name[offset:])
	}
	slices.Sort(keys)
	for len(keys) > 0 {
		equalCount := 1
		for equalCount < len(keys) && keys[equalCount].digit() == keys[0].digit() {
			equalCount++
		}
		if equalCount > 1 && !keys[0].isPadded() {
			sortKeysByName(keys[:equalCount], buckets, offset+sortDigitSize)
		}
		keys = keys[equalCount:]
	}
}
