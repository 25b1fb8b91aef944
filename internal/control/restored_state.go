package control

import (
	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// RestoredEffects is InitialEffects for a copy of the region with the routing map source. It keeps
// what operators have set there, except for what refers to the nodes of that region.
func RestoredEffects(
	routingMap, source *routing.Map, replicaCount int, retention *cellindexv1.RetentionSettings,
) (kv.Batch, error) {
	original, err := restoreBackup(source)
	if err != nil {
		return nil, err
	}
	state := newState(routingMap, replicaCount)
	state.Automation, state.HasCallRateLimit = original.Automation, original.HasCallRateLimit
	state.RateLimits, state.NextCellId = original.RateLimits, max(state.NextCellId, original.NextCellId)
	state.Retention, state.GarbageGracePeriod = retention, new(int64(retention.GarbageGracePeriod.AsDuration()))
	return encodeInitialState(state, routingMap)
}
