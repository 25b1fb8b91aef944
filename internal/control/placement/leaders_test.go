package placement

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPlanLeaderTransfers(t *testing.T) {
	voters := []string{"a", "b"}
	for name, test := range map[string]struct {
		cells    []CellLeadership
		expected []LeaderTransfer
	}{
		"leaves a hot cell alone on its node": {
			[]CellLeadership{{1, "a", voters, 10, 0, nil}, {2, "a", voters, 1, 0, nil}, {3, "b", voters, 1, 0, nil}},
			[]LeaderTransfer{{2, "a", "b"}},
		},
		"ignores a small gain": {
			[]CellLeadership{{1, "a", voters, 1.05, 0, nil}, {2, "a", voters, 1, 0, nil}, {3, "b", voters, 1, 0, nil}}, nil,
		},
		"uses only healthy voters": {
			[]CellLeadership{{1, "a", []string{"a"}, 1, 0, nil}, {2, "a", []string{"a"}, 1, 0, nil}, {3, "", voters, 1, 0, nil}}, nil,
		},
		"displaces another cell": {
			[]CellLeadership{{1, "a", voters, 1, 0, nil}, {2, "a", voters, 1, 0, nil}, {3, "b", []string{"b", "c"}, 1, 0, nil}},
			[]LeaderTransfer{{1, "a", "b"}, {3, "b", "c"}},
		},
	} {
		require.Equal(t, test.expected, PlanLeaderTransfers(test.cells), name)
	}
}

func TestPlanLeaderTransfers_RelievesFollowersOfBusyCell(t *testing.T) {
	actual := PlanLeaderTransfers([]CellLeadership{
		{ID: 1, Leader: "a", Weight: 1, Voters: []string{"a", "b", "c"}, VoterWeight: 5},
		{ID: 2, Leader: "b", Weight: 1, HealthyVoters: []string{"b", "c", "d"}},
	})
	require.Equal(t, []LeaderTransfer{{Cell: 2, From: "b", To: "d"}}, actual)
}
