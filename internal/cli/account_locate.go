package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/control/status"
)

func newAccountLocateCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use:   "locate ACCOUNT",
		Short: "Show the cells that serve an account, and their health",
		Long: `Show every cell that holds, or would receive, a bucket of ACCOUNT, including the
cells of moved buckets. It works while the control cell or those cells are down.`,
		Example: "  cellindex account locate acme",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			regionClient, err := env.newClient(command.Context())
			if err != nil {
				return err
			}
			defer regionClient.Close()
			region, err := env.fetchStatus(command.Context())
			if err != nil {
				return err
			}
			routingMap, servesAccount := regionClient.Map(), map[string]bool{}
			for _, span := range routingMap.Hasher().AccountSpans(arguments[0]) {
				for route := range routingMap.RoutesIn(span) {
					servesAccount[route.Cell.String()] = true
				}
			}
			result := &cellindexv1.AccountLocation{
				Cells: slices.DeleteFunc(region.Cells, func(cell *cellindexv1.CellStatus) bool { return !servesAccount[cell.Id] }),
			}
			rows := table{{"CELL", "HEALTH", "HEALTHY VOTERS", "LEADER", "VOTERS"}}
			for _, cell := range result.Cells {
				rows.addRow(cell.Id, status.FormatHealth(cell.Health),
					fmt.Sprintf("%d of %d", cell.HealthyVoterCount, len(cell.Voters)), cell.Leader, strings.Join(cell.Voters, ","))
			}
			return printResult(env, result, rows.print)
		},
	}
}
