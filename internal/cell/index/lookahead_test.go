package index

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/kv/kvtest"
)

// longScanKeyCount exceeds the limit of every scan in Evaluate.
const longScanKeyCount = 2*maxLoadedDeliveryCount + 100

// meteredStore is a kv.ScanLimiter that counts the keys that its scans step over, deleted ones included.
type meteredStore struct {
	kv.Transaction
	writtenKeys kvtest.Store
	// maxStepCount is 0 without a limit.
	stepCount, maxStepCount int
}

func (s *meteredStore) Set(key, value []byte) {
	s.writtenKeys.Set(key, nil)
	s.Transaction.Set(key, value)
}

func (s *meteredStore) SetScanLimit(keyCount int) {
	if s.maxStepCount = 0; keyCount > 0 {
		s.maxStepCount = s.stepCount + keyCount
	}
}

func (s *meteredStore) NewIterator(bounds kv.Range) (kv.Iterator, error) {
	written, err := s.writtenKeys.NewIterator(bounds)
	return &meteredIterator{Iterator: written, store: s}, err
}

type meteredIterator struct {
	kv.Iterator
	store *meteredStore
	value []byte
	err   error
}

func (i *meteredIterator) SeekGE(key []byte) bool { return i.skipTombstones(i.Iterator.SeekGE(key)) }
func (i *meteredIterator) Next() bool             { return i.skipTombstones(i.Iterator.Next()) }
func (i *meteredIterator) Value() []byte          { return i.value }
func (i *meteredIterator) Close() error           { return cmp.Or(i.Iterator.Close(), i.err) }

func (i *meteredIterator) skipTombstones(isValid bool) (found bool) {
	for ; isValid; isValid = i.Iterator.Next() {
		if i.store.maxStepCount > 0 && i.store.stepCount == i.store.maxStepCount {
			i.err = kv.ErrScanLimit
			return false
		}
		i.store.stepCount++
		if i.value, found, i.err = i.store.Get(i.Key()); found || i.err != nil {
			break
		}
	}
	return found
}

type meteredFixture struct {
	*fixture
	metered *meteredStore
}

func newMeteredFixture(t *testing.T) meteredFixture {
	f := newEmptyFixture(t)
	metered := &meteredStore{Transaction: f.store}
	f.store = metered
	f.executeRequest(&pb.CreateBucketRequest{})
	return meteredFixture{f, metered}
}

// evaluateOnce requires that Evaluate steps over at most maxStepCount keys.
func (f meteredFixture) evaluateOnce(body pb.RequestBody, lookahead *Lookahead, maxStepCount int) error {
	f.scope.Revision++
	request := addressRequest(body)
	scope := f.buildScope(request)
	scope.Lookahead, f.metered.stepCount = lookahead, 0
	_, err := f.evaluator.Evaluate(f.store, scope, request)
	require.LessOrEqual(f.t, f.metered.stepCount, maxStepCount)
	f.evaluator.Flush(f.store)
	return err
}

// requireLongScan evaluates body with previous, which may be nil, and reads the resulting Lookahead.
func (f meteredFixture) requireLongScan(body pb.RequestBody, previous *Lookahead) *Lookahead {
	var longScan *LongScanError
	require.ErrorAs(f.t, f.evaluateOnce(body, previous, 2*maxLoadedDeliveryCount+searchScanLimit), &longScan)
	require.NoError(f.t, longScan.Lookahead.Read(f.store, f.scope.Revision))
	f.scope.Revision++
	return longScan.Lookahead
}

func generatePartLocations() map[int32]string {
	locations := map[int32]string{}
	for number := int32(1); number <= longScanKeyCount; number++ {
		locations[number] = fmt.Sprint("part-", number)
	}
	return locations
}

// newFixtureWithDeliveredPart returns a new leader after the delivery of "part-1" of a large upload.
func newFixtureWithDeliveredPart(t *testing.T) meteredFixture {
	f := newMeteredFixture(t)
	f.executeRequest(&pb.AbortMultipartUploadRequest{Key: "k", UploadId: f.uploadParts(generatePartLocations())})
	f.executeRequest(&pb.FetchGarbageRequest{MaxRecords: 1})
	f.evaluator.Flush(f.store)
	f.evaluator.InvalidateDeliveries()
	return f
}

func TestOffersScanUncollectedPartsOnce(t *testing.T) {
	f := newFixtureWithDeliveredPart(t)
	put := newPut("k", "first")
	require.NoError(t, f.evaluateOnce(put, f.requireLongScan(put, nil), 0))
	longScanCount := 0
	for i := range 1000 {
		if err := f.evaluateOnce(newPut("k", fmt.Sprint("new-", i)), nil, searchScanLimit); err != nil {
			require.ErrorAs(t, err, new(*LongScanError))
			longScanCount++
		}
	}
	require.Less(t, longScanCount, 10, "false matches of the filter")

	f.executeRequest(&pb.FetchGarbageRequest{MaxRecords: 2})
	for _, location := range []string{"part-1", "part-2"} {
		put = newPut("k", location)
		require.ErrorIs(t, f.evaluateOnce(put, f.requireLongScan(put, nil), 0), pb.Error_LOCATION_COLLECTED)
	}
}

