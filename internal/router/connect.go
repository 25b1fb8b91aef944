package router

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net/http"

	"connectrpc.com/connect"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func registerConnect(mux *http.ServeMux, service cellindexv1.IndexServiceServer) {
	mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		rejectRequest(writer, http.StatusNotFound, connect.CodeUnimplemented,
			fmt.Sprintf("path is %q, expected /cellindex.v1.IndexService/METHOD with a method of that service", request.URL.Path))
	})
	registerMethod(mux, cellindexv1.IndexService_GetObject_FullMethodName, service.GetObject)
	registerMethod(mux, cellindexv1.IndexService_PutObject_FullMethodName, service.PutObject)
	registerMethod(mux, cellindexv1.IndexService_DeleteObject_FullMethodName, service.DeleteObject)
	registerMethod(mux, cellindexv1.IndexService_ListObjects_FullMethodName, service.ListObjects)
	registerMethod(mux, cellindexv1.IndexService_DeleteObjects_FullMethodName, service.DeleteObjects)
	registerMethod(mux, cellindexv1.IndexService_ListObjectVersions_FullMethodName, service.ListObjectVersions)
	registerMethod(mux, cellindexv1.IndexService_PutObjectTagging_FullMethodName, service.PutObjectTagging)
	registerMethod(mux, cellindexv1.IndexService_GetObjectTagging_FullMethodName, service.GetObjectTagging)
	registerMethod(mux, cellindexv1.IndexService_UpdateObjectLocation_FullMethodName, service.UpdateObjectLocation)
	registerMethod(mux, cellindexv1.IndexService_CreateBucket_FullMethodName, service.CreateBucket)
	registerMethod(mux, cellindexv1.IndexService_DeleteBucket_FullMethodName, service.DeleteBucket)
	registerMethod(mux, cellindexv1.IndexService_GetBucket_FullMethodName, service.GetBucket)
	registerMethod(mux, cellindexv1.IndexService_PutBucketVersioning_FullMethodName, service.PutBucketVersioning)
	registerMethod(mux, cellindexv1.IndexService_GetBucketUsage_FullMethodName, service.GetBucketUsage)
	registerMethod(mux, cellindexv1.IndexService_ListBuckets_FullMethodName, service.ListBuckets)
	registerMethod(mux, cellindexv1.IndexService_CreateMultipartUpload_FullMethodName, service.CreateMultipartUpload)
	registerMethod(mux, cellindexv1.IndexService_UploadPart_FullMethodName, service.UploadPart)
	registerMethod(mux, cellindexv1.IndexService_CompleteMultipartUpload_FullMethodName, service.CompleteMultipartUpload)
	registerMethod(mux, cellindexv1.IndexService_AbortMultipartUpload_FullMethodName, service.AbortMultipartUpload)
	registerMethod(mux, cellindexv1.IndexService_ListParts_FullMethodName, service.ListParts)
	registerMethod(mux, cellindexv1.IndexService_ListMultipartUploads_FullMethodName, service.ListMultipartUploads)
	registerMethod(mux, cellindexv1.IndexService_FetchGarbage_FullMethodName, service.FetchGarbage)
	registerMethod(mux, cellindexv1.IndexService_AcknowledgeGarbage_FullMethodName, service.AcknowledgeGarbage)
	registerMethod(mux, cellindexv1.IndexService_ResolveLocation_FullMethodName, service.ResolveLocation)
}

func registerMethod[Request, Response any](mux *http.ServeMux, path string, method func(context.Context, *Request) (*Response, error)) {
	serve := func(ctx context.Context, request *Request) (*Response, error) {
		response, err := method(ctx, request)
		if err != nil {
			return nil, newConnectError(cellindexv1.AsError(err))
		}
		return response, nil
	}
	handler := connect.NewUnaryHandlerSimple(path, serve,
		connect.WithCodec(jsonCodec("json")),
		connect.WithCodec(jsonCodec("json; charset=utf-8")),
		connect.WithReadMaxBytes(maxRequestSize),
		// Many HTTP clients offer gzip by default, which costs more than it saves inside a region.
		connect.WithCompressMinBytes(math.MaxInt))
	mux.HandleFunc(path, func(writer http.ResponseWriter, request *http.Request) {
		// This is curl's default, which Connect would reject without a message.
		if contentType := request.Header.Get("Content-Type"); contentType == "application/x-www-form-urlencoded" {
			rejectRequest(writer, http.StatusUnsupportedMediaType, connect.CodeInvalidArgument,
				fmt.Sprintf("Content-Type is %q, expected application/json", contentType))
			return
		}
		handler.ServeHTTP(writer, request)
	})
}

func rejectRequest(writer http.ResponseWriter, status int, code connect.Code, message string) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(status)
	_ = json.NewEncoder(writer).Encode(map[string]string{"code": code.String(), "message": message}) // It fails only if the caller is gone.
}

func newConnectError(apiError *cellindexv1.Error) *connect.Error {
	converted := connect.NewError(connect.Code(apiError.Code()), apiError)
	if detail, err := connect.NewErrorDetail(apiError); err == nil {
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
