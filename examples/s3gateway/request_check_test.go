package main

import (
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func testRefusedRequests(t *testing.T, h *harness) {
	const original = "original"
	etag := *requireResult(h.putObject("k", original, s3.PutObjectInput{}))(t).ETag
	requireResult(h.putObject("source", "other", s3.PutObjectInput{}))(t)
	for _, test := range []struct {
		method, target, header, body string
		expectedStatus               int
	}{
		{"PUT", "photos/k?encryption", "", "<ObjectEncryption/>", 501},
		{"PUT", "photos/k?partNumber=4294967297&uploadId=1", "", "new", 400},
		{"GET", "photos/k?partNumber=4294967297", "", "", 400},
		{"PUT", "photos/k?versionId=null", "", "new", 501},
		{"PUT", "photos/k", "x-amz-write-offset-bytes: 8", "new", 501},
		{"PUT", "photos/k", "Content-Range: bytes 8-10/11", "new", 501},
		{"PUT", "photos/k", "x-amz-acl: public-read", "new", 501},
		{"PUT", "photos/k", "x-amz-copy-source:", "", 400},
		{"PUT", "photos/k", "x-amz-copy-source: photos/source\nx-amz-copy-source-range: bytes=0-1", "", 501},
		{"PUT", "photos/k", "x-amz-copy-source: photos/source\nx-amz-copy-source-if-match: \"\"", "", 412},
		{"PUT", "photos/k", "x-amz-copy-source: photos/source\nx-amz-source-expected-bucket-owner: other", "", 403},
		{"PUT", "photos/k", "x-amz-copy-source: photos/source\nIf-Match: \"\"", "", 412},
		{"PUT", "photos/k", `If-Match: ""`, "new", 412},
		{"PUT", "photos/k", `If-None-Match: "*"`, "new", 412},
		{"PUT", "photos/k", `If-None-Match: "other", ` + etag, "new", 501},
		{"PUT", "photos/k", "If-None-Match: other\nIf-None-Match: " + etag, "new", 400},
		{"PUT", "photos/k", "If-None-Match: W/" + etag, "new", 501},
		{"PUT", "photos/k", "If-Unmodified-Since: Mon, 01 Jan 2024 00:00:00 GMT", "new", 501},
		{"PUT", "photos/k", "x-amz-checksum-crc32: AAAAAA==", "new", 400},
		{"PUT", "photos/k", "x-amz-trailer: x-amz-checksum-crc32", "new", 400},
		{"PUT", "photos/k", "x-amz-decoded-content-length: 3", "3\r\nnew\r\n0\r\n\r\n", 400},
		{"DELETE", "photos/k?retention", "", "", 501},
		{"DELETE", "photos/k?versionid=1", "", "", 501},
		{"DELETE", "photos/k?versionId=null&versionId=1", "", "", 400},
		{"DELETE", "photos/k", "If-None-Match: *", "", 501},
		{"DELETE", "photos/k", "If-Match:", "", 400},
		{"DELETE", "photos/k", "If-Unmodified-Since: Mon, 01 Jan 2024 00:00:00 GMT", "", 501},
		{"POST", "photos?delete", "If-Match: other", "<Delete><Object><Key>k</Key></Object></Delete>", 501},
		{"POST", "photos?delete", "", "<Delete><Object><Key>k</Key><Etag>x</Etag></Object></Delete>", 501},
		{"POST", "photos?delete", "", "<Delete><Object><Key>k</Key><VersionId/></Object></Delete>", 400},
		{"POST", "photos?delete", "", "<Delete><Object><Key>k</Key></Object><VersionId>1</VersionId></Delete>", 501},
		{"POST", "photos?delete", "", "<Delete><Object><Key>source</Key><Key>k</Key></Object></Delete>", 400},
		{"POST", "photos?delete", "", "<Delete><Object><Key>k</Key>version</Object></Delete>", 400},
		{"POST", "photos?delete", "", `<Delete><Object VersionId="1"><Key>k</Key></Object></Delete>`, 400},
		{"PUT", "photos/k?tagging", "", "<Tagging><TagSet>a=b</TagSet></Tagging>", 400},
		{"PUT", "new", "x-amz-bucket-object-lock-enabled: yes", "", 400},
		{"PUT", "photos/k?tagging", "", "<Tagging><Tagset><Tag><Key>a</Key></Tag></Tagset></Tagging>", 501},
		{"PUT", "photos/k?tagging", "", "<Tagging><Tag><Key>a</Key><Value>b</Value></Tag></Tagging>", 501},
		{"POST", "photos/k?uploadId=1", "", "<CompleteMultipartUpload>" +
			"<Part><PartNumber>1</PartNumber><ETag>a</ETag></Part><part/></CompleteMultipartUpload>", 501},
		{"GET", "photos?metadataConfiguration", "", "", 501},
		{"DELETE", "empty?metadataConfiguration", "", "", 501},
		{"DELETE", "empty//", "", "", 400},
		{"PUT", "empty?versioning", "",
			"<VersioningConfiguration><Status>Enabled</Status>" +
				"<MfaDelete>Enabled</MfaDelete></VersioningConfiguration>", 501},
		{"PUT", "empty", "",
			"<CreateBucketConfiguration><Tags><Tag><Key>a</Key></Tag></Tags></CreateBucketConfiguration>", 501},
	} {
		requireResult(h.putObject("k", original, s3.PutObjectInput{}))(t)
		requireResult(h.s3.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new("empty")}))(t)
		digest := md5.Sum([]byte(test.body))
		headers := strings.Split(test.header+"\nContent-MD5: "+base64.StdEncoding.EncodeToString(digest[:]), "\n")
		status, document := h.sendSignedRequest(test.method, test.target, test.body, headers...)
		assert.Equal(t, test.expectedStatus, status, "%v: %s", test, document)
		content, _ := h.readObject("k", s3.GetObjectInput{})
		assert.Equal(t, original, content, test)
		_, err := h.s3.DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: new("empty")})
		assert.NoError(t, err, test)
	}
}

