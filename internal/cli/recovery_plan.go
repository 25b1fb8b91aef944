package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/base/shell"
	"github.com/vokara/cellindex/internal/control/status"
	"github.com/vokara/cellindex/internal/rpc/peer"
)

// recoveryOptions are the flags with which an operator confirms a loss of data.
type recoveryOptions struct {
	dryRun         bool
	discardedNodes []string
}

func (o *recoveryOptions) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.BoolVar(&o.dryRun, "dry-run", false, "Print the plan without applying it")
	flags.StringSliceVar(&o.discardedNodes, "discard", nil, "The voters to give up, as `NODE,...`; must match the plan")
	restrictToCommandLine(command, "discard")
}

// planFunc requests the plan of a recovery, and applies it unless isDryRun.
type planFunc func(isDryRun bool) (*cellindexv1.CellRecoveryPlan, error)

// planAndApply also refuses a plan that gives up a node which this machine can reach.
func planAndApply(
	ctx context.Context, env *environment, isConfirmed bool, requestPlan planFunc,
) (*cellindexv1.CellRecoveryPlan, error) {
	plan, err := requestPlan(true)
	if err != nil {
		return nil, err
	}
	if plan.ProtocolVersion < peerpb.CurrentProtocol {
		return nil, grpcstatus.Error(codes.FailedPrecondition, "a node of an earlier release has planned it: "+
			"use an upgraded endpoint for 'cell recover', and upgrade the control cell's nodes for the other commands")
	}
	pool := env.newPool()
	defer pool.Close()
	if err := peer.CheckStopped(ctx, pool, plan.UnreachableNodes); err != nil {
		return nil, grpcstatus.Errorf(codes.FailedPrecondition, "%v: restore the node, or stop it", err)
	}
	if !isConfirmed {
		return plan, nil
	}
	return requestPlan(false)
}

// runRecovery applies the plan if --discard confirms it. operation names it in a refusal.
func (o *recoveryOptions) runRecovery(
	command *cobra.Command, env *environment, operation string, requestPlan planFunc,
) error {
	plan, err := planAndApply(command.Context(), env, !o.dryRun && command.Flags().Changed("discard"), requestPlan)
	if err != nil {
		return explainRefusal(env, operation, err)
	}
	return o.printPlan(env, plan)
}

// printPlan returns a refusal if plan lacks only the operator's confirmation.
func (o *recoveryOptions) printPlan(env *environment, plan *cellindexv1.CellRecoveryPlan) error {
	err := printResult(env, plan, func(output io.Writer) error {
		return printRecoveryPlan(output, env.region.getID(), plan)
	})
	if err != nil || plan.Applied || o.dryRun {
		return err
	}
	return withExitCode(exitRefused, fmt.Errorf("recovery of %s requires --discard. Nothing was changed", plan.Cell))
}

func printRecoveryPlan(output io.Writer, regionID string, plan *cellindexv1.CellRecoveryPlan) error {
	sections := []table{tabulateInspectedReplicas(plan.Replicas)}
	sections = append(sections, tabulateAffectedBuckets(plan.AffectedBuckets)...)
	if plan.AffectedBuckets == nil && len(plan.Spans) > 0 {
		sections = append(sections, table{{"The affected buckets are unknown: all in these spans can lose writes."}})
	}
	if len(plan.Spans) > 0 {
		spans, err := tabulateRecoveredSpans(plan.Spans)
		if err != nil {
			return err
		}
		sections = append(sections, spans)
	}
	if slices.ContainsFunc(plan.Spans, func(span *cellindexv1.SpanRecovery) bool { return span.AwaitedCell != "" }) {
		sections = append(sections, table{
			{plan.Cell + " does not serve a span before the awaited cell has answered. That cell"},
			{"gets the span instead if it is a later owner or has a newer copy."},
		})
	}
	sections = append(sections, describeLocationRisk(plan)...)
	if plan.NeedsOwnerConfirmation {
		sections = append(sections, table{
			{"This can undo a cutover that the region does not list, so some buckets can refuse writes."},
			{"Make each bucket that another region owns a standby again, then run 'cellindex bucket confirm-owners'."},
		})
	}
	sections = append(sections, tabulateUncommittedWrites(plan.UncommittedWrites, maxPrintedKeyCount)...)
	if plan.NewerBackup != "" && !plan.Applied {
		sections = append(sections, table{
			{"Before you use a replica: " + plan.NewerBackup + "."},
			{"To keep what the backup has, run this instead:"},
			formatCellCommand(regionID, "cell restore", plan),
		})
	}
	switch {
	case plan.BackupTime != nil:
		sections = append(sections, summarizeRestoration(regionID, plan))
	case plan.Source == nil:
		sections = append(sections, summarizeRecreation(regionID, plan))
	default:
		sections = append(sections, summarizeRecovery(regionID, plan))
	}
	if decisions := describeDecisions(plan); len(decisions) > 0 && !plan.Applied {
		sections = append(sections, decisions)
	}
	return printSections(output, sections)
}

