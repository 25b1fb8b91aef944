package index

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
)

func describeOutcome(err error) string {
	rejection := pb.AsError(err)
	if rejection.GetDeleteMarker() && rejection.Reason == pb.Error_NO_SUCH_KEY {
		return "marker"
	}
	return map[pb.Error_Reason]string{
		pb.Error_REASON_UNSPECIFIED:  "ok",
		pb.Error_NO_SUCH_KEY:         "missing",
		pb.Error_PRECONDITION_FAILED: "412",
		pb.Error_NOT_MODIFIED:        "304",
	}[rejection.GetReason()]
}

func (h *history) buildConditionalRequest(method, ifMatch, ifNoneMatch string) pb.RequestBody {
	switch method {
	case "put":
		return &pb.PutObjectRequest{Key: "k", IfMatch: ifMatch, IfNoneMatch: ifNoneMatch}
	case "complete":
		parts := map[int32]string{1: "P"}
		request := newCompletion(h.uploadParts(parts), parts)
		request.IfMatch, request.IfNoneMatch = ifMatch, ifNoneMatch
		return request
	case "delete":
		return &pb.DeleteObjectRequest{Key: "k", IfMatch: ifMatch}
	default:
		return &pb.GetObjectRequest{Key: "k", IfMatch: ifMatch, IfNoneMatch: ifNoneMatch}
	}
}

func TestPreconditions(t *testing.T) {
	etag := computeETag("E")
	setups := []string{"enable", "enable put:E delete", "enable put:E", "enable put:E put:X"}
	for _, test := range []struct{ methods, ifMatch, ifNoneMatch, expectedBySetup string }{
		{"put complete", "", "*", "ok ok 412 412"},
		{"put complete", etag, "", "missing marker ok 412"},
		{"put complete", "*", "", "missing marker ok ok"},
		{"put complete", "", etag, "ok ok 412 ok"},
		{"delete get", etag, "", "missing marker ok 412"},
		{"delete get", "*", "", "missing marker ok ok"},
		{"get", "", etag, "missing marker 304 ok"},
		{"get", etag, etag, "missing marker 304 412"},
	} {
		for method := range strings.FieldsSeq(test.methods) {
			var actual []string
			for _, setup := range setups {
				h := buildHistory(t, setup)
				before := h.format()
				_, err := h.tryRequest(h.buildConditionalRequest(method, test.ifMatch, test.ifNoneMatch))
				actual = append(actual, describeOutcome(err))
				require.Equal(t, err == nil && method != "get", h.format() != before, "whether the history changed")
			}
			require.Equal(t, test.expectedBySetup, strings.Join(actual, " "), "%s with %+v", method, test)
		}
	}
}

func TestOneOfManyConditionalWritesInOneBatchSucceeds(t *testing.T) {
	f := newFixture(t)
	outcomeCounts := map[string]int{}
	for i := range 32 {
		_, err := f.tryRequest(&pb.PutObjectRequest{Key: "k", IfNoneMatch: "*", Location: []byte{byte(i)}})
		outcomeCounts[describeOutcome(err)]++
	}
	require.Equal(t, map[string]int{"ok": 1, "412": 31}, outcomeCounts)
	require.Len(t, f.listGarbageLocations(), 31)
}

func TestETagIdentifiesContentAndNotAWrite(t *testing.T) {
	h := buildHistory(t, "put:X put:Y put:X")
	h.executeRequest(&pb.PutObjectRequest{Key: "k", IfMatch: computeETag("X"), Location: []byte("Z")})
	require.Equal(t, "null(Z)", h.format())
}

func TestConditionalDeleteOfVersionComparesThatVersion(t *testing.T) {
	h := buildHistory(t, "enable put:A put:B")
	request := &pb.DeleteObjectRequest{Key: "k", VersionId: h.ids["v1"], IfMatch: computeETag("B")}
	h.requireRejection(pb.Error_PRECONDITION_FAILED, request)
	request.IfMatch = computeETag("A")
	h.executeRequest(request)
	h.requireRejection(pb.Error_NO_SUCH_VERSION, request)
	require.Equal(t, "v2(B)", h.format())
}

func TestPutConditionsDetectAChangeOfOnlyTagsOrMetadata(t *testing.T) {
	f := newFixture(t)
	noTags, tags := &pb.TagList{}, &pb.TagList{Tags: []*pb.Tag{{Key: "a", Value: "b"}}}
	f.requireRejection(pb.Error_NO_SUCH_KEY, &pb.PutObjectRequest{Key: "k", IfMatchTags: noTags})
	f.requireRejection(pb.Error_NO_SUCH_KEY, &pb.PutObjectRequest{Key: "k", IfMatchWriteId: new(int64(0))})

	firstID := f.executeRequest(&pb.PutObjectRequest{Key: "k"}).GetPutObject().WriteId
	f.executeRequest(&pb.PutObjectTaggingRequest{Key: "k", Tags: tags.Tags})
	f.requireRejection(pb.Error_PRECONDITION_FAILED,
		&pb.PutObjectRequest{Key: "k", IfMatchWriteId: &firstID, IfMatchTags: noTags})
	f.executeRequest(&pb.PutObjectRequest{Key: "k", IfMatchWriteId: &firstID, IfMatchTags: tags})

	f.requireRejection(pb.Error_PRECONDITION_FAILED,
		&pb.PutObjectRequest{Key: "k", IfMatchWriteId: &firstID, IfMatchTags: noTags})
	f.executeRequest(&pb.PutObjectRequest{Key: "k", IfMatchTags: noTags})
}

func TestPutConditionsCompareANamedVersion(t *testing.T) {
	f := newFixture(t)
	nullID := f.executeRequest(&pb.PutObjectRequest{Key: "k"}).GetPutObject().WriteId
	f.enableVersioning()
	currentID := f.executeRequest(&pb.PutObjectRequest{Key: "k"}).GetPutObject().WriteId
	tags := &pb.TagList{Tags: []*pb.Tag{{Key: "a", Value: "b"}}}
	f.executeRequest(&pb.PutObjectTaggingRequest{Key: "k", VersionId: nullVersionID, Tags: tags.Tags})
	newPut := func(writeID int64, tags *pb.TagList) *pb.PutObjectRequest {
		return &pb.PutObjectRequest{
			Key: "k", ComparedVersionId: nullVersionID, IfMatchWriteId: &writeID, IfMatchTags: tags,
		}
	}

	f.requireRejection(pb.Error_PRECONDITION_FAILED, newPut(currentID, nil))
	f.requireRejection(pb.Error_PRECONDITION_FAILED, newPut(nullID, &pb.TagList{}))
	f.requireRejection(pb.Error_INVALID_ARGUMENT, &pb.PutObjectRequest{Key: "k", ComparedVersionId: nullVersionID})
	f.executeRequest(newPut(nullID, tags))
	f.executeRequest(&pb.DeleteObjectRequest{Key: "k", VersionId: nullVersionID})
	f.requireRejection(pb.Error_NO_SUCH_VERSION, newPut(nullID, nil))
}
