package storage

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/kv"
)

// BenchmarkScanBehindTombstones times two seeks across a million keys that were
// just deleted. Use -benchtime 1x.
func BenchmarkScanBehindTombstones(b *testing.B) {
	const deletedCount, batchSize = 1_000_000, 1000
	engine := NewEngine(EngineConfig{CacheSize: 1 << 30})
	b.Cleanup(engine.Close)
	store, value := openStoreIn(b, engine, b.TempDir()), make([]byte, 60)
	writeKeys := func(count int, write func(effects *kv.Batch, key []byte)) {
		for first := 0; first < count; first += batchSize {
			applyNext(b, store, func(effects *kv.Batch) {
				for offset := range batchSize {
					write(effects, fmt.Appendf(nil, "k%080d", first+offset))
				}
			})
		}
	}
	writeKeys(2*deletedCount, func(effects *kv.Batch, key []byte) {
		_, _ = rand.Read(value)
		effects.Set(key, value)
	})
	writeKeys(deletedCount, (*kv.Batch).Delete)

	for _, unit := range []string{"first-ms", "second-ms"} {
		startTime := time.Now()
		require.NoError(b, kv.Scan(openView(b, store), testKeys, func(_, _ []byte) error { return kv.ErrStopScan }))
		b.ReportMetric(time.Since(startTime).Seconds()*1000, unit)
	}
	b.ReportMetric(0, "ns/op")
}
