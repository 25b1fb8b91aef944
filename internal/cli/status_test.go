package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func TestStatusOfALargeRegionFitsOneScreen(t *testing.T) {
	region := &cellindexv1.RegionStatus{
		Retention: &cellindexv1.RetentionSummary{BackupEnabled: true, GarbagePaused: true},
		RegionId:  "east", Observer: "node-1", RoutingMapVersion: "1.9", Health: cellindexv1.Health_HEALTH_UNAVAILABLE,
		Control: &cellindexv1.CellStatus{
			Health:            cellindexv1.Health_HEALTH_DEGRADED,
			HealthyVoterCount: 2,
			Voters:            []string{"a", "b", "c"},
		},
		Cells: []*cellindexv1.CellStatus{
			{Health: cellindexv1.Health_HEALTH_UNAVAILABLE},
			{Health: cellindexv1.Health_HEALTH_DEGRADED, Serving: true},
		},
		Problems: []*cellindexv1.Problem{
			{Code: "cell_unavailable", Subject: "cell-001", Message: "no leader has a majority"},
		},
		AffectedAccountFraction: 0.75,
		WorstNodeFailure: &cellindexv1.FailureImpact{
			Subject:         "node-7",
			Cells:           []string{"cell-002"},
			AccountFraction: 0.75,
		},
	}
	for i := range 1000 {
		node := &cellindexv1.NodeStatus{Name: fmt.Sprint("node-", i), Reachable: i%10 != 0}
		region.Nodes = append(region.Nodes, node)
		if !node.Reachable {
			region.Problems = append(region.Problems, &cellindexv1.Problem{
				Code:    "node_unreachable",
				Subject: node.Name,
				Message: "no answer",
			})
		}
	}

	var actual strings.Builder
	require.NoError(t, printStatus(&actual, region, false))
	require.Equal(t, `UNAVAILABLE: 1 of 2 cells serve, 900 of 1000 nodes answer, about 75.0% of accounts are affected

PROBLEM           SUBJECT   DETAIL
cell_unavailable  cell-001  no leader has a majority
node_unreachable  node-0    no answer
node_unreachable  node-10   no answer
node_unreachable  node-20   no answer
node_unreachable  node-30   no answer
node_unreachable  node-40   no answer
node_unreachable  ...       and 95 more

Region:              east, routing map 1.9, as seen from node-1
Control cell:        degraded, 2 of 3 voters healthy
Data cells:          0 healthy, 1 degraded, 1 unavailable
Backup:              on, lag unknown; garbage collection is paused
Worst node failure:  node-7 would stop 1 cell, affecting about 75.0% of accounts
Worst rack failure:  would stop no cell
Worst zone failure:  unknown, because the region has no zones
Cell overlap:        two cells share at most 0 nodes

Add --all to list every cell and node.
`, actual.String())
}

func TestHeadlineStatesOnlyAConfirmedOutageAsAFact(t *testing.T) {
	outage := &cellindexv1.Problem{Severity: cellindexv1.Health_HEALTH_UNAVAILABLE}
	region := &cellindexv1.RegionStatus{
		Health: cellindexv1.Health_HEALTH_UNAVAILABLE, AffectedAccountFraction: 0.5,
		Cells:    []*cellindexv1.CellStatus{{Serving: true}, {MayServe: true}},
		Nodes:    []*cellindexv1.NodeStatus{{Reachable: true}, {}},
		Problems: []*cellindexv1.Problem{outage},
	}
	require.Equal(t, "UNAVAILABLE OR UNREACHABLE: 1 of 2 cells serve and 1 more may, 1 of 2 nodes answer, "+
		"about 50.0% of accounts may be affected", formatHeadline(region))

	region.Cells, region.Problems = append(region.Cells, &cellindexv1.CellStatus{}), append(region.Problems, outage)
	require.Contains(t, formatHeadline(region), "UNAVAILABLE: 1 of 3 cells serve and 1 more may,")
}
