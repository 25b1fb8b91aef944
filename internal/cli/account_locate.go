package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/status"
)

func newAccountLocateCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use:   "locate ACCOUNT[/BUCKET[/KEY]]",
		Short: "Show the cells that serve an account, their latency and their problems",
		Long: `Show every cell that holds, or would receive, a bucket of ACCOUNT, including the
cells of moved buckets: their health, the latency and failures that their clients
report, the problems that affect them, and the account's rate limits. It works
while the control cell or those cells are down.`,
		Example: "  cellindex account locate acme",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			account, bucket, err := status.ParseLookup(arguments[0])
			if err != nil {
				return newUsageError("the argument", arguments[0], "ACCOUNT[/BUCKET[/KEY]] with valid names")
			}
			regionClient, err := env.newClient(command.Context())
			if err != nil {
				return err
			}
			defer regionClient.Close()
			region, err := env.fetchStatus(command.Context())
			if err != nil {
				return err
			}
			location := status.LocateAccount(routing.MustParseMap(regionClient.Map()), region, account, bucket)
			return printResult(env, location, func(output io.Writer) error { return printLocation(output, location) })
		},
	}
}

func printLocation(output io.Writer, location *cellindexv1.AccountLocation) error {
	cells := table{{"CELL", "HEALTH", "HEALTHY VOTERS", "LEADER", "VOTERS"}}
	calls := table{{"CELL", "METHOD", "CALLS/S", "P50", "P99", "FAILED"}}
	for _, cell := range location.Cells {
		cells.addRow(
			cell.Id,
			status.FormatHealth(cell.Health),
			fmt.Sprintf("%d of %d", cell.HealthyVoterCount, len(cell.Voters)),
			cell.Leader,
			strings.Join(cell.Voters, ","),
		)
		for _, summary := range cell.Calls {
			text := status.FormatCalls(summary)
			calls.addRow(cell.Id, summary.Method, text.Rate, text.P50, text.P99, text.Failures)
		}
	}
	return printSections(output,
		omitEmptyTables(
			cells,
			tabulateProblems(location.Problems, false),
			calls,
			tabulateRateLimits(location.RateLimits),
		))
}
