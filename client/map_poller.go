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

	"google.golang.org/grpc"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/rpc/mapstore"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

const (
	// The client polls for a newer map every mapPollInterval, and at most every
	// minMapPollInterval while a route does not work.
	mapPollInterval    = 5 * time.Second
	minMapPollInterval = 250 * time.Millisecond
	mapPollTimeout     = 2 * time.Second
	// sourceLifetime amortizes the connections, also in an outage with frequent polls, yet
	// leaves a node whose own map is stale.
	sourceLifetime = 40 * time.Second
	// maxPollSourceCount exceeds the nodes of a three-replica cell, which may all be silent.
	maxPollSourceCount = 4
)

// fetchSchedule asks each further node stagger later, and repeats a failed request after retryDelay.
type fetchSchedule struct{ stagger, retryDelay time.Duration }

var (
	bootstrapSchedule = fetchSchedule{stagger: 25 * time.Millisecond, retryDelay: 100 * time.Millisecond}
	pollSchedule      = fetchSchedule{stagger: 250 * time.Millisecond, retryDelay: time.Second}
)

// mapPoller keeps the routing map current. No call waits for it while a known route works.
type mapPoller struct {
	store      *mapstore.Store
	pool       *transport.Pool
	endpoints  []string
	pollSignal chan struct{}
	// source is the address that is polled first, or nil for a random one.
	source atomic.Pointer[string]
	// fallbacks are polled after source. They are nil until the next poll chooses them.
	fallbacks atomic.Pointer[[]string]
}

func newMapPoller(config Config, dialer transport.Dialer) *mapPoller {
	storeConfig := mapstore.Config{Logger: config.Logger}
	if config.MapCacheFile != "" {
		storeConfig.File = mapstore.LocalFile(config.MapCacheFile)
	}
	dialer.GRPCOptions = []grpc.DialOption{transport.WithSlowRedial()}
	return &mapPoller{
		store:      mapstore.Open(storeConfig),
		pool:       transport.NewPool(dialer),
		endpoints:  slices.Clone(config.Endpoints),
		pollSignal: make(chan struct{}, 1),
	}
}

// fetchInitialMap returns once the store has a map, from the cache file or from the
// first endpoint that answers.
func (p *mapPoller) fetchInitialMap(ctx context.Context, timeout time.Duration) error {
	if p.store.Current() != nil {
		p.requestPoll()
		return nil
	}
	if len(p.endpoints) == 0 {
		return errors.New("get routing map: the cache file holds none, and there are no endpoints")
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	addresses := slices.Clone(p.endpoints)
	shuffleAddresses(addresses)
	if err := p.fetchFromAny(ctx, addresses, bootstrapSchedule); err != nil {
		return fmt.Errorf("no endpoint supplied the routing map: %w", err)
	}
	return nil
}

// fetchFromAny makes the first node that answers the source. It fails only when ctx ends.
func (p *mapPoller) fetchFromAny(ctx context.Context, addresses []string, schedule fetchSchedule) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	failures := make([]error, len(addresses))
	var responder atomic.Pointer[string]
	var attempts sync.WaitGroup
	for i, address := range addresses {
		attempts.Go(func() {
			firstDelay := time.Duration(i) * schedule.stagger
			for delay := firstDelay; concurrent.Sleep(ctx, delay); delay = schedule.retryDelay {
				if err := p.fetchMap(ctx, address); err == nil {
					responder.Store(&address)
					cancel()
				} else if failures[i] == nil || ctx.Err() == nil {
					failures[i] = err
				}
			}
		})
	}
	attempts.Wait()
	p.source.Store(responder.Load())
	if responder.Load() == nil {
		return errors.Join(ctx.Err(), errors.Join(failures...))
	}
	return nil
}

func (p *mapPoller) fetchMap(ctx context.Context, address string) error {
	connection, err := p.pool.Get(address)
	if err != nil {
		return err
	}
	connection.ResetConnectBackoff()
	if err := p.store.Refresh(ctx, cellindexv1.NewRoutingServiceClient(connection)); err != nil {
		return fmt.Errorf("get routing map from %s: %w", address, err)
	}
	if p.store.Current() == nil {
		return fmt.Errorf("get routing map from %s: the node has none", address)
	}
	return nil
}

func (p *mapPoller) refreshMap(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, mapPollTimeout)
	defer cancel()
	err := p.fetchFromAny(ctx, p.chooseSources(), pollSchedule)
	if err != nil {
		p.fallbacks.Store(nil)
	}
	return err
}

// chooseSources includes the endpoints, since a wrong map can list no reachable node.
func (p *mapPoller) chooseSources() (addresses []string) {
	fallbacks := p.fallbacks.Load()
	if fallbacks == nil {
		candidates := slices.Clone(p.endpoints)
		for _, node := range p.store.Current().Nodes() {
			candidates = append(candidates, node.Address)
		}
		shuffleAddresses(candidates)
		fallbacks = &candidates
		p.fallbacks.Store(fallbacks)
	}
	if source := p.source.Load(); source != nil {
		addresses = append(addresses, *source)
	}
	for _, candidate := range *fallbacks {
		if len(addresses) < maxPollSourceCount && !slices.Contains(addresses, candidate) {
			addresses = append(addresses, candidate)
		}
	}
	return addresses
}

func shuffleAddresses(addresses []string) {
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
}

// requestPoll brings the next poll forward. It does not block.
func (p *mapPoller) requestPoll() { sendSignal(p.pollSignal) }

func (p *mapPoller) run(ctx context.Context) {
	for sourceTime := time.Now(); ; {
		select {
		case <-ctx.Done():
			return
		case <-p.pollSignal:
		case <-time.After(addJitter(mapPollInterval)):
		}
		// After a failure the current map stays in use, and other nodes are polled next.
		_ = p.refreshMap(ctx)
		if time.Since(sourceTime) >= sourceLifetime {
			sourceTime = time.Now()
			p.source.Store(nil)
			p.fallbacks.Store(nil)
		}
		concurrent.Sleep(ctx, minMapPollInterval)
	}
}

func (p *mapPoller) close() { p.pool.Close() }
