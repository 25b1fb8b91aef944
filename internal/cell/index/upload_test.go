package index

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
)

func newPart(uploadID string, number int32, location string) *pb.UploadPartRequest {
	return &pb.UploadPartRequest{
		Key:        "k",
		UploadId:   uploadID,
		PartNumber: number,
		Size:       minPartSize,
		Etag:       computeETag(location),
		Location:   []byte(location),
	}
}

func newCompletion(uploadID string, locations map[int32]string) *pb.CompleteMultipartUploadRequest {
	request := &pb.CompleteMultipartUploadRequest{Key: "k", UploadId: uploadID}
	for _, number := range slices.Sorted(maps.Keys(locations)) {
		request.Parts = append(request.Parts, &pb.CompletedPart{
			PartNumber: number,
			Etag:       computeETag(locations[number]),
		})
	}
	return request
}

func (f *fixture) createUpload(key string) string {
	return f.executeRequest(&pb.CreateMultipartUploadRequest{Key: key}).GetCreateMultipartUpload().UploadId
}

// uploadParts opens an upload of the key "k".
func (f *fixture) uploadParts(locations map[int32]string) (uploadID string) {
	uploadID = f.createUpload("k")
	for number, location := range locations {
		f.executeRequest(newPart(uploadID, number, location))
	}
	return uploadID
}

func formatLocations(parts []*pb.Part) string {
	var locations []string
	for _, part := range parts {
		locations = append(locations, string(part.Location))
	}
	return strings.Join(locations, " ")
}

func (f *fixture) readRange(offset, length int64) []*pb.Part {
	return f.executeRequest(&pb.GetObjectRequest{
		Key:   "k",
		Range: &pb.ByteRange{Offset: offset, Length: length},
	}).GetGetObject().Parts
}

func TestUploadFixesAttributesAndIsOrderedByItsCompletion(t *testing.T) {
	f := newFixture(t)
	creation := &pb.CreateMultipartUploadRequest{
		Key:          "k",
		ContentType:  "video/mp4",
		UserMetadata: map[string]string{"x": "1"},
		Tags:         buildTags(1),
	}
	uploadID := f.executeRequest(creation).GetCreateMultipartUpload().UploadId
	f.executeRequest(newPart(uploadID, 1, "b"))
	f.requireRejection(pb.Error_NO_SUCH_KEY, &pb.GetObjectRequest{Key: "k"})
	require.Empty(t, f.executeRequest(&pb.ListObjectVersionsRequest{}).GetListObjectVersions().Versions)

	replaced := f.executeRequest(newPut("k", "B")).GetPutObject()
	completion := newCompletion(uploadID, map[int32]string{1: "b"})
	completion.Checksum = "sum"
	f.executeRequest(completion)
	requireEqualMessages(t, &pb.Object{
		Key: "k", VersionId: "null", Size: minPartSize, Etag: "ecaff4cba345cf6ede5325370fefe713-1", PartCount: 1,
		LastModifiedMs: f.scope.WallTime.UnixMilli(), ContentType: "video/mp4", WriteId: replaced.WriteId + 1,
		UserMetadata: creation.UserMetadata, Tags: creation.Tags, SystemMetadata: &pb.SystemMetadata{Checksum: "sum"},
	}, f.getObject("k", ""))
	require.Equal(t, []string{"B"}, f.listGarbageLocations())
}

