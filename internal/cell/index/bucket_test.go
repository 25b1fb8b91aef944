package index

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

func TestBucketNameIsUniqueWithinItsAccount(t *testing.T) {
	f := newFixture(t)
	f.putObject("k", "A")
	f.requireRejection(pb.Error_BUCKET_ALREADY_OWNED_BY_YOU, &pb.CreateBucketRequest{})
	require.Equal(t, "k", f.listPages(&pb.ListObjectsRequest{}))

	other := f.executeRequest(&pb.CreateBucketRequest{Account: "other"}).GetCreateBucket()
	require.NotEqual(t, f.bucketID, other.BucketId)
	require.Empty(t, f.listPages(&pb.ListObjectsRequest{Account: "other"}))
}

// listBucketRequests returns a valid request of every method that needs an existing bucket.
func listBucketRequests() []pb.RequestBody {
	const uploadID = "0000000000000001"
	return []pb.RequestBody{
		&pb.GetBucketRequest{},
		&pb.GetBucketUsageRequest{},
		&pb.DeleteBucketRequest{},
		&pb.PutBucketVersioningRequest{},
		&pb.GetObjectRequest{Key: "k"},
		newPut("k", ""),
		&pb.DeleteObjectRequest{Key: "k"},
		&pb.DeleteObjectsRequest{Objects: []*pb.ObjectIdentifier{{Key: "k"}}},
		&pb.ListObjectsRequest{},
		&pb.ListObjectVersionsRequest{},
		&pb.ListMultipartUploadsRequest{},
		&pb.GetObjectTaggingRequest{Key: "k"},
		&pb.PutObjectTaggingRequest{Key: "k"},
		&pb.CreateMultipartUploadRequest{Key: "k"},
		newPart(uploadID, 1, "A"),
		newCompletion(uploadID, map[int32]string{1: "A"}),
		&pb.AbortMultipartUploadRequest{Key: "k", UploadId: uploadID},
		&pb.ListPartsRequest{Key: "k", UploadId: uploadID},
	}
}

func TestEveryCallOnMissingBucketIsNoSuchBucket(t *testing.T) {
	deleted := newFixture(t)
	deleted.requireRejection(pb.Error_NO_SUCH_KEY, &pb.GetObjectRequest{Key: "k"}) // Caches the names.
	deleted.executeRequest(&pb.DeleteBucketRequest{})
	for _, f := range []*fixture{newEmptyFixture(t), deleted} {
		for _, request := range listBucketRequests() {
			f.requireRejection(pb.Error_NO_SUCH_BUCKET, request)
		}
	}
}

func TestRoutingKeyCollisionNeverExposesAnotherBucket(t *testing.T) {
	f := newEmptyFixture(t)
	f.executeRequest(&pb.CreateBucketRequest{Account: "other"})
	f.executeRequest(&pb.PutObjectRequest{Account: "other", Key: "k"})
	read := &pb.GetObjectRequest{Account: "other", Key: "k"}
	f.executeRequest(read)
	for _, body := range append(listBucketRequests(), &pb.CreateBucketRequest{}) {
		_, err := f.tryInScope(f.buildScope(read.Envelope()), addressRequest(body))
		require.ErrorIs(t, err, pb.Error_ROUTING_KEY_COLLISION)
		require.NotContains(t, err.Error(), `"other"`)
	}
}

func TestDeleteBucketRequiresNoVersionAndNoMarker(t *testing.T) {
	f := newFixture(t)
	f.enableVersioning()
	versionID := f.putObject("k", "A")
	f.requireRejection(pb.Error_BUCKET_NOT_EMPTY, &pb.DeleteBucketRequest{})
	markerID := f.deleteObject("k", "").VersionId
	f.deleteObject("k", versionID)
	require.Empty(t, f.listPages(&pb.ListObjectsRequest{}))
	f.requireRejection(pb.Error_BUCKET_NOT_EMPTY, &pb.DeleteBucketRequest{})

	f.deleteObject("k", markerID)
	f.executeRequest(&pb.DeleteBucketRequest{})
	f.requireRejection(pb.Error_NO_SUCH_BUCKET, newPut("k", "B"))
}

