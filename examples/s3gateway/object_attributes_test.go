package main

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

// completeUpload gives the parts the numbers 2, 4 and so on.
func (h *harness) completeUpload(upload *s3.CreateMultipartUploadOutput, contents ...string) {
	var completed types.CompletedMultipartUpload
	for i, content := range contents {
		number := new(int32(2 * (i + 1)))
		part := requireResult(h.s3.UploadPart(h.t.Context(), &s3.UploadPartInput{
			Bucket: testBucket, Key: upload.Key, UploadId: upload.UploadId, PartNumber: number,
			Body: strings.NewReader(content),
		}))(h.t)
		completed.Parts = append(completed.Parts, types.CompletedPart{PartNumber: number, ETag: part.ETag})
	}
	requireResult(h.s3.CompleteMultipartUpload(h.t.Context(), &s3.CompleteMultipartUploadInput{
		Bucket: testBucket, Key: upload.Key, UploadId: upload.UploadId, MultipartUpload: &completed,
	}))(h.t)
}

// sendTruncatedRequest omits the last bytes of request, and then ends its side of the connection.
func (h *harness) sendTruncatedRequest(request *http.Request, omittedSize int) (status int, body string) {
	var encoded bytes.Buffer
	require.NoError(h.t, request.Write(&encoded))
	connection := requireResult(net.Dial("tcp", request.URL.Host))(h.t)
	defer connection.Close()
	requireResult(connection.Write(encoded.Bytes()[:encoded.Len()-omittedSize]))(h.t)
	require.NoError(h.t, connection.(*net.TCPConn).CloseWrite())
	response := requireResult(http.ReadResponse(bufio.NewReader(connection), request))(h.t)
	defer response.Body.Close()
	return response.StatusCode, string(requireResult(io.ReadAll(response.Body))(h.t))
}

func TestAttributesAndMetadata(t *testing.T) {
	h, ctx := startHarness(t), t.Context()

	t.Run("GetObjectAttributes pages through the parts", func(t *testing.T) {
		const partSize = 5 << 20
		upload := requireResult(h.s3.CreateMultipartUpload(ctx,
			&s3.CreateMultipartUploadInput{Bucket: testBucket, Key: new("parts")}))(t)
		h.completeUpload(upload, strings.Repeat("a", partSize), "")
		input := &s3.GetObjectAttributesInput{
			Bucket: testBucket, Key: upload.Key, MaxParts: new(int32(1)),
			ObjectAttributes: []types.ObjectAttributes{"ObjectParts", "ObjectSize", "StorageClass"},
		}
		first := requireResult(h.s3.GetObjectAttributes(ctx, input))(t)
		require.Equal(t, []any{int64(partSize), types.StorageClassStandard, (*string)(nil), int32(2), true},
			[]any{*first.ObjectSize, first.StorageClass, first.ETag, *first.ObjectParts.TotalPartsCount,
				*first.ObjectParts.IsTruncated})
		require.WithinDuration(t, time.Now(), *first.LastModified, time.Minute)
		input.PartNumberMarker = first.ObjectParts.NextPartNumberMarker
		second := requireResult(h.s3.GetObjectAttributes(ctx, input))(t).ObjectParts
		require.Equal(t, []types.ObjectPart{{PartNumber: new(int32(4)), Size: new(int64(0))}}, second.Parts)
		require.False(t, *second.IsTruncated)
	})

	t.Run("non-ASCII metadata is an RFC 2047 word", func(t *testing.T) {
		metadata := map[string]string{"city": "Zürich", "plain": "a b=?"}
		requireResult(h.putObject("k", "A", s3.PutObjectInput{Metadata: metadata}))(t)
		head := requireResult(h.s3.HeadObject(ctx, &s3.HeadObjectInput{Bucket: testBucket, Key: new("k")}))(t)
		require.Equal(t, map[string]string{"city": "=?UTF-8?q?Z=C3=BCrich?=", "plain": "a b=?"}, head.Metadata)
	})

	t.Run("an incomplete body is a client error", func(t *testing.T) {
		upload := requireResult(h.s3.CreateMultipartUpload(ctx,
			&s3.CreateMultipartUploadInput{Bucket: testBucket, Key: new("short")}))(t)
		for _, target := range []string{"photos/short", "photos/short?partNumber=1&uploadId=" + *upload.UploadId} {
			for _, size := range []int{100, 1 << 20} {
				request := h.newRequest(http.MethodPut, target, strings.Repeat("a", size))
				h.signRequest(request)
				status, body := h.sendTruncatedRequest(request, 50)
				require.Equal(t, http.StatusBadRequest, status, "%s of %d bytes: %s", target, size, body)
			}
		}
		require.Equal(t, "NoSuchKey", getErrorCode(h.readObject("short", s3.GetObjectInput{})))
	})
}
