package placement

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/vokara/cellindex/internal/base/restartquorum"
	"github.com/vokara/cellindex/internal/base/routing"
)

// CheckRestart fails if, after a power loss, a data cell with a running majority could wait for
// witnesses because one failure domain and the nodes of the control cell stay down. It passes if
// control-only nodes are the majority of that cell. cells has the control cell first.
func CheckRestart(nodes []Node, cells []routing.Cell) error {
	located, roles := describeLocations(nodes, isDrained)
	controlNodes := cells[0].Nodes
	if len(slices.DeleteFunc(slices.Clone(controlNodes), roles.CanHostData)) >= CountMajority(len(controlNodes)) {
		return nil
	}
	slices.SortFunc(located, func(a, b routing.Node) int { return cmp.Compare(a.Name, b.Name) })
	topology, rule := routing.NewTopology(located, roles), restartquorum.NewRule(located, roles, nil)
	witnessesByNode := listWitnessesByNode(rule, cells)
	for _, domain := range topology.ListDomains(topology.ListProtectedLevels(cells[1].ID)...) {
		isRunning := func(node routing.Node) bool {
			return topology.FindDomain(node.Name, domain.Level) != domain &&
				!slices.Contains(controlNodes, node.Name) && !roles.IsControlOnly[node.Name]
		}
		isAdmitted := map[string]bool{}
		for name, witnesses := range witnessesByNode {
			isAdmitted[name] = rule.HasQuorum(name, witnesses, isRunning)
		}
		for _, cell := range cells[1:] {
			running := slices.DeleteFunc(slices.Clone(cell.Nodes), func(name string) bool {
				return !isRunning(routing.Node{Name: name})
			})
			waiting := slices.DeleteFunc(slices.Clone(running), func(name string) bool { return isAdmitted[name] })
			majority := CountMajority(len(cell.Nodes))
			// The nodes of a complete cell need no other witness.
			if len(running) >= majority && len(running) < len(cell.Nodes) && len(running)-len(waiting) < majority {
				return fmt.Errorf("after a power loss, %v would wait for witnesses while %v and the nodes of the "+
					"control cell (%s) are down, although its majority runs: add data nodes, or start "+
					"%d nodes with --control-only, each in another %v",
					cell.ID, domain, strings.Join(controlNodes, ", "), routing.MinDomainCount, rule.Level())
			}
		}
	}
	return nil
}

// listWitnessesByNode covers the nodes of the data cells, which follow the control cell in cells.
func listWitnessesByNode(rule restartquorum.Rule, cells []routing.Cell) map[string][]routing.Node {
	witnessesByNode := map[string][]routing.Node{}
	addWitnesses := func(name string, others []string) {
		for _, other := range others {
			if added := (routing.Node{Name: other}); other != name && !slices.Contains(witnessesByNode[name], added) {
				witnessesByNode[name] = append(witnessesByNode[name], added)
			}
		}
	}
	for _, cell := range cells[1:] {
		for _, name := range cell.Nodes {
			addWitnesses(name, cell.Nodes)
		}
	}
	for name, peers := range witnessesByNode {
		witnessesByNode[name] = rule.AddWitnesses(name, peers, cells[0].Nodes)
		addWitnesses(name, cells[0].Nodes)
	}
	return witnessesByNode
}
