package index

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// cachedFixture reports each mutation to a BucketCache, as a cell does.
type cachedFixture struct {
	*fixture
}

func formatBucketName(number int) string { return fmt.Sprintf("bucket-%d", number) }

func newCachedFixture(t require.TestingT, bucketCount int) cachedFixture {
	f := cachedFixture{newEmptyFixture(t)}
	f.scope.BucketCache = &BucketCache{}
	for i := range bucketCount {
		f.executeMutation(&pb.CreateBucketRequest{Bucket: formatBucketName(i)})
	}
	return f
}

// executeMutation evaluates body in a batch of its own, and accepts a rejection.
func (f cachedFixture) executeMutation(body pb.RequestBody) {
	request := addressRequest(body)
	f.scope.Revision++
	scope := f.buildScope(request)
	scope.BucketCache.RecordMutation(scope.Revision, scope.Key, request)
	if _, err := f.tryInScope(scope, request); err != nil {
		require.Equal(f.t, pb.Error_REJECTED, pb.AsError(err).GetOutcome())
	}
	f.evaluator.Flush(f.store)
}

func (f cachedFixture) cloneStore() guardedStore {
	return guardedStore{f.store.(guardedStore).Clone(), f.t}
}

// bucketSnapshot is a view of the bucket records at one revision. It counts its reads.
type bucketSnapshot struct {
	kv.Reader
	scope                  Scope
	lookupCount, scanCount int
}

func (f cachedFixture) takeSnapshot() *bucketSnapshot {
	return &bucketSnapshot{Reader: f.cloneStore(), scope: f.scope}
}

func (s *bucketSnapshot) Get(key []byte) ([]byte, bool, error) {
	s.lookupCount++
	return s.Reader.Get(key)
}

func (s *bucketSnapshot) NewIterator(bounds kv.Range) (kv.Iterator, error) {
	s.scanCount++
	return s.Reader.NewIterator(bounds)
}

// requireSameAsScan compares the answers with and without the cache.
func (s *bucketSnapshot) requireSameAsScan(t require.TestingT, request *pb.ListBucketsRequest) {
	expected, err := listBuckets(s.Reader, Scope{Span: s.scope.Span}, request)
	require.NoError(t, err)
	actual, err := listBuckets(s, s.scope, request)
	require.NoError(t, err)
	requireEqualMessages(t, expected, actual)
}

func TestBucketCacheAnswersAsAScanOfTheSameView(t *testing.T) {
	const bucketCount = 2 * minCachedScanCost
	initial := newCachedFixture(t, bucketCount)
	shards := testHasher.AccountSpans(testAccount)
	spans := rapid.SampledFrom([]routing.Span{routing.FullSpan, shards[0], shards[1]})
	accounts := rapid.SampledFrom([]string{testAccount, testAccount, testAccount, "other"})
	names := rapid.Map(rapid.IntRange(bucketCount-4, bucketCount+4), formatBucketName)

	rapid.Check(t, func(t *rapid.T) {
		f := newCachedFixture(t, 0)
		f.store = initial.cloneStore()
		snapshots := []*bucketSnapshot{f.takeSnapshot()}
		t.Repeat(map[string]func(*rapid.T){
			"mutate": func(t *rapid.T) {
				account, name := accounts.Draw(t, "account"), names.Draw(t, "name")
				f.executeMutation(rapid.SampledFrom([]pb.RequestBody{
					&pb.CreateBucketRequest{Account: account, Bucket: name},
					&pb.DeleteBucketRequest{Account: account, Bucket: name},
					&pb.PutBucketVersioningRequest{Account: account, Bucket: name, Enabled: true},
					&pb.PutObjectRequest{Account: account, Bucket: name, Key: "k", Location: []byte("A")},
				}).Draw(t, "mutation"))
				snapshots = append(snapshots, f.takeSnapshot())
			},
			"list": func(t *rapid.T) {
				snapshot := snapshots[rapid.IntRange(0, len(snapshots)-1).Draw(t, "snapshot")]
				snapshot.requireSameAsScan(t, &pb.ListBucketsRequest{
					Account: accounts.Draw(t, "account"), Span: spans.Draw(t, "span").Proto(), Prefix: "bucket-5",
				})
			},
		})
	})
}

func TestBucketCacheReadsOnlyChangedRecords(t *testing.T) {
	f := newCachedFixture(t, minCachedScanCost)
	request := &pb.ListBucketsRequest{Account: testAccount}
	f.takeSnapshot().requireSameAsScan(t, request)
	f.executeMutation(&pb.DeleteBucketRequest{Bucket: formatBucketName(0)})
	f.executeMutation(&pb.CreateBucketRequest{Bucket: formatBucketName(0)})
	f.executeMutation(&pb.PutObjectRequest{Bucket: formatBucketName(1), Key: "k"})

	snapshot := f.takeSnapshot()
	snapshot.requireSameAsScan(t, request)
	snapshot.requireSameAsScan(t, request)
	require.Equal(t, 1, snapshot.lookupCount)
	require.Zero(t, snapshot.scanCount)
}

func TestBucketCacheScansWhenChangesAreUnknown(t *testing.T) {
	for name, discardChanges := range map[string]func(cachedFixture){
		"invalidation": func(f cachedFixture) { f.scope.BucketCache.Invalidate(f.scope.Revision) },
		"overflow": func(f cachedFixture) {
			for range maxRecordedChangeCount {
				f.scope.Revision++
				f.scope.BucketCache.RecordMutation(
					f.scope.Revision,
					routing.Key{},
					addressRequest(&pb.DeleteBucketRequest{}),
				)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newCachedFixture(t, minCachedScanCost)
			request := &pb.ListBucketsRequest{Account: testAccount}
			before := f.takeSnapshot()
			before.requireSameAsScan(t, request)
			f.executeMutation(&pb.CreateBucketRequest{})
			discardChanges(f)
			after := f.takeSnapshot()
			for _, snapshot := range []*bucketSnapshot{after, before, after} {
				snapshot.requireSameAsScan(t, request)
			}
			require.Equal(t, 1, after.scanCount)
			require.Less(t, len(f.scope.BucketCache.changes), maxRecordedChangeCount)
		})
	}
}

func TestBucketCacheIsBounded(t *testing.T) {
	for runLength, expectedRunCount := range map[int]int{
		0:                 maxCachedRunCount,
		maxRunRecordCount: maxCachedBucketCount / maxRunRecordCount,
	} {
		var cache BucketCache
		buckets := make(sortedBuckets, runLength)
		for _, span := range routing.SplitEvenly(maxCachedRunCount + 10) {
			cache.storeRun(&bucketRun{span: span, buckets: buckets})
		}
		require.Len(t, cache.runs, expectedRunCount)
		require.Equal(t, expectedRunCount*runLength, cache.bucketCount)
	}
}

func TestSortBucketsOrdersByName(t *testing.T) {
	// Long common prefixes make names differ and end at every offset of a digit.
	names := rapid.SliceOfNDistinct(rapid.StringMatching(`a{0,20}[-az]{1,3}`), 0, 200, rapid.ID)
	rapid.Check(t, func(t *rapid.T) {
		buckets := sortedBuckets{}
		for i, name := range names.Draw(t, "names") {
			buckets = append(buckets, listedBucket{name: name, creationTimeMs: int64(i)})
		}
		actual := sortBuckets(buckets)
		slices.SortFunc(buckets, func(a, b listedBucket) int { return strings.Compare(a.name, b.name) })
		require.Equal(t, buckets, actual)
	})
}
