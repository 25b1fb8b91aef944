package main

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
)

func (h *harness) connectToIndex() *client.Client {
	index := requireResult(client.New(h.t.Context(), client.Config{Endpoints: h.region.Endpoints}))(h.t)
	h.t.Cleanup(func() { index.Close() })
	return index
}

func (h *harness) waitUntilGarbageIsAcknowledged(index *client.Client, bucket string) {
	h.waitUntil("the garbage of "+bucket+" is acknowledged", func() bool {
		request := &cellindexv1.GetBucketUsageRequest{Account: testAccount, Bucket: bucket}
		usage, err := index.GetBucketUsage(h.t.Context(), request)
		return err == nil && usage.GarbageRecordCount == 0
	})
}

func (h *harness) getObjectErrorCode(bucket, key string) string {
	return getErrorCode(h.s3.GetObject(h.t.Context(), &s3.GetObjectInput{Bucket: &bucket, Key: &key}))
}

func (h *harness) deleteFromBucket(bucket, key string) {
	requireResult(h.s3.DeleteObject(h.t.Context(), &s3.DeleteObjectInput{Bucket: &bucket, Key: &key}))(h.t)
}

func TestLocationIsNeitherReadNorFreedThroughAnotherKey(t *testing.T) {
	h := startHarness(t)
	index := h.connectToIndex()
	requireResult(h.s3.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new("sharing")}))(t)
	requireResult(h.putObject("k", "abc", s3.PutObjectInput{}))(t)
	shared := requireResult(index.GetObject(t.Context(), &cellindexv1.GetObjectRequest{
		Account: testAccount, Bucket: *testBucket, Key: "k",
	}))(t).Object
	for bucket, key := range map[string]string{*testBucket: "other", "sharing": "k"} {
		requireResult(index.PutObject(t.Context(), &cellindexv1.PutObjectRequest{
			Account: testAccount, Bucket: bucket, Key: key,
			Size: shared.Size, Etag: shared.Etag, Location: shared.Location,
		}))(t)
		readResult := h.getObjectErrorCode(bucket, key)
		h.deleteFromBucket(bucket, key)
		h.waitUntilGarbageIsAcknowledged(index, bucket)
		require.Equal(t, "abc", requireResult(h.readObject("k", s3.GetObjectInput{}))(t))
		require.Equal(t, "InvalidObjectState", readResult)
	}
}

// uploadParts writes a multipart object whose last part is empty.
func (h *harness) uploadParts(key, content string) {
	upload := requireResult(h.s3.CreateMultipartUpload(h.t.Context(),
		&s3.CreateMultipartUploadInput{Bucket: testBucket, Key: &key}))(h.t)
	var completion types.CompletedMultipartUpload
	for i, body := range []string{content, ""} {
		number := new(int32(i + 1))
		part := requireResult(h.s3.UploadPart(h.t.Context(), &s3.UploadPartInput{
			Bucket: testBucket, Key: &key, UploadId: upload.UploadId, PartNumber: number, Body: strings.NewReader(body),
		}))(h.t)
		completion.Parts = append(completion.Parts, types.CompletedPart{PartNumber: number, ETag: part.ETag})
	}
	requireResult(h.s3.CompleteMultipartUpload(h.t.Context(), &s3.CompleteMultipartUploadInput{
		Bucket: testBucket, Key: &key, UploadId: upload.UploadId, MultipartUpload: &completion,
	}))(h.t)
}

