package router

import (
	"context"
	"errors"
	"io"
	"math"
	"mime"
	"net/http"
	"strconv"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/router/apijson"
	"github.com/vokara/cellindex/internal/rpc/requestlimit"
	"github.com/vokara/cellindex/internal/rpc/security"
)

const (
	jsonMediaType   = "application/json"
	binaryMediaType = "application/proto"
	utf8Suffix      = "; charset=utf-8"
)

// connectMux serves Connect methods whose requests and replies count against limiter.
type connectMux struct {
	*http.ServeMux
	limiter *requestlimit.Limiter
}

func registerConnect(mux connectMux, service cellindexv1.IndexServiceServer) {
	mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		rejectRequest(statusOverride{writer, http.StatusNotFound}, request, cellindexv1.Errorf(
			cellindexv1.Error_NOT_IMPLEMENTED,
			"path is %q, expected /cellindex.v1.IndexService/METHOD with a method of that service", request.URL.Path))
	})
	registerMethods(mux, service)
}

// replyCostFactor counts a reply's message and its encoding, which are both held until it is sent.
const replyCostFactor = 2

// connectCall is the context value of connectCallKey.
type connectCall struct {
	// request is the message that decodeBody has read.
	request proto.Message
	replies *requestlimit.ReplyShare
}

type connectCallKey struct{}

// reserveReply returns OVERLOADED instead of a large reply to a read, if too many others are unsent.
// The reservation of a mutation's request covers its reply.
func (c connectCall) reserveReply(response proto.Message) error {
	size := proto.Size(response)
	if size <= requestlimit.MaxSmallReplySize || c.request.(cellindexv1.RequestBody).Envelope().IsMutation() {
		return nil
	}
	return c.replies.AddReply(replyCostFactor*int64(size), true)
}

func registerMethod[Request, Response any](
	mux connectMux, path string, method func(context.Context, *Request) (*Response, error),
) {
	serve := func(ctx context.Context, _ *emptypb.Empty) (*Response, error) {
		call := ctx.Value(connectCallKey{}).(connectCall)
		response, err := method(ctx, any(call.request).(*Request))
		if err == nil {
			err = call.reserveReply(any(response).(proto.Message))
		}
		if err != nil {
			return nil, newConnectError(cellindexv1.AsError(err))
		}
		return response, nil
	}
	handler := connect.NewUnaryHandlerSimple(path, serve,
		connect.WithCodec(responseCodec{"json", apijson.Append}),
		connect.WithCodec(responseCodec{"json" + utf8Suffix, apijson.Append}),
		connect.WithCodec(responseCodec{"proto", proto.MarshalOptions{}.MarshalAppend}),
		connect.WithInterceptors(connect.UnaryInterceptorFunc(describeExpiry)),
		// Many HTTP clients offer gzip by default, which costs more than it saves inside a region.
		connect.WithCompressMinBytes(math.MaxInt))
	mux.HandleFunc(path, func(writer http.ResponseWriter, request *http.Request) {
		mux.serveCall(handler, writer, request, any(new(Request)).(proto.Message))
	})
}

// describeExpiry adds the detail to the error that Connect returns if a context ends before its handler starts.
func describeExpiry(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		if _, hasDetail := errors.AsType[*connect.Error](err); err != nil && !hasDetail {
			return nil, newConnectError(cellindexv1.Errorf(cellindexv1.Error_DEADLINE_PASSED,
				"the call ended before the router had sent it: %v", err))
		}
		return response, err
	}
}

// normalizeContentType gives the header the exact name of one of the handler's codecs, or refuses it.
func normalizeContentType(header http.Header) *cellindexv1.Error {
	received := header.Get("Content-Type")
	mediaType, parameters, err := mime.ParseMediaType(received)
	normalized := strings.ToLower(mime.FormatMediaType(mediaType, parameters))
	isJSON := strings.TrimSuffix(normalized, utf8Suffix) == jsonMediaType
	if err != nil || (!isJSON && normalized != binaryMediaType) {
		return newInvalidArgument("Content-Type is %.100q, expected %s, optionally with charset=utf-8, or %s",
			received, jsonMediaType, binaryMediaType)
	}
	header.Set("Content-Type", normalized)
	return nil
}

