package main

import (
	"crypto/md5"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// TestOperations shares one region between its subtests. After each, emptying
// the bucket must free every file.
func TestOperations(t *testing.T) {
	shared := startHarness(t)
	for name, test := range map[string]func(*testing.T, *harness){
		"Accounts": testAccounts, "Objects": testObjects, "Conditions": testConditions, "Listings": testListings,
		"Versions": testVersions, "Multipart": testMultipart, "CrashBeforeKnownOutcome": testCrashBeforeKnownOutcome,
		"UnknownLocation": testUnknownLocation, "ListingDocuments": testListingDocuments,
		"ConditionalDeletes": testConditionalDeletes, "S3Responses": testS3Responses,
		"ConditionalCompletion": testConditionalCompletion, "ContentEncoding": testContentEncoding,
		"RefusedRequests": testRefusedRequests, "PresignedHeaders": testPresignedHeaders,
		"ReadConditions": testReadConditions, "CopiedDeleteMarker": testCopiedDeleteMarker,
		"MultipartChecksums": testMultipartChecksums, "FormUploads": testFormUploads,
		"ConcurrentSelfCopy": testConcurrentSelfCopy, "SelfCopyConditions": testSelfCopyConditions,
		"ConditionOnDeleteMarker": testConditionOnDeleteMarker, "QuotedETag": testQuotedETag,
		"FormWithoutFinalLineEnd":         testFormWithoutFinalLineEnd,
		"CopyOfNoncurrentNullVersion":     testCopyOfNoncurrentNullVersion,
		"SelfCopyKeepsConcurrentTags":     testSelfCopyKeepsConcurrentTags,
		"SelfCopyKeepsConcurrentMetadata": testSelfCopyKeepsConcurrentMetadata,
	} {
		t.Run(name, func(t *testing.T) {
			h := *shared
			h.t = t
			defer func() {
				h.emptyBucket()
				requireResult(h.s3.DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: testBucket}))(t)
				requireResult(h.s3.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: testBucket}))(t)
				h.waitUntilBlobCount(0)
			}()
			test(t, &h)
		})
	}
}

func testAccounts(t *testing.T, h *harness) {
	ctx, read := t.Context(), &s3.GetObjectInput{Bucket: testBucket, Key: new("k")}
	requireResult(h.putObject("k", "private", s3.PutObjectInput{}))(t)
	other := h.newS3Client("OTHER", "other-secret")
	require.Equal(t, "NoSuchBucket", getErrorCode(other.GetObject(ctx, read)))
	require.Empty(t, requireResult(other.ListBuckets(ctx, nil))(t).Buckets)
	require.Equal(t, testBucket, requireResult(h.s3.ListBuckets(ctx, nil))(t).Buckets[0].Name)

	require.Equal(t, "InvalidAccessKeyId", getErrorCode(h.newS3Client("UNKNOWN", "x").GetObject(ctx, read)))
	require.Equal(t, "AccessDenied", getErrorCode(h.s3.GetObject(ctx, read, func(o *s3.Options) {
		o.Credentials = nil
	})))
	write := &s3.PutObjectInput{Bucket: testBucket, Key: new("k"), Body: strings.NewReader("unauthorized")}
	require.Equal(t, "SignatureDoesNotMatch", getErrorCode(h.newS3Client("ACME", "wrong").PutObject(ctx, write)))
	require.Equal(t, "private", requireResult(h.readObject("k", s3.GetObjectInput{}))(t))
	require.Equal(t,
		"BucketAlreadyOwnedByYou",
		getErrorCode(h.s3.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: testBucket})),
	)
	require.Equal(t, "BucketNotEmpty", getErrorCode(h.s3.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: testBucket})))
}

