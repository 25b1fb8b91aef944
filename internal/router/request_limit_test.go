package router

import (
	"compress/gzip"
	"io"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func compressBody(t *testing.T, body string) string {
	var compressed strings.Builder
	writer := gzip.NewWriter(&compressed)
	_, err := io.WriteString(writer, body)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	return compressed.String()
}

func measureAllocatedBytes(run func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestExpandingBodyIsRefusedBeforeItIsDecoded(t *testing.T) {
	c := newPlaintextCaller(t)
	for _, test := range []struct{ method, mediaType, body, expected string }{
		{"DeleteObjects", jsonMediaType, `{"objects":[{}` + strings.Repeat(",{}", 5_500_000) + "]}", "many entries"},
		{"PutObject", jsonMediaType, `{"key":"\\","tags":[{}` + strings.Repeat(",{}", 1<<20) + "]}", "many entries"},
		{"DeleteObjects", binaryMediaType, strings.Repeat("\x32\x00", 1<<20), "objects has too many entries"},
		{"DeleteObjects", binaryMediaType, strings.Repeat("\x32\x00", 8<<20), "expected at most 4194304"},
	} {
		body := compressBody(t, test.body)
		header := http.Header{"Content-Type": {test.mediaType}, "Content-Encoding": {"gzip"}}
		allocatedBytes := measureAllocatedBytes(func() {
			status, actual := c.postJSON(test.method, body, header)
			require.Equal(t, http.StatusBadRequest, status)
			require.Contains(t, actual, test.expected)
		})
		require.Less(t, allocatedBytes, uint64(32<<20))
	}
}

func TestLargestValidRequestsReachTheService(t *testing.T) {
	c := newPlaintextCaller(t)
	part := &cellindexv1.CompletedPart{PartNumber: 10_000, Etag: strings.Repeat("\x01", 128)}
	object := &cellindexv1.ObjectIdentifier{Key: strings.Repeat(`{,"[`, 256), IfMatch: part.Etag}
	for method, request := range map[string]cellindexv1.RequestBody{
		"CompleteMultipartUpload": &cellindexv1.CompleteMultipartUploadRequest{
			Parts: slices.Repeat([]*cellindexv1.CompletedPart{part}, 10_000),
		},
		"DeleteObjects": &cellindexv1.DeleteObjectsRequest{
			Objects: slices.Repeat([]*cellindexv1.ObjectIdentifier{object}, 1000),
		},
	} {
		body := compressBody(t, protojson.Format(request))
		status, _ := c.postJSON(method, body, http.Header{"Content-Encoding": {"gzip"}})
		require.Equal(t, http.StatusNotFound, status)
		err := c.conn.Invoke(t.Context(), "/cellindex.v1.IndexService/"+method, request, &cellindexv1.Response{})
		require.ErrorIs(t, cellindexv1.AsError(err), cellindexv1.Error_NO_SUCH_KEY)
	}
}