func TestRelabelGivesBlobsToAnImportedBucket(t *testing.T) {
	h := startHarness(t)
	index, contents := h.connectToIndex(), map[string]string{"small": "abc", "large": strings.Repeat("x", 5<<20)}
	requireResult(h.putObject("small", contents["small"], s3.PutObjectInput{}))(t)
	h.uploadParts("large", contents["large"])
	h.runCLI("bucket", "export", testAccount+"/"+*testBucket, h.getPath("export"))
	h.runCLI("bucket", "import", testAccount+"/copy", h.getPath("export"), "--accept-unverified-locations")
	require.Equal(t, "InvalidObjectState", h.getObjectErrorCode("copy", "small"))

	h.startGateway(testAccount + "/copy")
	for key, expected := range contents {
		require.Equal(t, expected, requireResult(h.readObject(key, s3.GetObjectInput{}))(t))
	}
	h.emptyBucket()
	h.waitUntilGarbageIsAcknowledged(index, *testBucket)
	h.waitUntilBlobCount(3)
	for key, expected := range contents {
		output := requireResult(h.s3.GetObject(t.Context(), &s3.GetObjectInput{Bucket: new("copy"), Key: &key}))(t)
		require.Equal(t, expected, string(requireResult(io.ReadAll(output.Body))(t)))
		h.deleteFromBucket("copy", key)
	}
	h.waitUntilBlobCount(0)
}

func TestDeletionOfAnImportedCopyKeepsTheBytesOfItsSource(t *testing.T) {
	h := startHarness(t)
	requireResult(h.putObject("k", "abc", s3.PutObjectInput{}))(t)
	h.runCLI("bucket", "export", testAccount+"/"+*testBucket, h.getPath("export"))
	h.runCLI("bucket", "import", testAccount+"/copy", h.getPath("export"), "--accept-unverified-locations")
	// An import of the source into another region leaves it with the bucket ID of the first in its labels.
	blobs := blobStore{directory: h.getPath("objects")}
	location := requireResult(os.ReadDir(blobs.getPath(blobsDirectory, "")))(t)[0].Name()
	stale := requireResult(blobs.readLabel(ownersDirectory, location))(t)
	stale.BucketID = strings.Repeat("0", 32) + "-1"
	require.NoError(t, blobs.replaceLabel(ownersDirectory, location, stale))
	h.startGateway(testAccount+"/copy", testAccount+"/copy")
	h.deleteFromBucket("copy", "k")
	h.waitUntilGarbageIsAcknowledged(h.connectToIndex(), "copy")
	require.Equal(t, "abc", requireResult(h.readObject("k", s3.GetObjectInput{}))(t))
	h.deleteFromBucket(*testBucket, "k")
	h.waitUntilBlobCount(0)
}

// The directory has the layout of a gateway that removed each label after its write.
func TestDirectoryWithoutOwnersIsServedAndCollected(t *testing.T) {
	h := newHarness(t)
	h.startRegion()
	index := h.connectToIndex()
	created := requireResult(index.CreateBucket(t.Context(),
		&cellindexv1.CreateBucketRequest{Account: testAccount, Bucket: *testBucket}))(t)
	committed, unresolved := strings.Repeat("A", 26), strings.Repeat("B", 26)
	for path, content := range map[string]string{
		"blobs/" + committed: "abc", "blobs/" + unresolved: "def",
		"labels/" + unresolved: fmt.Sprintf(`{"Account":%q,"Bucket":%q,"BucketID":%q,"Key":"u","CommitDeadline":1}`,
			testAccount, *testBucket, created.BucketId),
	} {
		require.NoError(t, os.MkdirAll(filepath.Dir(h.getPath("objects/"+path)), 0o700))
		require.NoError(t, os.WriteFile(h.getPath("objects/"+path), []byte(content), 0o600))
	}
	h.runCLI("object", "put", testAccount+"/"+*testBucket+"/k", "--size", "3", "--location", committed)
	h.runCLI("bucket", "create", testAccount+"/sharing")
	for _, key := range []string{"deleted", "kept"} {
		h.runCLI("object", "put", testAccount+"/sharing/"+key, "--size", "3", "--location", committed)
	}
	h.runCLI("object", "delete", testAccount+"/sharing/deleted")

	h.startGateway()
	h.waitUntilGarbageIsAcknowledged(index, "sharing")
	require.Equal(t, noError, h.getObjectErrorCode("sharing", "kept"))
	h.deleteFromBucket("sharing", "kept")
	h.waitUntilGarbageIsAcknowledged(index, "sharing")
	require.Equal(t, "abc", requireResult(h.readObject("k", s3.GetObjectInput{}))(t))
	h.deleteFromBucket(*testBucket, "k")
	h.waitUntilBlobCount(0)
}
