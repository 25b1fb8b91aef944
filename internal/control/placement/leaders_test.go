package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/routing"
)

func getEqualCost(string) float64 { return 1 }

func newLeadership(id routing.CellID, leader string, candidates []string, work float64) CellLeadership {
	return CellLeadership{ID: id, Leader: leader, Candidates: candidates, Voters: candidates, Work: Work{Leader: work}}
}

func TestPlanLeaderTransfers(t *testing.T) {
	voters := []string{"a", "b"}
	for name, test := range map[string]struct {
		cells    []CellLeadership
		expected []LeaderTransfer
	}{
		"leaves a hot cell alone on its node": {
			[]CellLeadership{
				newLeadership(1, "a", voters, 10),
				newLeadership(2, "a", voters, 1),
				newLeadership(3, "b", voters, 1),
			},
			[]LeaderTransfer{{2, "a", "b"}},
		},
		"ignores a small gain": {
			[]CellLeadership{
				newLeadership(1, "a", voters, 1.05),
				newLeadership(2, "a", voters, 1),
				newLeadership(3, "b", voters, 1),
			}, nil,
		},
		"uses only healthy voters": {
			[]CellLeadership{
				newLeadership(1, "a", []string{"a"}, 1),
				newLeadership(2, "a", []string{"a"}, 1),
				newLeadership(3, "", voters, 1),
			}, nil,
		},
		"displaces another cell": {
			[]CellLeadership{
				newLeadership(1, "a", voters, 1),
				newLeadership(2, "a", voters, 1),
				newLeadership(3, "b", []string{"b", "c"}, 1),
			},
			[]LeaderTransfer{{1, "a", "b"}, {3, "b", "c"}},
		},
	} {
		require.Equal(t, test.expected, PlanLeaderTransfers(test.cells, getEqualCost), name)
	}
}

func TestPlanLeaderTransfers_RelievesFollowersOfBusyCell(t *testing.T) {
	actual := PlanLeaderTransfers([]CellLeadership{
		{ID: 1, Leader: "a", Work: Work{Leader: 1, Voter: 5}, Voters: []string{"a", "b", "c"}},
		{ID: 2, Leader: "b", Work: Work{Leader: 1}, Candidates: []string{"c", "d"}, Voters: []string{"b", "c", "d"}},
	}, getEqualCost)
	require.Equal(t, []LeaderTransfer{{Cell: 2, From: "b", To: "d"}}, actual)
}
