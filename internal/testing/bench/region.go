package bench

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/routing"
)

// RegionTarget is the Target of one client of a cellindex region.
type RegionTarget struct {
	*client.Client
}

// Submit implements Target.
func (r RegionTarget) Submit(request *cellindexv1.Request, deadline time.Time, done Callback) {
	r.Start(request, max(time.Until(deadline), time.Nanosecond), done)
}

// ClientPool is the Target of several independent clients, each with its own connections and
// routes. Each call goes to a random one, so Poisson arrivals are Poisson at each client too.
type ClientPool []*client.Client

// NewClientPool calls connect clientCount times, and connects each client to every cell.
// The caller closes the pool.
func NewClientPool(
	ctx context.Context, clientCount int, connect func(context.Context) (*client.Client, error),
) (ClientPool, error) {
	// A connecting client mostly waits for round trips, so each further batch would add the same time again.
	const connectConcurrency = 128
	pool := make(ClientPool, clientCount)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(connectConcurrency)
	for i := range pool {
		group.Go(func() (err error) {
			if pool[i], err = connect(ctx); err == nil {
				pool[i].ConnectAll(ctx)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		pool.Close()
		return nil, err
	}
	return pool, nil
}

// Submit implements Target.
func (p ClientPool) Submit(request *cellindexv1.Request, deadline time.Time, done Callback) {
	RegionTarget{p[rand.IntN(len(p))]}.Submit(request, deadline, done)
}

// Locate implements Target.
func (p ClientPool) Locate(account, bucket string) routing.CellID {
	return p[0].Locate(account, bucket)
}

// Map implements MappedTarget.
func (p ClientPool) Map() *cellindexv1.RoutingMap {
	return slices.MaxFunc(p, func(a, b *client.Client) int {
		return routing.ParseVersion(a.Map().Version).Compare(routing.ParseVersion(b.Map().Version))
	}).Map()
}

// RouteCounts counts the attempts that did not go straight to a leader, including those of the warm-up.
type RouteCounts struct {
	FollowerReadCount uint64 `json:"follower_read_count"`
	HedgeCount        uint64 `json:"hedge_count"`
	ProxiedCount      uint64 `json:"proxied_count"`
}

func (r *RouteCounts) merge(other RouteCounts) {
	r.FollowerReadCount += other.FollowerReadCount
	r.HedgeCount += other.HedgeCount
	r.ProxiedCount += other.ProxiedCount
}

// CountRoutes returns the totals of all clients.
func (p ClientPool) CountRoutes() (total RouteCounts) {
	for _, connected := range p {
		stats := connected.Stats()
		total.merge(RouteCounts{stats.FollowerReads, stats.Hedges, stats.ProxiedCalls})
	}
	return total
}

// Close closes every client.
func (p ClientPool) Close() {
	for _, connected := range p {
		if connected != nil {
			_ = connected.Close() // It always returns nil.
		}
	}
}
