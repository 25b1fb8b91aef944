package cli

import (
	"fmt"
	"strings"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// A table shows this many accounts, and this many buckets of each.
const (
	maxPrintedAccountCount = 20
	maxPrintedBucketCount  = 5
)

// tabulateAffectedBuckets returns nothing if affected is nil.
func tabulateAffectedBuckets(affected *cellindexv1.AffectedBuckets) []table {
	if affected == nil {
		return nil
	}
	since := "an unknown time"
	if affected.Since != nil {
		since = affected.Since.AsTime().Format(time.RFC3339)
	}
	summary := table{
		{fmt.Sprintf("Affected buckets: %d. Affected accounts: %d.", affected.BucketCount, affected.AccountCount)},
		{fmt.Sprintf("Their writes since %s may be lost, and so may buckets created since then.", since)},
	}
	rows, printedCount := table{{"ACCOUNT", "BUCKETS"}}, uint64(0)
	for _, account := range affected.Accounts[:min(len(affected.Accounts), maxPrintedAccountCount)] {
		printed := account.Buckets[:min(len(account.Buckets), maxPrintedBucketCount)]
		rows.addRow(account.Name, strings.Join(printed, ", "))
		printedCount += uint64(len(printed))
	}
	if omittedCount := affected.BucketCount - printedCount; omittedCount > 0 {
		summary.addRow(fmt.Sprintf("The table omits %d of them; see --output json.", omittedCount))
	}
	if affected.IsIncomplete {
		summary.addRow("The list is incomplete: it can lack buckets that have moved into the cell.")
	}
	return []table{rows, summary}
}