func TestDeliveryAfterALookaheadRejectsItsOffer(t *testing.T) {
	for _, location := range []string{"part-2", "released later"} {
		f := newFixtureWithDeliveredPart(t)
		put := newPut("k", location)
		outdated := f.requireLongScan(put, nil)
		f.putObject("k", "released later")
		f.deleteObject("k", "")
		f.fetchGarbage(0)
		require.ErrorIs(t, f.evaluateOnce(put, f.requireLongScan(put, outdated), 0), pb.Error_LOCATION_COLLECTED)
	}
}

func TestRelocationSearchesPartsInALookahead(t *testing.T) {
	f := newMeteredFixture(t)
	locations := generatePartLocations()
	f.executeRequest(newCompletion(f.uploadParts(locations), locations))
	update := newUpdate("part-5000", "cold")
	lookahead := f.requireLongScan(update, nil)
	require.NoError(t, f.evaluateOnce(update, lookahead, 0))

	lookahead = f.requireLongScan(update, lookahead)
	require.ErrorIs(t, f.evaluateOnce(update, lookahead, 0), pb.Error_PRECONDITION_FAILED)

	f.executeRequest(newUpdate("part-4000", "part-5000"))
	require.NoError(t, f.evaluateOnce(update, f.requireLongScan(update, lookahead), 0))
	for _, number := range []int32{4000, 5000} {
		update = newUpdate("cold", fmt.Sprint("warm-", number))
		update.PartNumber = number
		require.NoError(t, f.evaluateOnce(update, nil, 0))
	}
}

func TestRelocationToTheSameLocationNeedsOneLookahead(t *testing.T) {
	f := newMeteredFixture(t)
	locations := generatePartLocations()
	f.executeRequest(newCompletion(f.uploadParts(locations), locations))
	update := newUpdate("part-5000", "part-5000")
	require.NoError(t, f.evaluateOnce(update, f.requireLongScan(update, nil), 0))
	update = newUpdate("absent", "absent")
	require.ErrorIs(t, f.evaluateOnce(update, f.requireLongScan(update, nil), 0), pb.Error_PRECONDITION_FAILED)
}

func TestRejectedBucketDeletionScansInALookahead(t *testing.T) {
	f := newMeteredFixture(t)
	key := strings.Repeat("k", maxKeySize)
	for range maxAbortedKeysSize / maxKeySize {
		f.createUpload(key)
	}
	lastID, deletion := f.createUpload(key), &pb.DeleteBucketRequest{}
	require.ErrorIs(t, f.evaluateOnce(deletion, f.requireLongScan(deletion, nil), 0), pb.Error_BUCKET_NOT_EMPTY)
	f.executeRequest(&pb.AbortMultipartUploadRequest{Key: key, UploadId: lastID})
	f.executeRequest(deletion)
}

func TestRejectedCompletionSkipsUnlistedParts(t *testing.T) {
	f := newMeteredFixture(t)
	uploadID := f.uploadParts(generatePartLocations())
	completion := newCompletion(uploadID, map[int32]string{8000: "other"})
	require.ErrorIs(t, f.evaluateOnce(completion, nil, 0), pb.Error_INVALID_PART)
	f.putObject("k", "A")
	completion = newCompletion(uploadID, map[int32]string{8000: "part-8000"})
	completion.IfNoneMatch = "*"
	require.ErrorIs(t, f.evaluateOnce(completion, nil, 0), pb.Error_PRECONDITION_FAILED)
	f.executeRequest(newCompletion(uploadID, map[int32]string{8000: "part-8000"}))
}

func TestRemovalOfAMarkerOfTheSameRequestCrossesNoTombstone(t *testing.T) {
	for survivorCount := range 3 {
		f := newMeteredFixture(t)
		f.enableVersioning()
		f.putKeys("other", "other")
		var versionIDs []string
		for range 100 {
			versionIDs = append(versionIDs, f.putObject("k", ""))
		}
		for _, id := range versionIDs[survivorCount:] {
			f.deleteObject("k", id)
		}
		f.suspendVersioning()
		deletion := &pb.DeleteObjectsRequest{}
		for range 500 {
			deletion.Objects = append(deletion.Objects,
				&pb.ObjectIdentifier{Key: "k"}, &pb.ObjectIdentifier{Key: "k", VersionId: nullVersionID})
		}
		require.NoError(t, f.evaluateOnce(deletion, nil, 0))
		require.EqualValues(t, 1+min(survivorCount, 1), f.getUsage().ObjectCount)
		if survivorCount > 0 {
			require.Equal(t, versionIDs[survivorCount-1], f.getObject("k", "").VersionId)
		}
	}
}
