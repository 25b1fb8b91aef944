package gossip

import (
	"slices"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/restartquorum"
	"github.com/vokara/cellindex/internal/base/routing"
)

// listWitnesses returns the peers and some further nodes, and the rule by which
// they form a quorum. The caller adds the control nodes.
func (a *Agent) listWitnesses() ([]routing.Node, restartquorum.Rule) {
	var nodes []routing.Node
	var roles routing.NodeRoles
	var controlCell routing.Cell
	if routingMap := a.config.Maps.Current(); routingMap != nil {
		nodes = routingMap.Nodes()
		controlCell, _ = routingMap.Cell(routing.ControlCell)
		roles = peerpb.FindNodeRoles(peerpb.ReadSettings(routingMap.ControlBackup()), routingMap)
	}
	peers := a.config.Host.ListPeers()
	rule := restartquorum.NewRule(nodes, roles, append(slices.Clip(peers), a.config.Self))
	if len(peers) == 0 {
		return nil, rule
	}
	return rule.AddWitnesses(a.config.Self.Name, peers, controlCell.Nodes), rule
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
