// Package storage keeps the applied state of each replica in its own Pebble
// database, behind caches of recently read rows and ranges.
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
	"runtime"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/storage/rangecache"
	"github.com/vokara/cellindex/internal/storage/rowcache"
)

const (
	defaultCacheSize = 256 << 20
	// The divisors give two caches their shares of EngineConfig.CacheSize. Blocks get the rest.
	rowCacheDivisor   = 4
	rangeCacheDivisor = 8
	maxOpenFileCount  = 8192

	// The effects applied since the last flush began are what a restart replays.
	// A node's stores divide maxNodeUnflushedSize, within the two other limits.
	maxNodeUnflushedSize  = 128 << 20
	maxStoreUnflushedSize = 28 << 20
	minStoreUnflushedSize = 1 << 20

	// Pebble charges a store's current and recycled memtable to the block cache.
	// The cache has that allowance for maxStoreCount stores, and the engine
	// reserves the part that belongs to no open store.
	memtableAllowance = 2 * memtableSize
	maxStoreCount     = 1024
)

// EngineConfig configures an Engine. Each zero field selects a default.
type EngineConfig struct {
	FS vfs.FS
	// CacheSize is the size in bytes of the block, row and range caches, without memtables.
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

	mutex            sync.Mutex
	storeCount       int
	releaseAllowance func()
}

// NewEngine returns an Engine without stores.
func NewEngine(config EngineConfig) *Engine {
	config.FS, config.Logger = cmp.Or(config.FS, vfs.Default), cmp.Or(config.Logger, slog.Default())
	config.CacheSize = cmp.Or(config.CacheSize, defaultCacheSize)
	rowCacheSize, rangeCacheSize := config.CacheSize/rowCacheDivisor, config.CacheSize/rangeCacheDivisor
	e := &Engine{
		config:           config,
		rows:             rowcache.New(rowCacheSize),
		ranges:           rangecache.New(rangeCacheSize),
		blocks:           pebble.NewCache(config.CacheSize - rowCacheSize - rangeCacheSize + maxStoreCount*memtableAllowance),
		files:            pebble.NewFileCache(runtime.GOMAXPROCS(0), maxOpenFileCount),
		compactions:      &compactionPool{freeSlotCount: max(1, runtime.GOMAXPROCS(0)/2)},
		warmup:           &warmup{fs: config.FS, remainingSize: config.CacheSize, tables: map[string]*coldTable{}},
		releaseAllowance: func() {},
	}
	e.addToStoreCount(0)
	return e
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

func (e *Engine) addToStoreCount(delta int) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.storeCount += delta
	e.releaseAllowance()
	e.releaseAllowance = e.blocks.Reserve(max(0, maxStoreCount-e.storeCount) * memtableAllowance)
}

// drawFlushThreshold returns the size of effects after which a store flushes
// next. It is random so that a cell's replicas, which apply the same effects,
// do not all flush and compact at the same moment.
func (e *Engine) drawFlushThreshold() int {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	limit := min(max(maxNodeUnflushedSize/e.storeCount, minStoreUnflushedSize), maxStoreUnflushedSize)
	return limit - rand.IntN(limit/4)
}
