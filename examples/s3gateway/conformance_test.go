package main

import (
	"errors"
	"fmt"
	"html"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/require"
)

// getListing returns the unparsed response to a GET of testBucket.
func (h *harness) getListing(query string) string {
	status, document := h.sendSignedRequest(http.MethodGet, *testBucket+"?"+query, "")
	require.Equal(h.t, http.StatusOK, status)
	require.NotContains(h.t, document, `xmlns=""`, "a parser that checks namespaces would skip the element")
	require.Equal(h.t, 1, strings.Count(document, "xmlns="), "s3cmd skips an entry that repeats the namespace")
	require.Regexp(h.t, `<List\w+Result xmlns="`+regexp.QuoteMeta(s3Namespace)+`">`, document)
	return document
}

// findElements accepts the character references that encoding/xml rejects.
func findElements(document, name string) (contents []string) {
	for _, match := range regexp.MustCompile("<"+name+">([^<]*)").FindAllStringSubmatch(document, -1) {
		contents = append(contents, html.UnescapeString(match[1]))
	}
	return contents
}

func (h *harness) deleteObject(key string, input s3.DeleteObjectInput) (*s3.DeleteObjectOutput, error) {
	input.Bucket, input.Key = testBucket, &key
	return h.s3.DeleteObject(h.t.Context(), &input)
}

func (h *harness) enableVersioning() {
	h.runCLI("bucket", "versioning", testAccount+"/"+*testBucket, "enable")
}

func testListingDocuments(t *testing.T, h *harness) {
	expectedKeys := []string{"a\x01", "a1", "a2", "b <&>+/"}
	for _, key := range expectedKeys {
		requireResult(h.putObject(key, "", s3.PutObjectInput{}))(t)
		upload := &s3.CreateMultipartUploadInput{Bucket: testBucket, Key: &key}
		requireResult(h.s3.CreateMultipartUpload(t.Context(), upload))(t)
	}
	for query, markerElement := range map[string]string{
		"max-keys=1&marker=":                "NextMarker",
		"max-keys=1&versions&key-marker=":   "NextKeyMarker",
		"max-uploads=1&uploads&key-marker=": "NextKeyMarker",
	} {
		page := h.getListing(query)
		actualKeys := findElements(page, "Key")
		for findElements(page, "IsTruncated")[0] == "true" {
			page = h.getListing(query + url.QueryEscape(findElements(page, markerElement)[0]))
			actualKeys = append(actualKeys, findElements(page, "Key")...)
		}
		require.Equal(t, expectedKeys, actualKeys, query)
		require.NotContains(t, page, "<Delimiter")
	}
	require.Contains(t, findElements(h.getListing("encoding-type=url"), "Key"), "b%20%3C%26%3E%2B/")
	for query, expected := range map[string]string{"": "b <", "&list-type=2": "b%20%3C", "&versions": "b%20%3C"} {
		page := h.getListing("encoding-type=url&prefix=b%20%3C" + query)
		require.Equal(t, []string{expected}, findElements(page, "Prefix"), query)
	}
	require.Empty(t, findElements(h.getListing("list-type=2"), "Owner"))
	require.Contains(t, findElements(h.getListing("list-type=2&fetch-owner=true"), "ID"), testAccount)
	requireResult(h.deleteObject(expectedKeys[0], s3.DeleteObjectInput{}))(t)

	h.enableVersioning()
	marker := requireResult(h.deleteObject("a1", s3.DeleteObjectInput{}))(t)
	newest := requireResult(h.putObject("a1", "", s3.PutObjectInput{}))(t)
	actualIDs := findElements(h.getListing("versions&prefix=a1"), "VersionId")
	require.Equal(t, []string{*newest.VersionId, *marker.VersionId, nullVersionID}, actualIDs)
}

func testConditionalDeletes(t *testing.T, h *harness) {
	h.enableVersioning()
	older := requireResult(h.putObject("k", "A", s3.PutObjectInput{}))(t)
	newer := requireResult(h.putObject("k", "BB", s3.PutObjectInput{}))(t)
	head := requireResult(h.s3.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: testBucket, Key: new("k")}))(t)
	for _, mismatch := range []s3.DeleteObjectInput{
		{IfMatchSize: new(int64(1))},
		{IfMatchLastModifiedTime: new(head.LastModified.Add(-time.Second))},
		{IfMatch: newer.ETag, VersionId: older.VersionId},
	} {
		require.Equal(t, "PreconditionFailed", getErrorCode(h.deleteObject("k", mismatch)))
	}
	batch := &s3.DeleteObjectsInput{Bucket: testBucket, Delete: &types.Delete{Objects: []types.ObjectIdentifier{
		{Key: new("k"), VersionId: newer.VersionId, ETag: older.ETag},
		{Key: new("k"), VersionId: older.VersionId, ETag: older.ETag},
	}}}
	actual := requireResult(h.s3.DeleteObjects(t.Context(), batch))(t)
	require.Equal(t, "PreconditionFailed", *actual.Errors[0].Code)
	require.Equal(t, older.VersionId, actual.Deleted[0].VersionId)
	for range 2 {
		requireResult(h.deleteObject("k", s3.DeleteObjectInput{
			VersionId: newer.VersionId, IfMatch: newer.ETag, IfMatchLastModifiedTime: head.LastModified,
		}))(t)
	}
	require.Equal(t, "NoSuchKey", getErrorCode(h.readObject("k", s3.GetObjectInput{})))
}

