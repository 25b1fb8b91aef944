package node

import (
	"errors"
	"fmt"
)

// checkReadiness depends on the state of this node, and not on that of a cell: the node also forwards the calls
// of other cells, so a load balancer that dropped every node of a cell that is down would spread the outage.
func (n *Node) checkReadiness() error {
	routingMap := n.maps.Current()
	if routingMap == nil {
		return errors.New("the node is not part of a region")
	}
	if _, isListed := routingMap.Node(n.self.Name); !isListed {
		return errors.New("the routing map does not list the node: it was removed, or has not been accepted")
	}
	if err := n.host.CheckReadiness(); err != nil {
		return err
	}
	if cell, found := n.host.FindLeaderlessCell(); found && !n.gossip.IsConnected() {
		return fmt.Errorf("the replica of %v knows no leader, and the node has just started or "+
			"reaches no node outside its failure domain", cell)
	}
	return nil
}
