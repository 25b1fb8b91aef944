package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"github.com/vokara/cellindex/internal/rpc/mapstore"
	"github.com/vokara/cellindex/internal/rpc/security"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

const endpointTimeout = 3 * time.Second

// callAnyEndpoint runs call once, against an endpoint of the command's region.
// Only a node that cannot audit the call passes it on to another.
func callAnyEndpoint[Response any](
	ctx context.Context,
	env *environment,
	call func(*grpc.ClientConn) (Response, error),
) (response Response, err error) {
	pool := env.newPool()
	defer pool.Close()
	err = newUsageError("--endpoints", "", "at least one HOST:PORT")
	for endpoints := slices.Clone(env.endpoints); len(endpoints) > 0; {
		address, searchErr := env.findEndpoint(ctx, pool, endpoints)
		if searchErr != nil {
			return response, searchErr
		}
		connection, connectErr := pool.Get(address)
		if connectErr != nil {
			return response, connectErr
		}
		if response, err = call(connection); !errors.Is(err, security.ErrAuditStalled) {
			return response, simplifyRPCError(err)
		}
		err = fmt.Errorf("%s: %w", address, simplifyRPCError(err))
		endpoints = slices.DeleteFunc(endpoints, func(endpoint string) bool { return endpoint == address })
	}
	return response, fmt.Errorf("no endpoint is usable: %w", err)
}

// findEndpoint returns one of endpoints that answers for the command's region.
func (e *environment) findEndpoint(ctx context.Context, pool *transport.Pool, endpoints []string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, endpointTimeout+time.Duration(len(endpoints))*mapstore.EndpointStagger)
	defer cancel()
	search := mapstore.RegionSearch{Pool: pool, Endpoints: endpoints, RegionID: e.region.getID(), FailsFast: true}
	choice, err := search.ChooseRegion(ctx)
	if err != nil {
		return "", e.explainEndpointError(err)
	}
	return choice.Source, e.region.Set(choice.Map.RegionID())
}

// rpcError prints a gRPC error as its message alone.
type rpcError struct {
	status *status.Status
}

func (e rpcError) Error() string              { return e.status.Message() }
func (e rpcError) GRPCStatus() *status.Status { return e.status }

func simplifyRPCError(err error) error {
	if err == nil {
		return nil
	}
	return rpcError{status.Convert(err)}
}
