package node

import (
	"context"
	"slices"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/node/replicahost"
)

// hostService adds to the host's methods what concerns span time and clocks.
type hostService struct {
	*replicahost.Host
	node *Node
}

// InspectReplicas adds the clocks of the nodes that can have dated an entry of the cell.
func (s hostService) InspectReplicas(
	ctx context.Context, target *peerpb.HostTarget,
) (*peerpb.InspectReplicasResponse, error) {
	response, err := s.Host.InspectReplicas(ctx, target)
	if err != nil {
		return nil, err
	}
	nodes := slices.Clone(s.node.listMappedNodes(routing.CellID(target.CellId)))
	for _, inspection := range response.Replicas {
		for _, member := range inspection.Manifest.GetCell().GetMembers() {
			nodes = append(nodes, member.Node)
		}
	}
	slices.Sort(nodes)
	response.ClockPeriods = s.node.gossip.ListClockPeriods(slices.Compact(nodes))
	return response, nil
}
