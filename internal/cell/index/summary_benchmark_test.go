package index

import "testing"

// BenchmarkSummaries decodes and encodes the entries of a page that is in the CPU's caches.
func BenchmarkSummaries(b *testing.B) {
	const entryCount = 100
	key := []byte("events/shard=0/part=17/snapshot-0123456789abcdef.zstd.parquet")
	stored := version{
		isNull: true, lastModifiedMs: 1_700_000_000_000, size: 1 << 20, location: make([]byte, 32),
		etag: parseETag("0123456789abcdef0123456789abcdef"), attributes: []byte{1},
	}
	encoded, page := stored.encode(nil), newSummaryEncoder()
	for b.Loop() {
		page.encoded = page.encoded[:0]
		for range entryCount {
			var current version
			if err := current.decode(encoded); err != nil {
				b.Fatal(err)
			}
			page.addSummary(key, &current, false)
		}
	}
}
