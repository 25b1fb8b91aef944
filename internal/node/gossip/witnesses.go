package gossip

import (
	"slices"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/restartquorum"
	"github.com/vokara/cellindex/internal/base/routing"
)

// witnessList is the result of computeWitnesses for routingMap and peers. It is immutable.
type witnessList struct {
	routingMap       *routing.Map
	peers, witnesses []routing.Node
	rule             restartquorum.Rule
}

// listWitnesses returns the peers and some further nodes, and the rule by which they form a quorum. The caller adds
// the control nodes. Only a change of the map or the peers costs time in proportion to the size of the region.
func (a *Agent) listWitnesses() ([]routing.Node, restartquorum.Rule) {
	routingMap, peers, cached := a.config.Maps.Current(), a.config.Host.ListPeers(), a.cachedWitnesses.Load()
	if cached == nil || cached.routingMap != routingMap || !slices.Equal(cached.peers, peers) {
		cached = &witnessList{routingMap: routingMap, peers: peers}
		cached.witnesses, cached.rule = computeWitnesses(a.config.Self, routingMap, peers)
		a.cachedWitnesses.Store(cached)
	}
	return slices.Clone(cached.witnesses), cached.rule
}

func computeWitnesses(
	self routing.Node, routingMap *routing.Map, peers []routing.Node,
) ([]routing.Node, restartquorum.Rule) {
	var nodes []routing.Node
	var roles routing.NodeRoles
	var controlCell routing.Cell
	if routingMap != nil {
		nodes = routingMap.Nodes()
		controlCell, _ = routingMap.Cell(routing.ControlCell)
		settings := peerpb.ReadSettings(routingMap.ControlBackup())
		roles = peerpb.FindNodeRoles(settings, routingMap)
		// A manifest can still list a node that has just been drained or removed.
		for _, peer := range peers {
			_, isListed := routingMap.Node(peer.Name)
			if !isListed && slices.Contains(settings.RemovedNodes, peer.Name) {
				roles.IsDrained[peer.Name] = true
			}
		}
	}
	rule := restartquorum.NewRule(nodes, roles, append(slices.Clip(peers), self))
	if len(peers) == 0 {
		return nil, rule
	}
	return rule.AddWitnesses(self.Name, peers, controlCell.Nodes), rule
}

// witnessPoll records which witnesses have accepted the claim of this process.
type witnessPoll struct {
	witnesses []routing.Node
	rule      restartquorum.Rule
	// accepted has the address at which each witness answered, by name.
	accepted map[string]routing.Node
}

func (p *witnessPoll) hasAccepted(node routing.Node) bool {
	_, found := p.accepted[node.Name]
	return found
}

func (p *witnessPoll) haveAllAccepted(nodes []routing.Node) bool {
	return !slices.ContainsFunc(nodes, func(node routing.Node) bool { return !p.hasAccepted(node) })
}