func testObjects(t *testing.T, h *harness) {
	ctx, metadata, key := t.Context(), map[string]string{"color": "red"}, new("copy")
	requireResult(h.putObject("a/../b", "hello", s3.PutObjectInput{
		Metadata:     metadata,
		Tagging:      new("env=test"),
		CacheControl: new("no-cache"),
	}))(t)
	requireResult(h.s3.CopyObject(ctx, &s3.CopyObjectInput{
		Bucket:     testBucket,
		Key:        key,
		CopySource: new("photos/a/../b"),
	}))(t)
	requireResult(h.s3.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: testBucket, Key: new("a/../b")}))(t)
	h.waitUntilBlobCount(1)
	require.Equal(t, "llo", requireResult(h.readObject(*key, s3.GetObjectInput{Range: new("bytes=-3")}))(t))
	require.Equal(t, "InvalidRange", getErrorCode(h.readObject(*key, s3.GetObjectInput{Range: new("bytes=9-")})))

	head := requireResult(h.s3.HeadObject(ctx, &s3.HeadObjectInput{Bucket: testBucket, Key: key}))(t)
	require.Equal(t, metadata, head.Metadata)
	require.Equal(t, "no-cache", *head.CacheControl)
	require.Equal(t, `"5d41402abc4b2a76b9719d911017c592"`, *head.ETag)
	tagging := &s3.GetObjectTaggingInput{Bucket: testBucket, Key: key}
	require.Equal(t,
		[]types.Tag{{Key: new("env"), Value: new("test")}},
		requireResult(h.s3.GetObjectTagging(ctx, tagging))(t).TagSet,
	)
	requireResult(h.s3.DeleteObjectTagging(ctx, &s3.DeleteObjectTaggingInput{Bucket: testBucket, Key: key}))(t)
	require.Empty(t, requireResult(h.s3.GetObjectTagging(ctx, tagging))(t).TagSet)

	require.Equal(t, "BadDigest", getErrorCode(h.putObject("corrupt", "x", s3.PutObjectInput{
		ContentMD5: new("XUFAKrxLKna5cZ2REBfFkg=="),
	})))
	require.Equal(t, "NoSuchKey", getErrorCode(h.readObject("corrupt", s3.GetObjectInput{})))
	require.Equal(t, "KeyTooLongError", getErrorCode(h.putObject(strings.Repeat("k", 1025), "x", s3.PutObjectInput{})))
}

func testConditions(t *testing.T, h *harness) {
	etag := requireResult(h.putObject("k", "A", s3.PutObjectInput{IfNoneMatch: new("*")}))(t).ETag
	require.Equal(t,
		"PreconditionFailed",
		getErrorCode(h.putObject("k", "B", s3.PutObjectInput{IfNoneMatch: new("*")})),
	)
	require.Equal(t, "NotModified", getErrorCode(h.readObject("k", s3.GetObjectInput{IfNoneMatch: etag})))
	requireResult(h.putObject("k", "C", s3.PutObjectInput{IfMatch: etag}))(t)
	require.Equal(t, "PreconditionFailed", getErrorCode(h.readObject("k", s3.GetObjectInput{IfMatch: etag})))
	require.Equal(t, "PreconditionFailed", getErrorCode(h.s3.DeleteObject(t.Context(), &s3.DeleteObjectInput{
		Bucket:  testBucket,
		Key:     new("k"),
		IfMatch: etag,
	})))
	batch := &s3.DeleteObjectsInput{
		Bucket: testBucket,
		Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: new("k"), ETag: etag}}},
	}
	require.Equal(t, "PreconditionFailed", *requireResult(h.s3.DeleteObjects(t.Context(), batch))(t).Errors[0].Code)
	require.Equal(t, "C", requireResult(h.readObject("k", s3.GetObjectInput{}))(t))
}

func testListings(t *testing.T, h *harness) {
	for _, key := range []string{"a", "a/x", "a/y", "b"} {
		requireResult(h.putObject(key, "", s3.PutObjectInput{}))(t)
	}
	first := requireResult(h.s3.ListObjects(t.Context(), &s3.ListObjectsInput{
		Bucket:    testBucket,
		Delimiter: new("/"),
		MaxKeys:   new(int32(2)),
	}))(t)
	require.Equal(t, []string{"a", "a/", "a/"}, []string{
		*first.Contents[0].Key,
		*first.CommonPrefixes[0].Prefix,
		*first.NextMarker,
	})
	second := requireResult(h.s3.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{
		Bucket:     testBucket,
		Delimiter:  new("/"),
		StartAfter: first.NextMarker,
	}))(t)
	require.EqualValues(t, 1, *second.KeyCount)
	require.Equal(t, "b", *second.Contents[0].Key)
}

