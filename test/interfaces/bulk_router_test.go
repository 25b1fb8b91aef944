package interfaces

import (
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func sendBatch(t *testing.T, service cellindexv1.BulkServiceClient, segments ...*cellindexv1.ImportSegment) error {
	stream, err := service.ImportBatch(t.Context())
	require.NoError(t, err)
	for _, segment := range segments {
		require.NoError(t, stream.Send(segment))
	}
	response, err := stream.CloseAndRecv()
	if err != nil {
		return cellindexv1.AsError(err)
	}
	require.Len(t, response.Results, 1)
	require.Nil(t, response.Results[0].Error)
	return nil
}

func TestRouterImportsAndExportsASplitBucket(t *testing.T) {
	t.Parallel()
	r := startRegion(t)
	r.RequireCLI("bucket", "create", account+"/photos")
	r.RequireCLI("bucket", "split", account+"/photos", "--at", "m")
	connection, err := grpc.NewClient(r.Router.Address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer connection.Close()
	service := cellindexv1.NewBulkServiceClient(connection)

	begun, err := service.BeginImport(t.Context(),
		&cellindexv1.BeginImportRequest{Account: account, Bucket: "photos", ImportId: "input", RequestId: "first"})
	require.NoError(t, err)
	require.Equal(t, []string{"m"}, begun.Boundaries)
	newSegment := func(partitionKey string, offset int64, key string) *cellindexv1.ImportSegment {
		return &cellindexv1.ImportSegment{
			Account: account, Bucket: "photos", ImportId: "input", RequestId: "first", PartitionKey: &partitionKey,
			Offset: offset, IsLast: offset == 1, Versions: []*cellindexv1.ObjectVersion{{Key: key}},
			Options: &cellindexv1.ImportOptions{ConfirmedVersionCount: new(int64(4))},
		}
	}
	foreign := newSegment("", 1, "b")
	foreign.Account = "other"
	require.ErrorIs(t, sendBatch(t, service, newSegment("", 0, "a"), foreign), cellindexv1.Error_INVALID_ARGUMENT)
	require.NoError(t, sendBatch(t, service, newSegment("", 0, "a"), newSegment("", 1, "b")))
	require.NoError(t, sendBatch(t, service, newSegment("m", 0, "x"), newSegment("m", 1, "y")))
	_, err = service.FinishImport(t.Context(), &cellindexv1.FinishImportRequest{
		Account: account, Bucket: "photos", ImportId: "input", RequestId: "first", VersionCount: 4,
	})
	require.NoError(t, err)

	exportKeys := func(keys *cellindexv1.KeyRange) (exported string, _ error) {
		request := &cellindexv1.ExportBucketRequest{Account: account, Bucket: "photos", Keys: keys}
		stream, err := service.ExportBucket(t.Context(), request)
		for err == nil {
			var page *cellindexv1.ExportBucketResponse
			page, err = stream.Recv()
			for _, version := range page.GetVersions() {
				exported += version.Key
			}
		}
		if errors.Is(err, io.EOF) {
			return exported, nil
		}
		return "", cellindexv1.AsError(err)
	}
	for expected, keys := range map[string]*cellindexv1.KeyRange{
		"abxy": nil, "bx": {Start: "b", End: "y"}, "ab": {End: "m"}, "y": {Start: "xx"}, "": {Start: "c", End: "n"},
	} {
		actual, err := exportKeys(keys)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	_, err = exportKeys(&cellindexv1.KeyRange{Start: "b", End: "a"})
	require.ErrorIs(t, err, cellindexv1.Error_INVALID_ARGUMENT)

	lines := r.RequireCLI("bucket", "export", account+"/photos", "-", "--start-key", "b", "--end-key", "y")
	require.Equal(t, 2, strings.Count(lines, "\n"), lines)
}