func TestCompletedObjectHasMultipartETagAndManifest(t *testing.T) {
	f := newFixture(t)
	uploadID := f.createUpload("k")
	first, last := newPart(uploadID, 2, "A"), newPart(uploadID, 7, "B")
	first.Etag = computeETag(strings.Repeat("a", minPartSize))
	last.Etag, last.Size, last.Checksum = computeETag("b"), 1, "sum"
	f.executeRequest(last)
	f.executeRequest(first)
	actual := f.executeRequest(&pb.CompleteMultipartUploadRequest{
		Key:      "k",
		UploadId: uploadID,
		Parts:    []*pb.CompletedPart{{PartNumber: 2, Etag: `"` + first.Etag + `"`}, {PartNumber: 7, Etag: last.Etag}},
	}).GetCompleteMultipartUpload()
	requireEqualMessages(t,
		&pb.CompleteMultipartUploadResponse{
			VersionId: "null",
			Etag:      "e5a8c5272b26fc10581a21089559b006-2",
			Size:      5_242_881,
			WriteId:   f.getObject("k", "").WriteId,
		},
		actual,
	)

	second := f.executeRequest(&pb.GetObjectRequest{Key: "k", PartNumber: 2}).GetGetObject()
	require.EqualValues(t, 2, second.Object.PartCount)
	require.Len(t, second.Parts, 1)
	requireEqualMessages(t, &pb.Part{
		PartNumber:     7,
		Offset:         5_242_880,
		Size:           1,
		Etag:           last.Etag,
		Location:       []byte("B"),
		Checksum:       "sum",
		LastModifiedMs: f.scope.WallTime.UnixMilli(),
	}, second.Parts[0])
	f.requireRejection(pb.Error_INVALID_PART, &pb.GetObjectRequest{Key: "k", PartNumber: 3})

	for byteRange, expected := range map[[2]int64]string{
		{0, 0}:                   "A B",
		{0, minPartSize}:         "A",
		{minPartSize - 1, 2}:     "A B",
		{minPartSize, 1<<63 - 1}: "B",
		{minPartSize + 1, 0}:     "",
	} {
		require.Equal(t, expected, formatLocations(f.readRange(byteRange[0], byteRange[1])), "range %v", byteRange)
	}
}

func TestRejectedCompletionLeavesTheUploadIntact(t *testing.T) {
	f := newFixture(t)
	uploadID := f.uploadParts(map[int32]string{1: "replaced", 3: "C"})
	f.executeRequest(newPart(uploadID, 1, "A"))
	small := newPart(uploadID, 2, "B")
	small.Size--
	f.executeRequest(small)
	f.requireRejection(pb.Error_INVALID_PART, newCompletion(uploadID, map[int32]string{1: "replaced"}))
	f.requireRejection(pb.Error_INVALID_PART, newCompletion(uploadID, map[int32]string{1: "A", 4: "D"}))
	f.requireRejection(pb.Error_ENTITY_TOO_SMALL, newCompletion(uploadID, map[int32]string{2: "B", 3: "C"}))
	completion := newCompletion(uploadID, map[int32]string{1: "A", 3: "C"})
	completion.IfMatch = "*"
	f.requireRejection(pb.Error_NO_SUCH_KEY, completion)
	require.Equal(t, []string{"replaced"}, f.listGarbageLocations())

	completion.IfMatch = ""
	f.executeRequest(completion)
	require.Equal(t, "A C", formatLocations(f.readRange(0, 0)))
	require.Equal(t, []string{"B", "replaced"}, f.listGarbageLocations())
}

func TestJumpDoesNotExpireACompletion(t *testing.T) {
	f := newFixture(t)
	parts := map[int32]string{1: "A"}
	completion := newCompletion(f.uploadParts(parts), parts)
	expected := f.executeRequest(completion)
	f.scope.Time, f.scope.SkippedTime = f.scope.Time+2*completionRetention, 2*completionRetention
	requireEqualMessages(t, expected, f.executeRequest(completion))
}

func TestCompletionCanBeRepeatedDuringItsRetention(t *testing.T) {
	f := newFixture(t)
	parts := map[int32]string{1: "A"}
	completion := newCompletion(f.uploadParts(parts), parts)
	expected := f.executeRequest(completion)
	f.putObject("k", "B")
	f.scope.Time += completionRetention
	requireEqualMessages(t, expected, f.executeRequest(completion))
	require.Equal(t, "B", string(f.getObject("k", "").Location))
	require.Equal(t, []string{"A"}, f.listGarbageLocations())
	f.requireRejection(pb.Error_NO_SUCH_UPLOAD, newCompletion(completion.UploadId, map[int32]string{1: "other"}))
	f.requireRejection(pb.Error_NO_SUCH_UPLOAD, &pb.AbortMultipartUploadRequest{
		Key:      "k",
		UploadId: completion.UploadId,
	})

	f.scope.Time += time.Nanosecond
	f.requireRejection(pb.Error_NO_SUCH_UPLOAD, completion)
	parts[1] = "C"
	f.executeRequest(newCompletion(f.uploadParts(parts), parts))
	f.deleteObject("k", "")
	f.acknowledgeGarbage(f.fetchGarbage(0)...)
	require.Equal(t, 2, f.moveToNewStore(), "expected only the bucket record and the newer completion record")
}

