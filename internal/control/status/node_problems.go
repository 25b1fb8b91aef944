package status

import (
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

// findUnreachableDomains reports the domains at level of which no node answers, and returns the other nodes.
func findUnreachableDomains(
	nodes []*cellindexv1.NodeStatus, level routing.DomainLevel,
) (problems []*cellindexv1.Problem, otherNodes []*cellindexv1.NodeStatus) {
	for _, domain := range GroupByDomain(nodes, level) {
		if len(domain.Nodes) == 1 || slices.ContainsFunc(domain.Nodes, (*cellindexv1.NodeStatus).GetReachable) {
			otherNodes = append(otherNodes, domain.Nodes...)
			continue
		}
		message := fmt.Sprintf("none of its %d nodes answers; they host %s",
			len(domain.Nodes), formatReplicaCount(domain.Nodes...))
		problems = append(problems, newProblem(degraded, level.String()+"_unreachable", domain.Name, message))
	}
	return problems, otherNodes
}

// findNodeProblems reports a zone or rack instead of its nodes where it can. Nothing depends on a drained node.
func findNodeProblems(
	nodes []*cellindexv1.NodeStatus, hasZones bool,
) (domainProblems, nodeProblems []*cellindexv1.Problem) {
	nodes = slices.DeleteFunc(slices.Clone(nodes), (*cellindexv1.NodeStatus).GetDrained)
	if hasZones {
		domainProblems, nodes = findUnreachableDomains(nodes, routing.ZoneLevel)
	}
	rackProblems, nodes := findUnreachableDomains(nodes, routing.RackLevel)
	for _, rack := range GroupByDomain(nodes, routing.RackLevel) {
		var isolated []*cellindexv1.NodeStatus
		for _, node := range rack.Nodes {
			nodeProblems = append(nodeProblems, checkNode(node)...)
			if node.UnreachableByClients {
				isolated = append(isolated, node)
			}
		}
		// Clients check a sample of a rack, so they need not have reported all of it.
		if len(isolated) > 1 {
			message := fmt.Sprintf(
				"clients cannot reach at least %d of its %d nodes, such as %s, although other nodes can",
				len(isolated),
				len(rack.Nodes),
				isolated[0].Name,
			)
			rackProblems = append(rackProblems, newProblem(degraded, "rack_unreachable_by_clients", rack.Name, message))
		} else if len(isolated) == 1 {
			node := isolated[0]
			message := fmt.Sprintf("clients cannot reach %s, although other nodes can", node.Address)
			nodeProblems = append(nodeProblems, newProblem(degraded, "node_unreachable_by_clients", node.Name, message))
		}
	}
	return append(domainProblems, rackProblems...), nodeProblems
}

func checkNode(node *cellindexv1.NodeStatus) (problems []*cellindexv1.Problem) {
	addProblem := func(code, message string) {
		problems = append(problems, newProblem(degraded, code, node.Name, message))
	}
	if !node.Reachable {
		addProblem("node_unreachable",
			fmt.Sprintf("no answer at %s in %s; it hosts %s", node.Address, node.Rack, formatReplicaCount(node)))
	}
	if node.AdvertisedAddress != "" && node.AdvertisedAddress != node.Address {
		addProblem(
			"node_address_mismatch",
			fmt.Sprintf("advertises %s, but the routing map has %s; check its --advertise",
				node.AdvertisedAddress, node.Address),
		)
	}
	if node.LocationRefusal != "" {
		addProblem("node_location_refused", node.LocationRefusal)
	}
	if node.DiskFull {
		addProblem("disk_full", humanize.IBytes(node.DiskAvailableBytes)+" are free, less than its reserve")
	} else if node.DiskFailure != "" {
		addProblem("disk_failed", node.DiskFailure+"; it hosts "+formatReplicaCount(node))
	}
	if slowness := node.Slowness; slowness != nil {
		addProblem("node_slow", fmt.Sprintf("responds %s late; process delay %s, log sync %s, CPU %.0f%% busy",
			FormatLatency(slowness.CallDelaySeconds),
			FormatLatency(slowness.ProcessDelaySeconds),
			FormatLatency(slowness.LogSyncSeconds),
			100*node.CpuUtilization))
	}
	return problems
}

func formatReplicaCount(nodes ...*cellindexv1.NodeStatus) string {
	replicaCount := 0
	for _, node := range nodes {
		replicaCount += int(node.ReplicaCount)
	}
	return english.Plural(replicaCount, "replica", "")
}
