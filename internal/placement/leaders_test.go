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
			[]CellLeadership{{1, "a", voters, 10}, {2, "a", voters, 1}, {3, "b", voters, 1}},
			[]LeaderTransfer{{2, "a", "b"}},
		},
		"ignores a small gain": {
			[]CellLeadership{{1, "a", voters, 1.05}, {2, "a", voters, 1}, {3, "b", voters, 1}}, nil,
		},
		"uses only healthy voters": {
			[]CellLeadership{{1, "a", []string{"a"}, 1}, {2, "a", []string{"a"}, 1}, {3, "", voters, 1}}, nil,
		},
		"displaces another cell": {
			[]CellLeadership{{1, "a", voters, 1}, {2, "a", voters, 1}, {3, "b", []string{"b", "c"}, 1}},
			[]LeaderTransfer{{1, "a", "b"}, {3, "b", "c"}},
		},
	} {
		require.Equal(t, test.expected, PlanLeaderTransfers(test.cells), name)
	}
}
