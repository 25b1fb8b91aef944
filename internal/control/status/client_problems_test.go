package status

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

func TestRackIsUnreachableByClientsOnlyIfTwoHostsReportIt(t *testing.T) {
	routingMap := newTestMap(t, 9, 2)
	reports := newTestReports(routingMap)
	for _, report := range reports {
		report.Process, report.Calls = &peerpb.ProcessReport{UptimeSeconds: 60}, &peerpb.CallReport{}
	}
	reportNodes := func(receiver, clientHost string, names ...string) (problems []string) {
		for _, name := range names {
			unreachable := &peerpb.UnreachableNode{Node: name, ClientHost: clientHost}
			reports[receiver].Calls.UnreachableNodes = append(reports[receiver].Calls.UnreachableNodes, unreachable)
		}
		for _, problem := range Evaluate(routingMap, reports).Problems {
			problems = append(problems, problem.Code+" "+problem.Subject)
		}
		return problems
	}
	for _, receiver := range []string{"node-1", "node-2"} {
		actual := reportNodes(receiver, "192.0.2.1", "node-0", "node-3", "node-6")
		require.Equal(t, []string{"client_cannot_reach_nodes 192.0.2.1"}, actual)
	}
	require.Equal(t, []string{"node_unreachable_by_clients node-0"}, reportNodes("node-4", "192.0.2.2", "node-0"))
	require.Equal(t, []string{"rack_unreachable_by_clients rack-0"}, reportNodes("node-4", "192.0.2.2", "node-3"))
}
