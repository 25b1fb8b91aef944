package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestSizeOfTableFilesFollowsTheirRelease(t *testing.T) {
	var files TableFiles
	require.NoError(t, files.open(vfs.NewMem(), "/store"))
	for index, content := range []string{"first", "second"} {
		table, err := files.Write(t.Context(), []byte(content))
		require.NoError(t, err)
		require.True(t, files.Retain(table, uint64(index+1)))
	}
	require.EqualValues(t, 11, files.MeasureSize())
	files.Release(1)
	files.removals.Wait()
	require.EqualValues(t, 6, files.MeasureSize())
}
