package control

import (
	"context"
	"slices"

	"google.golang.org/grpc"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/control/status"
	"github.com/vokara/cellindex/internal/rpc/peer"
)

// recordOwners copies into the routing map the changes of ownership that no move
// explains, which come from splits, merges and the recovery of a cell.
func (r *region) recordOwners(ctx context.Context) error {
	corrected, err := adoptNewerRoutes(r.routingMap, r.cells)
	if err != nil || corrected == r.routingMap {
		return err
	}
	return r.updateState(
		ctx, func(_ *peerpb.ControlState, change *routing.Change) { *change = corrected.Diff(r.routingMap) },
	)
}

// adoptNewerRoutes applies the activations that routingMap has missed. The higher
// epoch wins. An announced move remains announced until advanceMoves ends it.
// Only the claim of an owner counts: a third cell can record an activation that recoveries
// have undone, and a dispute relies on the map to name an owner that is down.
func adoptNewerRoutes(routingMap *routing.Map, cells []*status.CellView) (*routing.Map, error) {
	states, err := listReportedStates(cells)
	if err != nil {
		return nil, err
	}
	var claims []ownership.Record
	for _, state := range states {
		claims = append(claims, state.ListOwned()...)
	}
	for _, claim := range claims {
		if _, isInMap := routingMap.Cell(claim.Cell); !isInMap {
			continue
		}
		for _, listRoutes := range []func(*routing.Map, ownership.Record) []routing.Route{
			listNewerRoutes, listChangedPartitions,
		} {
			if routes := listRoutes(routingMap, claim); len(routes) > 0 {
				if routingMap, err = routingMap.Apply(routing.Change{SetRoutes: routes}); err != nil {
					return nil, err
				}
			}
		}
	}
	return routingMap, nil
}

func listNewerRoutes(routingMap *routing.Map, claim ownership.Record) (routes []routing.Route) {
	for route := range routingMap.RoutesIn(claim.Span) {
		if route.Epoch < claim.Epoch && !route.AnnouncesMoveOf(claim.Cell) {
			routes = append(routes, routing.Route{Span: route.Span, Cell: claim.Cell, Epoch: claim.Epoch})
		}
	}
	return routes
}

// listChangedPartitions returns the partitions of claim for which routingMap has the same owner and other boundaries.
func listChangedPartitions(routingMap *routing.Map, claim ownership.Record) (routes []routing.Route) {
	var splitBuckets []routing.Key
	for route := range routingMap.RoutesIn(claim.Span) {
		if route.Span.StartKey != "" {
			splitBuckets = append(splitBuckets, route.Span.First)
		}
		if route.Span.EndKey != "" {
			splitBuckets = append(splitBuckets, route.Span.Last)
		}
	}
	for _, key := range slices.Compact(splitBuckets) {
		partition := claim.Span.ClipToBucket(key)
		first := routingMap.FindPartition(partition.Start())
		hasOtherOwner := func(route routing.Route) bool {
			return route.Cell != claim.Cell || route.Epoch != claim.Epoch ||
				route.MoveDestination != first.MoveDestination
		}
		mapped := slices.Collect(routingMap.RoutesIn(partition))
		if first.Span != partition && !slices.ContainsFunc(mapped, hasOtherOwner) {
			first.Span = partition
			routes = append(routes, first)
		}
	}
	return routes
}

// listReportedStates omits the cells that do not serve.
func listReportedStates(cells []*status.CellView) (states []*ownership.State, err error) {
	for _, cell := range cells {
		state, err := cell.ParseOwnership()
		if err != nil {
			return nil, err
		}
		if state != nil {
			states = append(states, state)
		}
	}
	return states, nil
}

// distributeMap sends the committed map to every reachable node that lacks it.
func (r *region) distributeMap(ctx context.Context) error {
	return pushMap(ctx, r.Config, r.routingMap, r.reports)
}

func pushMap(ctx context.Context, config Config, routingMap *routing.Map, reports status.Reports) error {
	if err := config.Maps.Set(routingMap); err != nil {
		return err
	}
	getVersion := func(node routing.Node) routing.Version {
		return routing.ParseVersion(reports[node.Name].RoutingMapVersion)
	}
	// A node repeats a failed write only while that matters, because a stalled disk delays the call.
	needsWrites := checkMapQuorum(routingMap, reports, nil) != nil
	var outdated []routing.Node
	for name, report := range reports {
		node, isListed := routingMap.Node(name)
		if !isListed {
			// This map tells a removed node that it is no longer ready.
			node = routing.Node{Name: name, Address: report.Address}
		}
		if getVersion(node).Compare(routingMap.Version()) < 0 || (report.RoutingMapUnsaved && needsWrites) {
			outdated = append(outdated, node)
		}
	}
	peer.CallAll(ctx, config.Pool, outdated, orderTimeout,
		func(ctx context.Context, node routing.Node, conn *grpc.ClientConn) (*peerpb.PushRoutingMapResponse, error) {
			return peerpb.NewNodeServiceClient(conn).PushRoutingMap(ctx, config.Maps.UpdateFor(getVersion(node)))
		},
	)
	return nil
}
