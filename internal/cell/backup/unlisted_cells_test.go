package backup

import (
	"strings"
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

// Expire deletes the backup of a removed cell before the maps that route to it, and can be interrupted in between.
func TestVerificationNeedsARemovedCellOnlyInsideTheWindow(t *testing.T) {
	const removed routing.CellID = 2
	const removalTime, window = 10, 5
	settings := newWindow(window)
	settings.BackupUrl = "file:///backup"
	encoded, err := (&peerpb.ControlState{Retention: settings}).MarshalVT()
	require.NoError(t, err)
	earlier, err := newTestMap(t).Apply(routing.Change{
		SetCells:  []routing.Cell{{ID: removed, Nodes: []string{"node"}}},
		SetRoutes: []routing.Route{{Span: routing.FullSpan, Cell: removed, Epoch: 2}},
	})
	require.NoError(t, err)
	current, err := earlier.Apply(routing.Change{
		RemovedCells:  []routing.CellID{removed},
		SetRoutes:     []routing.Route{{Span: routing.FullSpan, Cell: 1, Epoch: 3}},
		ControlBackup: encoded,
	})
	require.NoError(t, err)

	for endTime, expected := range map[int][]routing.CellID{
		removalTime + window:     {1, removed},
		removalTime + window + 1: {1},
	} {
		b, volume := newTestBackup(t), newVolume(1, 1, 1)
		b.addSnapshot(volume, 0)
		b.addSegment(volume, Link{}, strings.Repeat("a", endTime))
		root := newRootDirectory(b.store)
		region := &Region{Root: root, maps: root.openSubdirectory(mapsDirectory)}
		require.NoError(t, region.WriteMap(t.Context(), earlier, time.Unix(0, 1)))
		require.NoError(t, region.WriteMap(t.Context(), current, time.Unix(0, removalTime)))

		verifier, err := NewVerifier(t.Context(), Reader{}, region)
		require.NoError(t, err)
		actual, err := verifier.ListCells(t.Context())
		require.NoError(t, err)
		require.Equal(t, expected, actual, "the backup ends at %d", endTime)
	}
}
