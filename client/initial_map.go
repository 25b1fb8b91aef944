package client

import (
	"context"
	"time"

	"github.com/vokara/cellindex/internal/rpc/mapstore"
)

// ErrAmbiguousRegion is the cause of a failure of New if nodes of several regions answer, and no
// region has a majority of Config.Endpoints.
var ErrAmbiguousRegion = mapstore.ErrAmbiguousRegion

// loadInitialMap returns once the store has a map, from the cache file or from the endpoints.
func (p *mapPoller) loadInitialMap(ctx context.Context, config Config, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	cached := mapstore.Open(mapstore.Config{File: p.cacheFile, Logger: config.Logger}).Current()
	search := mapstore.RegionSearch{Pool: p.pool, Endpoints: p.endpoints, RegionID: config.RegionID, Cached: cached}
	choice, err := search.ChooseRegion(ctx)
	if err != nil {
		return err
	}
	p.pool.CloseOthers(choice.Source)
	if choice.Source != "" {
		p.source.Store(&choice.Source)
	}
	if cached != nil && cached.RegionID() != choice.Map.RegionID() {
		config.Logger.Warn("replacing the cached routing map, because the endpoints belong to another region",
			"file", p.cacheFile, "cached_region", cached.RegionID(), "region", choice.Map.RegionID())
	}
	if err := p.store.Set(choice.Map); err != nil {
		return err
	}
	if p.cacheFile != nil {
		p.stopCacheWriter = startCacheWriter(p.store, p.cacheFile, cached, config.Logger)
	}
	return nil
}
