package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
)

func TestCellRemovalAvoidsADestinationThatLacksAVoter(t *testing.T) {
	Run(t, Config{NodeCount: 9, CellCount: 3}, func(t *testing.T, region *Region) {
		region.WaitForVoters(1)[1].Kill()
		secondVoter := region.WaitForVoters(2)[1]
		secondVoter.Kill()
		admin := cellindexv1.NewAdminServiceClient(region.ConnectToControl())
		_, err := admin.StartOperation(t.Context(), &cellindexv1.StartOperationRequest{
			Id: "removal", Kind: cellindexv1.Operation_REMOVE_CELLS, Cells: []string{"cell-003"},
		})
		require.NoError(t, err)
		region.WaitUntil("the removal names its obstacle", func(*cellindexv1.RegionStatus) bool {
			response, err := admin.ListOperations(t.Context(), &cellindexv1.ListOperationsRequest{})
			require.NoError(t, err)
			return slices.Contains(response.Operations[0].Obstacles,
				"cell-003 waits for another cell that is healthy and takes part in no move")
		})

		secondVoter.Start()
		region.WaitUntil("the cell is removed", func(status *cellindexv1.RegionStatus) bool {
			return len(status.Cells) == 2
		})
	})
}

func TestReplicaThatMissedTheRemovalOfItsCellIsArchived(t *testing.T) {
	Run(t, Config{NodeCount: 9, CellCount: 3}, func(t *testing.T, region *Region) {
		absent := region.WaitForVoters(1)[1]
		absent.Kill()
		admin := cellindexv1.NewAdminServiceClient(region.ConnectToControl())
		_, err := admin.StartOperation(t.Context(), &cellindexv1.StartOperationRequest{
			Id: "removal", Kind: cellindexv1.Operation_REMOVE_CELLS, Cells: []string{"cell-001"},
		})
		require.NoError(t, err)
		region.WaitUntil("the cell is removed", func(status *cellindexv1.RegionStatus) bool {
			return len(status.Cells) == 2
		})
		time.Sleep(5 * time.Second)

		absent.Start()
		nodeService := peerpb.NewNodeServiceClient(region.Connect(absent))
		region.WaitUntil("the node hosts no replica", func(*cellindexv1.RegionStatus) bool {
			report, err := nodeService.GetNodeReport(t.Context(), &peerpb.GetNodeReportRequest{})
			return err == nil && len(report.Replicas) == 0
		})
	})
}
