package interfaces

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

const (
	traceParent = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01"
	// timingPattern requires a time of execution above 0.
	timingPattern = `^cell;desc=cell-00\d;dur=[\d.]+, attempts;desc=[1-9]\d*, ` +
		`queue;dur=[\d.]+, execution;dur=[0.]*[1-9]`
)

func TestTracedCallsReportTheirTimingThroughEveryInterface(t *testing.T) {
	t.Parallel()
	r := startRegion(t)
	r.RequireCLI("bucket", "create", account+"/photos")
	put := &cellindexv1.PutObjectRequest{Account: account, Bucket: "photos", Key: "key"}

	var timings []cellindexv1.CellTiming
	ctx := cellindexv1.WithTrace(t.Context(), cellindexv1.Trace{
		Parent: traceParent, Observe: func(timing cellindexv1.CellTiming) { timings = append(timings, timing) },
	})
	_, err := r.client.PutObject(ctx, put)
	require.NoError(t, err)
	_, err = r.client.GetObject(ctx, &cellindexv1.GetObjectRequest{Account: account, Bucket: "photos", Key: "absent"})
	require.ErrorIs(t, err, cellindexv1.Error_NO_SUCH_KEY)
	require.Len(t, timings, 2)
	require.NotEmpty(t, timings[0].RequestID)
	require.Empty(t, timings[1].RequestID)
	for _, timing := range timings {
		require.Positive(t, timing.Execution)
		require.Greater(t, timing.Total, timing.Queue+timing.Execution)
	}

	for _, address := range []string{r.Router.Address, r.Endpoints()[0]} {
		connection, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
		require.NoError(t, err)
		defer connection.Close()
		var trailer metadata.MD
		_, err = cellindexv1.NewIndexServiceClient(connection).PutObject(
			metadata.AppendToOutgoingContext(t.Context(), "traceparent", traceParent), put, grpc.Trailer(&trailer))
		require.NoError(t, err)
		require.Regexp(t, timingPattern+`.*, request-id;desc="[\w-]+"$`, strings.Join(trailer.Get("server-timing"), ""))
	}

	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost,
		"http://"+r.Router.Address+"/cellindex.v1.IndexService/PutObject",
		strings.NewReader(`{"account": "`+account+`", "bucket": "absent", "key": "key", "requestId": "a\"\r\nb"}`))
	require.NoError(t, err)
	request.Header = http.Header{"Content-Type": {"application/json"}, "Traceparent": {traceParent}}
	reply, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer reply.Body.Close()
	require.Equal(t, http.StatusNotFound, reply.StatusCode)
	require.Regexp(t, timingPattern+`.*, request-id;desc="a\\"\\r\\nb"$`, reply.Header.Get("Server-Timing"))
}
