package callstats

import (
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/rpc/callpb"
)

const (
	// unreachableReportLifetime covers two rounds of a client's pings.
	unreachableReportLifetime = 7 * time.Second
	// maxHostsPerNode suffices to tell the problem of one client host from that of the node.
	maxHostsPerNode = 2
)

type clientReport struct {
	host string
	time time.Time
}

// RecordUnreachableNodes notes the nodes that a client on clientHost cannot reach. It ignores unknown names.
func (n *NodeStats) RecordUnreachableNodes(clientHost string, names []string) {
	routingMap := n.config.GetMap()
	if len(names) == 0 || routingMap == nil {
		return
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	isSameHost := func(report clientReport) bool { return report.host == clientHost }
	for _, name := range names[:min(len(names), callpb.MaxUnreachableNodeCount)] {
		if _, found := routingMap.Node(name); found {
			reports := slices.DeleteFunc(n.unreachableNodes[name], isSameHost)
			reports = append(reports, clientReport{clientHost, time.Now()})
			n.unreachableNodes[name] = reports[max(0, len(reports)-maxHostsPerNode):]
		}
	}
}

func (n *NodeStats) listUnreachableNodes() (recent []*peerpb.UnreachableNode) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for name, reports := range n.unreachableNodes {
		for i, report := range reports {
			if time.Since(report.time) <= unreachableReportLifetime {
				recent = append(recent, &peerpb.UnreachableNode{Node: name, ClientHost: report.host})
			} else if i == len(reports)-1 {
				delete(n.unreachableNodes, name)
			}
		}
	}
	return recent
}
