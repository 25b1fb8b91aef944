package storage

import (
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vokara/cellindex/internal/base/scheduling"
)

const (
	// The index and the filter of a table of objects are within the last 1/metadataDivisor of its file.
	metadataDivisor  = 32
	preloadChunkSize = 128 << 10
)

// PreloadMetadata loads the indexes and filters of the store's tables in idle time, through the page
// cache, where scans find the index blocks. It returns early once ctx has ended or their cache is full.
func (s *Store) PreloadMetadata(ctx context.Context) {
	defer s.health.containPanic(new(error))
	if s.engine.preloadSlot.Acquire(ctx, 1) != nil {
		return
	}
	defer s.engine.preloadSlot.Release(1)
	pacer, buffer := s.Budget().NewPacer(scheduling.OptionalWork), make([]byte, preloadChunkSize)
	levels, err := s.db.SSTables()
	if err != nil {
		return
	}
	for _, table := range slices.Concat(levels...) {
		if ctx.Err() != nil || !s.engine.metadata.hasSpace(preloadChunkSize) {
			return
		}
		preloadFileEnd(s.engine.config.FS, s.getTablePath(table), buffer, pacer)
		s.warmTables(table.Smallest.UserKey)
	}
}

// preloadFileEnd ignores errors: a compaction may have deleted the file, and a call meets any other again.
func preloadFileEnd(fs vfs.FS, path string, buffer []byte, pacer *scheduling.Pacer) {
	file, err := fs.Open(path, vfs.RandomReadsOption)
	if err != nil {
		return
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return
	}
	for offset := info.Size() - info.Size()/metadataDivisor; err == nil; offset += int64(len(buffer)) {
		pacer.YieldIfDue()
		_, err = file.ReadAt(buffer, offset)
	}
}
