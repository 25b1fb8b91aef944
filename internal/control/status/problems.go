package status

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

const (
	unavailable = cellindexv1.Health_HEALTH_UNAVAILABLE
	degraded    = cellindexv1.Health_HEALTH_DEGRADED
)

// findProblems reports root causes: a rack instead of its nodes, and a node
// instead of its replicas. The result is sorted by descending severity.
func findProblems(cells []*Cell, nodes []*cellindexv1.NodeStatus) []*cellindexv1.Problem {
	problems := slices.Concat(findCellProblems(cells), findNodeProblems(nodes), findReplicaProblems(cells))
	slices.SortStableFunc(problems, func(a, b *cellindexv1.Problem) int { return cmp.Compare(b.Severity, a.Severity) })
	return problems
}

func newProblem(severity cellindexv1.Health, code, subject, message string) *cellindexv1.Problem {
	return &cellindexv1.Problem{Severity: severity, Code: code, Subject: subject, Message: message}
}

func findCellProblems(cells []*Cell) (problems []*cellindexv1.Problem) {
	replicationFactor := inferReplicationFactor(cells)
	for _, cell := range cells {
		switch {
		case !cell.Status.Serving && cell.ID == routing.ControlCell:
			message := "repairs, drains and moves wait, and calls are unaffected: " + describeVoters(cell)
			problems = append(problems, newProblem(degraded, "control_unavailable", cell.Status.Id, message))
		case !cell.Status.Serving:
			problems = append(problems, newProblem(unavailable, "cell_unavailable", cell.Status.Id, "no leader has a majority: "+describeVoters(cell)))
		case len(cell.Leader.GetCell().GetDisputes()) > 0:
			problems = append(problems, newProblem(unavailable, "span_disputed", cell.Status.Id, describeDisputes(cell.Leader.Cell.Disputes)))
		case cell.Leader.GetScrub().GetUnresolved():
			problems = append(problems, newProblem(degraded, "cell_diverged", cell.Status.Id, "its replicas hold different data, and no majority agrees"))
		case cell.ID != routing.ControlCell && len(cell.Status.Voters) < replicationFactor:
			message := fmt.Sprintf("has %s, expected %d", english.Plural(len(cell.Status.Voters), "voter", ""), replicationFactor)
			problems = append(problems, newProblem(degraded, "cell_under_replicated", cell.Status.Id, message))
		}
	}
	return problems
}

// inferReplicationFactor returns the median voter count of the data cells,
// because only the control cell stores the configured value.
func inferReplicationFactor(cells []*Cell) int {
	var voterCounts []int
	for _, cell := range cells {
		if cell.ID != routing.ControlCell {
			voterCounts = append(voterCounts, len(cell.Status.Voters))
		}
	}
	slices.Sort(voterCounts)
	return voterCounts[(len(voterCounts)-1)/2]
}

func describeVoters(cell *Cell) string {
	var descriptions []string
	for _, replica := range cell.Status.Replicas {
		if replica.Voter {
			descriptions = append(descriptions, replica.Node+" is "+replica.State)
		}
	}
	return strings.Join(descriptions, ", ")
}

func describeDisputes(disputes []*peerpb.Dispute) string {
	var peers []string
	for _, dispute := range disputes {
		peers = append(peers, routing.CellID(dispute.Peer).String())
	}
	slices.Sort(peers)
	return fmt.Sprintf("was recovered, and awaits %s to determine the owner of %s",
		strings.Join(slices.Compact(peers), ", "), english.Plural(len(disputes), "span", ""))
}

func findNodeProblems(nodes []*cellindexv1.NodeStatus) (problems []*cellindexv1.Problem) {
	nodesByRack := map[string][]*cellindexv1.NodeStatus{}
	for _, node := range nodes {
		nodesByRack[node.Rack] = append(nodesByRack[node.Rack], node)
	}
	for _, rack := range slices.Sorted(maps.Keys(nodesByRack)) {
		rackNodes := nodesByRack[rack]
		if len(rackNodes) > 1 && !slices.ContainsFunc(rackNodes, (*cellindexv1.NodeStatus).GetReachable) {
			message := fmt.Sprintf("none of its %d nodes answers; they host %s", len(rackNodes), formatReplicaCount(rackNodes...))
			problems = append(problems, newProblem(degraded, "rack_unreachable", rack, message))
			continue
		}
		for _, node := range rackNodes {
			if !node.Reachable {
				message := fmt.Sprintf("no answer at %s in %s; it hosts %s", node.Address, rack, formatReplicaCount(node))
				problems = append(problems, newProblem(degraded, "node_unreachable", node.Name, message))
			}
			if node.DiskFull {
				message := fmt.Sprintf("%s are free, less than its reserve", humanize.IBytes(node.DiskAvailableBytes))
				problems = append(problems, newProblem(degraded, "disk_full", node.Name, message))
			}
		}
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

// findReplicaProblems ignores learners that are merely catching up.
func findReplicaProblems(cells []*Cell) (problems []*cellindexv1.Problem) {
	for _, cell := range cells {
		for _, replica := range cell.Status.Replicas {
			hasFailed := replica.State == stateSuspect || replica.State == stateQuarantined
			hasOwnCause := !replica.Healthy && replica.State != stateUnreachable && replica.State != stateLeaderless
			if hasFailed || (replica.Voter && hasOwnCause) {
				message := fmt.Sprintf("replica %d on %s is %s: %s", replica.Id, replica.Node, replica.State, replica.Detail)
				problems = append(problems, newProblem(degraded, "replica_"+replica.State, cell.Status.Id, message))
			}
		}
	}
	return problems
}
