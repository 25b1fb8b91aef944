// Package unary calls any method of the IndexService through gRPC or JSON, as a program without the Go client does.
package unary

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// A Caller makes one call through an interface. It is safe for concurrent use.
type Caller func(context.Context, cellindexv1.RequestBody) Decoder

// A Decoder returns the result of a call. A benchmark need not measure the decoding
// of a text response, whose cost depends on the caller's language.
type Decoder func() (*cellindexv1.Response, error)

// ReturnResult returns the Decoder of a result that is already decoded.
func ReturnResult(response *cellindexv1.Response, err error) Decoder {
	return func() (*cellindexv1.Response, error) { return response, err }
}

// DecodeJSON returns the Decoder of the JSON response to request, which fails with readErr unless that is nil.
func DecodeJSON(request cellindexv1.RequestBody, encoded []byte, readErr error) Decoder {
	return func() (*cellindexv1.Response, error) {
		envelope, response := newResponse(request)
		return envelope, cmp.Or(readErr, protojson.Unmarshal(encoded, response))
	}
}

// newResponse returns an envelope with an empty response to request inside it.
func newResponse(request cellindexv1.RequestBody) (*cellindexv1.Response, proto.Message) {
	wrapped, envelope := request.Envelope().ProtoReflect(), &cellindexv1.Response{}
	number := wrapped.WhichOneof(wrapped.Descriptor().Oneofs().Get(0)).Number()
	field := envelope.ProtoReflect().Descriptor().Fields().ByNumber(number)
	return envelope, envelope.ProtoReflect().Mutable(field).Message().Interface()
}

// getMethodPath returns the path of the method of request, in both protocols.
func getMethodPath(request cellindexv1.RequestBody) string {
	return "/cellindex.v1.IndexService/" + request.Envelope().Method()
}

// NewGRPCCaller returns a Caller whose calls share connection.
func NewGRPCCaller(connection *grpc.ClientConn) Caller {
	return func(ctx context.Context, request cellindexv1.RequestBody) Decoder {
		envelope, response := newResponse(request)
		return ReturnResult(envelope, connection.Invoke(ctx, getMethodPath(request), request, response))
	}
}

// NewJSONCaller returns a Caller that posts to the router at routerURL.
func NewJSONCaller(transport *http.Transport, routerURL string) Caller {
	return func(ctx context.Context, request cellindexv1.RequestBody) Decoder {
		encoded, err := protojson.Marshal(request)
		if err != nil {
			return ReturnResult(nil, err)
		}
		url := routerURL + getMethodPath(request)
		post, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(encoded))
		if err != nil {
			return ReturnResult(nil, err)
		}
		post.Header.Set("Content-Type", "application/json")
		reply, err := transport.RoundTrip(post)
		if err != nil {
			return ReturnResult(nil, err)
		}
		defer reply.Body.Close()
		body, err := io.ReadAll(reply.Body)
		if err == nil && reply.StatusCode != http.StatusOK {
			err = decodeConnectError(body)
		}
		return DecodeJSON(request, body, err)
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
