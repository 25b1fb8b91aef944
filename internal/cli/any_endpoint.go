package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/rpc/security"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

const (
	endpointTimeout = 3 * time.Second
	// endpointGroupSize endpoints are tried at once, so that a silent one costs no time.
	endpointGroupSize = 8
)

// callAnyEndpoint runs call once, against the first of the endpoints that shows
// itself to be a node of a region. Only a node that cannot audit the call passes it on to another.
func callAnyEndpoint[Response any](
	ctx context.Context,
	env *environment,
	call func(*grpc.ClientConn) (Response, error),
) (response Response, err error) {
	pool := env.newPool()
	defer pool.Close()
	err = newUsageError("--endpoints", "", "at least one HOST:PORT")
	for group := range slices.Chunk(env.endpoints, endpointGroupSize) {
		for len(group) > 0 {
			var found endpoint
			if found, err = findRespondingEndpoint(ctx, pool, group); err != nil {
				break
			}
			if response, err = call(found.connection); !errors.Is(err, security.ErrAuditStalled) {
				return response, simplifyRPCError(err)
			}
			err = fmt.Errorf("%s: %w", found.address, simplifyRPCError(err))
			isStalled := func(address string) bool { return address == found.address }
			group = slices.DeleteFunc(slices.Clone(group), isStalled)
		}
	}
	return response, fmt.Errorf("no endpoint is usable: %w", explainEndpointError(err))
}

type endpoint struct {
	address    string
	connection *grpc.ClientConn
}

func findRespondingEndpoint(ctx context.Context, pool *transport.Pool, addresses []string) (endpoint, error) {
	ctx, cancel := context.WithTimeout(ctx, endpointTimeout)
	defer cancel()
	type result struct {
		endpoint
		err error
	}
	results := make(chan result, len(addresses))
	for _, address := range addresses {
		go func() {
			connection, err := checkEndpoint(ctx, pool, address)
			results <- result{endpoint{address, connection}, err}
		}()
	}
	var last result
	for range addresses {
		last = <-results
		if last.err == nil {
			break
		}
	}
	return last.endpoint, last.err
}

func checkEndpoint(ctx context.Context, pool *transport.Pool, address string) (*grpc.ClientConn, error) {
	connection, err := pool.Get(address)
	if err != nil {
		return nil, err
	}
	// No map is newer than this version, so the response is empty.
	request := &cellindexv1.GetRoutingMapRequest{
		KnownVersion: &cellindexv1.RoutingMapVersion{ControlEpoch: math.MaxUint64},
	}
	if _, err := cellindexv1.NewRoutingServiceClient(connection).GetRoutingMap(ctx, request); err != nil {
		return nil, fmt.Errorf("%s: %w", address, simplifyRPCError(err))
	}
	return connection, nil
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
