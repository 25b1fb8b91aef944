package index

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

func TestEachRemovedReferenceHasItsOwnRecord(t *testing.T) {
	h := buildHistory(t, "put:A put:BB put:C")
	records := h.fetchGarbage(0)
	require.Len(t, records, 2)
	require.NotEqual(t, records[0].RecordId, records[1].RecordId)
	requireEqualMessages(t, &pb.GarbageRecord{
		RecordId:       records[1].RecordId,
		BucketId:       h.bucketID,
		Account:        testAccount,
		Bucket:         testBucket,
		Key:            "k",
		Location:       []byte("BB"),
		Size:           2,
		CreationTimeMs: h.scope.WallTime.UnixMilli(),
	}, records[1])
}

func TestRejectionAtCommitRecordsTheOfferedLocation(t *testing.T) {
	h := buildHistory(t, "put:A")
	h.requireRejection(pb.Error_PRECONDITION_FAILED, &pb.PutObjectRequest{
		Key:         "k",
		IfNoneMatch: "*",
		Location:    []byte("B"),
	})
	h.requireRejection(pb.Error_NO_SUCH_BUCKET, &pb.PutObjectRequest{Bucket: "absent", Key: "k", Location: []byte("C")})
	require.Equal(t, []string{"B", "C"}, h.listGarbageLocations())
	require.Equal(t, [][]string{{testBucket}}, h.listBucketPages(&pb.ListBucketsRequest{}))
}

func TestRecordIsWithheldDuringTheGracePeriod(t *testing.T) {
	h := buildHistory(t, "put:A put:B")
	h.scope.GarbageGracePeriod = time.Hour
	require.Empty(t, h.listGarbageLocations())
	h.scope.Time += time.Hour - 1
	h.scope.WallTime = h.scope.WallTime.Add(48 * time.Hour)
	h.applySteps("put:C")
	require.Empty(t, h.listGarbageLocations())
	h.scope.Time++
	require.Equal(t, []string{"A"}, h.listGarbageLocations())
}

func TestOnlyAcknowledgementRemovesARecord(t *testing.T) {
	h := buildHistory(t, "put:A put:B put:C delete")
	h.executeRequest(&pb.DeleteBucketRequest{})
	records := h.fetchGarbage(1)
	h.moveToNewStore()
	require.Equal(t, []string{"A", "B", "C"}, h.listGarbageLocations())
	h.acknowledgeGarbage(records[1], records[1])
	require.Equal(t, []string{"A", "C"}, h.listGarbageLocations())
	h.acknowledgeGarbage(records...)

	h.executeRequest(&pb.CreateBucketRequest{})
	h.applySteps("put:D delete")
	require.EqualValues(t, 1, h.getUsage().GarbageRecordCount)
	h.acknowledgeGarbage(records...)
	require.Equal(t, []string{"D"}, h.listGarbageLocations())
}

func TestBatchWithMoreGarbageThanOneChunk(t *testing.T) {
	f := newFixture(t)
	var expected []string
	for i := range 2*maxChunkItemCount + 1 {
		expected = append(expected, fmt.Sprintf("%04d", i))
		f.putObject("k", expected[i])
	}
	f.deleteObject("k", "")
	require.Equal(t, expected, f.listGarbageLocations())
	f.acknowledgeGarbage(f.fetchGarbage(100)[1:]...)
	require.Equal(t, expected[:1], f.listGarbageLocations())
}

func (f *fixture) discardInBuckets(bucketCount int) {
	for i := range bucketCount {
		f.requireRejection(pb.Error_NO_SUCH_BUCKET, &pb.PutObjectRequest{
			Bucket:   fmt.Sprint("bucket-", i),
			Key:      "k",
			Size:     10,
			Location: []byte("A"),
		})
	}
}

func TestGarbageCallsStayInsideTheOwnedSpan(t *testing.T) {
	f := newEmptyFixture(t)
	f.discardInBuckets(3)
	records := f.fetchGarbage(0)
	f.scope.Span = routing.Span{Last: routing.Key(records[1].RecordId)}

	page := f.executeRequest(&pb.FetchGarbageRequest{}).GetFetchGarbage()
	require.Len(t, page.Records, 2)
	require.Equal(t, f.scope.Span.Last.Next(), routing.Key(page.NextCursor))
	require.Empty(t, f.executeRequest(&pb.FetchGarbageRequest{Span: f.scope.Span.Proto()}).GetFetchGarbage().NextCursor)

	acknowledgement := &pb.AcknowledgeGarbageRequest{
		RecordIds: [][]byte{records[0].RecordId, records[2].RecordId, records[1].RecordId},
	}
	require.EqualValues(t, 1, f.executeRequest(acknowledgement).GetAcknowledgeGarbage().ProcessedCount)
	f.scope.Span = routing.FullSpan
	require.Len(t, f.fetchGarbage(0), 2)
}