func testVersions(t *testing.T, h *harness) {
	ctx, enabled := t.Context(), &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled}
	requireResult(h.s3.PutBucketVersioning(ctx, &s3.PutBucketVersioningInput{
		Bucket:                  testBucket,
		VersioningConfiguration: enabled,
	}))(t)
	require.Equal(t,
		enabled.Status,
		requireResult(h.s3.GetBucketVersioning(ctx, &s3.GetBucketVersioningInput{Bucket: testBucket}))(t).Status,
	)
	first := requireResult(h.putObject("k", "A", s3.PutObjectInput{}))(t)
	requireResult(h.putObject("k", "B", s3.PutObjectInput{}))(t)
	marker := requireResult(h.s3.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: testBucket, Key: new("k")}))(t)
	require.True(t, *marker.DeleteMarker)
	require.Equal(t, "NoSuchKey", getErrorCode(h.readObject("k", s3.GetObjectInput{})))
	require.Equal(t, "MethodNotAllowed", getErrorCode(h.readObject("k", s3.GetObjectInput{
		VersionId: marker.VersionId,
	})))
	require.Equal(t, "A", requireResult(h.readObject("k", s3.GetObjectInput{VersionId: first.VersionId}))(t))
	requireResult(h.s3.DeleteObject(ctx, &s3.DeleteObjectInput{
		Bucket:    testBucket,
		Key:       new("k"),
		VersionId: marker.VersionId,
	}))(t)
	require.Equal(t, "B", requireResult(h.readObject("k", s3.GetObjectInput{}))(t))
}

func testMultipart(t *testing.T, h *harness) {
	ctx, key := t.Context(), new("copy")
	require.NoError(t, h.uploadInParts("k", strings.Repeat("a", partSize)+"b"))
	require.Equal(t,
		"b",
		requireResult(h.readObject("k", s3.GetObjectInput{
			PartNumber: new(int32(2)),
			IfMatch:    new(`"e5a8c5272b26fc10581a21089559b006-2"`),
		}))(t),
	)
	require.Equal(t, "aab", requireResult(h.readObject("k", s3.GetObjectInput{Range: new("bytes=-3")}))(t))

	uploadID := requireResult(h.s3.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{
		Bucket: testBucket,
		Key:    key,
	}))(t).UploadId
	requireResult(h.s3.UploadPartCopy(ctx, &s3.UploadPartCopyInput{
		Bucket:          testBucket,
		Key:             key,
		UploadId:        uploadID,
		PartNumber:      new(int32(7)),
		CopySource:      new("photos/k"),
		CopySourceRange: new("bytes=5242879-5242880"),
	}))(t)
	parts := requireResult(h.s3.ListParts(ctx, &s3.ListPartsInput{
		Bucket:   testBucket,
		Key:      key,
		UploadId: uploadID,
	}))(t).Parts
	require.Equal(t, fmt.Sprintf(`"%x"`, md5.Sum([]byte("ab"))), *parts[0].ETag)
	require.Equal(t,
		uploadID,
		requireResult(h.s3.ListMultipartUploads(
			ctx,
			&s3.ListMultipartUploadsInput{Bucket: testBucket},
		))(t).Uploads[0].UploadId,
	)
	abort := &s3.AbortMultipartUploadInput{Bucket: testBucket, Key: key, UploadId: uploadID}
	requireResult(h.s3.AbortMultipartUpload(ctx, abort))(t)
	require.Equal(t, "NoSuchUpload", getErrorCode(h.s3.AbortMultipartUpload(ctx, abort)))
}

func testUnknownLocation(t *testing.T, h *harness) {
	for _, location := range []string{"volume-7/123", strings.Repeat("A", 26)} {
		h.runCLI("object", "put", testAccount+"/"+*testBucket+"/k", "--size", "5", "--location", location)
		require.Equal(t, "InvalidObjectState", getErrorCode(h.readObject("k", s3.GetObjectInput{})))
	}
}

// testCrashBeforeKnownOutcome ends one write before its index call and one after it.
func testCrashBeforeKnownOutcome(t *testing.T, h *harness) {
	index := h.connectToIndex()
	// A context without a signer selects the access key "".
	crashing := &gateway{
		index: index,
		blobs: blobStore{directory: h.getPath("objects")},
		keys:  accessKeys{byID: map[string]accessKey{"": {account: testAccount}}},
	}
	for _, key := range []string{"never-offered", "committed"} {
		_, err := crashing.storeContent(
			t.Context(),
			*testBucket,
			key,
			strings.NewReader(key),
			func(stored blob, offered label) error {
				if key == "committed" {
					requireResult(index.PutObject(t.Context(), &cellindexv1.PutObjectRequest{
						Account: offered.Account, Bucket: offered.Bucket, Key: key,
						CommitDeadline: offered.CommitDeadline,
						Size:           stored.size, Etag: stored.etag, Location: []byte(stored.location),
					}))(t)
				}
				return errors.New("simulated crash")
			},
		)
		require.Error(t, err)
	}
	h.waitUntilBlobCount(1)
	require.Equal(t, "committed", requireResult(h.readObject("committed", s3.GetObjectInput{}))(t))
}
