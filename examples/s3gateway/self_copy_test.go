package main

import (
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

// testConcurrentSelfCopy overwrites a key while its copy onto itself is being written. Either order ends with "new".
func testConcurrentSelfCopy(t *testing.T, h *harness) {
	for _, source := range []string{"photos/k", "photos/k?versionId=null"} {
		requireResult(h.putObject("k", strings.Repeat("old", 16<<20), s3.PutObjectInput{}))(t)
		copyResult := make(chan error, 1)
		go func() {
			_, err := h.s3.CopyObject(t.Context(), &s3.CopyObjectInput{
				Bucket: testBucket, Key: new("k"), CopySource: &source,
				MetadataDirective: types.MetadataDirectiveReplace,
			})
			copyResult <- err
		}()
		h.waitUntil("the copy starts", func() bool { return h.countFiles(incomingDirectory)+len(copyResult) > 0 })
		requireResult(h.putObject("k", "new", s3.PutObjectInput{}))(t)
		require.NoError(t, <-copyResult)
		require.Equal(t, "new", requireResult(h.readObject("k", s3.GetObjectInput{Range: new("bytes=0-2")}))(t))
	}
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
