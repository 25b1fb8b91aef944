package mapstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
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

func TestMapThatWasStoredWithoutItsZonesRegainsThem(t *testing.T) {
	stripped := newMap(t, "east", 1, 9)
	complete := stripped.Proto()
	complete.Nodes[0].Zone = "zone-1"
	node, caller := Open(Config{}), Open(Config{})
	require.NoError(t, node.Set(routing.MustParseMap(complete)))
	require.NoError(t, caller.Set(stripped))
	for _, expectsMap := range []bool{true, false} {
		update, err := node.GetRoutingMap(t.Context(), caller.newRequest())
		require.NoError(t, err)
		require.Equal(t, expectsMap, update.Full != nil)
		require.NoError(t, caller.Apply(update))
		require.NoError(t, caller.Set(stripped))
		require.True(t, caller.Current().HasZones())
	}
}
