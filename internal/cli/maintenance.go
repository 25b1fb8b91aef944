package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// nodeStartTimeout is how long "maintenance end" waits for a node that does not answer.
const nodeStartTimeout = 10 * time.Second

func newMaintenanceBeginCommand(env *environment) *cobra.Command {
	var options operationOptions
	command := &cobra.Command{
		Use:   "begin",
		Short: "Reserve permission to stop nodes",
		Long: `Reserve permission to stop the selected nodes. They count as down for every
later request until "maintenance end"; the reservation never expires.

The server refuses the entire request (exit code 3) if a cell would be left
without a majority of healthy voters.`,
		Example: "  cellindex maintenance begin --rack rack-7",
	}
	command.Flags().BoolVar(&options.dryRun, "dry-run", false, "Run the safety check without reserving")
	return selectNodes(env, command, func(ctx context.Context, selector *cellindexv1.NodeSelector) error {
		return options.runOperation(ctx, env, &cellindexv1.StartOperationRequest{Kind: cellindexv1.Operation_MAINTENANCE, Selector: selector})
	})
}

func newMaintenanceEndCommand(env *environment) *cobra.Command {
	var options waitOptions
	command := &cobra.Command{
		Use:   "end",
		Short: "Release the permission to stop nodes",
		Long: `Release the reservation of the selected nodes, and wait until their replicas
have caught up. A node that is still down is treated as failed, and repaired.`,
		Example: "  cellindex maintenance end --rack rack-7",
	}
	options.addFlags(command.Flags())
	return selectNodes(env, command, func(ctx context.Context, selector *cellindexv1.NodeSelector) error {
		released, err := releaseNodes(ctx, env, &cellindexv1.ReleaseNodesRequest{Kind: cellindexv1.Operation_MAINTENANCE, Selector: selector})
		if err != nil {
			return err
		}
		releasedAt := time.Now()
		return options.waitUntil(ctx, env, func(ctx context.Context) (string, bool, error) {
			region, err := env.fetchStatus(ctx)
			if err != nil {
				return "", false, err
			}
			for _, node := range region.Nodes {
				if index := slices.Index(released.Nodes, node.Name); index >= 0 && !node.Reachable && time.Since(releasedAt) > nodeStartTimeout {
					fmt.Fprintf(env.stderr, "%s is still down; automatic repair will replace its replicas\n", node.Name)
					released.Nodes = slices.Delete(released.Nodes, index, index+1)
				}
			}
			laggingCount := countUnhealthyReplicas(region, released.Nodes)
			return fmt.Sprintf("%d replicas are catching up", laggingCount), laggingCount == 0, nil
		})
	})
}

func countUnhealthyReplicas(region *cellindexv1.RegionStatus, nodes []string) (replicaCount int) {
	for _, cell := range append(region.Cells, region.Control) {
		for _, replica := range cell.Replicas {
			if !replica.Healthy && slices.Contains(nodes, replica.Node) {
				replicaCount++
			}
		}
	}
	return replicaCount
}

func newMaintenancePlanCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use:   "plan",
		Short: "Print safe waves for a rolling restart",
		Long: `Print waves of nodes that can be stopped together, starting with a small canary
wave. The plan reserves nothing: run "maintenance begin" for each wave.`,
		Example: "  cellindex maintenance plan --output json | jq -r '.waves[].nodes | join(\" \")'",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return env.withControl(command.Context(), func(control *controlConnection) error {
				plan, err := control.admin().PlanMaintenance(command.Context(), &cellindexv1.PlanMaintenanceRequest{})
				if err != nil {
					return explainRefusal(env, "plan", err)
				}
				rows := table{{"WAVE", "NODES"}}
				for i, wave := range plan.Waves {
					rows.addRow(fmt.Sprint(i+1), strings.Join(wave.Nodes, " "))
				}
				return printResult(env, plan, rows.print)
			})
		},
	}
}
