package recovery

import (
	"context"
	"maps"
	"slices"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/mapstore"
)

// ErrRoutesChanged reports a plan that may have missed a move.
var ErrRoutesChanged = grpcstatus.Error(codes.Aborted,
	"the routes of the cell have changed during its recovery: repeat the command")

// FenceCell stores incarnation as the fence of cell id on most nodes, of which it asks
// reachable. The incarnation may start only if it succeeds.
func (r Region) FenceCell(ctx context.Context, reachable []routing.Node, id routing.CellID, incarnation uint64) error {
	mapVersions := r.Fences.Raise(ctx, r.Pool, r.Map.RegionID(), reachable, id, incarnation)
	if 2*len(mapVersions) <= r.Map.NodeCount() {
		return grpcstatus.Errorf(codes.Aborted,
			"%d of %d nodes have stored incarnation %d of %s for this command, expected more than half: repeat it",
			len(mapVersions), r.Map.NodeCount(), incarnation, id)
	}
	// A move starts only if half of the nodes have stored its announcement before the fence.
	holder := slices.MaxFunc(slices.Collect(maps.Keys(mapVersions)), func(a, b string) int {
		return mapVersions[a].Compare(mapVersions[b])
	})
	if mapVersions[holder].Compare(r.Map.Version()) <= 0 {
		return nil
	}
	node, _ := r.Map.Node(holder)
	newest := mapstore.Open(mapstore.Config{})
	if err := newest.RefreshFrom(ctx, r.Pool, node.Address); err != nil {
		return err
	}
	if !slices.Equal(listCellRoutes(newest.Current(), id), listCellRoutes(r.Map, id)) {
		return ErrRoutesChanged
	}
	return nil
}

func listCellRoutes(routingMap *routing.Map, id routing.CellID) []routing.Route {
	return slices.DeleteFunc(slices.Collect(routingMap.Routes()), func(route routing.Route) bool {
		return route.Cell != id && route.MoveDestination != id
	})
}
