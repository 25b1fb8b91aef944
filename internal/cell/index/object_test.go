package index

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
)

func TestKeysAreNotNormalizedAndSortByBytes(t *testing.T) {
	expected := []string{
		"/a", "A", "Z", "a", "a\x00", "a\x00b", "a\x01", "a-1", "a/", "a/./b", "a//b",
		"a/b", "a0", "e\u0301", "é", "\uff5e", "\U0001f600", "\U0010ffff",
	}
	f := newFixture(t)
	f.enableVersioning()
	f.putKeys(expected...)
	f.putKeys(expected...)
	require.Equal(t, strings.Join(expected, " "), f.listPages(&pb.ListObjectsRequest{}))
	versions := f.executeRequest(&pb.ListObjectVersionsRequest{}).GetListObjectVersions().Versions
	require.Len(t, versions, 2*len(expected))
	for i, actual := range versions {
		require.Equal(t, expected[i/2], actual.Key)
	}
}

func TestVersionKeepsEveryAttributeAndInheritsNone(t *testing.T) {
	f := newFixture(t)
	system := &pb.SystemMetadata{
		CacheControl: "no-cache", ContentDisposition: "inline", ContentEncoding: "gzip", ContentLanguage: "de",
		Expires: "0", Checksum: "crc32:AAAA", StorageClass: "COLD", Owner: "alice",
	}
	tags := []*pb.Tag{{Key: "z", Value: "1"}, {Key: "a"}}
	writeID := f.executeRequest(&pb.PutObjectRequest{
		Key: "k", Size: 7, Etag: "e", Location: []byte{0, 1}, ContentType: "application/x-rare",
		SystemMetadata: system, UserMetadata: map[string]string{"Color": "Red", "empty": ""}, Tags: tags,
	}).GetPutObject().WriteId
	now := f.scope.WallTime.UnixMilli()
	requireEqualMessages(t, &pb.Object{
		Key:            "k",
		VersionId:      "null",
		Size:           7,
		Etag:           "e",
		Location:       []byte{0, 1},
		LastModifiedMs: now,
		ContentType:    "application/x-rare",
		SystemMetadata: system,
		UserMetadata:   map[string]string{"color": "Red", "empty": ""},
		Tags:           tags,
		WriteId:        writeID,
	}, f.getObject("k", ""))
	requireEqualMessages(t, &pb.ObjectSummary{
		Key: "k", VersionId: "null", Size: 7, Etag: "e", LastModifiedMs: now, StorageClass: "COLD", Owner: "alice",
		WriteId: writeID,
	}, f.executeRequest(&pb.ListObjectsRequest{}).GetListObjects().Objects[0])

	f.executeRequest(&pb.PutObjectRequest{Key: "k"})
	expected := &pb.Object{Key: "k", VersionId: "null", LastModifiedMs: now, WriteId: writeID + 1}
	requireEqualMessages(t, expected, f.getObject("k", ""))
}

func TestETagIsReturnedAsWrittenAndComparedWithoutQuotes(t *testing.T) {
	f := newFixture(t)
	for _, etag := range []string{computeETag("a"), strings.ToUpper(computeETag("a")), computeETag("a") + "-2", "e"} {
		spellings := []string{etag, `"` + etag + `"`}
		for _, written := range spellings {
			f.executeRequest(&pb.PutObjectRequest{Key: "k", Etag: written})
			for _, condition := range spellings {
				require.Equal(t,
					written,
					f.executeRequest(&pb.GetObjectRequest{Key: "k", IfMatch: condition}).GetGetObject().Object.Etag,
				)
			}
		}
	}
}

func TestCommitOrderDecidesTheCurrentVersion(t *testing.T) {
	f := newFixture(t)
	f.enableVersioning()
	firstTime := f.scope.WallTime
	f.putObject("k", "A")
	f.scope.WallTime = firstTime.Add(-time.Hour)
	versionID := f.putObject("k", "B")
	require.Equal(t, "B", string(f.getObject("k", "").Location))

	f.deleteObject("k", versionID)
	require.Equal(t, firstTime.UnixMilli(), f.getObject("k", "").LastModifiedMs)
}