// describeLocationRisk returns nothing if the locations are safe.
func describeLocationRisk(plan *cellindexv1.CellRecoveryPlan) []table {
	var rows table
	switch {
	case plan.FreedLocationRisk != "":
		rows.addRow("The result can reference freed locations: " + plan.FreedLocationRisk + ".")
	case plan.UnverifiedLocationRisk != "":
		rows.addRow("The locations are unverified: " + plan.UnverifiedLocationRisk + ".")
		rows.addRow("Check whether a collector has freed the garbage of any lost write.")
	default:
		return nil
	}
	return []table{rows}
}

// formatCellCommand returns the row of a command for the cell of plan.
func formatCellCommand(regionID, name string, plan *cellindexv1.CellRecoveryPlan, flags ...string) []string {
	return []string{"  " + shell.FormatCommand(regionID, name, []string{plan.Cell}, flags...)}
}

func formatDiscardFlag(plan *cellindexv1.CellRecoveryPlan) string {
	return "--discard=" + strings.Join(plan.DiscardedNodes, ",")
}

func tabulateInspectedReplicas(replicas []*cellindexv1.CellRecoveryPlan_Replica) table {
	rows := table{{"NODE", "REPLICA", "CONDITION", "LAST TERM", "LAST INDEX", "DETAIL"}}
	for _, replica := range replicas {
		lastTerm, lastIndex := "-", "-"
		if replica.LastIndex > 0 {
			lastTerm, lastIndex = fmt.Sprint(replica.LastTerm), fmt.Sprint(replica.LastIndex)
		}
		rows.addRow(replica.Node, fmt.Sprint(replica.Id), replica.Condition, lastTerm, lastIndex, replica.Detail)
	}
	return rows
}

var lossesByOutcome = map[cellindexv1.SpanRecovery_Outcome]string{
	cellindexv1.SpanRecovery_KEPT:         "writes that the replica lacks",
	cellindexv1.SpanRecovery_OUTDATED:     "writes after the copy, which precedes a move or a recovery",
	cellindexv1.SpanRecovery_EMPTY:        "every bucket",
	cellindexv1.SpanRecovery_RELINQUISHED: "only an old copy: another cell owns the span",
	cellindexv1.SpanRecovery_RETURNED:     "writes after the handoff, if any: the move is canceled",
}

func tabulateRecoveredSpans(spans []*cellindexv1.SpanRecovery) (table, error) {
	rows := table{{"SPAN", "OUTCOME", "AWAITS", "LOST"}}
	for _, recovered := range spans {
		span, err := routing.ParseSpan(recovered.Span)
		if err != nil {
			return nil, err
		}
		rows.addRow(
			span.String(),
			status.FormatEnum(recovered.Outcome),
			cmp.Or(recovered.AwaitedCell, "-"),
			lossesByOutcome[recovered.Outcome],
		)
	}
	return rows, nil
}

func summarizeRecovery(regionID string, plan *cellindexv1.CellRecoveryPlan) table {
	source := plan.Source
	if plan.Applied {
		return table{
			{
				fmt.Sprintf(
					"%s restarted as incarnation %d from %s. Any write after log index %d is lost.",
					plan.Cell,
					plan.Incarnation,
					source.Node,
					source.LastIndex,
				),
			},
		}
	}
	flags := []string{"--from", source.Node}
	if source.Archive != "" {
		flags = append(flags, "--from-archive="+source.Archive)
	}
	flags = append(flags, formatDiscardFlag(plan))
	return table{
		{
			fmt.Sprintf(
				"%s would restart as incarnation %d from the %s replica on %s.",
				plan.Cell,
				plan.Incarnation,
				source.Condition,
				source.Node,
			),
		},
		{
			fmt.Sprintf(
				"Any write after log index %d would be lost, even if it was acknowledged. To proceed:",
				source.LastIndex,
			),
		},
		formatCellCommand(regionID, "cell recover", plan, flags...),
	}
}

func summarizeRecreation(regionID string, plan *cellindexv1.CellRecoveryPlan) table {
	voters := strings.Join(plan.Voters, ", ")
	if plan.Applied {
		return table{
			{
				fmt.Sprintf(
					"%s restarted empty on %s, as incarnation %d. Its buckets are lost.",
					plan.Cell,
					voters,
					plan.Incarnation,
				),
			},
		}
	}
	return table{
		{fmt.Sprintf("%s would restart empty on %s.", plan.Cell, voters)},
		{"Every bucket of the cell would be lost; with a backup, use 'cell restore' instead. To proceed:"},
		formatCellCommand(regionID, "cell recreate", plan, formatDiscardFlag(plan)),
	}
}
