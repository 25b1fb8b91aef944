// Package indexservice implements the unary IndexService on top of one function
// that executes request envelopes. Nodes and routers both serve it.
package indexservice

import (
	"context"
	"errors"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/rpc/security"
)

// ExecuteFunc executes one request. It must be safe for concurrent use.
type ExecuteFunc func(context.Context, *cellindexv1.Request) (*cellindexv1.Response, error)

type server struct {
	cellindexv1.UnsafeIndexServiceServer
	execute ExecuteFunc
}

// New returns a server that checks the caller's role and accounts and then
// calls execute. Every error that it returns is a *cellindexv1.Error.
func New(execute ExecuteFunc) cellindexv1.IndexServiceServer { return &server{execute: execute} }

func (s *server) serveRequest(ctx context.Context, request *cellindexv1.Request) (*cellindexv1.Response, error) {
	caller := security.IdentifyCaller(ctx)
	err := errors.Join(caller.Authorize(security.AccessData), caller.AuthorizeAccount(request.Account()))
	if err != nil {
		return nil, cellindexv1.NewError(cellindexv1.Error_PERMISSION_DENIED, err.Error())
	}
	if parents := metadata.ValueFromIncomingContext(ctx, traceParentKey); len(parents) > 0 {
		var timing *ServerTiming
		ctx, timing = StartTrace(ctx, parents[0])
		// SetTrailer fails only if the caller is gone.
		defer func() { _ = grpc.SetTrailer(ctx, metadata.Pairs(ServerTimingHeader, timing.FormatHeader())) }()
	}
	response, err := s.execute(ctx, request)
	if err != nil {
		return nil, cellindexv1.AsError(err)
	}
	return response, nil
}
