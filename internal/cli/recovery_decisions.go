package cli

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// These flags state what only the operator can know or choose, so the command that a plan prints omits them.

const maxPrintedKeyCount = 20

func addConfirmStoppedFlag(command *cobra.Command, nodes *[]string) {
	command.Flags().StringSliceVar(nodes, "confirm-stopped", nil,
		"The unreachable nodes that you have stopped for good, as `NODE,...`")
}

// addUncommittedFlags returns a function that is valid once the flags are parsed.
func addUncommittedFlags(command *cobra.Command) (getAction func() cellindexv1.UncommittedWrites_Action) {
	keeps := command.Flags().Bool("keep-uncommitted", false,
		"Commit the writes that are not known to be committed, even if they have failed")
	discards := command.Flags().Bool("discard-uncommitted", false,
		"Omit the writes that are not known to be committed, even if they were acknowledged")
	command.MarkFlagsMutuallyExclusive("keep-uncommitted", "discard-uncommitted")
	return func() cellindexv1.UncommittedWrites_Action {
		switch {
		case *keeps:
			return cellindexv1.UncommittedWrites_KEEP
		case *discards:
			return cellindexv1.UncommittedWrites_DISCARD
		default:
			return cellindexv1.UncommittedWrites_ACTION_UNSPECIFIED
		}
	}
}

// describeDecisions names the flags that the operator must add to the printed command.
func describeDecisions(plan *cellindexv1.CellRecoveryPlan) table {
	var names []string
	for _, node := range plan.UnreachableNodes {
		names = append(names, node.Name)
	}
	rows := describeUnreachableNodes(names)
	if plan.UncommittedWrites != nil {
		rows.addRow("Add --keep-uncommitted, which can commit a write that has failed, or")
		rows.addRow("--discard-uncommitted, which can lose an acknowledged one.")
	}
	switch {
	case plan.FreedLocationRisk != "":
		rows.addRow("Add --accept-freed-locations if you accept objects whose bytes are gone.")
	case plan.UnverifiedLocationRisk != "":
		rows.addRow("Add --accept-unverified-locations if no collector has freed the garbage of a lost write.")
	default:
		return rows
	}
	rows.addRow("If every record of a cutover to another region is lost, its bucket becomes an owner again.")
	rows.addRow("Run 'cellindex bucket replicate --overwrite' from there before a client or collector uses it.")
	return rows
}

func describeUnreachableNodes(names []string) table {
	if len(names) == 0 {
		return nil
	}
	return table{
		{"Unreachable: " + strings.Join(names, ", ") + ". If those nodes are only cut off, they keep serving."},
		{"Stop them for good, and then add --confirm-stopped with their names."},
	}
}

// tabulateUncommittedWrites returns nothing if writes is nil.
func tabulateUncommittedWrites(writes *cellindexv1.UncommittedWrites, maxRowCount int) []table {
	if writes == nil {
		return nil
	}
	rows, printed := table{{"ACCOUNT", "BUCKET", "UNCOMMITTED KEY"}}, writes.Keys[:min(len(writes.Keys), maxRowCount)]
	for _, key := range printed {
		rows.addRow(cmp.Or(key.Account, "-"), cmp.Or(key.Bucket, "-"), cmp.Or(key.Key, "-"))
	}
	summary := table{{fmt.Sprintf("Keys with writes that are not known to be committed: %d.", writes.KeyCount)}}
	if len(printed) < len(writes.Keys) {
		summary.addRow(fmt.Sprintf("The table has %d, and --output json has %d.", len(printed), len(writes.Keys)))
	}
	return []table{rows, summary}
}