func testPresignedHeaders(t *testing.T, h *harness) {
	requireResult(h.putObject("source", "other", s3.PutObjectInput{}))(t)
	require.Equal(t, http.StatusOK, h.sendPresignedRequest("PUT", "photos/k?x-id=PutObject&x-amz-meta-owner=alice"+
		"&x-amz-tagging=a%3Db&x-amz-checksum-crc32=AAAAAA%3D%3D&x-amz-sdk-checksum-algorithm=CRC32", "content"))
	head := requireResult(h.s3.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: testBucket, Key: new("k")}))(t)
	assert.Equal(t, map[string]string{"owner": "alice"}, head.Metadata)
	assert.Equal(t, new(int32(1)), head.TagCount)

	assert.Equal(t, http.StatusOK, h.sendPresignedRequest("GET", "photos/k?x-amz-checksum-mode=ENABLED", ""))
	for query, expectedStatus := range map[string]int{
		"x-amz-copy-source=photos%2Fsource":                       http.StatusNotImplemented,
		"x-amz-write-offset-bytes=7":                              http.StatusNotImplemented,
		"X-Amz-Content-Sha256=STREAMING-UNSIGNED-PAYLOAD-TRAILER": http.StatusNotImplemented,
		"x-amz-checksum-crc32=BAAAAA%3D%3D":                       http.StatusBadRequest,
	} {
		assert.Equal(t, expectedStatus, h.sendPresignedRequest("PUT", "photos/k?"+query, ""), query)
	}
	assert.Equal(t, http.StatusPreconditionFailed,
		h.sendPresignedRequest("DELETE", "photos/k?x-amz-if-match-size=1", ""))
	require.Equal(t, "content", requireResult(h.readObject("k", s3.GetObjectInput{}))(t))
}

func testFormUploads(t *testing.T, h *harness) {
	assert.Equal(t, http.StatusNotImplemented, h.postForm("uploads/${filename}", "content", nil))
	fields := map[string]string{"acl": "private", "x-amz-checksum-sha256": *computeSHA256("content")}
	assert.Equal(t, http.StatusNoContent, h.postForm("k", "content", fields))
	assert.Equal(t, http.StatusBadRequest, h.postForm("k", "corrupt", fields))
	assert.Equal(t, http.StatusNotImplemented,
		h.postForm("k", "new", map[string]string{"x-amz-write-offset-bytes": "7"}))
	assert.Equal(t, []string{"k"}, findElements(h.getListing(""), "Key"))
	require.Equal(t, "content", requireResult(h.readObject("k", s3.GetObjectInput{}))(t))
}

