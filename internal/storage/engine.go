// Package storage keeps the applied state of each replica in a memtable and its own
// Pebble database, behind a cache of recently read rows. Pebble receives whole memtables,
// and compacts the tables. Lookups and short scans read their blocks directly.
//
// Pebble's write-ahead log is off: the applied position is written atomically
// with the data, and the Raft log restores whatever followed the last flush.
// The stores of a node share an Engine, which holds the node's budgets for
// caches, compactions and unflushed data. A fault in one store fails only that
// store. Errors that report damaged files wrap kv.ErrCorruption.
package storage

import (
	"cmp"
	"context"
	"log/slog"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/vokara/cellindex/internal/base/descriptors"
	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/storage/crashlog"
	"github.com/vokara/cellindex/internal/storage/rangecache"
	"github.com/vokara/cellindex/internal/storage/rowcache"
)

const (
	defaultCacheSize = 256 << 20
	// These give shares of EngineConfig.CacheSize. Memtables and metadata are charged to
	// the block cache, so blocks get the rest and whatever those leave unused.
	rowCacheDivisor      = 5
	rangeCacheDivisor    = 16
	metadataCacheEighths = 3
)

// EngineConfig configures an Engine. Each zero field selects a default.
type EngineConfig struct {
	FS vfs.FS
	// Loop, unless it is nil, is told before a read or Apply waits for the disk.
	Loop *scheduling.Loop
	// Budget paces flushes, compactions and long scans. Engine.Close closes it.
	Budget *scheduling.Budget
	// Disk, unless it is nil, measures the reads that wait for the disk.
	Disk *scheduling.DiskMeter
	// Crashes may be nil.
	Crashes *crashlog.Log
	// CacheSize is the size in bytes of all caches and memtables.
	CacheSize int64
	Logger    *slog.Logger
}

// Engine holds what the stores of one node share. It is safe for concurrent use.
type Engine struct {
	config      EngineConfig
	rows        *rowcache.Cache
	ranges      *rangecache.Cache
	blocks      *pebble.Cache
	metadata    metadataCache
	files       *pebble.FileCache
	compactions *compactionPool
	warmup      *warmup
	memtables   memtableBudget
	// largeStoreFactor is lower in tests.
	largeStoreFactor int64
	// lookupDescriptors limits the files that tableReader values keep open.
	lookupDescriptors *semaphore.Weighted
	// preloadSlot lets one store at a time run PreloadMetadata.
	preloadSlot *semaphore.Weighted
	// fetchSlots limits the chunks that View.FetchRange has in flight.
	fetchSlots *semaphore.Weighted
	// diskSize is that of all open stores, and so about what the block cache could hold.
	diskSize atomic.Int64
	// restoreBlockCapacity undoes the last ShrinkBlockCache.
	restoreBlockCapacity func()
}

// NewEngine returns an Engine without stores.
func NewEngine(config EngineConfig) *Engine {
	config.FS, config.Logger = cmp.Or(config.FS, vfs.Default), cmp.Or(config.Logger, slog.Default())
	config.CacheSize = cmp.Or(config.CacheSize, defaultCacheSize)
	if config.Budget == nil {
		config.Budget = scheduling.NewBudget(scheduling.BudgetConfig{Loop: config.Loop})
	}
	rowCacheSize, rangeCacheSize := config.CacheSize/rowCacheDivisor, config.CacheSize/rangeCacheDivisor
	blocks := newBlockCache(config.CacheSize - rowCacheSize - rangeCacheSize)
	tableFileLimit := descriptors.GetTableFileLimit() / 2 // For lookups, and again for iterators.
	return &Engine{
		config:      config,
		memtables:   memtableBudget{cacheSize: config.CacheSize},
		rows:        rowcache.New(rowCacheSize),
		ranges:      rangecache.New(rangeCacheSize / 2), // The garbage collector needs as much again.
		blocks:      blocks,
		metadata:    metadataCache{maxSize: int(config.CacheSize / 8 * metadataCacheEighths), blocks: blocks},
		files:       pebble.NewFileCache(scheduling.GetCoreCount(), tableFileLimit),
		compactions: &compactionPool{freeSlotCount: max(1, scheduling.GetCoreCount()/2)},
		preloadSlot: semaphore.NewWeighted(1),
		fetchSlots:  semaphore.NewWeighted(maxFetchedChunkCount),
		warmup: &warmup{
			fs: config.FS, disk: config.Disk, remainingSize: config.CacheSize, tables: map[string]*coldTable{},
		},

		largeStoreFactor:     defaultLargeStoreFactor,
		lookupDescriptors:    semaphore.NewWeighted(int64(tableFileLimit)),
		restoreBlockCapacity: func() {},
	}
}

// WithholdCompactions starts no compaction until release is called, except in a store with a backlog.
func (e *Engine) WithholdCompactions() (release func()) { return e.compactions.withhold() }

// WarmPageCache reads the tables with which the stores were opened, as far as they
// fit in EngineConfig.CacheSize. It begins with those that calls read most, and
// returns early once ctx has ended.
func (e *Engine) WarmPageCache(ctx context.Context) { e.warmup.fetchTables(ctx) }

// Close releases the caches. Close every store first.
func (e *Engine) Close() {
	e.config.Budget.Close()
	e.files.Unref()
	e.blocks.Unref()
	e.rows.Close()
}