func TestTaggingReplacesTheTagsOfOneVersion(t *testing.T) {
	h := buildHistory(t, "enable put:A put:B")
	setTags := func(versionID string, tags []*pb.Tag) *pb.PutObjectTaggingRequest {
		return &pb.PutObjectTaggingRequest{Key: "k", VersionId: versionID, Tags: tags}
	}
	expected := h.getObject("k", h.ids["v1"])
	expected.Tags = buildTags(1)
	h.executeRequest(setTags(h.ids["v1"], buildTags(3)))
	h.executeRequest(setTags(h.ids["v1"], expected.Tags))
	h.requireRejection(pb.Error_INVALID_TAG, setTags(h.ids["v1"], buildTags(11)))
	requireEqualMessages(t, expected, h.getObject("k", h.ids["v1"]))
	require.Equal(t, "v2(B) v1(A)", h.format())
	requireEqualMessages(t,
		&pb.GetObjectTaggingResponse{VersionId: h.ids["v2"]},
		h.executeRequest(&pb.GetObjectTaggingRequest{Key: "k"}).GetGetObjectTagging(),
	)

	h.applySteps("delete")
	for _, versionID := range []string{"", h.ids["d1"]} {
		h.requireRejection(pb.Error_METHOD_NOT_ALLOWED, setTags(versionID, nil))
		h.requireRejection(pb.Error_METHOD_NOT_ALLOWED, &pb.GetObjectTaggingRequest{Key: "k", VersionId: versionID})
	}
}

func TestDeleteObjectsReportsEachEntry(t *testing.T) {
	for _, quiet := range []bool{false, true} {
		f := newFixture(t)
		f.putKeys("x", "z")
		entries := []*pb.ObjectIdentifier{
			{Key: "x"},
			{Key: "y"},
			{Key: "z", IfMatch: "other"},
			{Key: "z", VersionId: "malformed"},
		}
		var actual []string
		request := &pb.DeleteObjectsRequest{Objects: entries, Quiet: quiet}
		for _, result := range f.executeRequest(request).GetDeleteObjects().Results {
			actual = append(actual, result.Key+":"+result.Error.GetReason().String())
		}
		expected := []string{
			"x:REASON_UNSPECIFIED",
			"y:REASON_UNSPECIFIED",
			"z:PRECONDITION_FAILED",
			"z:INVALID_ARGUMENT",
		}
		if quiet {
			expected = expected[2:]
		}
		require.Equal(t, expected, actual)
		require.Equal(t, "z", f.listPages(&pb.ListObjectsRequest{}))
	}
}

func TestDeleteObjectsAppliesEntriesInOrderAndReportsMarkers(t *testing.T) {
	f := newFixture(t)
	f.enableVersioning()
	added := f.executeRequest(&pb.DeleteObjectsRequest{
		Objects: []*pb.ObjectIdentifier{{Key: "x"}, {Key: "x"}},
	}).GetDeleteObjects().Results
	markerID := added[0].DeleteMarkerVersionId
	writeID, _ := parseSequence(markerID)
	expected := &pb.DeleteResult{Key: "x", DeleteMarker: true, DeleteMarkerVersionId: markerID, WriteId: int64(writeID)}
	requireEqualMessages(t, expected, added[0])
	require.Equal(t, added[1].DeleteMarkerVersionId, f.getRejection(&pb.GetObjectRequest{Key: "x"}).VersionId)
	require.EqualValues(t, 2, f.getUsage().DeleteMarkerCount)

	removed := f.executeRequest(&pb.DeleteObjectsRequest{
		Objects: []*pb.ObjectIdentifier{{Key: "x", VersionId: markerID}},
	}).GetDeleteObjects().Results
	expected.VersionId = markerID
	requireEqualMessages(t, expected, removed[0])
}
