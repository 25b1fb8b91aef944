package backup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func TestRetirementAndForkOutliveTheirDirectories(t *testing.T) {
	b := newTestBackup(t)
	region := &Region{Root: newRootDirectory(b.store)}
	require.NoError(t, region.RecordActivation(t.Context(), &cellindexv1.RetentionSettings{Revision: 1}))
	require.NoError(t, region.RecordRetirement(t.Context(), &cellindexv1.RetentionSettings{Revision: 2}, ""))
	require.NoError(t, b.WriteFork(t.Context()))
	for _, name := range []string{retirementsDirectory, forksDirectory} {
		require.NoError(t, os.RemoveAll(filepath.Join(b.store.root, name)))
	}
	_, err := region.FindFirstRestorableRevision(t.Context())
	require.ErrorContains(t, err, "has retired its backup")
	require.ErrorContains(t, region.CheckForks(t.Context()), "two copies")
	require.NoError(t, region.DeleteForks(t.Context()))
	require.NoError(t, region.CheckForks(t.Context()))
}
