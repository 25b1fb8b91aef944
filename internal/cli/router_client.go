package cli

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/mapstore"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

// Once a node has answered, the interval between a router's checks of its region doubles.
const (
	minRegionCheckInterval = time.Second
	maxRegionCheckInterval = 10 * time.Second
)

// routerClient is the client of a router. A client keeps the region with which it starts, so one that
// started from the cache or from a minority of the endpoints is replaced if the others come up in another region.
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
	if config.RegionID == "" && len(config.Endpoints) > 0 {
		r.tasks.Go(func() { r.confirmRegion(ctx, config) })
	}
	return r
}

// confirmRegion returns once a majority of the endpoints has answered for the region of the current client.
// Before that, only a client that has nothing but the cached map yields to less than a majority.
func (r *routerClient) confirmRegion(ctx context.Context, config client.Config) {
	isCacheOnly := config.MapCacheFile != ""
	for interval := minRegionCheckInterval; ; {
		choice, err := r.chooseRegion(ctx, config)
		if err == nil && choice.Source != "" && (choice.IsFinal || isCacheOnly) &&
			r.connectToRegion(ctx, config, choice.Map.RegionID()) == nil {
			if choice.IsFinal {
				return
			}
			isCacheOnly = false
		}
		if !concurrent.Sleep(ctx, interval) {
			return
		}
		if !isCacheOnly {
			interval = min(2*interval, maxRegionCheckInterval)
		}
	}
}

func (r *routerClient) chooseRegion(ctx context.Context, config client.Config) (mapstore.RegionChoice, error) {
	ctx, cancel := context.WithTimeout(ctx, client.DefaultCallTimeout)
	defer cancel()
	pool := transport.NewPool(transport.Dialer{Network: config.Network, TLS: config.GetTLS})
	defer pool.Close()
	current := routing.MustParseMap(r.current.Load().Map())
	return mapstore.RegionSearch{Pool: pool, Endpoints: config.Endpoints, Cached: current}.ChooseRegion(ctx)
}

// connectToRegion keeps the current client, and so its calls, if that belongs to regionID.
func (r *routerClient) connectToRegion(ctx context.Context, config client.Config, regionID string) error {
	previousID := r.current.Load().Map().RegionId
	if previousID == regionID {
		return nil
	}
	config.RegionID = regionID
	next, err := client.New(ctx, config)
	if err != nil {
		return err
	}
	config.Logger.Warn("router changes to the region of its endpoints", "previous", previousID, "region", regionID)
	r.current.Swap(next).Close()
	go next.ConnectAll(ctx)
	return nil
}

func (r *routerClient) executeRequest(
	ctx context.Context, request *cellindexv1.Request,
) (*cellindexv1.Response, error) {
	return r.current.Load().Do(ctx, request)
}

func (r *routerClient) checkConnectivity(ctx context.Context) error {
	return r.current.Load().CheckConnectivity(ctx)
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
