package peer

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

// maxConcurrentCalls keeps the TLS handshakes of a large region from timing
// each other out on a node with one core.
const maxConcurrentCalls = 128

// CallAll runs call once against each node, with timeout for each, and returns
// the responses of the calls that succeeded by node name.
func CallAll[Response any](ctx context.Context, pool *transport.Pool, nodes []routing.Node, timeout time.Duration,
	call func(context.Context, routing.Node, *grpc.ClientConn) (Response, error),
) map[string]Response {
	var mutex sync.Mutex
	responses := map[string]Response{}
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentCalls)
	for _, node := range nodes {
		calls.Go(func() error {
			connection, err := pool.Get(node.Address)
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			response, err := call(ctx, node, connection)
			if err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			responses[node.Name] = response
			return nil
		})
	}
	_ = calls.Wait() // A failure shows as a missing response.
	return responses
}
