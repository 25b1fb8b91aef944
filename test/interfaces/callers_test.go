package interfaces

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/testing/bench/unary"
)

type (
	caller  unary.Caller
	decoder = unary.Decoder
)

func newClientCaller(connected *client.Client) caller {
	return func(ctx context.Context, request cellindexv1.RequestBody) decoder {
		return unary.ReturnResult(connected.Do(ctx, request.Envelope()))
	}
}

func newGRPCCaller(t testing.TB, address string) caller {
	conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	return caller(unary.NewGRPCCaller(conn))
}

func newJSONCaller(t testing.TB, routerURL string) caller {
	transport := &http.Transport{MaxIdleConnsPerHost: saturatingCallerCount}
	t.Cleanup(transport.CloseIdleConnections)
	return caller(unary.NewJSONCaller(transport, routerURL))
}

var errNoCommand = errors.New("the CLI has no command for this call")

func (r *region) callCLI(ctx context.Context, request cellindexv1.RequestBody) decoder {
	arguments := buildArguments(request)
	if arguments == nil {
		return unary.ReturnResult(nil, errNoCommand)
	}
	output, err := r.NewCommand(ctx, append(arguments, "--output=json")...).Output()
	return unary.DecodeJSON(request, output, err)
}

func addVersionFlag(arguments []string, versionID string) []string {
	if versionID == "" {
		return arguments
	}
	return append(arguments, "--version-id", versionID)
}

func buildArguments(request cellindexv1.RequestBody) []string {
	bucket := request.Envelope().Account() + "/" + request.Envelope().Bucket()
	switch request := request.(type) {
	case *cellindexv1.GetObjectRequest:
		if request.Range == nil && request.Key != absentKey {
			return addVersionFlag([]string{"object", "get", bucket + "/" + request.Key}, request.VersionId)
		}
	case *cellindexv1.PutObjectRequest:
		if request.SystemMetadata == nil {
			return []string{
				"object",
				"put",
				bucket + "/" + request.Key,
				"--etag", request.Etag,
				"--location", string(request.Location),
			}
		}
	case *cellindexv1.DeleteObjectRequest:
		return addVersionFlag([]string{"object", "delete", bucket + "/" + request.Key}, request.VersionId)
	case *cellindexv1.ListObjectsRequest:
		return []string{
			"object",
			"list",
			bucket + "/" + request.Prefix,
			"--delimiter", request.Delimiter,
			"--max-keys", fmt.Sprint(*request.MaxKeys),
		}
	case *cellindexv1.ListObjectVersionsRequest:
		return []string{"object", "list", bucket, "--versions", "--max-keys", fmt.Sprint(*request.MaxKeys)}
	case *cellindexv1.CreateBucketRequest:
		return []string{"bucket", "create", bucket}
	case *cellindexv1.DeleteBucketRequest:
		return []string{"bucket", "delete", bucket}
	case *cellindexv1.GetBucketUsageRequest:
		return []string{"bucket", "usage", bucket}
	case *cellindexv1.ListBucketsRequest:
		if request.MaxBuckets == 0 {
			return []string{"bucket", "list", request.Account}
		}
	}
	return nil
}
