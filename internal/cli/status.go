package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/control/status"
)

// Without --all, the output lists cells and nodes only up to maxDefaultRowCount.
const maxDefaultRowCount = 16

func newStatusCommand(env *environment) *cobra.Command {
	var showAll bool
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the health of the region",
		Long: `Show the health of the region, problems first. One endpoint asks every node, so
the command also works while the control cell is down. It exits 0 whenever it
obtains a status; scripts should read "health" from the JSON output.`,
		Example: `  cellindex status
  cellindex status --output json | jq '.cells[] | select(.serving | not)'`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			region, err := env.fetchStatus(command.Context())
			if err != nil {
				return err
			}
			return printResult(env, region, func(output io.Writer) error {
				return printStatus(output, region, showAll)
			})
		},
	}
	command.Flags().BoolVar(&showAll, "all", false, "List every problem, cell and node, also in a large region")
	return command
}

func printStatus(output io.Writer, region *cellindexv1.RegionStatus, showAll bool) error {
	sections := []table{{{formatHeadline(region)}}}
	sections = append(sections, omitEmptyTables(tabulateProblems(region.Problems, showAll))...)
	sections = append(sections, tabulateSummary(region))
	sections = append(sections, omitEmptyTables(tabulateCalls(region.Calls), tabulateRateLimits(region.RateLimits))...)
	if showAll || max(len(region.Cells), len(region.Nodes)) <= maxDefaultRowCount {
		sections = append(sections, tabulateCells(region), tabulateNodes(region.Nodes))
	} else {
		sections = append(sections, table{{"Add --all to list every cell and node."}})
	}
	return printSections(output, sections)
}

func formatHeadline(region *cellindexv1.RegionStatus) string {
	health, silentCells, effect := strings.ToUpper(status.FormatHealth(region.Health)), "", "are"
	if silentCount := countIf(region.Cells, (*cellindexv1.CellStatus).GetMayServe); silentCount > 0 {
		silentCells, effect = fmt.Sprintf(" and %d more may", silentCount), "may be"
		isOutage := func(problem *cellindexv1.Problem) bool {
			return problem.Severity == cellindexv1.Health_HEALTH_UNAVAILABLE
		}
		if countIf(region.Problems, isOutage) <= silentCount {
			health += " OR UNREACHABLE"
		}
	}
	headline := fmt.Sprintf(
		"%s: %d of %d cells serve%s, %d of %d nodes answer",
		health,
		countIf(region.Cells, (*cellindexv1.CellStatus).GetServing),
		len(region.Cells),
		silentCells,
		countIf(region.Nodes, (*cellindexv1.NodeStatus).GetReachable),
		len(region.Nodes),
	)
	if region.AffectedAccountFraction > 0 {
		headline += fmt.Sprintf(", about %.1f%% of accounts %s affected", 100*region.AffectedAccountFraction, effect)
	}
	if calls := status.FindCalls(region.Calls, status.AllMethods); calls.GetFailedCallsPerSecond() > 0 {
		headline += fmt.Sprintf(", %.2f%% of calls fail (%s)",
			100*calls.FailedCallsPerSecond/calls.CallsPerSecond, calls.MainFailureReason)
	}
	return headline
}

func tabulateProblems(problems []*cellindexv1.Problem, showAll bool) table {
	rows := table{{"PROBLEM", "SUBJECT", "DETAIL"}}
	if !showAll {
		problems = status.TruncateProblems(problems)
	}
	for _, problem := range problems {
		rows.addRow(problem.Code, problem.Subject, problem.Message)
	}
	return rows
}

func tabulateCalls(summaries []*cellindexv1.CallSummary) table {
	rows := table{{"AS CLIENTS SEE IT", "CALLS/S", "P50", "P99", "FAILED"}}
	for _, summary := range summaries {
		calls := status.FormatCalls(summary)
		rows.addRow(summary.Method, calls.Rate, calls.P50, calls.P99, calls.Failures)
	}
	return rows
}

// omitEmptyTables returns the tables that have more than a header.
func omitEmptyTables(tables ...table) []table {
	return slices.DeleteFunc(tables, func(rows table) bool { return len(rows) <= 1 })
}

