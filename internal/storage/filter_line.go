package storage

import (
	_ "unsafe" // Required by go:linkname.
)

// filterLineSize is the unit of Pebble's Bloom filters. A trailer of 5 bytes follows the last line.
const filterLineSize = 64

// locateFilterLine returns the part of filter that has the bits of the key with hash. It is empty if filter is.
func locateFilterLine(filter []byte, hash uint32) []byte {
	lineCount := uint32(len(filter) / filterLineSize)
	if lineCount == 0 {
		return nil
	}
	return filter[hash%lineCount*filterLineSize:][:filterLineSize]
}

// Pebble does not export the hash function of its filters.
//
//go:linkname hashForFilter github.com/cockroachdb/pebble/v2/bloom.hash
func hashForFilter(key []byte) uint32
