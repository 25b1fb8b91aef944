package status

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/replica/membership"
)

const (
	unavailable = cellindexv1.Health_HEALTH_UNAVAILABLE
	degraded    = cellindexv1.Health_HEALTH_DEGRADED
)

// The problem codes on which other code depends. docs/operating/monitoring.md lists them all.
const (
	CodeAccountOverloading = "account_overloading"
	codeCallsFailing       = "calls_failing"
)

// findProblems reports root causes: a zone or rack instead of its nodes, and a node instead of its
// replicas. Zones and racks come first, because one can explain the problems of thousands of cells.
// The rest is sorted by descending severity.
func findProblems(
	routingMap *routing.Map,
	topology *routing.Topology,
	reports Reports,
	cells []*CellView,
	nodes []*cellindexv1.NodeStatus,
	resultsByCell map[routing.CellID]*clientResults,
) []*cellindexv1.Problem {
	var state peerpb.ControlState
	if state.UnmarshalVT(routingMap.ControlBackup()) != nil {
		state.Reset()
	}
	domainProblems, nodeProblems := findNodeProblems(nodes, topology.CountDataZones() > 0)
	problems := slices.Concat(
		findCellProblems(cells),
		nodeProblems,
		findClientProblems(reports, nodes),
		findCallProblems(cells, resultsByCell),
		findReplicaProblems(routingMap, cells),
		findBackupProblems(routingMap.RegionID(), cells, reports),
		findMajorityProblems(topology, cells),
		findIsolationProblems(routingMap, &state, cells),
		findBucketProblems(&state))
	slices.SortStableFunc(problems, func(a, b *cellindexv1.Problem) int { return cmp.Compare(b.Severity, a.Severity) })
	return append(domainProblems, problems...)
}

// maxProblemsPerCode keeps one kind of problem from hiding the others.
const maxProblemsPerCode = 5

// TruncateProblems replaces the problems of a code beyond maxProblemsPerCode with their count.
func TruncateProblems(problems []*cellindexv1.Problem) (truncated []*cellindexv1.Problem) {
	totalCounts, seenCounts := map[string]int{}, map[string]int{}
	for _, next := range problems {
		totalCounts[next.Code]++
	}
	for _, next := range problems {
		seenCounts[next.Code]++
		if seenCounts[next.Code] <= maxProblemsPerCode {
			truncated = append(truncated, next)
		} else if seenCounts[next.Code] == maxProblemsPerCode+1 {
			message := fmt.Sprintf("and %d more", totalCounts[next.Code]-maxProblemsPerCode)
			truncated = append(truncated, newProblem(next.Severity, next.Code, "...", message))
		}
	}
	return truncated
}

func newProblem(severity cellindexv1.Health, code, subject, message string) *cellindexv1.Problem {
	return &cellindexv1.Problem{Severity: severity, Code: code, Subject: subject, Message: message}
}

func findBucketProblems(state *peerpb.ControlState) (problems []*cellindexv1.Problem) {
	for _, oversized := range state.OversizedBuckets {
		subject := oversized.Account + "/" + oversized.Bucket
		problems = append(problems, newProblem(degraded, "bucket_exceeds_cell", subject, oversized.Explanation))
	}
	return problems
}

