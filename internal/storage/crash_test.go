package storage

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/storage/crashlog"
	"github.com/vokara/cellindex/internal/testing/knownissue"
)

const crashDirectoryVariable = "STORAGE_TEST_CRASH_DIRECTORY"

// allocationFailure has the runtime's messages without and with the race detector.
const allocationFailure = "out of memory|too many address space collisions"

var crashHeaderPattern = regexp.MustCompile("panic: injected panic|fatal error: (fault|" + allocationFailure + ")")

func newEngineWithCrashLog(t *testing.T, directory string) *Engine {
	crashes, err := crashlog.Open(filepath.Join(directory, "crash.log"))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, crashes.Close()) })
	engine := NewEngine(EngineConfig{Crashes: crashes, CacheSize: 4 << 20})
	t.Cleanup(engine.Close)
	return engine
}

// crashInCompaction panics before the compaction has read or created a table.
func crashInCompaction(t *testing.T, engine *Engine, directory string) {
	store := openStoreIn(t, engine, directory)
	recordJob := store.options.EventListener.CompactionBegin
	store.options.EventListener.CompactionBegin = func(info pebble.CompactionInfo) {
		recordJob(info)
		panic("injected panic")
	}
	flushKey(t, store)
	require.NoError(t, store.db.Compact(t.Context(), makeKey(0), makeKey(2), false))
}

func crashInFlush(t *testing.T, engine *Engine, directory string) {
	store := openStoreIn(t, engine, directory)
	store.options.EventListener.FlushEnd = func(pebble.FlushInfo) { panic("injected panic") }
	flushKey(t, store)
}

// crashInMemoryFault ends the process without a panic, as a wrong offset in a block does.
func crashInMemoryFault(t *testing.T, engine *Engine, directory string) {
	store := openStoreIn(t, engine, directory)
	page, err := syscall.Mmap(-1, 0, 1, syscall.PROT_NONE, syscall.MAP_ANON|syscall.MAP_PRIVATE)
	require.NoError(t, err)
	store.options.EventListener.FlushEnd = func(pebble.FlushInfo) { page[0] = 1 }
	flushKey(t, store)
}

// crashInStatistics panics on the goroutine that reads every table after each Open.
func crashInStatistics(t *testing.T, engine *Engine, directory string) {
	store := openStoreIn(t, engine, directory)
	options := store.newOptions()
	options.Experimental.CompactionScheduler = newStoreScheduler(engine.compactions, store.health)
	options.EventListener.TableStatsLoaded = func(pebble.TableStatsInfo) { panic("injected panic") }
	_, err := pebble.Open(filepath.Join(directory, "nested"), options)
	require.NoError(t, err)
	time.Sleep(time.Minute)
}

func flushKey(t *testing.T, store *Store) {
	applyNext(t, store, func(effects *kv.Batch) { effects.Set(makeKey(1), nil) })
	require.NoError(t, store.Flush())
}

// crashProcess runs the test in crashCount child processes, in which crash ends it. It returns their directory.
func crashProcess(t *testing.T, crashCount int, crash func(*testing.T, *Engine, string)) string {
	if directory := os.Getenv(crashDirectoryVariable); directory != "" {
		engine := newEngineWithCrashLog(t, directory)
		flushKey(t, openStoreIn(t, engine, filepath.Join(directory, "healthy")))
		engine.config.Crashes.TakeCrash(filepath.Join(directory, "crashing")) // As by a replica that then restarts.
		crash(t, engine, filepath.Join(directory, "crashing"))
		t.Fatal("the process has not ended")
	}
	directory := t.TempDir()
	for range crashCount {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
		child.Env = append(os.Environ(), crashDirectoryVariable+"="+directory)
		output, err := child.CombinedOutput()
		require.Error(t, err)
		require.Regexp(t, "injected panic|unexpected fault address|"+allocationFailure, string(output))
		knownissue.ExpectFailure(t, "storage-panic",
			child.ProcessState.ExitCode() == 2 && crashHeaderPattern.Match(output))
	}
	return directory
}

func TestStoreWhoseJobEndedTheProcessFailsToOpenOnce(t *testing.T) {
	for name, crash := range map[string]func(*testing.T, *Engine, string){
		"flush": crashInFlush, "compaction": crashInCompaction,
		"memory_fault": crashInMemoryFault, "statistics": crashInStatistics,
	} {
		t.Run(name, func(t *testing.T) {
			directory := crashProcess(t, 1, crash)
			engine := newEngineWithCrashLog(t, directory)
			openStoreIn(t, engine, filepath.Join(directory, "healthy"))
			_, err := engine.Open(filepath.Join(directory, "crashing"))
			require.ErrorIs(t, err, ErrCrashed)
			openStoreIn(t, engine, filepath.Join(directory, "crashing"))
		})
	}
}

func TestStoreThatEndedTwoProcessesStaysClosedUntilTheNextOne(t *testing.T) {
	directory := crashProcess(t, 2, crashInFlush)
	engine := newEngineWithCrashLog(t, directory)
	openStoreIn(t, engine, filepath.Join(directory, "healthy"))
	for range 3 {
		_, err := engine.Open(filepath.Join(directory, "crashing"))
		require.ErrorIs(t, err, ErrCrashed)
	}
	openStoreIn(t, newEngineWithCrashLog(t, directory), filepath.Join(directory, "crashing"))
}

func TestPanicOutsidePebbleIsAttributedToNoStore(t *testing.T) {
	directory := crashProcess(t, 1, func(t *testing.T, engine *Engine, directory string) {
		openStoreIn(t, engine, directory)
		panic("injected panic")
	})
	openStoreIn(t, newEngineWithCrashLog(t, directory), filepath.Join(directory, "crashing"))
}

func TestFailedAllocationIsAttributedToNoStore(t *testing.T) {
	directory := crashProcess(t, 2, func(t *testing.T, engine *Engine, directory string) {
		store := openStoreIn(t, engine, directory)
		addressSpaceSize := 1 << 47
		store.options.EventListener.FlushEnd = func(pebble.FlushInfo) {
			runtime.KeepAlive(make([]byte, addressSpaceSize))
		}
		flushKey(t, store)
	})
	openStoreIn(t, newEngineWithCrashLog(t, directory), filepath.Join(directory, "crashing"))
}

func TestStoreThatEndedSeveralProcessesGetsAnotherAttempt(t *testing.T) {
	directory := crashProcess(t, 2, crashInFlush)
	synctest.Test(t, func(t *testing.T) {
		crashes, err := crashlog.Open(filepath.Join(directory, "crash.log"))
		require.NoError(t, err)
		defer crashes.Close()
		time.Sleep(time.Minute - time.Second)
		require.True(t, crashes.TakeCrash(filepath.Join(directory, "crashing")))
		time.Sleep(time.Second)
		require.False(t, crashes.TakeCrash(filepath.Join(directory, "crashing")))
	})
}
