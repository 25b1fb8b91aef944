package interfaces

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
)

// A caller makes one call through an interface. It is safe for concurrent use.
type caller func(context.Context, cellindexv1.RequestBody) decoder

// A decoder returns the result of a call. The decoding of a text response is not
// measured, because its cost depends on the caller's language.
type decoder func() (*cellindexv1.Response, error)

func returnResult(response *cellindexv1.Response, err error) decoder {
	return func() (*cellindexv1.Response, error) { return response, err }
}

// newResponse returns an envelope with an empty response to request inside it.
func newResponse(request cellindexv1.RequestBody) (*cellindexv1.Response, proto.Message) {
	wrapped, envelope := request.Envelope().ProtoReflect(), &cellindexv1.Response{}
	number := wrapped.WhichOneof(wrapped.Descriptor().Oneofs().Get(0)).Number()
	field := envelope.ProtoReflect().Descriptor().Fields().ByNumber(number)
	return envelope, envelope.ProtoReflect().Mutable(field).Message().Interface()
}

func getMethodPath(request cellindexv1.RequestBody) string {
	return "/cellindex.v1.IndexService/" + request.Envelope().Method()
}

func newClientCaller(connected *client.Client) caller {
	return func(ctx context.Context, request cellindexv1.RequestBody) decoder {
		return returnResult(connected.Do(ctx, request.Envelope()))
	}
}

func newGRPCCaller(t testing.TB, address string) caller {
	conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	return func(ctx context.Context, request cellindexv1.RequestBody) decoder {
		envelope, response := newResponse(request)
		return returnResult(envelope, conn.Invoke(ctx, getMethodPath(request), request, response))
	}
}

func newJSONCaller(t testing.TB, routerURL string) caller {
	connection := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: saturatingCallerCount}}
	t.Cleanup(connection.CloseIdleConnections)
	return func(_ context.Context, request cellindexv1.RequestBody) decoder {
		encoded, err := protojson.Marshal(request)
		if err != nil {
			return returnResult(nil, err)
		}
		reply, err := connection.Post(routerURL+getMethodPath(request), "application/json", bytes.NewReader(encoded))
		if err != nil {
			return returnResult(nil, err)
		}
		defer reply.Body.Close()
		body, err := io.ReadAll(reply.Body)
		if reply.StatusCode != http.StatusOK {
			return returnResult(nil, decodeConnectError(body))
		}
		return func() (*cellindexv1.Response, error) {
			envelope, response := newResponse(request)
			return envelope, cmp.Or(err, protojson.Unmarshal(body, response))
		}
	}
}

func decodeConnectError(body []byte) error {
	var failure struct {
		Details []struct{ Debug json.RawMessage }
	}
	detail := &cellindexv1.Error{}
	if json.Unmarshal(body, &failure) != nil || len(failure.Details) != 1 ||
		protojson.Unmarshal(failure.Details[0].Debug, detail) != nil {
		return fmt.Errorf("unexpected error body %q", body)
	}
	return detail
}

var errNoCommand = errors.New("the CLI has no command for this call")

func (r *region) callCLI(ctx context.Context, request cellindexv1.RequestBody) decoder {
	arguments := buildArguments(request)
	if arguments == nil {
		return returnResult(nil, errNoCommand)
	}
	output, err := r.NewCommand(ctx, append(arguments, "--output=json")...).Output()
	return func() (*cellindexv1.Response, error) {
		envelope, response := newResponse(request)
		return envelope, cmp.Or(err, protojson.Unmarshal(output, response))
	}
}

func buildArguments(request cellindexv1.RequestBody) []string {
	bucket := request.Envelope().Account() + "/" + request.Envelope().Bucket()
	switch request := request.(type) {
	case *cellindexv1.GetObjectRequest:
		if request.Range == nil && request.Key != absentKey {
			return []string{"object", "get", bucket + "/" + request.Key, "--version-id", request.VersionId}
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
		return []string{"object", "delete", bucket + "/" + request.Key, "--version-id", request.VersionId}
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
