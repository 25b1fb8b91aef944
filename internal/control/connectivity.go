package control

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/grpc"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/placement"
	"github.com/vokara/cellindex/internal/rpc/peer"
)

// nodeLinks maps a node to the sorted nodes that it calls.
type nodeLinks map[string][]string

// hasConnectedGroup reports whether one of nodes has links in both directions with
// enough of the others to form a group of size.
func (l nodeLinks) hasConnectedGroup(nodes []string, size int) bool {
	return slices.ContainsFunc(nodes, func(candidate string) bool {
		memberCount := 0
		for _, node := range nodes {
			if node == candidate || (containsSorted(l[candidate], node) && containsSorted(l[node], candidate)) {
				memberCount++
			}
		}
		return memberCount >= size
	})
}

// checkConnectivity refuses to let a cell's leader stop unless the remaining voters can elect
// another. A voter's health shows only that the present leader reaches it.
func (g *guard) checkConnectivity(ctx context.Context, operation *cellindexv1.Operation) error {
	if !permitsStop(operation.Kind) {
		return nil
	}
	reserved := g.listReservations()
	for _, node := range operation.Nodes {
		reserved[node] = operation
	}
	remainingByCell, requiredLinks := map[routing.CellID][]string{}, nodeLinks{}
	for _, cell := range g.cells {
		if reserved[cell.Status.Leader] == nil || len(intersect(cell.Status.Voters, operation.Nodes)) == 0 {
			continue
		}
		for _, voter := range reserved.describeHealth(cell).Voters {
			if voter.Healthy {
				remainingByCell[cell.ID] = append(remainingByCell[cell.ID], voter.Node)
			}
		}
		for _, node := range remainingByCell[cell.ID] {
			requiredLinks[node] = union(requiredLinks[node], subtract(remainingByCell[cell.ID], []string{node}))
		}
	}
	links := g.probeLinks(ctx, requiredLinks)
	for _, cell := range g.cells {
		remaining, isChecked := remainingByCell[cell.ID]
		if isChecked && !links.hasConnectedGroup(remaining, placement.CountMajority(len(cell.Status.Voters))) {
			return newRefusal(fmt.Sprintf("%s would be left without a majority, because %s cannot reach "+
				"each other: repair the network between them", cell.ID, strings.Join(remaining, " and ")), nil)
		}
	}
	return nil
}

// probeLinks returns those of links that work.
func (g *guard) probeLinks(ctx context.Context, links nodeLinks) nodeLinks {
	callers := slices.DeleteFunc(g.routingMap.Nodes(), func(node routing.Node) bool {
		return len(links[node.Name]) == 0
	})
	return peer.CallAll(ctx, g.Pool, callers, orderTimeout,
		func(ctx context.Context, caller routing.Node, connection *grpc.ClientConn) ([]string, error) {
			request := &peerpb.ProbePeersRequest{}
			for _, name := range links[caller.Name] {
				node, _ := g.routingMap.Node(name)
				request.Nodes = append(request.Nodes, &cellindexv1.RoutingNode{Name: name, Address: node.Address})
			}
			response, err := peerpb.NewHostServiceClient(connection).ProbePeers(ctx, request)
			return response.GetReachableNodes(), err
		},
	)
}
