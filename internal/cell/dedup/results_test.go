package dedup

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"pgregory.net/rapid"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/kv/kvtest"
	"github.com/vokara/cellindex/internal/base/routing"
)

func newIdentity(key routing.Key, number int) Identity {
	return Identify(key, (&cellindexv1.PutObjectRequest{RequestId: strconv.Itoa(number)}).Envelope())
}

func newResult(number int) Result {
	if number%3 == 0 {
		return Result{Rejection: cellindexv1.NewError(cellindexv1.Error_PRECONDITION_FAILED, strconv.Itoa(number))}
	}
	return Result{Response: (&cellindexv1.PutObjectResponse{VersionId: strconv.Itoa(number)}).Envelope()}
}

func mustLoad(t require.TestingT, reader kv.Reader, now time.Duration) *Results {
	results, err := Load(reader, now)
	require.NoError(t, err)
	return results
}

func TestResultsAreRetainedUntilExpiry(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		store, now := kvtest.NewStore(), time.Minute
		results := mustLoad(t, store, now)
		expiryTimes := map[int]time.Duration{}
		for sequence := range uint64(40) {
			if rapid.IntRange(0, 9).Draw(t, "failover") == 9 {
				results = mustLoad(t, store, now)
			}
			now += time.Duration(rapid.IntRange(0, 4000).Draw(t, "elapsed")) * time.Millisecond
			results.BeginEntry(sequence+1, now)
			for _, number := range rapid.SliceOfN(rapid.IntRange(0, 30), 0, 6).Draw(t, "requests") {
				identity := newIdentity(routing.Key{}, number)
				actual, err := results.Find(store, identity, 0)
				require.NoError(t, err)
				if actual.IsFound {
					require.Less(t, now, expiryTimes[number]+slotDuration)
					require.Equal(t, newResult(number), actual.Result)
					continue
				}
				require.Greater(t, now, expiryTimes[number])
				expiryTimes[number] = now + time.Duration(rapid.IntRange(0, 9000).Draw(t, "retention"))*time.Millisecond
				require.NoError(t, results.Add(identity, newResult(number), Retention{ExpiryTime: expiryTimes[number]}))
			}
			results.Flush(store)
		}
	})
}

// addResults stores resultCount results that expire at expiryTime, 100 to an entry.
func addResults(t require.TestingT, results *Results, store kv.Writer, resultCount int, expiryTime time.Duration) {
	for first := 0; first < resultCount; first += 100 {
		results.BeginEntry(uint64(first+1), 0)
		for number := first; number < first+100; number++ {
			require.NoError(t, results.Add(
				newIdentity(routing.Key{byte(number % 2)}, number),
				newResult(number),
				Retention{ExpiryTime: expiryTime},
			))
		}
		results.Flush(store)
	}
}

func TestExpiryReleasesStorageAndMemory(t *testing.T) {
	const resultCount = 50_000
	store := kvtest.NewStore()
	results := mustLoad(t, store, 0)
	addResults(t, results, store, resultCount, time.Second)
	require.Equal(t, resultCount, results.Count())
	require.Equal(t, resultCount/100, store.Len())

	for second := range 40 {
		results.BeginEntry(uint64(resultCount+second), time.Duration(second)*time.Second)
		results.Flush(store)
	}
	require.Zero(t, results.Count())
	require.Zero(t, store.Len())
	for _, s := range results.table.shards {
		require.Len(t, s.entries, minShardCapacity)
	}
}

func TestImportKeepsTheResultsOfOneSpanOnAnotherClock(t *testing.T) {
	const destinationTime, retention = time.Hour, 10 * time.Second
	source, destination := kvtest.NewStore(), kvtest.NewStore()
	addResults(t, mustLoad(t, source, 0), source, 200, retention)

	results := mustLoad(t, destination, destinationTime)
	results.BeginEntry(1, destinationTime)
	for _, page := range source.Pairs() {
		share, err := FilterPage(nil, page.Value, routing.SingleKeySpan(routing.Key{1}))
		require.NoError(t, err)
		require.NoError(t, newImporter(results, destination, -destinationTime).ImportPage(page.Key, share))
	}
	results.Flush(destination)

	results.BeginEntry(2, destinationTime+retention)
	for number := range 200 {
		match, err := results.Find(destination, newIdentity(routing.Key{byte(number % 2)}, number), -destinationTime)
		require.NoError(t, err)
		require.Equal(t, number%2 == 1, match.IsFound)
	}
	results.BeginEntry(3, destinationTime+retention+2*slotDuration)
	require.Zero(t, results.Count())
}

func TestSpanThatReturnsToACellDoesNotDuplicateItsResults(t *testing.T) {
	const resultCount = 200
	store := kvtest.NewStore()
	results := mustLoad(t, store, 0)
	addResults(t, results, store, resultCount, 10*time.Second)
	results.BeginEntry(resultCount+1, 0)
	for _, page := range store.Pairs() {
		require.NoError(t, newImporter(results, store, slotDuration).ImportPage(page.Key, page.Value))
	}
	require.Equal(t, resultCount, results.Count())
	require.Zero(t, results.DeferredSize())
}

