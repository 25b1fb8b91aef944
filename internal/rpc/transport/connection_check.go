package transport

import (
	"context"
	"net"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"
)

// ConnectionCheck must succeed on each TCP connection of a Pool before a call is sent on it.
type ConnectionCheck struct {
	// Run returns a gRPC status error, with which the call fails. It may call only ExemptMethods.
	Run func(context.Context, *grpc.ClientConn) error
	// ExemptMethods holds the full names of the methods that are sent without the check.
	ExemptMethods map[string]bool
}

// connectionChecker runs a ConnectionCheck as credentials.PerRPCCredentials, which are the only
// hook that gRPC calls after it has chosen the TCP connection of a call.
type connectionChecker struct {
	*ConnectionCheck
	connection *grpc.ClientConn
}

func (c *connectionChecker) GetRequestMetadata(ctx context.Context, _ ...string) (map[string]string, error) {
	request, _ := credentials.RequestInfoFromContext(ctx)
	state := request.AuthInfo.(*connectionState)
	if state.isChecked.Load() || c.ExemptMethods[request.Method] {
		return nil, nil
	}
	// The check must not inherit the metadata of the call.
	checkContext, cancel := context.WithCancel(context.Background())
	defer cancel()
	defer context.AfterFunc(ctx, cancel)()
	if err := c.Run(checkContext, c.connection); ctx.Err() != nil {
		return nil, status.FromContextError(ctx.Err()).Err()
	} else if err != nil {
		return nil, err
	}
	state.isChecked.Store(true)
	return nil, nil
}

func (*connectionChecker) RequireTransportSecurity() bool { return false }

// connectionState belongs to one TCP connection.
type connectionState struct {
	credentials.AuthInfo
	isChecked atomic.Bool
}

// statefulCredentials give each connection a connectionState.
type statefulCredentials struct {
	credentials.TransportCredentials
}

func (c statefulCredentials) ClientHandshake(
	ctx context.Context, authority string, conn net.Conn,
) (net.Conn, credentials.AuthInfo, error) {
	secure, info, err := c.TransportCredentials.ClientHandshake(ctx, authority, conn)
	return secure, &connectionState{AuthInfo: info}, err
}

func (c statefulCredentials) Clone() credentials.TransportCredentials { return c }
