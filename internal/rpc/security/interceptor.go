package security

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"
	"google.golang.org/protobuf/proto"
)

// AuthorizeMethod returns an error unless i may call a gRPC method.
func (i Identity) AuthorizeMethod(fullMethod string) error {
	permissions := RequiredPermissions(fullMethod)
	if len(permissions) == 0 && !i.unrestricted {
		return fmt.Errorf("no role may call %s", fullMethod)
	}
	var err error
	for _, permission := range permissions {
		if err = i.Authorize(permission); err == nil {
			break
		}
	}
	return err
}

// isAudited reports whether a call is an administrative command. A method that
// both operators and nodes call is one only when the caller is not a node.
func isAudited(caller Identity, fullMethod string) bool {
	permissions := RequiredPermissions(fullMethod)
	return slices.Contains(permissions, Administer) && (len(permissions) == 1 || caller.Authorize(Replicate) != nil)
}

// ServerOptions returns gRPC interceptors that authorize every call and record
// administrative ones, accepted or refused, in audit. audit may be nil on a
// server without administrative methods. Each of checks may refuse an authorized call by its headers.
func ServerOptions(audit *AuditLog, checks ...func(*tap.Info) error) []grpc.ServerOption {
	intercept := func(ctx context.Context, fullMethod string, request proto.Message, handle func() error) (err error) {
		caller := IdentifyCaller(ctx)
		if audit != nil && isAudited(caller, fullMethod) {
			recordResult, isStalled := audit.recordRequest(ctx, caller, fullMethod, request)
			defer func() { recordResult(err) }()
			if isStalled {
				return ErrAuditStalled
			}
		}
		return handle()
	}
	// gRPC's interceptor signatures require the type any.
	unary := func(
		ctx context.Context,
		request any,
		info *grpc.UnaryServerInfo,
		handler grpc.UnaryHandler,
	) (response any, err error) {
		message, _ := request.(proto.Message)
		err = intercept(ctx, info.FullMethod, message, func() (err error) {
			response, err = handler(ctx, request)
			return err
		})
		if result, isMessage := response.(proto.Message); isMessage && needsHiddenKeys(ctx, info.FullMethod) {
			response = HideObjectKeys(result)
		}
		return response, omitHandoff(ctx, err)
	}
	stream := func(
		server any,
		stream grpc.ServerStream,
		info *grpc.StreamServerInfo,
		handler grpc.StreamHandler,
	) error {
		err := intercept(stream.Context(), info.FullMethod, nil, func() error { return handler(server, stream) })
		return omitHandoff(stream.Context(), err)
	}
	return []grpc.ServerOption{
		grpc.InTapHandle(newHeaderCheck(audit, checks...)),
		grpc.ChainUnaryInterceptor(unary),
		grpc.ChainStreamInterceptor(stream),
	}
}

// newHeaderCheck authorizes a call by its headers, so that a refused one reserves no memory.
func newHeaderCheck(audit *AuditLog, checks ...func(*tap.Info) error) tap.ServerInHandle {
	return func(ctx context.Context, info *tap.Info) (context.Context, error) {
		caller := IdentifyCaller(ctx)
		err := caller.AuthorizeMethod(info.FullMethodName)
		if err == nil {
			for _, check := range checks {
				err = cmp.Or(err, check(info))
			}
			return ctx, err
		}
		denial := status.Error(codes.PermissionDenied, err.Error())
		if audit != nil && isAudited(caller, info.FullMethodName) {
			audit.recordDenial(ctx, caller, info.FullMethodName, denial)
		}
		return ctx, denial
	}
}
