package node

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
)

// Each collection of reports waits 2 s for the silent node.
func TestRegionIsObservedWhileANodeIsSilentAndTheMapKeepsChanging(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		advanceMap := func() routing.Version {
			route := r.a.node.maps.Current().Lookup(routing.Key{}.Start())
			route.Epoch++
			next, err := r.a.node.maps.Current().Apply(routing.Change{SetRoutes: []routing.Route{route}})
			require.NoError(t, err)
			require.NoError(t, r.a.node.maps.Set(next))
			return next.Version()
		}
		_, err := r.w.node.observeRegion(t.Context())
		require.NoError(t, err)
		r.c.isolate()
		minVersion := advanceMap()
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		result := make(chan struct{})
		go func() {
			defer close(result)
			for concurrent.Sleep(ctx, 500*time.Millisecond) {
				advanceMap()
			}
		}()
		region, err := r.w.node.observeRegion(ctx)
		timeoutErr := ctx.Err()
		<-result
		require.NoError(t, timeoutErr)
		require.NoError(t, err)
		require.GreaterOrEqual(t, region.Map.Version().Compare(minVersion), 0)
		require.True(t, region.Cells[testCell].Status.Serving)
	})
}
