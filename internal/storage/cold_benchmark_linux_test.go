package storage

import (
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/scheduling"
)

const coldTableCount, keysPerColdTable = 16, 350_000

func makeColdKey(number int) []byte {
	return fmt.Appendf(nil, "k%040d/%09d-%016x", number/200, number, uint64(number)*0x9e3779b97f4a7c15)
}

// BenchmarkColdLookups measures the first lookups after a restart with an empty page cache. A fifth
// are for absent keys. A node of the deep layout makes about one per table and second. Use -benchtime 1x.
func BenchmarkColdLookups(b *testing.B) {
	for _, isPreloaded := range []bool{false, true} {
		b.Run(fmt.Sprint("preloaded=", isPreloaded), func(b *testing.B) { measureColdLookups(b, isPreloaded) })
	}
}

func measureColdLookups(b *testing.B, isPreloaded bool) {
	directory := b.TempDir()
	engine := NewEngine(EngineConfig{CacheSize: 448 << 20})
	b.Cleanup(engine.Close)
	createColdStore(b, engine, directory)
	store, finishedCount := openStoreIn(b, engine, directory), 0
	engine.populateHeap(b.Context(), engine.blocks.MaxSize()/2)
	if isPreloaded {
		store.PreloadMetadata(b.Context())
	}
	for _, lookupsPerTable := range []int{5, 30, 150, 600} {
		b.Run(fmt.Sprint("until-", lookupsPerTable, "-per-table"), func(b *testing.B) {
			lookupCount := lookupsPerTable*coldTableCount - finishedCount
			finishedCount += lookupCount
			var before, after unix.Rusage
			require.NoError(b, unix.Getrusage(unix.RUSAGE_SELF, &before))
			for i := range lookupCount {
				key, expected := makeColdKey(rand.IntN(coldTableCount*keysPerColdTable)), i%5 != 0
				if !expected {
					key = kv.Successor(key)
				}
				view := store.NewView()
				_, found, err := view.Get(key)
				view.Close()
				require.True(b, err == nil && found == expected)
			}
			require.NoError(b, unix.Getrusage(unix.RUSAGE_SELF, &after))
			cpuNanoseconds := after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano()
			b.ReportMetric(float64(cpuNanoseconds)/1000/float64(lookupCount), "cpu-µs/lookup")
			b.ReportMetric(float64(after.Minflt-before.Minflt)/float64(lookupCount), "page-faults/lookup")
			b.ReportMetric(float64(after.Inblock-before.Inblock)/2/float64(lookupCount), "disk-KiB/lookup")
			b.ReportMetric(0, "ns/op")
		})
	}
}

func createColdStore(b *testing.B, engine *Engine, directory string) {
	store, err := engine.Open(directory)
	require.NoError(b, err)
	value := make([]byte, 64)
	for tableIndex := range coldTableCount {
		encoder := store.NewTableEncoder(scheduling.MoveWork)
		for offset := range keysPerColdTable {
			_, _ = cryptorand.Read(value)
			require.NoError(b, encoder.AddKey(makeColdKey(tableIndex*keysPerColdTable+offset), value))
		}
		require.NoError(b, encoder.Close())
		table, err := store.Tables().Write(b.Context(), encoder.TakeOutput())
		require.NoError(b, err)
		applyNext(b, store, func(effects *kv.Batch) { effects.IngestTable(table) })
	}
	require.NoError(b, store.Flush())
	require.NoError(b, store.Close())

	paths, err := filepath.Glob(filepath.Join(directory, "*.sst"))
	require.NoError(b, err)
	for _, path := range paths {
		file, err := os.Open(path)
		require.NoError(b, err)
		require.NoError(b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		require.NoError(b, file.Close())
	}
	debug.FreeOSMemory() // The runtime would otherwise do this during the measurement.
}
