package datadir

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestRequiredRegionExcludesOthersAndBindsNothing(t *testing.T) {
	directory, err := Open(vfs.NewMem(), "data", "node-1")
	require.NoError(t, err)
	defer directory.Close()
	require.NoError(t, directory.RequireRegion("east"))
	require.ErrorContains(t, directory.BindRegion(t.Context(), "west"), `region "east", not to region "west"`)
	require.Empty(t, directory.RegionID())

	require.NoError(t, directory.BindRegion(t.Context(), "east"))
	require.Error(t, directory.RequireRegion("west"))
}
