package cell

import (
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/storage"
)

// minPrefetchedReadCount reads save more time by overlapping their cache misses than they spend on it.
const minPrefetchedReadCount = 3

// prefetchRows loads the cached rows of reads into the CPU's caches.
func prefetchRows(view *storage.View, reads []*Call) {
	const typicalKeySize = 256
	if len(reads) < minPrefetchedReadCount {
		return
	}
	prefetcher, buffer := view.NewPrefetcher(), make([]byte, 0, typicalKeySize)
	for _, call := range reads {
		if key := index.AppendLookupKey(buffer, call.Key, call.Request); len(key) > 0 {
			prefetcher.AddKey(key)
		}
	}
	prefetcher.Finish()
}