// checkConnectHeaders refuses the headers that Connect would refuse without a detail.
func checkConnectHeaders(header http.Header) *cellindexv1.Error {
	const maxDigitCount = 10
	if timeout := header.Get("Connect-Timeout-Ms"); timeout != "" {
		if milliseconds, err := strconv.ParseInt(timeout, 10, 64); err != nil || milliseconds < 0 ||
			len(timeout) > maxDigitCount {
			return newInvalidArgument("Connect-Timeout-Ms is %.20q, expected up to %d digits", timeout, maxDigitCount)
		}
	}
	if version := header.Get("Connect-Protocol-Version"); version != "" && version != "1" {
		return newInvalidArgument("Connect-Protocol-Version is %.20q, expected 1", version)
	}
	return nil
}

// serveCall decodes the body into message before Connect sees it, because Connect
// would decompress and buffer it outside the budget, and drop the detail of an error.
func (m connectMux) serveCall(
	handler http.Handler, writer http.ResponseWriter, request *http.Request, message proto.Message,
) {
	if request.Method != http.MethodPost {
		writer.Header().Set("Allow", http.MethodPost)
		rejectRequest(statusOverride{writer, http.StatusMethodNotAllowed}, request,
			newInvalidArgument("the HTTP method is %.20q, expected POST", request.Method))
		return
	}
	if rejection := normalizeContentType(request.Header); rejection != nil {
		rejectRequest(statusOverride{writer, http.StatusUnsupportedMediaType}, request, rejection)
		return
	}
	if err := security.IdentifyConnection(request.TLS).Authorize(security.AccessData); err != nil {
		rejectRequest(writer, request, cellindexv1.Errorf(cellindexv1.Error_PERMISSION_DENIED, "%v", err))
		return
	}
	if rejection := checkConnectHeaders(request.Header); rejection != nil {
		rejectRequest(writer, request, rejection)
		return
	}
	caller, reservation := requestlimit.IdentifyCaller(request.TLS), m.limiter.Index.NewReservation()
	defer reservation.Release()
	reservation.AttachCaller(caller)
	if err := decodeBody(request, &reservation, message); err != nil {
		reservation.Release()
		rejectRequest(writer, request, cellindexv1.AsError(err))
		return
	}
	reservation.DetachCaller()
	call := connectCall{message, m.limiter.NewReplyShare(caller, nil)} // timedWriter ends a stalled reply.
	defer call.replies.Close()
	ctx := requestlimit.WithReservation(request.Context(), &reservation)
	request = request.WithContext(context.WithValue(ctx, connectCallKey{}, call))
	request.Body = http.NoBody
	handler.ServeHTTP(writer, request)
}

var errorWriter = connect.NewErrorWriter()

// rejectRequest ignores errors, which occur only if the caller is gone.
func rejectRequest(writer http.ResponseWriter, request *http.Request, rejection *cellindexv1.Error) {
	_, _ = io.CopyN(io.Discard, request.Body, maxDiscardedSize)
	_ = errorWriter.Write(writer, request, newConnectError(rejection))
}

// statusOverride replaces the HTTP status that Connect derives from an error's code.
type statusOverride struct {
	http.ResponseWriter
	status int
}

func (w statusOverride) WriteHeader(int) { w.ResponseWriter.WriteHeader(w.status) }

func newConnectError(apiError *cellindexv1.Error) *connect.Error {
	converted := connect.NewError(connect.Code(apiError.Code()), apiError)
	var message proto.Message = apiError
	if apiError.Outcome == cellindexv1.Error_UNKNOWN { // The view is slower to encode, and no other error needs it.
		message = apijson.ExposeZeroEnums(apiError)
	}
	if detail, err := connect.NewErrorDetail(message); err == nil {
		converted.AddDetail(detail)
	}
	return converted
}

// withCaller returns the context of request with the peer that gRPC would have
// attached, so that both protocols share one authorization check.
func withCaller(request *http.Request) context.Context {
	caller := &peer.Peer{}
	if request.TLS != nil {
		caller.AuthInfo = credentials.TLSInfo{State: *request.TLS}
	}
	return peer.NewContext(request.Context(), caller)
}
