package main

import (
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
)

func newMetadataReplacement(source string) s3.CopyObjectInput {
	return s3.CopyObjectInput{CopySource: &source, MetadataDirective: types.MetadataDirectiveReplace}
}

func (h *harness) putLargeObject() {
	requireResult(h.putObject("k", strings.Repeat("old", 16<<20), s3.PutObjectInput{}))(h.t)
}

// runDuringSelfCopy creates the key "k", and runs write once the copy of input to that key has started.
func (h *harness) runDuringSelfCopy(input s3.CopyObjectInput, write func()) {
	h.putLargeObject()
	h.runDuringCopy(input, write)
}

func (h *harness) runDuringCopy(input s3.CopyObjectInput, write func()) {
	input.Bucket, input.Key = testBucket, new("k")
	copyResult := make(chan error, 1)
	go func() {
		_, err := h.s3.CopyObject(h.t.Context(), &input)
		copyResult <- err
	}()
	h.waitUntil("the copy starts", func() bool { return h.countFiles(incomingDirectory)+len(copyResult) > 0 })
	write()
	require.NoError(h.t, <-copyResult)
}

// testConcurrentSelfCopy expects "new" after either order of the copy and the PUT.
func testConcurrentSelfCopy(t *testing.T, h *harness) {
	for _, source := range []string{"photos/k", "photos/k?versionId=null"} {
		h.runDuringSelfCopy(newMetadataReplacement(source), func() {
			requireResult(h.putObject("k", "new", s3.PutObjectInput{}))(t)
		})
		require.Equal(t, "new", requireResult(h.readObject("k", s3.GetObjectInput{Range: new("bytes=0-2")}))(t))
	}
}

// testCopyOfNoncurrentNullVersion expects "new" after either order, because the PUT and the copy replace that version.
func testCopyOfNoncurrentNullVersion(t *testing.T, h *harness) {
	h.putLargeObject()
	h.enableVersioning()
	requireResult(h.putObject("k", "second", s3.PutObjectInput{}))(t)
	suspension := &types.VersioningConfiguration{Status: types.BucketVersioningStatusSuspended}
	input := &s3.PutBucketVersioningInput{Bucket: testBucket, VersioningConfiguration: suspension}
	requireResult(h.s3.PutBucketVersioning(t.Context(), input))(t)

	h.runDuringCopy(s3.CopyObjectInput{CopySource: new("photos/k?versionId=null")}, func() {
		requireResult(h.putObject("k", "new", s3.PutObjectInput{}))(t)
	})
	require.Equal(t, "new", requireResult(h.readObject("k", s3.GetObjectInput{Range: new("bytes=0-2")}))(t))
}

// testSelfCopyKeepsConcurrentTags expects the tag after either order of the copy and the tagging.
func testSelfCopyKeepsConcurrentTags(t *testing.T, h *harness) {
	h.runDuringSelfCopy(newMetadataReplacement("photos/k"), func() {
		tagging := &types.Tagging{TagSet: []types.Tag{{Key: new("a"), Value: new("b")}}}
		input := &s3.PutObjectTaggingInput{Bucket: testBucket, Key: new("k"), Tagging: tagging}
		requireResult(h.s3.PutObjectTagging(t.Context(), input))(t)
	})
	input := &s3.GetObjectTaggingInput{Bucket: testBucket, Key: new("k")}
	require.Len(t, requireResult(h.s3.GetObjectTagging(t.Context(), input))(t).TagSet, 1)
}

// testSelfCopyKeepsConcurrentMetadata writes the same bytes with other metadata, so the ETag does not change.
func testSelfCopyKeepsConcurrentMetadata(t *testing.T, h *harness) {
	copyInput := s3.CopyObjectInput{CopySource: new("photos/k"), StorageClass: types.StorageClassStandardIa}
	index := requireResult(client.New(t.Context(), client.Config{Endpoints: h.region.Endpoints}))(t)
	defer index.Close()
	h.runDuringSelfCopy(copyInput, func() {
		// A PUT through the gateway would take as long as the copy.
		request := &cellindexv1.GetObjectRequest{Account: testAccount, Bucket: *testBucket, Key: "k"}
		current := requireResult(index.GetObject(t.Context(), request))(t).Object
		requireResult(index.PutObject(t.Context(), &cellindexv1.PutObjectRequest{
			Account: testAccount, Bucket: *testBucket, Key: "k", ContentType: "text/html",
			Size: current.Size, Etag: current.Etag, Location: current.Location,
		}))(t)
	})
	input := &s3.HeadObjectInput{Bucket: testBucket, Key: new("k")}
	require.Equal(t, "text/html", *requireResult(h.s3.HeadObject(t.Context(), input))(t).ContentType)
}

func testSelfCopyConditions(t *testing.T, h *harness) {
	etag := *requireResult(h.putObject("k", "content", s3.PutObjectInput{}))(t).ETag
	for condition, expectedStatus := range map[string]int{
		"If-Match: " + etag: 200, "If-Match: *": 200, "If-Match: other": 412,
		"If-None-Match: " + etag: 412, "If-None-Match: *": 412, "If-None-Match: other": 200,
	} {
		for _, source := range []string{"photos/k", "photos/k?versionId=null"} {
			status, _ := h.sendSignedRequest("PUT", "photos/k", "",
				"x-amz-copy-source: "+source, "x-amz-metadata-directive: REPLACE", condition)
			require.Equal(t, expectedStatus, status, "%s from %s", condition, source)
		}
	}
}
