package router

import (
	"context"
	"crypto/tls"
	"io"
	"mime"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/proto"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/router/apijson"
	"github.com/vokara/cellindex/internal/rpc/indexservice"
	"github.com/vokara/cellindex/internal/rpc/requestlimit"
	"github.com/vokara/cellindex/internal/rpc/security"
)

const (
	jsonMediaType   = "application/json"
	binaryMediaType = "application/proto"
	utf8Suffix      = "; charset=utf-8"

	// replyCostFactor counts a reply's message and its encoding, which are both held until it is sent.
	replyCostFactor     = 2
	maxPooledBufferSize = 8 << 20
)

// connectMethod serves one method as Connect unary calls, whose requests and replies count against limiter.
// Connect's own handler would decompress and buffer a body outside that budget, and drop the detail of an error.
type connectMethod struct {
	service cellindexv1.IndexServiceServer
	handler grpc.MethodHandler
	limiter *requestlimit.Limiter
}

func registerConnect(mux *http.ServeMux, limiter *requestlimit.Limiter, service cellindexv1.IndexServiceServer) {
	mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		rejectRequest(statusOverride{writer, http.StatusNotFound}, request, cellindexv1.Errorf(
			cellindexv1.Error_NOT_IMPLEMENTED,
			"path is %q, expected /cellindex.v1.IndexService/METHOD with a method of that service", request.URL.Path))
	})
	for _, method := range cellindexv1.IndexService_ServiceDesc.Methods {
		mux.Handle(indexservice.PathPrefix+method.MethodName, connectMethod{service, method.Handler, limiter})
	}
}

// normalizeContentType gives the header one of the three values that the router accepts, or refuses it.
func normalizeContentType(header http.Header) *cellindexv1.Error {
	received := header.Get("Content-Type")
	if received == jsonMediaType {
		return nil
	}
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

// applyConnectHeaders returns the context of a call, which has the caller's timeout.
func applyConnectHeaders(request *http.Request) (context.Context, context.CancelFunc, *cellindexv1.Error) {
	const maxDigitCount = 10
	if version := request.Header.Get("Connect-Protocol-Version"); version != "" && version != "1" {
		return nil, nil, newInvalidArgument("Connect-Protocol-Version is %.20q, expected 1", version)
	}
	timeout := request.Header.Get("Connect-Timeout-Ms")
	if timeout == "" {
		return request.Context(), func() {}, nil
	}
	milliseconds, err := strconv.ParseInt(timeout, 10, 64)
	if err != nil || milliseconds < 0 || len(timeout) > maxDigitCount {
		return nil, nil, newInvalidArgument(
			"Connect-Timeout-Ms is %.20q, expected up to %d digits", timeout, maxDigitCount)
	}
	ctx, cancel := context.WithTimeout(request.Context(), time.Duration(milliseconds)*time.Millisecond)
	return ctx, cancel, nil
}

func (m connectMethod) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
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
	ctx, cancel, rejection := applyConnectHeaders(request)
	if rejection != nil {
		rejectRequest(writer, request, rejection)
		return
	}
	defer cancel()
	if err := m.serveCall(withCaller(ctx, request.TLS), writer, request); err != nil {
		rejectRequest(writer, request, cellindexv1.AsError(err))
	}
}

// serveCall has written nothing if it fails.
func (m connectMethod) serveCall(ctx context.Context, writer http.ResponseWriter, request *http.Request) error {
	caller, reservation := requestlimit.IdentifyCaller(request.TLS), m.limiter.Index.NewReservation()
	defer reservation.Release()
	var body cellindexv1.RequestBody
	// gRPC's handler signature requires the type any.
	decode := func(message any) error {
		body = message.(cellindexv1.RequestBody)
		reservation.AttachCaller(caller)
		defer reservation.DetachCaller()
		if err := decodeBody(request, &reservation, body); err != nil || ctx.Err() == nil {
			return err
		}
		return cellindexv1.Errorf(cellindexv1.Error_DEADLINE_PASSED,
			"the call ended before the router had sent it: %v", ctx.Err())
	}
	var timing *indexservice.ServerTiming
	if parent := request.Header.Get(indexservice.TraceParentHeader); parent != "" {
		ctx, timing = indexservice.StartTrace(ctx, parent)
	}
	result, err := m.handler(m.service, requestlimit.WithReservation(ctx, &reservation), decode, nil)
	if timing != nil {
		writer.Header().Set(indexservice.ServerTimingHeader, timing.FormatHeader())
	}
	if err != nil {
		return err
	}
	response := result.(sizedMessage)
	// The reservation of a mutation's request covers its reply.
	if size := response.SizeVT(); size > requestlimit.MaxSmallReplySize && !body.Envelope().IsMutation() {
		replies := m.limiter.NewReplyShare(caller, nil) // timedWriter ends a stalled reply.
		defer replies.Close()
		if err := replies.AddReply(replyCostFactor*int64(size), true); err != nil {
			return err
		}
	}
	return writeResponse(writer, request, response)
}

// sizedMessage is a response of the IndexService.
type sizedMessage interface {
	proto.Message
	SizeVT() int
}

var replyBuffers = sync.Pool{New: func() any { return new([]byte) }}

// writeResponse never compresses. Many HTTP clients offer gzip by default, which costs more than it saves inside a
// region. It ignores the errors of writer, which occur only if the caller is gone.
func writeResponse(writer http.ResponseWriter, request *http.Request, response proto.Message) (err error) {
	appendMessage := apijson.Append
	if getMediaType(request) == binaryMediaType {
		appendMessage = proto.MarshalOptions{}.MarshalAppend
	}
	buffer := replyBuffers.Get().(*[]byte)
	if *buffer, err = appendMessage((*buffer)[:0], response); err != nil {
		// A mutation has committed by now.
		return &cellindexv1.Error{
			Reason: cellindexv1.Error_INTERNAL, Outcome: cellindexv1.Error_UNKNOWN, Message: "encode: " + err.Error(),
		}
	}
	writer.Header().Set("Content-Type", request.Header.Get("Content-Type"))
	writer.Header().Set("Content-Length", strconv.Itoa(len(*buffer)))
	_, _ = writer.Write(*buffer)
	if cap(*buffer) <= maxPooledBufferSize {
		replyBuffers.Put(buffer)
	}
	return nil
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

// withCaller adds the peer that gRPC would have attached, so that both protocols share one authorization check.
func withCaller(ctx context.Context, state *tls.ConnectionState) context.Context {
	caller := &peer.Peer{}
	if state != nil {
		caller.AuthInfo = credentials.TLSInfo{State: *state}
	}
	return peer.NewContext(ctx, caller)
}