func TestAbortClosesTheUpload(t *testing.T) {
	f := newFixture(t)
	parts := map[int32]string{1: "A", 2: "B"}
	uploadID := f.uploadParts(parts)
	f.requireRejection(pb.Error_NO_SUCH_UPLOAD, &pb.AbortMultipartUploadRequest{Key: "other", UploadId: uploadID})
	f.requireRejection(pb.Error_NO_SUCH_UPLOAD, &pb.AbortMultipartUploadRequest{Key: "k", UploadId: "unknown"})
	f.executeRequest(&pb.AbortMultipartUploadRequest{Key: "k", UploadId: uploadID})
	f.requireRejection(pb.Error_NO_SUCH_UPLOAD, newCompletion(uploadID, parts))
	f.requireRejection(pb.Error_NO_SUCH_UPLOAD, newPart(uploadID, 3, "late"))
	require.Equal(t, []string{"A", "B", "late"}, f.listGarbageLocations())
}

func TestListParts(t *testing.T) {
	f := newFixture(t)
	uploadID := f.uploadParts(map[int32]string{2: "A", 9: "B", 10: "C"})
	for _, test := range []struct {
		marker, maxParts, expectedMarker int32
		expected                         string
	}{{0, 3, 0, "A B C"}, {2, 1, 9, "B"}, {9, 1, 0, "C"}, {0, 0, 0, ""}, {65536, 1, 0, ""}} {
		page := f.executeRequest(&pb.ListPartsRequest{
			Key:              "k",
			UploadId:         uploadID,
			PartNumberMarker: test.marker,
			MaxParts:         &test.maxParts,
		}).GetListParts()
		require.Equal(t, test.expected, formatLocations(page.Parts))
		require.Equal(t, test.expectedMarker, page.NextPartNumberMarker)
		require.Equal(t, test.expectedMarker != 0, page.IsTruncated)
	}
}

func TestListMultipartUploadsMarkers(t *testing.T) {
	f := newFixture(t)
	ids := []string{f.createUpload("j"), f.createUpload("j"), f.createUpload("k")}
	require.IsIncreasing(t, ids)
	for markers, expected := range map[[2]string][]string{
		{"", ids[1]}:  ids,
		{"j", ids[0]}: ids[1:],
		{"j", ""}:     ids[2:],
	} {
		var actual []string
		request := &pb.ListMultipartUploadsRequest{KeyMarker: markers[0], UploadIdMarker: markers[1]}
		for _, upload := range f.executeRequest(request).GetListMultipartUploads().Uploads {
			actual = append(actual, upload.UploadId)
		}
		require.Equal(t, expected, actual)
	}
}

func TestObjectWithTheMaximumPartCount(t *testing.T) {
	f := newFixture(t)
	parts := map[int32]string{}
	for number := range int32(maxPartNumber) {
		parts[number+1] = fmt.Sprint(number + 1)
	}
	f.executeRequest(newCompletion(f.uploadParts(parts), parts))
	require.Len(t, f.readRange(0, 0), maxPageSize)
	require.Equal(t, "9999 10000", formatLocations(f.readRange(9998*minPartSize, 0)))

	cost := f.measureCost(&pb.DeleteObjectRequest{Key: "k"})
	require.Equal(t, storageCost{getCount: 2, writeCount: 5}, cost)
	require.Equal(t, slices.Sorted(maps.Values(parts)), f.listGarbageLocations())
	f.acknowledgeGarbage(f.fetchGarbage(0)...)
	requireEqualMessages(t, &pb.GetBucketUsageResponse{}, f.getUsage())
}
