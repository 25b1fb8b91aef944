package cli

import (
	"context"

	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/transport"
)

// clientConfig returns the client settings that the global flags imply.
func (e *environment) clientConfig() client.Config {
	return client.Config{Endpoints: e.endpoints, GetTLS: e.credentials.ClientConfig, Logger: e.logger}
}

// newClient connects to the region. The caller closes the client.
func (e *environment) newClient(ctx context.Context) (*client.Client, error) {
	return client.New(ctx, e.clientConfig())
}

// newPool returns a pool of gRPC connections to nodes. The caller closes it.
func (e *environment) newPool() *transport.Pool {
	return transport.NewPool(transport.Dialer{TLS: e.credentials.ClientConfig})
}
