package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func TestSourceWithoutMarksMayHaveFreedLocations(t *testing.T) {
	sources := []*cellindexv1.SourceBackup{{RegionId: "region", Url: "file://" + t.TempDir()}}
	region, err := OpenRegion(sources[0].Url, sources[0].RegionId)
	require.NoError(t, err)
	require.NoError(t, region.root.store.Prepare(t.Context()))
	require.ErrorIs(t, CheckSources(t.Context(), sources), ErrRetired)
	require.NoError(t, region.Initialize(t.Context(), newTestMap(t), time.Now()))
	require.ErrorIs(t, CheckSources(t.Context(), sources), ErrRetired)
	require.NoError(t, region.openCell(1).marks.writeEmptyBlob(t.Context(), mark{position: position{1, 1}}.String()))
	require.NoError(t, CheckSources(t.Context(), sources))
}
