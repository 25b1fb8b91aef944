package storage

import (
	"bytes"
	"encoding/binary"
	"sort"

	"github.com/cockroachdb/pebble/v2/sstable/block"
)

const (
	// Each restartInterval-th entry of a blockIndex shares no prefix.
	restartInterval   = 16
	restartOffsetSize = 4
)

// blockIndex finds the data block of a key in one table. It omits the prefixes that neighboring
// separators share, and so needs a quarter of the memory of Pebble's index blocks.
//
// It is the entries, the offset of each restart, and the number of restarts. An entry is four
// uvarints and the rest of its separator: the sizes of the shared prefix and of that rest, and the
// offset and length of the block. A separator is at least the last key of its block.
type blockIndex []byte

type blockIndexBuilder struct {
	entries, restarts, lastSeparator []byte
	entryCount                       int
}

// addBlock requires ascending separators.
func (b *blockIndexBuilder) addBlock(separator []byte, handle block.Handle) {
	sharedSize := 0
	if b.entryCount%restartInterval == 0 {
		b.restarts = binary.LittleEndian.AppendUint32(b.restarts, uint32(len(b.entries)))
	} else {
		for sharedSize < min(len(separator), len(b.lastSeparator)) &&
			separator[sharedSize] == b.lastSeparator[sharedSize] {
			sharedSize++
		}
	}
	rest := separator[sharedSize:]
	for _, field := range [...]uint64{uint64(sharedSize), uint64(len(rest)), handle.Offset, handle.Length} {
		b.entries = binary.AppendUvarint(b.entries, field)
	}
	b.entries, b.lastSeparator = append(b.entries, rest...), append(b.lastSeparator[:0], separator...)
	b.entryCount++
}

func (b *blockIndexBuilder) finishIndex() blockIndex {
	return binary.LittleEndian.AppendUint32(append(b.entries, b.restarts...), uint32(len(b.restarts)/restartOffsetSize))
}

// decodeIndexEntry returns the first of entries, and the others.
func decodeIndexEntry(entries []byte) (sharedSize int, rest []byte, handle block.Handle, following []byte) {
	var fields [4]uint64
	for i := range fields {
		var size int
		fields[i], size = binary.Uvarint(entries)
		entries = entries[size:]
	}
	return int(fields[0]), entries[:fields[1]], block.Handle{Offset: fields[2], Length: fields[3]}, entries[fields[1]:]
}

// indexedBlock is an entry of a blockIndex. Its length is 0 if there is none.
type indexedBlock struct {
	block.Handle
	// followingSize is the size of the entries after it.
	followingSize int
}

func (x blockIndex) splitSections() (entries, restarts []byte, restartCount int) {
	end := len(x) - restartOffsetSize
	restartCount = int(binary.LittleEndian.Uint32(x[end:]))
	return x[:end-restartCount*restartOffsetSize], x[end-restartCount*restartOffsetSize:], restartCount
}

func (x blockIndex) findNextBlock(previous indexedBlock) indexedBlock {
	if previous.followingSize == 0 {
		return indexedBlock{}
	}
	entries, _, _ := x.splitSections()
	_, _, handle, following := decodeIndexEntry(entries[len(entries)-previous.followingSize:])
	return indexedBlock{handle, len(following)}
}

// findBlock returns the first block whose separator is at least key.
func (x blockIndex) findBlock(key []byte) (_ indexedBlock, isSeparator bool) {
	const typicalKeySize = 256
	entries, restarts, restartCount := x.splitSections()
	getEntriesFrom := func(restart int) []byte {
		return entries[binary.LittleEndian.Uint32(restarts[restart*restartOffsetSize:]):]
	}
	nextRestart := sort.Search(restartCount, func(restart int) bool {
		_, separator, _, _ := decodeIndexEntry(getEntriesFrom(restart))
		return bytes.Compare(separator, key) >= 0
	})
	separator := make([]byte, 0, typicalKeySize)
	for remaining := getEntriesFrom(max(nextRestart-1, 0)); len(remaining) > 0; {
		sharedSize, rest, handle, following := decodeIndexEntry(remaining)
		separator, remaining = append(separator[:sharedSize], rest...), following
		if order := bytes.Compare(separator, key); order >= 0 {
			return indexedBlock{handle, len(following)}, order == 0
		}
	}
	return indexedBlock{}, false
}
