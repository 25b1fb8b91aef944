package main

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/bench"
)

// routerTarget sends the calls of the standard workload to a router over gRPC. Its ClientPool only locates buckets.
type routerTarget struct {
	bench.ClientPool
	service cellindexv1.IndexServiceClient
}

// Submit implements bench.Target.
func (r routerTarget) Submit(request *cellindexv1.Request, deadline time.Time, done bench.Callback) {
	go func() {
		ctx, cancel := context.WithDeadline(context.Background(), deadline)
		defer cancel()
		switch {
		case request.GetGetObject() != nil:
			done(callMethod(ctx, r.service.GetObject, request.GetGetObject()))
		case request.GetPutObject() != nil:
			done(callMethod(ctx, r.service.PutObject, request.GetPutObject()))
		case request.GetDeleteObject() != nil:
			done(callMethod(ctx, r.service.DeleteObject, request.GetDeleteObject()))
		case request.GetListObjects() != nil:
			done(callMethod(ctx, r.service.ListObjects, request.GetListObjects()))
		default:
			done(nil, fmt.Errorf("method is %s, expected one of the standard workload", request.Method()))
		}
	}()
}

func callMethod[Request any, Response interface{ Envelope() *cellindexv1.Response }](
	ctx context.Context, method func(context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) (*cellindexv1.Response, error) {
	response, err := method(ctx, request)
	if err != nil {
		return nil, cellindexv1.AsError(err)
	}
	return response.Envelope(), nil
}
