// Package storage keeps the applied state of each replica in its own Pebble
// database. Pebble's write-ahead log is off: the Raft log restores whatever was
// applied after the last flush.
package storage

import (
	"cmp"
	"fmt"
	"log/slog"
	"runtime"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	defaultCacheSize = 256 << 20
	memtableSize     = 8 << 20
	maxOpenFileCount = 8192
)

// EngineConfig configures an Engine. Each zero field selects a default.
type EngineConfig struct {
	FS vfs.FS
	// CacheSize is the size in bytes of the block cache, without memtables.
	CacheSize int64
	Logger    *slog.Logger
}

// Engine holds what the stores of one node share. It is safe for concurrent use.
type Engine struct {
	config      EngineConfig
	blocks      *pebble.Cache
	files       *pebble.FileCache
	compactions *compactionPool
}

// NewEngine returns an Engine without stores.
func NewEngine(config EngineConfig) *Engine {
	config.FS, config.Logger = cmp.Or(config.FS, vfs.Default), cmp.Or(config.Logger, slog.Default())
	// Pebble charges up to two memtables per store to the block cache.
	const expectedStoreCount = 8
	return &Engine{
		config:      config,
		blocks:      pebble.NewCache(cmp.Or(config.CacheSize, defaultCacheSize) + 2*memtableSize*expectedStoreCount),
		files:       pebble.NewFileCache(runtime.GOMAXPROCS(0), maxOpenFileCount),
		compactions: newCompactionPool(max(1, runtime.GOMAXPROCS(0)/2)),
	}
}

// WithholdCompactions starts no compaction until release is called.
func (e *Engine) WithholdCompactions() (release func()) { return e.compactions.withhold() }

// Close releases the caches. Close every store first.
func (e *Engine) Close() {
	e.compactions.close()
	e.files.Unref()
	e.blocks.Unref()
}

// IsCorruption reports whether err shows that a store's files are damaged.
func IsCorruption(err error) bool { return pebble.IsCorruptionError(err) }

func (e *Engine) newOptions(directory string) *pebble.Options {
	logger := pebbleLogger{e.config.Logger.With("store", directory)}
	options := &pebble.Options{
		FS:                          e.config.FS,
		Cache:                       e.blocks,
		FileCache:                   e.files,
		Logger:                      logger,
		DisableWAL:                  true,
		FormatMajorVersion:          pebble.FormatNewest,
		MemTableSize:                memtableSize,
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       64,
		LBaseMaxBytes:               128 << 20,
		// Pebble's default handler ends the process. The read also returns the error.
		EventListener: &pebble.EventListener{DataCorruption: func(info pebble.DataCorruptionInfo) { logger.Errorf("%s", info) }},
	}
	options.TargetFileSizes[0] = 8 << 20
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	options.Experimental.CompactionScheduler = &storeScheduler{pool: e.compactions}
	options.EnsureDefaults()
	return options
}

type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug(fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error(fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	panic(fmt.Errorf(format, arguments...))
}
