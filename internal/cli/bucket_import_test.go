package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

func TestEveryRefusalCancelsTheImport(t *testing.T) {
	for reason, expectsCancellation := range map[cellindexv1.Error_Reason]bool{
		cellindexv1.Error_INVALID_ARGUMENT:   true,
		cellindexv1.Error_LOCATION_COLLECTED: true,
		cellindexv1.Error_NOT_IMPLEMENTED:    true,
		cellindexv1.Error_DISK_FULL:          false,
	} {
		isCanceled := false
		err := handleImportError(cellindexv1.NewError(reason, "test"), 0, func() error {
			isCanceled = true
			return nil
		})
		require.ErrorIs(t, err, reason)
		require.Equal(t, expectsCancellation, isCanceled, reason)
	}
}

func TestPartitionsOfAnImportAvoidSharedNodes(t *testing.T) {
	nodes := map[routing.CellID][]routing.Node{
		1: {{Name: "a"}, {Name: "b"}}, 2: {{Name: "a"}, {Name: "c"}}, 3: {{Name: "c"}, {Name: "d"}},
		4: {{Name: "d"}, {Name: "e"}}, 5: {{Name: "e"}, {Name: "f"}},
	}
	listNodes := func(cell routing.CellID) []routing.Node { return nodes[cell] }
	require.Equal(t, []routing.CellID{3, 5, 2}, spreadOverNodes(1, []routing.CellID{2, 3, 4, 5}, 3, listNodes))
}

func TestSplitRoundsBisectEachPassOverTheCells(t *testing.T) {
	require.Equal(t, [][]int{{3}, {1, 5}, {0, 2, 4}, {7}, {6, 8}}, listSplitRounds(9, 6))
	require.Equal(t, [][]int{{0}, {1}}, listSplitRounds(2, 1))
}
