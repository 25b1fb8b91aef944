package control

import (
	"context"
	"slices"

	"google.golang.org/grpc"

	"github.com/vokara/cellindex/internal/peer"
	"github.com/vokara/cellindex/internal/peerpb"
	"github.com/vokara/cellindex/internal/routing"
	"github.com/vokara/cellindex/internal/status"
)

// recordMemberships copies each serving cell's members into the routing map.
// Learners are included, so that clients know a node before it can lead.
func recordMemberships(ctx context.Context, l *leader) error {
	return l.update(ctx, func(_ *peerpb.ControlState, change *routing.Change) {
		for _, cell := range l.cells {
			recorded, found := l.routingMap.Cell(cell.ID)
			observed := listMemberNodes(l.routingMap, cell)
			if found && cell.Status.Serving && !slices.Equal(recorded.Nodes, observed) {
				change.SetCells = append(change.SetCells, routing.Cell{ID: cell.ID, Nodes: observed})
			}
		}
	})
}

// listMemberNodes returns the distinct nodes of cell's members that are in routingMap.
func listMemberNodes(routingMap *routing.Map, cell *status.Cell) (nodes []string) {
	for _, member := range cell.Status.Replicas {
		if _, found := routingMap.Node(member.Node); found && !slices.Contains(nodes, member.Node) {
			nodes = append(nodes, member.Node)
		}
	}
	return nodes
}

// distributeMap sends the committed map to every reachable node that lacks it.
func (l *leader) distributeMap(ctx context.Context) error {
	return pushMap(ctx, l.Config, l.routingMap, l.reports)
}

func pushMap(ctx context.Context, config Config, routingMap *routing.Map, reports status.Reports) error {
	if err := config.Maps.Set(routingMap); err != nil {
		return err
	}
	getVersion := func(node routing.Node) routing.Version {
		return routing.ParseVersion(reports[node.Name].RoutingMapVersion)
	}
	outdated := slices.DeleteFunc(routingMap.Nodes(), func(node routing.Node) bool {
		return reports[node.Name] == nil || getVersion(node).Compare(routingMap.Version()) >= 0
	})
	peer.CallAll(ctx, config.Pool, outdated, orderTimeout, func(ctx context.Context, node routing.Node, connection *grpc.ClientConn) (*peerpb.PushRoutingMapResponse, error) {
		return peerpb.NewNodeServiceClient(connection).PushRoutingMap(ctx, config.Maps.UpdateFor(getVersion(node)))
	})
	return nil
}