// findCellProblems reports every problem of a serving cell, because one that replaced another would end its alert.
func findCellProblems(cells []*CellView) (problems []*cellindexv1.Problem) {
	for _, cell := range cells {
		addProblem := func(severity cellindexv1.Health, code, message string) {
			problems = append(problems, newProblem(severity, code, cell.Status.Id, message))
		}
		if !cell.Status.Serving {
			if cell.ID == routing.ControlCell {
				addProblem(degraded, "control_unavailable",
					describeOutage(cell, "repairs, drains and moves wait, and calls are unaffected"))
			} else {
				addProblem(unavailable, "cell_unavailable", describeOutage(cell, "no leader has a majority"))
			}
			continue
		}
		if disputes := cell.Leader.GetCell().GetDisputes(); len(disputes) > 0 {
			addProblem(unavailable, "span_disputed", describeDisputes(disputes))
		}
		if cell.Status.RefusesWrites {
			addProblem(unavailable, "cell_refuses_writes",
				"refuses writes that add data, because its majority depends on a full disk")
		}
		if cell.Leader.GetScrub().GetUnresolved() {
			addProblem(degraded, "cell_diverged", "its replicas hold different data, and no majority agrees")
		}
		if damage := describeDamage(cell); damage != "" {
			addProblem(degraded, "cell_damaged", damage)
		}
		voterCount := len(cell.Status.Voters)
		if cell.ID != routing.ControlCell && voterCount < cell.expectedVoterCount {
			addProblem(degraded, "cell_under_replicated",
				fmt.Sprintf("has %s, expected %d", english.Plural(voterCount, "voter", ""), cell.expectedVoterCount))
		}
	}
	return problems
}

// describeOutage states effect as a fact only if the reports show it.
func describeOutage(cell *CellView, effect string) string {
	if cell.Status.MayServe {
		effect = "the links to its voters are slow or broken, or " + effect
	}
	return effect + ": " + describeVoters(cell)
}

// describeDamage returns "" unless a running replica of cell has damaged files.
func describeDamage(cell *CellView) string {
	var descriptions []string
	for _, node := range cell.Status.Voters {
		if damage := cell.Replicas[node].GetStatus().GetDamage(); damage != "" {
			descriptions = append(descriptions,
				fmt.Sprintf("its replica on %s awaits a rebuild%s: %s", node, describeRebuildWait(cell, node), damage))
		}
	}
	return strings.Join(descriptions, "; ")
}

// describeRebuildWait names the unavailable voters, if the cell has no majority without them and damagedNode.
func describeRebuildWait(cell *CellView, damagedNode string) string {
	var unavailable []string
	for _, replica := range cell.Status.Replicas {
		switch {
		case !replica.Voter || replica.Node == damagedNode:
		case !replica.Healthy:
			unavailable = append(unavailable, fmt.Sprintf("%s (%s)", replica.Node, replica.State))
		case membership.HasPermit(cell.Descriptor, replica.Node):
			unavailable = append(unavailable, replica.Node+" (reserved)")
		}
	}
	voterCount := len(cell.Status.Voters)
	if len(unavailable) == 0 || voterCount-1-len(unavailable) > voterCount/2 {
		return ""
	}
	return ", which waits for " + strings.Join(unavailable, ", ")
}

func describeVoters(cell *CellView) string {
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
	return fmt.Sprintf("was recovered, and awaits %s to determine the owner of %s; every recovered cell must serve too",
		strings.Join(slices.Compact(peers), ", "), english.Plural(len(disputes), "span", ""))
}

// findReplicaProblems ignores learners that are merely catching up.
func findReplicaProblems(routingMap *routing.Map, cells []*CellView) (problems []*cellindexv1.Problem) {
	for _, cell := range cells {
		for _, replica := range cell.Status.Replicas {
			hasFailed := replica.State == stateSuspect || replica.State == stateQuarantined
			hasOwnCause := !replica.Healthy && replica.State != stateUnreachable && replica.State != stateLeaderless
			if _, isListed := routingMap.Node(replica.Node); !isListed && replica.Voter {
				message := fmt.Sprintf("replica %d is on %s, which the routing map lacks", replica.Id, replica.Node)
				problems = append(problems, newProblem(degraded, "replica_"+stateMissing, cell.Status.Id, message))
			} else if hasFailed || (replica.Voter && hasOwnCause) {
				message := fmt.Sprintf(
					"replica %d on %s is %s: %s",
					replica.Id,
					replica.Node,
					replica.State,
					replica.Detail,
				)
				problems = append(problems, newProblem(degraded, "replica_"+replica.State, cell.Status.Id, message))
			}
		}
	}
	return problems
}
