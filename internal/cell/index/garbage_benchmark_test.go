package index

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
)

// BenchmarkFetchGarbage times the reading of one page, with all data in the block cache.
func BenchmarkFetchGarbage(b *testing.B) {
	for _, shape := range []struct {
		name                                         string
		bucketCount, keyCount, recordCount, dueCount int
	}{
		{"one-key", 1, 1, 1000, 1000},
		{"7-pages", 1, 50_000, 7000, 1000},
		{"100-pages", 1, 50_000, 100_000, 1000},
		{"100-buckets", 100, 500, 70, 10},
		{"none-due", 1000, 50, 50, 0},
	} {
		b.Run(shape.name, func(b *testing.B) {
			f := newPebbleFixture(b)
			for i := range shape.bucketCount {
				f.writeGarbage(fmt.Sprint("bucket-", i), shape.keyCount, shape.recordCount, shape.dueCount)
			}
			require.NoError(b, f.pebble.Flush())
			f.scope.Time, f.scope.GarbageGracePeriod = 1, 1
			b.ReportAllocs()
			for b.Loop() {
				view := f.pebble.NewView()
				page, err := FetchGarbage(view, f.scope, &pb.FetchGarbageRequest{}, func() bool { return false })
				view.Close()
				require.NoError(b, err)
				require.Len(b, page.records, shape.bucketCount*shape.dueCount)
			}
		})
	}
}

// writeGarbage overwrites random keys of a new bucket. The first dueCount records have span time 0, and the others 1.
func (f *pebbleFixture) writeGarbage(bucket string, keyCount, recordCount, dueCount int) {
	creation := addressRequest(&pb.CreateBucketRequest{Bucket: bucket})
	f.scope.Time = 0
	f.scope = f.buildScope(creation)
	require.NoError(f.t, f.executeBatch(creation))
	for i := range keyCount + recordCount {
		keyIndex := i
		if i >= keyCount {
			keyIndex = rand.IntN(keyCount)
		}
		if i == keyCount+dueCount {
			f.scope.Time = 1
		}
		put := newPut(formatBenchmarkKey(keyIndex), computeETag(fmt.Sprint(i)))
		put.Bucket = bucket
		require.NoError(f.t, f.executeBatch(addressRequest(put)))
	}
}
