package client

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/mapstore"
)

// cacheCheckTimeout is how long New waits for an endpoint to confirm the region of a cached map.
const cacheCheckTimeout = time.Second

// loadInitialMap returns once the store has a map, from the cache file or from the endpoints.
func (p *mapPoller) loadInitialMap(ctx context.Context, logger *slog.Logger, timeout time.Duration) error {
	cached := mapstore.Open(mapstore.Config{File: p.cacheFile, Logger: logger}).Current()
	if cached != nil {
		timeout = min(timeout/2, cacheCheckTimeout)
	}
	initial, err := p.fetchInitialMap(ctx, cached, timeout)
	switch {
	case cached == nil && err != nil:
		return err
	case cached == nil:
	case err == nil && initial.RegionID() != cached.RegionID():
		logger.Warn("replacing the cached routing map, because the endpoints belong to another region",
			"file", p.cacheFile, "cached_region", cached.RegionID(), "region", initial.RegionID())
	case err != nil, initial.Version().Compare(cached.Version()) <= 0:
		initial = cached
	}
	if err := p.store.Set(initial); err != nil {
		return err
	}
	if p.cacheFile != nil {
		p.stopCacheWriter = startCacheWriter(p.store, p.cacheFile, cached, logger)
	}
	return nil
}

// fetchInitialMap returns the map of the first endpoint that answers. Unless cached is nil, it
// returns that of another region only at the timeout.
func (p *mapPoller) fetchInitialMap(
	ctx context.Context, cached *routing.Map, timeout time.Duration,
) (*routing.Map, error) {
	if len(p.endpoints) == 0 {
		return nil, errors.New("get routing map: the cache file holds none, and there are no endpoints")
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	addresses := slices.Clone(p.endpoints)
	shuffleAddresses(addresses)
	var fetched atomic.Pointer[routing.Map]
	err := p.fetchFromAny(ctx, addresses, bootstrapSchedule, func(ctx context.Context, address string) error {
		store := mapstore.Open(mapstore.Config{})
		if err := p.fetchMap(ctx, store, address); err != nil {
			return err
		}
		if cached != nil && store.Current().RegionID() != cached.RegionID() {
			fetched.CompareAndSwap(nil, store.Current())
			return mapstore.ErrOtherRegion
		}
		fetched.Store(store.Current())
		return nil
	})
	if fetched.Load() == nil {
		return nil, fmt.Errorf("no endpoint supplied the routing map: %w", err)
	}
	return fetched.Load(), nil
}