func tabulateSummary(region *cellindexv1.RegionStatus) table {
	cellCounts := map[cellindexv1.Health]int{}
	for _, cell := range region.Cells {
		cellCounts[cell.Health]++
	}
	return table{
		{
			"Region:",
			fmt.Sprintf(
				"%s, routing map %s, as seen from %s",
				region.RegionId,
				region.RoutingMapVersion,
				region.Observer,
			),
		},
		{
			"Control cell:",
			fmt.Sprintf(
				"%s, %d of %d voters healthy",
				status.FormatHealth(region.Control.GetHealth()),
				region.Control.GetHealthyVoterCount(),
				len(region.Control.GetVoters()),
			),
		},
		{"Data cells:", fmt.Sprintf(
			"%d healthy, %d degraded, %d unavailable",
			cellCounts[cellindexv1.Health_HEALTH_HEALTHY],
			cellCounts[cellindexv1.Health_HEALTH_DEGRADED],
			cellCounts[cellindexv1.Health_HEALTH_UNAVAILABLE],
		)},
		{"Backup:", formatRetention(region.Retention)},
		{"Worst node failure:", status.DescribeFailure(region.WorstNodeFailure)},
		{"Worst rack failure:", status.DescribeFailure(region.WorstRackFailure)},
		{"Worst zone failure:", status.DescribeZoneFailure(region)},
		{"Cell overlap:", "two cells share at most " + english.Plural(int(region.MaxCellOverlap), "node", "")},
	}
}

func warnOfZoneLimit(env *environment, zoneCount uint32) {
	if limit := status.DescribeZoneLimit(zoneCount); limit != "" {
		env.logger.Warn(limit)
	}
}

func formatRetention(summary *cellindexv1.RetentionSummary) string {
	description, lag := status.DescribeBackup(summary)
	if lag != "" {
		description += ", " + lag
	}
	if summary.GetGarbagePaused() {
		description += "; garbage collection is paused"
	}
	return description
}

func tabulateCells(region *cellindexv1.RegionStatus) table {
	rows := table{{"CELL", "HEALTH", "LEADER", "SIZE", "CALLS/S", "P50", "P99", "FAILED", "REPLICAS"}}
	for _, cell := range append([]*cellindexv1.CellStatus{region.Control}, region.Cells...) {
		var replicas []string
		for _, replica := range cell.GetReplicas() {
			replicas = append(replicas, formatReplica(replica))
		}
		calls := status.FormatCalls(status.FindCalls(cell.GetCalls(), status.AllMethods))
		rows.addRow(cell.GetId(), status.FormatHealth(cell.GetHealth()), cmp.Or(cell.GetLeader(), "-"),
			humanize.IBytes(cell.GetDiskBytes()), strconv.Itoa(int(cell.GetCallsPerSecond())),
			calls.P50, calls.P99, calls.Failures, strings.Join(replicas, ", "))
	}
	return rows
}

func formatReplica(replica *cellindexv1.CellReplicaStatus) string {
	switch {
	case !replica.Voter:
		return replica.Node + " (learner)"
	case !replica.Healthy:
		return replica.Node + " (" + replica.State + ")"
	}
	return replica.Node
}

func tabulateNodes(nodes []*cellindexv1.NodeStatus) table {
	rows := table{{"NODE", "ZONE", "RACK", "ADDRESS", "REPLICAS", "LEADERS", "DISK FREE", "UNFLUSHED", "UPTIME"}}
	for _, node := range nodes {
		diskFree, unflushed, uptime := "-", "-", "unreachable"
		if node.Reachable {
			diskFree, unflushed = humanize.IBytes(node.DiskAvailableBytes), humanize.IBytes(node.UnflushedBytes)
			uptime = (time.Duration(node.UptimeSeconds) * time.Second).String()
		}
		replicas := fmt.Sprint(node.ReplicaCount)
		if node.Drained {
			replicas = "drained, safe to stop"
		}
		rows.addRow(
			node.Name,
			cmp.Or(node.Zone, "-"),
			node.Rack,
			node.Address,
			replicas,
			fmt.Sprint(node.LeaderCount),
			diskFree,
			unflushed,
			uptime,
		)
	}
	return rows
}

func countIf[Element any](elements []Element, matches func(Element) bool) (count int) {
	for _, element := range elements {
		if matches(element) {
			count++
		}
	}
	return count
}
