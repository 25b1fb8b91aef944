package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/ownership"
)

func TestRepairOfEmptySpansRequiresEachOwnerToBeNamed(t *testing.T) {
	l := newMoveLeader(t)
	for _, cell := range l.cells[1:] {
		l.reportOwnership(ownership.NewState(cell.ID))
	}
	plan, err := l.repairSpans(t.Context(), &cellindexv1.RepairSpansRequest{LossyOwners: []string{"cell-001", "cell-002"}})
	require.NoError(t, err)
	require.False(t, plan.Applied)
	require.Equal(t, []string{"cell-001", "cell-002", "cell-003"}, plan.LossyOwners)
}
