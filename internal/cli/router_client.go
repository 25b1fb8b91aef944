package cli

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/rpc/mapstore"
)

const regionCheckInterval = time.Second

// routerClient is the client of a router. A client keeps the region with which it starts, so one
// that started from the cached map is replaced if the nodes come up in another, as after a restore.
type routerClient struct {
	current atomic.Pointer[client.Client]
	cancel  context.CancelFunc
	tasks   sync.WaitGroup
}

// startRouterClient returns nil if ctx ends first.
func startRouterClient(ctx context.Context, config client.Config) *routerClient {
	first := connectWithRetries(ctx, config)
	if first == nil {
		return nil
	}
	r := &routerClient{}
	ctx, r.cancel = context.WithCancel(ctx)
	r.current.Store(first)
	go first.ConnectAll(ctx)
	if config.MapCacheFile != "" {
		r.tasks.Go(func() { r.confirmRegion(ctx, config) })
	}
	return r
}

// confirmRegion returns once a node has answered for the region of the current client.
func (r *routerClient) confirmRegion(ctx context.Context, config client.Config) {
	for {
		err := r.current.Load().RefreshMap(ctx)
		if err == nil || !concurrent.Sleep(ctx, regionCheckInterval) {
			return
		}
		if errors.Is(err, mapstore.ErrOtherRegion) {
			r.reconnect(ctx, config)
		}
	}
}

// reconnect keeps the current client, and so its calls, if client.New chooses the same region.
func (r *routerClient) reconnect(ctx context.Context, config client.Config) {
	next, err := client.New(ctx, config)
	if err != nil {
		return // confirmRegion tries again.
	}
	if next.Map().RegionId == r.current.Load().Map().RegionId {
		next.Close()
		return
	}
	r.current.Swap(next).Close()
	go next.ConnectAll(ctx)
}

func (r *routerClient) executeRequest(
	ctx context.Context, request *cellindexv1.Request,
) (*cellindexv1.Response, error) {
	return r.current.Load().Do(ctx, request)
}

func (r *routerClient) close() {
	r.cancel()
	r.tasks.Wait()
	r.current.Load().Close()
}

// connectWithRetries returns nil if ctx ends first. After a power loss a router
// starts before the nodes do.
func connectWithRetries(ctx context.Context, config client.Config) *client.Client {
	for {
		region, err := client.New(ctx, config)
		if err == nil {
			return region
		}
		if !concurrent.Sleep(ctx, 100*time.Millisecond) {
			return region
		}
		config.Logger.Warn("router has no routing map yet", "error", err)
	}
}
