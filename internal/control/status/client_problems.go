package status

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

// minClientReportUptime outlasts the reports that clients made while a node was down.
const minClientReportUptime = 15 * time.Second

// groupClientReports returns, for each running node, the client hosts that cannot reach it.
func groupClientReports(reports Reports) (hostsByNode map[string][]string) {
	hostsByNode = map[string][]string{}
	for _, report := range reports {
		for _, unreachable := range report.Calls.GetUnreachableNodes() {
			name := unreachable.Node
			uptime := time.Duration(reports[name].GetProcess().GetUptimeSeconds()) * time.Second
			if uptime >= minClientReportUptime && !slices.Contains(hostsByNode[name], unreachable.ClientHost) {
				hostsByNode[name] = append(hostsByNode[name], unreachable.ClientHost)
			}
		}
	}
	return hostsByNode
}

// findClientProblems attributes a report that no other host confirms to its client host, which may be
// overloaded. Clients check a sample of a rack, so a confirmed node explains the reports about its rack.
func findClientProblems(reports Reports, nodes []*cellindexv1.NodeStatus) (problems []*cellindexv1.Problem) {
	hostsByNode, nodesByHost := groupClientReports(reports), map[string][]string{}
	for _, rack := range GroupByDomain(nodes, routing.RackLevel) {
		if slices.ContainsFunc(rack.Nodes, (*cellindexv1.NodeStatus).GetUnreachableByClients) {
			continue
		}
		for _, node := range rack.Nodes {
			if hosts := hostsByNode[node.Name]; len(hosts) == 1 && !node.Drained {
				nodesByHost[hosts[0]] = append(nodesByHost[hosts[0]], node.Name)
			}
		}
	}
	for _, host := range slices.Sorted(maps.Keys(nodesByHost)) {
		message := fmt.Sprintf("gets no answer from %s, such as %s, and no other client host reports that",
			english.Plural(len(nodesByHost[host]), "node", ""), nodesByHost[host][0])
		problems = append(problems, newProblem(degraded, "client_cannot_reach_nodes", host, message))
	}
	return problems
}