func testReadConditions(t *testing.T, h *harness) {
	staleETag := *requireResult(h.putObject("k", "AAAA", s3.PutObjectInput{}))(t).ETag
	etag := *requireResult(h.putObject("k", "BBBB", s3.PutObjectInput{}))(t).ETag
	for header, expectedStatus := range map[string]int{
		"If-Range: " + etag:                           http.StatusPartialContent,
		"If-Range: " + staleETag:                      http.StatusOK,
		"If-Range: W/" + etag:                         http.StatusOK,
		"If-Range: Mon, 01 Jan 2024 00:00:00 GMT":     http.StatusOK,
		"If-Match: " + staleETag + ", " + etag:        http.StatusPartialContent,
		"If-Match: W/" + etag:                         http.StatusPreconditionFailed,
		`If-Match: ""`:                                http.StatusPreconditionFailed,
		"If-None-Match: " + staleETag:                 http.StatusPartialContent,
		"If-None-Match: " + staleETag + ", W/" + etag: http.StatusNotModified,
	} {
		status, body := h.sendSignedRequest("GET", "photos/k", "", "Range: bytes=2-", header)
		assert.Equal(t, expectedStatus, status, header)
		assert.Equal(t, expectedStatus == http.StatusOK, body == "BBBB", header)
	}
}

func testCopiedDeleteMarker(t *testing.T, h *harness) {
	h.enableVersioning()
	marker := requireResult(h.deleteObject("k", s3.DeleteObjectInput{}))(t)
	require.Equal(t, "InvalidRequest", getErrorCode(h.s3.CopyObject(t.Context(), &s3.CopyObjectInput{
		Bucket: testBucket, Key: new("copy"), CopySource: new("photos/k?versionId=" + *marker.VersionId),
	})))
}

func computeSHA256(content string) *string {
	digest := sha256.Sum256([]byte(content))
	return new(base64.StdEncoding.EncodeToString(digest[:]))
}

func testMultipartChecksums(t *testing.T, h *harness) {
	ctx, key, contents := t.Context(), new("k"), []string{strings.Repeat("a", partSize), "b"}
	firstDigest, secondDigest := sha256.Sum256([]byte(contents[0])), sha256.Sum256([]byte(contents[1]))
	for _, objectChecksum := range []string{
		*computeSHA256(contents[0] + contents[1]),
		*computeSHA256(string(firstDigest[:]) + string(secondDigest[:])) + "-2",
	} {
		creation := &s3.CreateMultipartUploadInput{Bucket: testBucket, Key: key}
		uploadID := requireResult(h.s3.CreateMultipartUpload(ctx, creation))(t).UploadId
		var parts []types.CompletedPart
		for i, content := range contents {
			input := &s3.UploadPartInput{
				Bucket: testBucket, Key: key, UploadId: uploadID, PartNumber: new(int32(i + 1)),
				ChecksumSHA256: computeSHA256(content), Body: strings.NewReader("corrupt"),
			}
			assert.Equal(t, "BadDigest", getErrorCode(h.s3.UploadPart(ctx, input)))
			input.Body = strings.NewReader(content)
			parts = append(parts, types.CompletedPart{
				PartNumber: input.PartNumber, ChecksumSHA256: input.ChecksumSHA256,
				ETag: requireResult(h.s3.UploadPart(ctx, input))(t).ETag,
			})
		}
		completeUpload := func(size int64, checksum *string, parts ...types.CompletedPart) (string, error) {
			_, err := h.s3.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
				Bucket: testBucket, Key: key, UploadId: uploadID, MpuObjectSize: &size, ChecksumSHA256: checksum,
				MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
			})
			if err != nil {
				return "", err
			}
			return h.readObject(*key, s3.GetObjectInput{Range: new("bytes=-2")})
		}
		require.Equal(t, "InvalidRequest", getErrorCode(completeUpload(partSize+1, nil, parts[0])))
		require.Equal(t, "BadDigest", getErrorCode(completeUpload(partSize, &objectChecksum, parts[0])))
		mismatchedPart := parts[1]
		mismatchedPart.ChecksumSHA256 = parts[0].ChecksumSHA256
		require.Equal(t, "InvalidPart", getErrorCode(completeUpload(partSize+1, nil, parts[0], mismatchedPart)))
		for range 2 {
			require.Equal(t, "ab", requireResult(completeUpload(partSize+1, &objectChecksum, parts...))(t))
		}
	}
}

// RFC 2046 makes the line end after the closing delimiter optional.
func testFormWithoutFinalLineEnd(t *testing.T, h *harness) {
	for _, size := range []int{0, 100, 100_000} {
		for _, lineEnd := range []string{"", "\r\n"} {
			content := strings.Repeat("x", size)
			body, contentTypeHeader := h.encodeForm("k", content, nil)
			body = strings.TrimSuffix(body, "\r\n") + lineEnd
			status, reply := h.sendRequest(h.newRequest(http.MethodPost, *testBucket, body, contentTypeHeader))
			require.Equal(t, http.StatusNoContent, status, "size %d, line end %q: %s", size, lineEnd, reply)
			require.Equal(t, content, requireResult(h.readObject("k", s3.GetObjectInput{}))(t))
		}
	}
}
