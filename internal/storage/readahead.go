package storage

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// minScanReadaheadSize is Pebble's third and largest step, after 64 and 128 KiB.
	minScanReadaheadSize = 256 << 10

	readChunkSize = 256 << 10
	// maxReadChunkCount covers the largest table.
	maxReadChunkCount = 1024
)

// readFile decides what a read of a table brings into the page cache.
//
// The first read of each chunk fetches all of it. After a power loss, a cell thus
// warms up with one disk operation per 64 blocks instead of one per block. The
// chunks of a node's open files are limited to the size of its cache, so data
// that is larger than memory is still read a block at a time.
type readFile struct {
	vfs.File
	// chunkBudget is the number of chunks that the node may still fetch.
	chunkBudget  *atomic.Int64
	fetchedCount atomic.Int64
	fetchedBits  [maxReadChunkCount / 64]atomic.Uint64
}

func (f *readFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if chunk := offset / readChunkSize; f.claimChunk(chunk) {
		// Readahead is advice, and the read below reports any real error.
		_ = f.File.Prefetch(chunk*readChunkSize, readChunkSize)
	}
	return f.File.ReadAt(buffer, offset)
}

func (f *readFile) claimChunk(chunk int64) bool {
	if chunk >= maxReadChunkCount || f.chunkBudget.Load() <= 0 {
		return false
	}
	word, bit := &f.fetchedBits[chunk/64], uint64(1)<<(chunk%64)
	if word.Load()&bit != 0 || word.Or(bit)&bit != 0 {
		return false
	}
	f.chunkBudget.Add(-1)
	f.fetchedCount.Add(1)
	return true
}

// Prefetch reads ahead only for long scans. Pebble asks for readahead after
// three adjacent blocks, which is where a typical LIST ends.
func (f *readFile) Prefetch(offset, size int64) error {
	if size < minScanReadaheadSize {
		return nil
	}
	return f.File.Prefetch(offset, size)
}

func (f *readFile) Close() error {
	f.chunkBudget.Add(f.fetchedCount.Swap(0))
	return f.File.Close()
}
