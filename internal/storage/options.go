package storage

import (
	"fmt"
	"log/slog"
	"math"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"

	"github.com/vokara/cellindex/internal/base/kv"
)

const (
	// formatVersion is fixed so that a newer Pebble does not upgrade the files by itself.
	formatVersion = pebble.FormatTableFormatV6
	// A compaction starts when L0 is compactedSublevelCount deep, or deeper in a large store; see levelPlan. The
	// store has a backlog at twice that depth, or when the bytes that remain to be compacted are twice the ordinary.
	compactedSublevelCount = 4
	normalDebtSize         = 512 << 20
	backlogDebtSize        = 2 * normalDebtSize
	// maxSublevelCount is the depth of L0 at which Apply waits for compactions.
	maxSublevelCount = 64
	// firstBulkKeyspace follows the keyspaces of a cell's own, short-lived state.
	firstBulkKeyspace = 0x10
	// pebbleMemtableSize is small because Pebble gets one batch for each flush. See Store.commitMemtable.
	pebbleMemtableSize = 32 << 10
	blockSize          = 8 << 10
	filterPolicy       = bloom.FilterPolicy(10)
)

// compressionProfile lowers Pebble's minimum saving of 12%, which is about what a block of objects reaches.
var compressionProfile = func() sstable.CompressionProfile {
	profile := *block.FastestCompression
	profile.MinReductionPercent = 4
	return profile
}()

// newOptions returns the Pebble options of s. journal/storage.md has the
// measurements behind them.
func (s *Store) newOptions() *pebble.Options {
	options := &pebble.Options{
		FS:                 guardedFS{s.engine.config.FS, s},
		Cache:              s.engine.blocks,
		FileCache:          s.engine.files,
		Logger:             pebbleLogger{s.logger, s.health},
		DisableWAL:         true,
		FormatMajorVersion: formatVersion,
		MemTableSize:       pebbleMemtableSize,
		// Store.limitUnflushedSize waits first, because Pebble's waits cannot fail.
		MemTableStopWritesThreshold: math.MaxInt32,
		L0StopWritesThreshold:       math.MaxInt32,
		CompactionConcurrencyRange:  func() (usual, withBacklog int) { return 1, 2 },
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) { s.health.fail(classifyError(info.Details)) },
			// Pebble calls these two on the job's goroutine, before it reads any input.
			FlushBegin:      func(pebble.FlushInfo) { s.engine.config.Crashes.RecordJob(s.directory) },
			CompactionBegin: func(pebble.CompactionInfo) { s.engine.config.Crashes.RecordJob(s.directory) },
			FlushEnd: func(info pebble.FlushInfo) {
				s.health.recordFlush(info.Err)
				s.scheduler.signalChange()
			},
			CompactionEnd: func(info pebble.CompactionInfo) {
				s.health.recordCompaction(info.Err)
				s.signalTableChange()
				s.scheduler.signalChange()
			},
			BackgroundError: func(err error) {
				if pebble.IsCorruptionError(err) {
					// Pebble reports damage only here if it finds it while loading a table's statistics.
					s.health.fail(classifyError(err))
				}
				s.health.delayRetry()
				s.logger.Error("background operation failed", "error", err)
			},
		},
	}
	// Deleting a table stalls every sync on a disk that discards, for a time that grows with its size.
	options.TargetFileSizes = [...]int64{8 << 20, 16 << 20, 16 << 20, 32 << 20, 32 << 20, 32 << 20, 32 << 20}
	// Pebble's default escalates to the kernel's readahead, which may be many MiB. See also readFile.
	options.Local.ReadaheadConfig = objstorageprovider.NewReadaheadConfig()
	options.Local.ReadaheadConfig.Set(objstorageprovider.SysReadahead, objstorageprovider.SysReadahead)
	// Each level inherits the options of the one above.
	options.Levels[0] = pebble.LevelOptions{
		BlockSize:      blockSize,
		IndexBlockSize: 32 << 10,
		FilterPolicy:   filterPolicy,
		Compression:    func() *sstable.CompressionProfile { return &compressionProfile },
	}
	options.Experimental.SpanPolicyFunc = splitTablesAtKeyspaces
	// Without a write-ahead log, a crash would undo an ingestion that waits among the memtables.
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	// An ingested table reaches the last level, and so needs no compaction, even if a table there spans its range.
	options.Experimental.IngestSplit = func() bool { return true }
	options.Experimental.CompactionDebtConcurrency = backlogDebtSize
	options.Experimental.CompactionScheduler = s.scheduler
	options.EnsureDefaults()
	return options
}

// splitTablesAtKeyspaces ends each table with its keyspace, from firstBulkKeyspace on. Pebble compacts a table
// with many tombstones early, so those of retry results and garbage records would otherwise rewrite objects.
func splitTablesAtKeyspaces(startKey []byte) (_ pebble.SpanPolicy, endKey []byte, _ error) {
	if next := max(kv.GetKeyspace(startKey)+1, firstBulkKeyspace); next <= math.MaxUint8 {
		endKey = []byte{byte(next)}
	}
	return pebble.SpanPolicy{}, endKey, nil
}

type pebbleLogger struct {
	logger *slog.Logger
	health *health
}

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug(fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error(fmt.Sprintf(format, arguments...))
}

// Fatalf fails the store instead of the process. For the store's files and
// readers that is equivalent: see health.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.health.fail(fmt.Errorf(format, arguments...))
}