func TestDeleteBucketAbortsUploads(t *testing.T) {
	for _, emptyUploadCount := range []int{0, maxPointDeletionCount} {
		f := newFixture(t)
		f.uploadParts(map[int32]string{1: "A"})
		for range emptyUploadCount {
			f.createUpload("k")
		}
		f.executeRequest(&pb.DeleteBucketRequest{})
		require.Equal(t, []string{"A"}, f.listGarbageLocations())
		f.executeRequest(&pb.CreateBucketRequest{})
		require.Empty(t, f.executeRequest(&pb.ListMultipartUploadsRequest{}).GetListMultipartUploads().Uploads)
	}
}

func TestRecreatedBucketInheritsNothing(t *testing.T) {
	f := newFixture(t)
	f.enableVersioning()
	parts := map[int32]string{1: "A"}
	completion := newCompletion(f.uploadParts(parts), parts)
	oldVersionID := f.executeRequest(completion).GetCompleteMultipartUpload().VersionId
	f.deleteObject("k", oldVersionID)
	f.executeRequest(&pb.DeleteBucketRequest{})
	f.executeRequest(&pb.CreateBucketRequest{})

	bucket := f.executeRequest(&pb.GetBucketRequest{}).GetGetBucket().Bucket
	require.Equal(t, pb.Bucket_UNVERSIONED, bucket.Versioning)
	require.NotEqual(t, f.bucketID, bucket.BucketId)
	f.requireRejection(pb.Error_NO_SUCH_UPLOAD, completion)
	f.requireRejection(pb.Error_NO_SUCH_BUCKET, &pb.PutObjectRequest{
		Key:      "k",
		BucketId: f.bucketID,
		Location: []byte("B"),
	})
	require.Equal(t, f.bucketID, f.fetchGarbage(0)[1].BucketId)
	f.executeRequest(&pb.PutObjectRequest{Key: "k", BucketId: bucket.BucketId})
	f.enableVersioning()
	require.Greater(t, f.putObject("k", "C"), oldVersionID)
}

func (f *fixture) listBucketPages(request *pb.ListBucketsRequest) (pages [][]string) {
	for {
		page := f.executeRequest(request).GetListBuckets()
		var names []string
		for _, bucket := range page.Buckets {
			names = append(names, bucket.Name)
		}
		pages = append(pages, names)
		request.ContinuationToken = page.NextContinuationToken
		if request.ContinuationToken == "" {
			return pages
		}
	}
}

func TestListBucketsSortsFiltersAndPaginates(t *testing.T) {
	f := newFixture(t)
	var expected []string
	for i := range 25 {
		expected = append(expected, fmt.Sprintf("logs-%02d", i))
		f.executeRequest(&pb.CreateBucketRequest{Bucket: expected[i]})
	}
	f.executeRequest(&pb.CreateBucketRequest{Account: "other", Bucket: "logs-other"})
	f.executeRequest(&pb.DeleteBucketRequest{Bucket: "logs-24"})
	actual := f.listBucketPages(&pb.ListBucketsRequest{Prefix: "logs-", MaxBuckets: 8})
	require.Equal(t, [][]string{expected[:8], expected[8:16], expected[16:24]}, actual)
}

func TestListBucketsCoversOnlyTheOwnedSpan(t *testing.T) {
	f := newFixture(t)
	f.scope.Span = routing.Span{Last: testHasher.Key(testAccount, testBucket).Previous()}
	actual := f.executeRequest(&pb.ListBucketsRequest{Span: routing.FullSpan.Proto()}).GetListBuckets()
	requireEqualMessages(t, &pb.ListBucketsResponse{Span: f.scope.Span.Proto()}, actual)
}

func TestRejectedDeletionKeepsCompletionsAndAliases(t *testing.T) {
	f, locations := newEmptyFixture(t), map[int32]string{1: "A"}
	require.NoError(t, f.importSegment(newLastSegment(0, &pb.ObjectVersion{Key: "a", VersionId: "foreign"})))
	f.deleteObject("a", "foreign")
	completion := newCompletion(f.uploadParts(locations), locations)
	f.deleteObject("k", f.executeRequest(completion).GetCompleteMultipartUpload().VersionId)
	for range maxAbortedKeysSize/maxKeySize + 1 {
		f.createUpload(strings.Repeat("k", maxKeySize))
	}
	f.requireRejection(pb.Error_BUCKET_NOT_EMPTY, &pb.DeleteBucketRequest{})
	f.executeRequest(completion)
	f.executeRequest(&pb.ListObjectVersionsRequest{KeyMarker: "a", VersionIdMarker: "foreign"})
}