func TestFetchBoundsItsWorkWhenNoRecordIsDue(t *testing.T) {
	f := newEmptyFixture(t)
	f.scope.GarbageGracePeriod = time.Hour
	f.discardInBuckets(maxSkippedBucketCount + 1)
	first := f.executeRequest(&pb.FetchGarbageRequest{}).GetFetchGarbage()
	require.Empty(t, first.Records)
	require.NotEmpty(t, first.NextCursor)
	requireEqualMessages(t,
		&pb.FetchGarbageResponse{},
		f.executeRequest(&pb.FetchGarbageRequest{Cursor: first.NextCursor}).GetFetchGarbage(),
	)
}

func TestSummarizeGarbage(t *testing.T) {
	f := newFixture(t)
	oldestTime := f.scope.Time
	for _, bucketCount := range []int{1, 3} {
		f.discardInBuckets(bucketCount)
		f.evaluator.Flush(f.store)
		f.scope.Time += time.Hour
	}
	actual, err := SummarizeGarbage(f.store, routing.FullSpan)
	require.NoError(t, err)
	require.Equal(t, GarbageSummary{RecordCount: 4, Bytes: 40, OldestTime: oldestTime}, actual)
}

func TestResolveLocation(t *testing.T) {
	h := buildHistory(t, "put:overwritten put:noncurrent enable")
	completed := map[int32]string{1: "completed-part"}
	h.executeRequest(newCompletion(h.uploadParts(completed), completed))
	h.applySteps("delete put:current")
	h.uploadParts(map[int32]string{1: "open-part"})
	h.executeRequest(&pb.AbortMultipartUploadRequest{
		Key:      "k",
		UploadId: h.uploadParts(map[int32]string{1: "aborted-part"}),
	})
	deadline := int64(h.scope.Time)
	resolve := func(location string) string {
		request := &pb.ResolveLocationRequest{
			BucketId:      h.bucketID,
			Key:           "k",
			Location:      []byte(location),
			WriteDeadline: deadline,
		}
		return h.executeRequest(request).GetResolveLocation().State.String()
	}

	require.Equal(t, "PENDING", resolve("never-offered"))
	h.scope.Time++
	for location, expected := range map[string]string{
		"current": "REFERENCED", "noncurrent": "REFERENCED", "completed-part": "REFERENCED", "open-part": "REFERENCED",
		"overwritten": "GARBAGE", "aborted-part": "GARBAGE", "never-offered": "UNREFERENCED",
	} {
		require.Equal(t, expected, resolve(location), location)
	}
}

func TestResolveLocationRequiresARecordOfTheBucketID(t *testing.T) {
	f := newFixture(t)
	f.executeRequest(&pb.DeleteBucketRequest{})
	request := &pb.ResolveLocationRequest{BucketId: f.bucketID, Key: "k", Location: []byte("A"), WriteDeadline: 1}
	require.Equal(t, pb.ResolveLocationResponse_UNREFERENCED, f.executeRequest(request).GetResolveLocation().State)
	newEmptyFixture(t).requireRejection(pb.Error_NO_SUCH_BUCKET, request)
	request.BucketId += "0"
	f.requireRejection(pb.Error_NO_SUCH_BUCKET, request)
}

// sizeCountingStore sums the sizes of the values that are set.
type sizeCountingStore struct {
	kv.Transaction
	writtenSize int
}

func (s *sizeCountingStore) Set(key, value []byte) {
	s.writtenSize += len(value)
	s.Transaction.Set(key, value)
}

// createFullChunks returns the IDs of new records with maximal locations.
// Consecutive IDs belong to different chunks.
func (f *fixture) createFullChunks(chunkCount int) (ids [][]byte) {
	for i := range chunkCount*maxChunkItemCount + 1 {
		f.putObject("k", fmt.Sprintf("%0*d", maxLocationSize, i))
	}
	records := f.fetchGarbage(0)
	for i := range records {
		ids = append(ids, records[i%chunkCount*maxChunkItemCount+i/chunkCount].RecordId)
	}
	return ids
}

func TestAcknowledgementInAnyOrderRewritesEachChunkOnce(t *testing.T) {
	f := newFixture(t)
	ids := f.createFullChunks(3)
	store := &sizeCountingStore{Transaction: f.store}
	f.store = store
	actual := f.executeRequest(&pb.AcknowledgeGarbageRequest{RecordIds: ids[1:]}).GetAcknowledgeGarbage()
	require.EqualValues(t, len(ids)-1, actual.ProcessedCount)
	require.Less(t, store.writtenSize, 2*maxLocationSize)
	require.Len(t, f.fetchGarbage(0), 1)
}

func TestAcknowledgementLeavesIDsBeyondItsSizeLimitToTheNextCall(t *testing.T) {
	const chunkCount = maxRewrittenChunkSize/(maxChunkItemCount*maxLocationSize) + 2
	f := newFixture(t)
	ids := f.createFullChunks(chunkCount)[:2*chunkCount]
	callCount := 0
	for ; len(ids) > 0; callCount++ {
		response := f.executeRequest(&pb.AcknowledgeGarbageRequest{RecordIds: ids}).GetAcknowledgeGarbage()
		ids = ids[response.ProcessedCount:]
	}
	require.Equal(t, 2, callCount)
	require.Len(t, f.fetchGarbage(0), chunkCount*(maxChunkItemCount-2))
}