func testConditionalCompletion(t *testing.T, h *harness) {
	ctx, key := t.Context(), new("k")
	etag := requireResult(h.putObject(*key, "ABC", s3.PutObjectInput{}))(t).ETag
	creation := &s3.CreateMultipartUploadInput{Bucket: testBucket, Key: key}
	uploadID := requireResult(h.s3.CreateMultipartUpload(ctx, creation))(t).UploadId
	part := &s3.UploadPartCopyInput{Bucket: testBucket, Key: key, UploadId: uploadID, PartNumber: new(int32(1))}
	part.CopySource, part.CopySourceRange = new("photos/k"), new("bytes=0-3")
	require.Equal(t, "InvalidRange", getErrorCode(h.s3.UploadPartCopy(ctx, part)))
	part.CopySourceRange = new("bytes=0-2")
	requireResult(h.s3.UploadPartCopy(ctx, part))(t)

	input := &s3.CompleteMultipartUploadInput{Bucket: testBucket, Key: key, UploadId: uploadID, IfNoneMatch: etag}
	parts := []types.CompletedPart{{PartNumber: part.PartNumber, ETag: etag}}
	input.MultipartUpload = &types.CompletedMultipartUpload{Parts: parts}
	require.Equal(t, "PreconditionFailed", getErrorCode(h.s3.CompleteMultipartUpload(ctx, input)))
	input.IfNoneMatch, input.IfMatch = nil, new("*")
	require.Nil(t, requireResult(h.s3.CompleteMultipartUpload(ctx, input))(t).VersionId)
}

func testS3Responses(t *testing.T, h *harness) {
	ctx, key := t.Context(), new("k")
	head := &s3.HeadObjectInput{Bucket: testBucket, Key: key}
	_, err := h.s3.HeadObject(ctx, head)
	missing, _ := errors.AsType[*smithyhttp.ResponseError](err)
	require.Equal(t, "false", missing.Response.Header.Get("x-amz-delete-marker"))
	require.Nil(t, requireResult(h.putObject(*key, "A", s3.PutObjectInput{}))(t).VersionId)
	require.Nil(t, requireResult(h.s3.HeadObject(ctx, head))(t).VersionId)

	selfCopy := &s3.CopyObjectInput{Bucket: testBucket, Key: key, CopySource: new("photos/k")}
	require.Equal(t, "InvalidRequest", getErrorCode(h.s3.CopyObject(ctx, selfCopy)))
	selfCopy.MetadataDirective = types.MetadataDirectiveReplace
	require.Nil(t, requireResult(h.s3.CopyObject(ctx, selfCopy))(t).VersionId)

	var tags []types.Tag
	var pairs []string
	for name := 'a'; name <= 'k'; name++ {
		tags = append(tags, types.Tag{Key: new(string(name)), Value: new("1")})
		pairs = append(pairs, fmt.Sprintf("%c=1", name))
	}
	tagged := s3.PutObjectInput{Tagging: new(strings.Join(pairs, "&"))}
	require.Equal(t, "InvalidTag", getErrorCode(h.putObject(*key, "A", tagged)))
	tagging := &s3.PutObjectTaggingInput{Bucket: testBucket, Key: key, Tagging: &types.Tagging{TagSet: tags}}
	require.Equal(t, "InvalidTag", getErrorCode(h.s3.PutObjectTagging(ctx, tagging)))
	tagging.Tagging.TagSet = tags[:10]
	requireResult(h.s3.PutObjectTagging(ctx, tagging))(t)
	actual := requireResult(h.s3.GetObjectTagging(ctx, &s3.GetObjectTaggingInput{Bucket: testBucket, Key: key}))(t)
	require.Equal(t, tags[:10], actual.TagSet)

	h.enableVersioning()
	require.Equal(t, nullVersionID, *requireResult(h.s3.HeadObject(ctx, head))(t).VersionId)
}

func testContentEncoding(t *testing.T, h *harness) {
	for sent, expected := range map[string]string{
		"aws-chunked":                "",
		"gzip,aws-chunked":           "gzip",
		"aws-chunked, deflate, gzip": "deflate, gzip",
	} {
		requireResult(h.putObject("k", "content", s3.PutObjectInput{ContentEncoding: &sent}))(t)
		head := requireResult(h.s3.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: testBucket, Key: new("k")}))(t)
		require.Equal(t, expected, aws.ToString(head.ContentEncoding), sent)
	}
}

func testConditionOnDeleteMarker(t *testing.T, h *harness) {
	h.enableVersioning()
	marker := requireResult(h.deleteObject("k", s3.DeleteObjectInput{}))(t)
	require.Equal(t, "NotImplemented", getErrorCode(h.deleteObject("k", s3.DeleteObjectInput{
		VersionId: marker.VersionId, IfMatchLastModifiedTime: new(time.Now()),
	})))
}

func testQuotedETag(t *testing.T, h *harness) {
	const etag = `"d41d8cd98f00b204e9800998ecf8427e"`
	h.runCLI("object", "put", testAccount+"/"+*testBucket+"/k", "--etag", etag)
	head := requireResult(h.s3.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: testBucket, Key: new("k")}))(t)
	require.Equal(t, etag, *head.ETag)
	require.Equal(t, "NotModified", getErrorCode(h.readObject("k", s3.GetObjectInput{IfNoneMatch: head.ETag})))
	requireResult(h.deleteObject("k", s3.DeleteObjectInput{IfMatch: head.ETag}))(t)
}
