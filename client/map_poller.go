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
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/mapstore"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

const (
	// The client polls for a newer map every mapPollInterval, and at most every
	// searchInterval while a route does not work.
	mapPollInterval = 5 * time.Second
	mapPollTimeout  = transport.MaxRoundTrip
	// sourceLifetime amortizes the connections, also in an outage with frequent polls, yet
	// leaves a node whose own map is stale.
	sourceLifetime = 40 * time.Second
	// maxPollSourceCount exceeds the nodes of a three-replica cell, which may all be silent.
	// A poll asks each further node searchInterval later, and repeats a failed request after refreshInterval.
	maxPollSourceCount = 4
)

// mapPoller keeps the routing map current. No call waits for it while a known route works.
type mapPoller struct {
	store      *mapstore.Store
	pool       *transport.Pool
	endpoints  []string
	zone       string
	pollSignal chan struct{}
	// source is the address that is polled first, or nil for a random one.
	source atomic.Pointer[string]
	// sources are polled in cyclic order. They are nil until the next poll chooses them.
	sources atomic.Pointer[[]string]
	// cacheFile is nil without Config.MapCacheFile.
	cacheFile       mapstore.File
	stopCacheWriter func()
}

func newMapPoller(config Config, dialer transport.Dialer) *mapPoller {
	var cacheFile mapstore.File
	if config.MapCacheFile != "" {
		cacheFile = mapstore.LocalFile(config.MapCacheFile)
	}
	return &mapPoller{
		store:           mapstore.Open(mapstore.Config{}),
		cacheFile:       cacheFile,
		stopCacheWriter: func() {},
		pool:            transport.NewSlowRedialPool(dialer),
		endpoints:       slices.Clone(config.Endpoints),
		zone:            config.Zone,
		pollSignal:      make(chan struct{}, 1),
	}
}

// fetchFromAny makes the first node that answers the source. It fails only when ctx ends.
func (p *mapPoller) fetchFromAny(ctx context.Context, addresses []string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	failures := make([]error, len(addresses))
	var responder atomic.Pointer[string]
	var attempts sync.WaitGroup
	for i, address := range addresses {
		attempts.Go(func() {
			for delay := time.Duration(i) * searchInterval; concurrent.Sleep(ctx, delay); delay = refreshInterval {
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
	connection, err := p.pool.GetAndRedial(address)
	if err != nil {
		return err
	}
	if err := p.store.Refresh(ctx, cellindexv1.NewRoutingServiceClient(connection)); err != nil {
		return fmt.Errorf("get routing map from %s: %w", address, err)
	}
	return nil
}

func (p *mapPoller) refreshMap(ctx context.Context) error {
	return p.pollSources(ctx, p.chooseSources())
}

// pollOtherSources moves the node that answered last to the end, because its own map may be stale.
func (p *mapPoller) pollOtherSources(ctx context.Context) error {
	addresses := p.chooseSources()
	err := p.pollSources(ctx, append(addresses[1:], addresses[0]))
	if source := p.source.Load(); source != nil && *source == addresses[0] {
		p.sources.Store(nil) // None of the others has answered.
	}
	return err
}

func (p *mapPoller) pollSources(ctx context.Context, addresses []string) error {
	ctx, cancel := context.WithTimeout(ctx, mapPollTimeout)
	defer cancel()
	err := p.fetchFromAny(ctx, addresses)
	if err != nil {
		p.sources.Store(nil)
	}
	return err
}

// chooseSources returns the nodes for the next poll, of which source is the first.
func (p *mapPoller) chooseSources() []string {
	sources, source := p.sources.Load(), p.source.Load()
	if sources == nil {
		sources = new(p.drawSources(source))
		p.sources.Store(sources)
	}
	firstIndex := 0
	if source != nil {
		firstIndex = max(slices.Index(*sources, *source), 0)
	}
	return slices.Concat((*sources)[firstIndex:], (*sources)[:firstIndex])
}

// drawSources starts in the client's zone. It then prefers different zones and racks, since the nodes behind
// a partition all have a stale map. It includes the endpoints, since a wrong map can list no reachable node.
func (p *mapPoller) drawSources(source *string) (addresses []string) {
	candidates, nodes := slices.Clone(p.endpoints), make(map[string]routing.Node)
	for _, node := range p.store.Current().Nodes() {
		candidates, nodes[node.Address] = append(candidates, node.Address), node
	}
	rand.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	if source != nil {
		addresses = append(addresses, *source)
	} else if p.zone != "" {
		isInZone := func(address string) bool { return routing.IsSameDomain(nodes[address].Zone, p.zone) }
		if index := slices.IndexFunc(candidates, isInZone); index >= 0 {
			addresses = append(addresses, candidates[index])
		}
	}
	for _, getDomain := range []func(address string) string{
		func(address string) string { return nodes[address].Zone },
		func(address string) string { return nodes[address].Rack },
		func(address string) string { return address },
	} {
		for _, candidate := range candidates {
			isRedundant := func(address string) bool { return getDomain(address) == getDomain(candidate) }
			if len(addresses) < maxPollSourceCount && !slices.ContainsFunc(addresses, isRedundant) {
				addresses = append(addresses, candidate)
			}
		}
	}
	return addresses
}

// requestPoll brings the next poll forward. It does not block.
func (p *mapPoller) requestPoll() { sendSignal(p.pollSignal) }

func (p *mapPoller) run(ctx context.Context) {
	// failedMap is the map that was current at the latest requestPoll.
	var failedMap *routing.Map
	for sourceTime := time.Now(); ; {
		poll := p.refreshMap
		select {
		case <-ctx.Done():
			return
		case <-p.pollSignal:
			if failedMap == p.store.Current() {
				poll = p.pollOtherSources
			}
			failedMap = p.store.Current()
		case <-time.After(addJitter(mapPollInterval)):
			failedMap = nil
		}
		// After a failure the current map stays in use, and other nodes are polled next.
		_ = poll(ctx)
		if time.Since(sourceTime) >= sourceLifetime {
			sourceTime = time.Now()
			p.source.Store(nil)
			p.sources.Store(nil)
		}
		concurrent.Sleep(ctx, searchInterval)
	}
}

// sendSignal leaves a value in a channel of capacity 1.
func sendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

func (p *mapPoller) close() {
	p.pool.Close()
	p.stopCacheWriter()
}
