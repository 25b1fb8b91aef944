package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

func TestCellThatWasRemovedBetweenTwoMapsIsNotRestored(t *testing.T) {
	const removed, pending, later routing.CellID = 2, 3, 4
	addition := &cellindexv1.Operation{Cells: []string{pending.String()}}
	state := &peerpb.ControlState{NextCellId: uint32(later), Operations: []*cellindexv1.Operation{addition}}
	encoded, err := state.MarshalVT()
	require.NoError(t, err)
	stored, err := newTestMap(t).Apply(routing.Change{ControlBackup: encoded})
	require.NoError(t, err)
	region, err := OpenRegion("file://"+t.TempDir(), "region")
	require.NoError(t, err)
	require.NoError(t, region.Initialize(t.Context(), stored, time.Now()))
	for _, id := range []routing.CellID{removed, pending, later} {
		name := SnapshotName{Position: Position{1, 1}, Time: 1}
		require.NoError(t, region.OpenCell(id).Snapshots.WriteEmptyBlob(t.Context(), name.String()))
	}

	actual, err := region.ReadNewestMap(t.Context())
	require.NoError(t, err)
	require.Nil(t, actual.CellNodes(removed))
	require.NotNil(t, actual.CellNodes(pending))
	require.NotNil(t, actual.CellNodes(later))
}
