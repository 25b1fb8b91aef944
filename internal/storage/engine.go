// Package storage keeps the applied state of each replica in its own Pebble
// database, behind a cache of recently read rows.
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
	"math/rand/v2"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/storage/rangecache"
	"github.com/vokara/cellindex/internal/storage/rowcache"
)

const (
	defaultCacheSize = 256 << 20
	// The divisors give shares of EngineConfig.CacheSize. Pebble charges memtables to
	// the block cache, so blocks get the rest and whatever the memtables leave unused.
	rowCacheDivisor   = 5
	rangeCacheDivisor = 10
	memtableDivisor   = 3
	maxOpenFileCount  = 8192

	// The memtables' share holds an active and a recycled memtable for each of
	// typicalStoreCount stores. A memtable starts at 256 KiB and doubles as needed.
	typicalStoreCount = 25
	minMemtableSize   = 512 << 10
	maxMemtableSize   = 48 << 20
	// memtableBytesPerEffectByte is the overhead of a skip list for typical effects.
	memtableBytesPerEffectByte = 1.7

	// The effects applied since the last flush began are what a restart replays.
	// A node's stores divide maxNodeUnflushedSize.
	maxNodeUnflushedSize = 128 << 20
)

// EngineConfig configures an Engine. Each zero field selects a default.
type EngineConfig struct {
	FS vfs.FS
	// Loop, unless it is nil, is told before a read or Apply waits for the disk.
	Loop *scheduling.Loop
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
	files       *pebble.FileCache
	compactions *compactionPool
	idle        scheduling.IdleWaiter
	warmup      *warmup
	storeCount  atomic.Int64
}

// NewEngine returns an Engine without stores.
func NewEngine(config EngineConfig) *Engine {
	config.FS, config.Logger = cmp.Or(config.FS, vfs.Default), cmp.Or(config.Logger, slog.Default())
	config.CacheSize = cmp.Or(config.CacheSize, defaultCacheSize)
	rowCacheSize, rangeCacheSize := config.CacheSize/rowCacheDivisor, config.CacheSize/rangeCacheDivisor
	return &Engine{
		config:      config,
		idle:        scheduling.IdleWaiter{Loop: config.Loop},
		rows:        rowcache.New(rowCacheSize),
		ranges:      rangecache.New(rangeCacheSize / 2), // The garbage collector needs as much again.
		blocks:      newBlockCache(config.CacheSize - rowCacheSize - rangeCacheSize),
		files:       pebble.NewFileCache(scheduling.GetCoreCount(), maxOpenFileCount),
		compactions: &compactionPool{freeSlotCount: max(1, scheduling.GetCoreCount()/2)},
		warmup:      &warmup{fs: config.FS, remainingSize: config.CacheSize, tables: map[string]*coldTable{}},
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
	e.idle.Close()
	e.files.Unref()
	e.blocks.Unref()
	e.rows.Close()
}

// chooseMemtableSize returns the limit for the memtables of a store that is about
// to be opened. Pebble cannot change it afterwards.
func (e *Engine) chooseMemtableSize(storeCount int64) int {
	size := e.config.CacheSize / memtableDivisor / (2 * max(storeCount, typicalStoreCount))
	return int(min(max(size, minMemtableSize), maxMemtableSize))
}

// drawFlushThreshold returns the size of effects after which a store flushes
// next. It is random so that a cell's replicas, which apply the same effects,
// do not all flush and compact at the same moment.
func (s *Store) drawFlushThreshold() int {
	nodeShare := maxNodeUnflushedSize / int(s.engine.storeCount.Load())
	limit := min(nodeShare, int(float64(s.memtableSize)/memtableBytesPerEffectByte))
	return limit - rand.IntN(limit/4)
}
