package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/mapstore"
	"github.com/vokara/cellindex/internal/transport"
	"github.com/vokara/cellindex/internal/wait"
)

const (
	// The client polls for a newer map every mapPollInterval, and at most every
	// minMapPollInterval while a route does not work.
	mapPollInterval    = 5 * time.Second
	minMapPollInterval = 250 * time.Millisecond
	mapPollTimeout     = 2 * time.Second
	// pollsPerSource amortizes a connection, yet leaves a node whose own map is stale.
	pollsPerSource = 8

	// During bootstrap each further endpoint is tried bootstrapStagger later.
	bootstrapStagger    = 25 * time.Millisecond
	bootstrapRetryDelay = 100 * time.Millisecond
)

// mapPoller keeps the routing map current. No call waits for it while a known route works.
type mapPoller struct {
	store      *mapstore.Store
	pool       *transport.Pool
	endpoints  []string
	pollSignal chan struct{}
	// sourceIndex selects the node to poll, modulo the number of candidates.
	sourceIndex atomic.Uint32
}

func newMapPoller(config Config, dialer transport.Dialer) *mapPoller {
	p := &mapPoller{
		store:      mapstore.Open(mapstore.Config{Path: config.MapCacheFile, Logger: config.Logger}),
		pool:       transport.NewPool(dialer),
		endpoints:  slices.Clone(config.Endpoints),
		pollSignal: make(chan struct{}, 1),
	}
	p.changeSource()
	return p
}

// bootstrap returns once the store has a map, from the cache file or from the
// first endpoint that answers.
func (p *mapPoller) bootstrap(ctx context.Context, timeout time.Duration) error {
	if p.store.Current() != nil {
		p.requestPoll()
		return nil
	}
	if len(p.endpoints) == 0 {
		return errors.New("get routing map: the cache file holds none, and there are no endpoints")
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	failures := make([]error, len(p.endpoints))
	var attempts sync.WaitGroup
	for position, index := range rand.Perm(len(p.endpoints)) {
		attempts.Go(func() {
			for delay := time.Duration(position) * bootstrapStagger; wait.Sleep(ctx, delay); delay = bootstrapRetryDelay {
				if err := p.fetch(ctx, p.endpoints[index]); err == nil {
					p.sourceIndex.Store(uint32(index))
					cancel()
				} else if failures[index] == nil || ctx.Err() == nil {
					failures[index] = err
				}
			}
		})
	}
	attempts.Wait()
	if p.store.Current() != nil {
		return nil
	}
	return fmt.Errorf("no endpoint supplied the routing map: %w", errors.Join(ctx.Err(), errors.Join(failures...)))
}

func (p *mapPoller) fetch(ctx context.Context, address string) error {
	connection, err := p.pool.Get(address)
	if err != nil {
		return err
	}
	if err := p.store.Refresh(ctx, cellindexv1.NewRoutingServiceClient(connection)); err != nil {
		return fmt.Errorf("get routing map from %s: %w", address, err)
	}
	if p.store.Current() == nil {
		return fmt.Errorf("get routing map from %s: the node has none", address)
	}
	return nil
}

// refresh polls the current source, and chooses another if that fails.
func (p *mapPoller) refresh(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, mapPollTimeout)
	defer cancel()
	err := p.fetch(ctx, p.getSourceAddress())
	if err != nil {
		p.changeSource()
	}
	return err
}

// getSourceAddress chooses among the endpoints too, since a wrong map can list no reachable node.
func (p *mapPoller) getSourceAddress() string {
	nodes := p.store.Current().Nodes()
	index := int(p.sourceIndex.Load() % uint32(len(p.endpoints)+len(nodes)))
	if index < len(p.endpoints) {
		return p.endpoints[index]
	}
	return nodes[index-len(p.endpoints)].Address
}

func (p *mapPoller) changeSource() { p.sourceIndex.Store(rand.Uint32()) }

// requestPoll brings the next poll forward. It does not block.
func (p *mapPoller) requestPoll() { sendSignal(p.pollSignal) }

func (p *mapPoller) run(ctx context.Context) {
	for pollCount := 1; ; pollCount++ {
		select {
		case <-ctx.Done():
			return
		case <-p.pollSignal:
		case <-time.After(addJitter(mapPollInterval)):
		}
		// After a failure the current map stays in use, and another node is polled next.
		if err := p.refresh(ctx); err == nil && pollCount%pollsPerSource == 0 {
			p.changeSource()
		}
		wait.Sleep(ctx, minMapPollInterval)
	}
}

func (p *mapPoller) close() { p.pool.Close() }
