package main

import (
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/testing/knownissue"
)

// runDuringSelfCopy creates the key "k", and runs write once its copy from source has started.
func (h *harness) runDuringSelfCopy(source string, write func()) {
	requireResult(h.putObject("k", strings.Repeat("old", 16<<20), s3.PutObjectInput{}))(h.t)
	copyResult := make(chan error, 1)
	go func() {
		_, err := h.s3.CopyObject(h.t.Context(), &s3.CopyObjectInput{
			Bucket: testBucket, Key: new("k"), CopySource: &source, MetadataDirective: types.MetadataDirectiveReplace,
		})
		copyResult <- err
	}()
	h.waitUntil("the copy starts", func() bool { return h.countFiles(incomingDirectory)+len(copyResult) > 0 })
	write()
	require.NoError(h.t, <-copyResult)
}

// testConcurrentSelfCopy expects "new" after either order of the copy and the PUT.
func testConcurrentSelfCopy(t *testing.T, h *harness) {
	for _, source := range []string{"photos/k", "photos/k?versionId=null"} {
		h.runDuringSelfCopy(source, func() { requireResult(h.putObject("k", "new", s3.PutObjectInput{}))(t) })
		require.Equal(t, "new", requireResult(h.readObject("k", s3.GetObjectInput{Range: new("bytes=0-2")}))(t))
	}
}

func testKnownIssueSelfCopyRevertsTags(t *testing.T, h *harness) {
	h.runDuringSelfCopy("photos/k", func() {
		tagging := &types.Tagging{TagSet: []types.Tag{{Key: new("a"), Value: new("b")}}}
		input := &s3.PutObjectTaggingInput{Bucket: testBucket, Key: new("k"), Tagging: tagging}
		requireResult(h.s3.PutObjectTagging(t.Context(), input))(t)
	})
	input := &s3.GetObjectTaggingInput{Bucket: testBucket, Key: new("k")}
	tagCount := len(requireResult(h.s3.GetObjectTagging(t.Context(), input))(t).TagSet)
	knownissue.ExpectIntermittentFailure(t, "gateway-self-copy-reverts-tags", tagCount == 0, tagCount == 1)
}

func testSelfCopyConditions(t *testing.T, h *harness) {
	etag := *requireResult(h.putObject("k", "content", s3.PutObjectInput{}))(t).ETag
	for condition, expectedStatus := range map[string]int{
		"If-Match: " + etag: 200, "If-Match: *": 200, "If-Match: other": 412,
		"If-None-Match: " + etag: 412, "If-None-Match: *": 412, "If-None-Match: other": 200,
	} {
		status, _ := h.sendSignedRequest("PUT", "photos/k", "",
			"x-amz-copy-source: photos/k", "x-amz-metadata-directive: REPLACE", condition)
		require.Equal(t, expectedStatus, status, condition)
	}
}
