package index

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/storage"
)

const (
	benchmarkKeyCount  = 200_000
	benchmarkBatchSize = 16
)

// pebbleFixture runs batches of requests as a cell's leader does, without a log.
type pebbleFixture struct {
	*fixture
	pebble  *storage.Store
	overlay *storage.Overlay
}

func newPebbleFixture(b *testing.B) pebbleFixture {
	engine := storage.NewEngine(storage.EngineConfig{CacheSize: 1 << 30})
	store, err := engine.Open(b.TempDir())
	require.NoError(b, err)
	b.Cleanup(func() {
		require.NoError(b, store.Close())
		engine.Close()
	})
	f := pebbleFixture{newEmptyFixture(b), store, store.NewOverlay()}
	f.scope.Key = testHasher.Key(testAccount, testBucket)
	require.NoError(b, f.executeBatch(addressRequest(&pb.CreateBucketRequest{})))
	return f
}

// executeBatch returns the result of the last request.
func (f pebbleFixture) executeBatch(requests ...*pb.Request) (err error) {
	view := f.pebble.NewView()
	defer view.Close()
	for _, request := range requests {
		switch err = Validate(request); {
		case err != nil:
			return err
		case request.IsMutation():
			f.prefetcher.Prefetch(view, f.scope.Key, f.scope.Span, request)
		default:
			_, err = f.reader.Read(view, f.scope, request)
		}
	}
	if !requests[0].IsMutation() {
		return err
	}
	f.applyEntry(func(transaction kv.Transaction) {
		for _, request := range requests {
			_, err = f.evaluateWithLookahead(transaction, f.scope, request)
		}
	})
	return err
}

// applyEntry returns the size of the effects of evaluate.
func (f pebbleFixture) applyEntry(evaluate func(kv.Transaction)) int {
	transaction := f.overlay.Begin()
	evaluate(transaction)
	f.evaluator.Flush(transaction)
	effects := transaction.Commit()
	appliedIndex, _ := f.pebble.Applied()
	require.NoError(f.t, f.pebble.Apply(appliedIndex+1, 1, effects))
	f.overlay.ReleaseOldest()
	return len(effects)
}

func formatBenchmarkKey(i int) string {
	return fmt.Sprintf("tenant/datasets/%04d/2026/01/part-%06d-%016x.parquet", i/500, i, uint64(i)*0x9e3779b97f4a7c15)
}

// BenchmarkCalls times validation, the data model and Pebble, with all data in the block cache.
func BenchmarkCalls(b *testing.B) {
	f := newPebbleFixture(b)
	buildPut := func(i int) pb.RequestBody { return newPut(formatBenchmarkKey(i), computeETag(fmt.Sprint(i))) }
	for i := range benchmarkKeyCount {
		require.NoError(b, f.executeBatch(addressRequest(buildPut(i))))
	}
	require.NoError(b, f.pebble.Flush())

	for _, call := range []struct {
		name     string
		build    func(i int) pb.RequestBody
		expected error
	}{
		{"Get", func(i int) pb.RequestBody { return &pb.GetObjectRequest{Key: formatBenchmarkKey(i)} }, nil},
		{
			"GetAbsent",
			func(i int) pb.RequestBody { return &pb.GetObjectRequest{Key: formatBenchmarkKey(i) + "~"} },
			pb.Error_NO_SUCH_KEY,
		},
		{"List100", func(i int) pb.RequestBody {
			return &pb.ListObjectsRequest{StartAfter: formatBenchmarkKey(i), MaxKeys: new(int32(100))}
		}, nil},
		{"Overwrite", buildPut, nil},
		// Only the first pass over the requests creates garbage for each, so use -benchtime 65536x.
		{"ReplaceLocation", func(i int) pb.RequestBody {
			return newPut(formatBenchmarkKey(i), computeETag(fmt.Sprint(rand.Uint64())))
		}, nil},
	} {
		b.Run(call.name, func(b *testing.B) {
			requests := make([]*pb.Request, 4096*benchmarkBatchSize)
			for i := range requests {
				requests[i] = addressRequest(call.build(rand.IntN(benchmarkKeyCount)))
			}
			b.ReportAllocs()
			b.ResetTimer()
			for i := 0; i < b.N; i += benchmarkBatchSize {
				err := f.executeBatch(requests[i%len(requests):][:benchmarkBatchSize]...)
				if !errors.Is(err, call.expected) {
					b.Fatalf("result is %v, expected %v", err, call.expected)
				}
			}
		})
	}
}

// BenchmarkScanRun times the work that the first ListBuckets of an account does for each run.
func BenchmarkScanRun(b *testing.B) {
	for _, format := range []string{"%d-bucket", "bucket-%d", "acme-production-eu-west-1-customer-uploads-%012d"} {
		b.Run(format, func(b *testing.B) {
			f := newPebbleFixture(b)
			for _, number := range rand.Perm(1_000_000)[:maxRunRecordCount] {
				request := addressRequest(&pb.CreateBucketRequest{Bucket: fmt.Sprintf(format, number)})
				f.scope = f.buildScope(request)
				require.NoError(b, f.executeBatch(request))
			}
			require.NoError(b, f.pebble.Flush())
			view := f.pebble.NewView()
			defer view.Close()
			b.ReportAllocs()
			for b.Loop() {
				run, _, err := scanRun(view, 0, testAccount, f.scope.Span)
				require.NoError(b, err)
				require.Len(b, run.buckets, maxRunRecordCount)
			}
		})
	}
}

// BenchmarkPurge times the deletion of 1,000 versions by their IDs.
func BenchmarkPurge(b *testing.B) {
	for _, versionsPerKey := range []int{1, 4, maxPageSize} {
		b.Run(fmt.Sprint(versionsPerKey, "-per-key"), func(b *testing.B) {
			b.Run("oldest-first", func(b *testing.B) { timePurges(b, versionsPerKey, func([]*pb.ObjectIdentifier) {}) })
			b.Run("newest-first", func(b *testing.B) { timePurges(b, versionsPerKey, slices.Reverse) })
		})
	}
}

func timePurges(b *testing.B, versionsPerKey int, orderVersions func([]*pb.ObjectIdentifier)) {
	f := newPebbleFixture(b)
	require.NoError(b, f.executeBatch(addressRequest(&pb.PutBucketVersioningRequest{Enabled: true})))
	const firstSequence = 2 // The configuration has taken one.
	purges := make([]*pb.DeleteObjectsRequest, b.N)
	for i := range purges {
		purges[i] = new(pb.DeleteObjectsRequest)
		var puts []*pb.Request
		for number := i * maxPageSize; number < (i+1)*maxPageSize; number++ {
			key, id := formatBenchmarkKey(number/versionsPerKey), sequence(firstSequence+number).String()
			purges[i].Objects = append(purges[i].Objects, &pb.ObjectIdentifier{Key: key, VersionId: id})
			puts = append(puts, addressRequest(newPut(key, id)))
		}
		for versions := range slices.Chunk(purges[i].Objects, versionsPerKey) {
			orderVersions(versions)
		}
		require.NoError(b, f.executeBatch(puts...))
	}
	// Another key keeps a history, so the bucket's counts do not show that none remains.
	require.NoError(b, f.executeBatch(addressRequest(newPut("other", "a")), addressRequest(newPut("other", "b"))))
	require.NoError(b, f.pebble.Flush())
	b.ResetTimer()
	for _, purge := range purges {
		require.NoError(b, f.executeBatch(addressRequest(purge)))
	}
}
