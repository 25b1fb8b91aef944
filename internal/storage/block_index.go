package storage

import (
	"bytes"
	"encoding/binary"
	"sort"

	"github.com/cockroachdb/pebble/v2/sstable/block"
)

const (
	// Each restartInterval-th entry of a blockIndex shares no prefix.
	restartInterval = 16
	// A restart is the abbreviation of its separator, and the offset of its entry.
	abbreviationSize = 8
	restartSize      = abbreviationSize + 4
	restartCountSize = 4
)

// blockIndex finds the data block of a key in one table. It omits the prefixes that neighboring
// separators share, and so needs a quarter of the memory of Pebble's index blocks.
//
// It is the entries, the restarts, and the number of restarts. An entry is the size of the shared prefix,
// and two fields with a length prefix: the rest of its separator, and the offset and length of its
// block. These numbers are uvarints. A separator is at least the last key of its block.
type blockIndex []byte

// abbreviateKey orders most keys of different buckets, without a miss of the CPU's caches for each comparison.
func abbreviateKey(key []byte) uint64 {
	var padded [abbreviationSize]byte
	copy(padded[:], key)
	return binary.BigEndian.Uint64(padded[:])
}

func measureSharedPrefix(a, b []byte) (size int) {
	for size < min(len(a), len(b)) && a[size] == b[size] {
		size++
	}
	return size
}

type blockIndexBuilder struct {
	entries, restarts, lastSeparator []byte
	entryCount                       int
}

// addBlock requires ascending separators.
func (b *blockIndexBuilder) addBlock(separator []byte, handle block.Handle) {
	sharedSize := 0
	if b.entryCount%restartInterval == 0 {
		b.restarts = binary.LittleEndian.AppendUint64(b.restarts, abbreviateKey(separator))
		b.restarts = binary.LittleEndian.AppendUint32(b.restarts, uint32(len(b.entries)))
	} else {
		sharedSize = measureSharedPrefix(separator, b.lastSeparator)
	}
	encodedHandle := make([]byte, 0, 2*binary.MaxVarintLen64)
	encodedHandle = binary.AppendUvarint(binary.AppendUvarint(encodedHandle, handle.Offset), handle.Length)
	b.entries = binary.AppendUvarint(b.entries, uint64(sharedSize))
	for _, field := range [...][]byte{separator[sharedSize:], encodedHandle} {
		b.entries = append(binary.AppendUvarint(b.entries, uint64(len(field))), field...)
	}
	b.lastSeparator = append(b.lastSeparator[:0], separator...)
	b.entryCount++
}

func (b *blockIndexBuilder) finishIndex() blockIndex {
	return binary.LittleEndian.AppendUint32(append(b.entries, b.restarts...), uint32(len(b.restarts)/restartSize))
}

// indexedBlock is an entry of a blockIndex. Its length is 0 if there is none.
type indexedBlock struct {
	block.Handle
	// nextOffset is that of the following entry.
	nextOffset int
}

func (x blockIndex) splitSections() (entries, restarts []byte) {
	end := len(x) - restartCountSize
	start := end - int(binary.LittleEndian.Uint32(x[end:]))*restartSize
	return x[:start], x[start:end]
}

// decodeSeparator takes the offset of an entry, and returns that of the handle's length prefix, which is one byte.
func decodeSeparator(entries []byte, offset int) (sharedSize int, rest []byte, handleOffset int) {
	shared, firstSize := binary.Uvarint(entries[offset:])
	restSize, secondSize := binary.Uvarint(entries[offset+firstSize:])
	offset += firstSize + secondSize
	return int(shared), entries[offset:][:restSize], offset + int(restSize)
}

func decodeHandle(entries []byte, handleOffset int) indexedBlock {
	offset, firstSize := binary.Uvarint(entries[handleOffset+1:])
	length, secondSize := binary.Uvarint(entries[handleOffset+1+firstSize:])
	return indexedBlock{block.Handle{Offset: offset, Length: length}, handleOffset + 1 + firstSize + secondSize}
}

func (x blockIndex) findNextBlock(previous indexedBlock) indexedBlock {
	entries, _ := x.splitSections()
	if previous.Length == 0 || previous.nextOffset == len(entries) {
		return indexedBlock{}
	}
	_, _, handleOffset := decodeSeparator(entries, previous.nextOffset)
	return decodeHandle(entries, handleOffset)
}

// findBlock returns the first block whose separator is at least key.
func (x blockIndex) findBlock(key []byte) (_ indexedBlock, isSeparator bool) {
	entries, restarts := x.splitSections()
	getOffset := func(restart int) int {
		return int(binary.LittleEndian.Uint32(restarts[restart*restartSize+abbreviationSize:]))
	}
	abbreviation := abbreviateKey(key)
	nextRestart := sort.Search(len(restarts)/restartSize, func(restart int) bool {
		if other := binary.LittleEndian.Uint64(restarts[restart*restartSize:]); other != abbreviation {
			return other > abbreviation
		}
		_, separator, _ := decodeSeparator(entries, getOffset(restart))
		return bytes.Compare(separator, key) >= 0
	})
	// The previous separator precedes key, and shares matchedSize bytes with it.
	offset, matchedSize := 0, 0
	if nextRestart > 0 {
		offset = getOffset(nextRestart - 1)
	}
	for offset < len(entries) {
		sharedSize, rest, handleOffset := decodeSeparator(entries, offset)
		if sharedSize <= matchedSize {
			size := measureSharedPrefix(rest, key[sharedSize:])
			matchedSize = sharedSize + size
			if matchedSize == len(key) || size < len(rest) && rest[size] > key[matchedSize] {
				return decodeHandle(entries, handleOffset), matchedSize == len(key) && size == len(rest)
			}
		}
		offset = handleOffset + 1 + int(entries[handleOffset])
	}
	return indexedBlock{}, false
}