func TestIdentifyIgnoresOnlyDeadlineAndMapOrder(t *testing.T) {
	original := &cellindexv1.PutObjectRequest{
		RequestId:    "id",
		Key:          "a",
		Size:         1,
		UserMetadata: map[string]string{"a": "1", "b": "2", "c": "3"},
	}
	expected := Identify(routing.Key{}, original.Envelope())
	for deadline := range int64(20) {
		retry := original.CloneVT()
		retry.CommitDeadline = deadline
		require.Equal(t, expected, Identify(routing.Key{}, retry.Envelope()))
	}

	store := kvtest.NewStore()
	results := mustLoad(t, store, 0)
	require.NoError(t, results.Add(expected, newResult(1), Retention{ExpiryTime: time.Second}))
	otherKey, otherMetadata := original.CloneVT(), original.CloneVT()
	otherKey.Key, otherMetadata.UserMetadata["c"] = "b", "4"
	for _, reuse := range []*cellindexv1.Request{
		otherKey.Envelope(),
		otherMetadata.Envelope(),
		(&cellindexv1.DeleteObjectRequest{RequestId: "id", Key: "a"}).Envelope(),
	} {
		actual, err := results.Find(store, Identify(routing.Key{}, reuse), 0)
		require.NoError(t, err)
		require.True(t, actual.IsReused)
		require.False(t, actual.IsFound)
	}
	match, err := results.Find(store, Identify(routing.Key{1}, original.Envelope()), 0)
	require.NoError(t, err)
	require.False(t, match.IsFound || match.IsReused, "request IDs are scoped to a bucket")
}

func TestLoadRejectsTruncatedPage(t *testing.T) {
	page, err := appendItem(nil, newIdentity(routing.Key{}, 1), newResult(1), Retention{})
	require.NoError(t, err)
	for size := 1; size < len(page); size++ {
		store := kvtest.NewStore()
		store.Set(pageID{}.appendKey(nil), page[:size])
		_, err := Load(store, 0)
		require.ErrorIs(t, err, ErrCorrupt)
	}
}

// BenchmarkFirstAttempt runs 100,000 writes/s of cell time, retained for 6 s.
func BenchmarkFirstAttempt(b *testing.B) {
	results, result := mustLoad(b, kvtest.NewStore(), 0), newResult(1)
	request := (&cellindexv1.PutObjectRequest{
		Key:       fmt.Sprintf("%070d", 0),
		Location:  make([]byte, 32),
		RequestId: "id",
	}).Envelope()
	var effects kv.Batch
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		now := time.Duration(i) * 10 * time.Microsecond
		if i%100 == 0 {
			effects = effects[:0]
			results.Flush(&effects)
			results.BeginEntry(uint64(i), now)
		}
		identity := Identify(routing.Key{byte(i), byte(i >> 8), byte(i >> 16), byte(i >> 24)}, request)
		match, err := results.Find(nil, identity, 0)
		found, retention := match.IsFound, Retention{ExpiryTime: now + 6*time.Second}
		if found || err != nil || results.Add(identity, result, retention) != nil {
			b.Fatalf("first attempt %d: found is %v, error is %v", i, found, err)
		}
	}
}

// BenchmarkLoad is the start of a term under the load of BenchmarkFirstAttempt.
func BenchmarkLoad(b *testing.B) {
	store := kvtest.NewStore()
	addResults(b, mustLoad(b, store, 0), store, 600_000, time.Second)
	for b.Loop() {
		mustLoad(b, store, 0)
	}
}

// protocolV3Writer stores a page of one item as protocol version 3 did: without an expiry time and a location hash.
type protocolV3Writer struct{ kv.Writer }

func (w protocolV3Writer) Set(key, page []byte) {
	undated := append([]byte{0}, item(page).decodeOutcome().message...)
	w.Writer.Set(key, protowire.AppendBytes(slices.Clone(page[:identitySize]), undated))
}

func TestResultOfProtocolV3IsFoundAndMayShareAnyLocation(t *testing.T) {
	identify := func(location string) Identity {
		request := &cellindexv1.PutObjectRequest{RequestId: "1", Location: []byte(location)}
		return Identify(routing.Key{}, request.Envelope())
	}
	store := kvtest.NewStore()
	results := mustLoad(t, store, 0)
	results.BeginEntry(1, 0)
	require.NoError(t, results.Add(identify("a"), newResult(1), Retention{ExpiryTime: time.Minute}))
	results.Flush(protocolV3Writer{store})

	results = mustLoad(t, store, time.Second)
	repeated, err := results.Find(store, identify("a"), 0)
	require.NoError(t, err)
	require.Equal(t, newResult(1), repeated.Result)
	reused, err := results.Find(store, identify("b"), 0)
	require.NoError(t, err)
	require.True(t, reused.IsReused)
	require.True(t, reused.MayShareLocation)
}
