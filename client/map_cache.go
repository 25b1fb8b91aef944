package client

import (
	"context"
	"log/slog"
	"time"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/mapstore"
)

// cacheFlushTimeout is how long Close waits for the disk of Config.MapCacheFile.
const cacheFlushTimeout = 2 * time.Second

// startCacheWriter copies each map of store to file, which holds saved. It has its own goroutine,
// so that a stalled disk delays no poll.
func startCacheWriter(
	store *mapstore.Store, file mapstore.File, saved *routing.Map, logger *slog.Logger,
) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		for failed := (*routing.Map)(nil); ; {
			isLast := ctx.Err() != nil
			current, replaced := store.Watch()
			if current != saved {
				if err := mapstore.WriteMap(file, current); err == nil {
					saved = current
				} else if current != failed {
					failed = current
					logger.Error("failed to persist routing map", "version", current.Version(), "error", err)
				}
			}
			if isLast {
				return
			}
			select {
			case <-ctx.Done():
			case <-replaced:
			case <-time.After(mapPollInterval):
			}
		}
	}()
	return func() {
		cancel()
		select {
		case <-done:
		case <-time.After(cacheFlushTimeout):
		}
	}
}
