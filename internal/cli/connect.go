package cli

import (
	"context"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

// clientConfig returns the client settings that the global flags imply.
// It declines the read lease, because a command may share the machine and the clock of a node.
func (e *environment) clientConfig() client.Config {
	return client.Config{
		Endpoints:        e.endpoints,
		GetTLS:           e.credentials.ClientConfig,
		Logger:           e.logger,
		DisableReadLease: true,
	}
}

// newClient connects to the region. The caller closes the client.
func (e *environment) newClient(ctx context.Context) (*client.Client, error) {
	return connectClient(ctx, e.clientConfig())
}

func connectClient(ctx context.Context, config client.Config) (*client.Client, error) {
	connected, err := client.New(ctx, config)
	return connected, explainEndpointError(err)
}

// explainEndpointError recognizes a request for the routing map that reached a router.
func explainEndpointError(err error) error {
	if status.Code(err) == codes.Unimplemented {
		return fmt.Errorf("%w\n--endpoints takes the addresses of nodes, not of routers", err)
	}
	return err
}

// newPool returns a pool of gRPC connections to nodes. The caller closes it.
func (e *environment) newPool() *transport.Pool {
	return transport.NewPool(transport.Dialer{TLS: e.credentials.ClientConfig})
}
