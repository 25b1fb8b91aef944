package index

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
)

type storageCost struct {
	getCount, seekCount, nextCount, writeCount int
}

var errInjected = errors.New("injected read error")

// instrumentedStore counts operations, and fails the read whose number is failingRead.
type instrumentedStore struct {
	kv.Transaction
	storageCost
	failingRead int
}

func (s *instrumentedStore) countRead(counter *int) error {
	*counter++
	if s.getCount+s.seekCount+s.nextCount == s.failingRead {
		return errInjected
	}
	return nil
}

func (s *instrumentedStore) Get(key []byte) ([]byte, bool, error) {
	if err := s.countRead(&s.getCount); err != nil {
		return nil, false, err
	}
	return s.Transaction.Get(key)
}

func (s *instrumentedStore) NewIterator(bounds kv.Range) (kv.Iterator, error) {
	iterator, err := s.Transaction.NewIterator(bounds)
	return &instrumentedIterator{Iterator: iterator, store: s}, err
}

func (s *instrumentedStore) Set(key, value []byte) {
	s.writeCount++
	s.Transaction.Set(key, value)
}

func (s *instrumentedStore) Delete(key []byte) {
	s.writeCount++
	s.Transaction.Delete(key)
}

type instrumentedIterator struct {
	kv.Iterator
	store *instrumentedStore
	err   error
}

func (i *instrumentedIterator) countStep(counter *int) bool {
	err := i.store.countRead(counter)
	i.err = errors.Join(i.err, err)
	return err == nil
}

func (i *instrumentedIterator) SeekGE(key []byte) bool {
	return i.countStep(&i.store.seekCount) && i.Iterator.SeekGE(key)
}

func (i *instrumentedIterator) Next() bool {
	return i.countStep(&i.store.nextCount) && i.Iterator.Next()
}
func (i *instrumentedIterator) Close() error { return errors.Join(i.err, i.Iterator.Close()) }

// executeOn runs one request, as a batch of its own, through store.
func (f *fixture) executeOn(store *instrumentedStore, body pb.RequestBody) (err error) {
	f.evaluator.Flush(f.store)
	store.Transaction = f.store
	if request := addressRequest(body); request.IsMutation() {
		_, err = f.evaluator.Evaluate(store, f.buildScope(request), request)
		f.evaluator.Flush(store)
	} else {
		_, err = f.read(store, f.buildScope(request), request)
	}
	return err
}

func (f *fixture) measureCost(body pb.RequestBody) storageCost {
	var store instrumentedStore
	require.NoError(f.t, f.executeOn(&store, body))
	return store.storageCost
}

func TestStorageCostOfCommonCalls(t *testing.T) {
	f := newFixture(t)
	require.Equal(t, storageCost{getCount: 2, writeCount: 2}, f.measureCost(newPut("k", "A")))
	require.Equal(t, storageCost{getCount: 2, writeCount: 4}, f.measureCost(newPut("k", "B")))
	require.Equal(t, storageCost{getCount: 2}, f.measureCost(&pb.GetObjectRequest{Key: "k"}))
	require.Equal(t, storageCost{getCount: 1}, f.measureCost(&pb.GetObjectRequest{Key: "k"}))
	f.enableVersioning()
	require.Equal(t, storageCost{getCount: 2, writeCount: 2}, f.measureCost(newPut("new", "C")))
	require.Equal(t, storageCost{getCount: 2, writeCount: 3}, f.measureCost(newPut("new", "D")))

	parts := map[int32]string{1: "E"}
	f.executeRequest(newCompletion(f.uploadParts(parts), parts))
	require.Equal(t, storageCost{getCount: 1}, f.measureCost(&pb.GetObjectRequest{Key: "k"}))
}

func TestListingCostIgnoresHiddenEntries(t *testing.T) {
	f := newFixture(t)
	f.enableVersioning()
	for i := range 200 {
		f.putKeys(fmt.Sprint("p/", i), fmt.Sprint("t/", i), "q")
		f.deleteObject(fmt.Sprint("t/", i), "")
	}
	f.putKeys("t/z")
	request := &pb.ListObjectsRequest{Delimiter: "/"}
	require.Equal(t, storageCost{getCount: 1, seekCount: 3, nextCount: 1}, f.measureCost(request))
	request.MaxKeys = new(int32(1))
	require.Equal(t, "<p/> ; q ; <t/>", f.listPages(request))
}

// TestReadErrorIsNeverAResult fails each read of each method in turn.
func TestReadErrorIsNeverAResult(t *testing.T) {
	prepare := func() *history {
		h := buildHistory(t, "")
		h.uploadParts(map[int32]string{1: "A"})
		h.executeRequest(&pb.AbortMultipartUploadRequest{Key: "k", UploadId: h.uploadParts(map[int32]string{1: "B"})})
		h.applySteps("put:C put:D enable put:E delete put:F suspend")
		return h
	}
	sample := prepare()
	for _, request := range append(listBucketRequests(),
		&pb.ListBucketsRequest{},
		&pb.FetchGarbageRequest{},
		&pb.DeleteObjectRequest{Key: "k", VersionId: sample.ids["v2"]},
		&pb.ListObjectVersionsRequest{KeyMarker: "k", VersionIdMarker: sample.ids["d1"]},
		&pb.AcknowledgeGarbageRequest{RecordIds: [][]byte{sample.fetchGarbage(0)[0].RecordId}},
		&pb.ResolveLocationRequest{BucketId: sample.bucketID, Key: "k", Location: []byte("Z"), WriteDeadline: 1},
	) {
		for failingRead := 1; ; failingRead++ {
			store := instrumentedStore{failingRead: failingRead}
			err := prepare().executeOn(&store, request)
			if store.getCount+store.seekCount+store.nextCount < failingRead {
				break
			}
			require.ErrorIs(t, err, errInjected, "read %d of %s", failingRead, request.Envelope().Method())
		}
	}
}
