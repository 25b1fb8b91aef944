package control

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/base/routing/routingtest"
	"github.com/vokara/cellindex/internal/cell/backup"
)

func TestFailedListingDoesNotMakeAnEstablishedBackupProvisional(t *testing.T) {
	routingMap, err := routing.NewMap(routing.MapConfig{
		RegionID: "region",
		Hasher:   routingtest.NewHasher(t, 1),
		Nodes:    []routing.Node{{Name: "silent", Rack: "rack", Address: "host:1"}},
		Cells:    []routing.Cell{{ID: 0, Nodes: []string{"silent"}}, {ID: 1, Nodes: []string{"silent"}}},
		Routes:   routing.InitialRoutes(1),
	})
	require.NoError(t, err)
	ctx, r, directory := t.Context(), &region{}, t.TempDir()
	r.routingMap = routingMap
	settings := &cellindexv1.RetentionSettings{Revision: 2, BackupUrl: "file://" + directory}
	stored, err := backup.OpenRegion(settings.BackupUrl, "region")
	require.NoError(t, err)
	defer stored.Close()
	require.NoError(t, stored.Initialize(ctx, routingMap, time.Now()))

	retirements := filepath.Join(directory, "region", "retirements")
	require.NoError(t, os.Symlink(retirements, retirements)) // Each access fails with ELOOP.
	markErr := r.markIfProvisional(ctx, settings, settings, false)
	require.NoError(t, stored.CheckNotProvisional(ctx))
	require.Error(t, markErr)

	require.NoError(t, os.Remove(retirements))
	require.NoError(t, r.markIfProvisional(ctx, settings, settings, false))
	require.NoError(t, stored.CheckNotProvisional(ctx))

	require.NoError(t, stored.RecordRetirement(ctx, &cellindexv1.RetentionSettings{Revision: 1}, ""))
	require.NoError(t, r.markIfProvisional(ctx, settings, settings, false))
	require.ErrorIs(t, stored.CheckNotProvisional(ctx), backup.ErrProvisional)
}
