package mapstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func newUpdate(entryCount int, controlBackup []byte) *cellindexv1.RoutingMapUpdate {
	update := &cellindexv1.RoutingMapUpdate{
		Full:   &cellindexv1.RoutingMap{RegionId: "east", ControlBackup: controlBackup},
		Deltas: []*cellindexv1.RoutingMapDelta{{RemovedCells: []uint32{1}, ControlBackup: controlBackup}},
	}
	for i := range entryCount {
		update.Full.Entries = append(update.Full.Entries, &cellindexv1.RoutingEntry{First: []byte{byte(i)}, Cell: 1})
	}
	return update
}

func TestOmitControlBackupCopiesNoEntryAndKeepsItsArgument(t *testing.T) {
	const entryCount = 100_000
	settings := []byte("settings")
	update := newUpdate(entryCount, settings)
	require.True(t, newUpdate(entryCount, nil).EqualVT(omitControlBackup(update)))
	require.True(t, newUpdate(entryCount, settings).EqualVT(update))
	require.Less(t, testing.AllocsPerRun(3, func() { omitControlBackup(update) }), 100.0)
}
