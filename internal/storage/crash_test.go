package storage

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/storage/crashlog"
)

const crashDirectoryVariable = "STORAGE_TEST_CRASH_DIRECTORY"

func newEngineWithCrashLog(t *testing.T, directory string) *Engine {
	crashes, err := crashlog.Open(filepath.Join(directory, "crash.log"))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, crashes.Close()) })
	engine := NewEngine(EngineConfig{Crashes: crashes, CacheSize: 4 << 20})
	t.Cleanup(engine.Close)
	return engine
}

func crashInFlush(t *testing.T, directory string) {
	engine := newEngineWithCrashLog(t, directory)
	for _, name := range []string{"healthy", "crashing"} {
		store := openStoreIn(t, engine, filepath.Join(directory, name))
		if name == "crashing" {
			store.options.EventListener.FlushEnd = func(pebble.FlushInfo) { panic("injected panic") }
		}
		applyNext(t, store, func(effects *kv.Batch) { effects.Set(makeKey(1), nil) })
		require.NoError(t, store.Flush())
	}
}

func TestStoreWhoseFlushEndedTheProcessFailsToOpenOnce(t *testing.T) {
	if directory := os.Getenv(crashDirectoryVariable); directory != "" {
		crashInFlush(t, directory)
		return
	}
	directory := t.TempDir()
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
	child.Env = append(os.Environ(), crashDirectoryVariable+"="+directory)
	output, err := child.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "injected panic")

	engine := newEngineWithCrashLog(t, directory)
	openStoreIn(t, engine, filepath.Join(directory, "healthy"))
	_, err = engine.Open(filepath.Join(directory, "crashing"))
	require.ErrorIs(t, err, ErrCrashed)
	openStoreIn(t, engine, filepath.Join(directory, "crashing"))
}
