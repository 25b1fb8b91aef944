package fileid

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestIDSurvivesAWriteAndARenameButNotACopy(t *testing.T) {
	directory := t.TempDir()
	first, second := filepath.Join(directory, "first"), filepath.Join(directory, "second")
	require.NoError(t, os.WriteFile(first, nil, 0o600))
	expected := ComputeID(vfs.Default, first)
	require.NoError(t, os.WriteFile(first, []byte("content"), 0o600))
	require.NoError(t, os.Rename(first, second))
	require.Equal(t, expected, ComputeID(vfs.Default, second))

	require.NoError(t, vfs.Copy(vfs.Default, second, first))
	require.NotEqual(t, expected, ComputeID(vfs.Default, first))
}

func TestPreservedModificationTimeRevealsACopy(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte("content"), 0o600))
	require.False(t, IsModifiedBeforeCreation(vfs.Default, path))

	require.NoError(t, os.Chtimes(path, time.Time{}, time.Unix(1, 0)))
	_, hasCreationTime := getCreationTime(path)
	require.Equal(t, hasCreationTime, IsModifiedBeforeCreation(vfs.Default, path))
}

func TestIDWithReservedBlocksSurvivesAWriteAndAChangeOfModeButNotAnOverwrite(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte("content"), 0o600))
	require.NoError(t, ReserveBlocks(vfs.Default, path))
	expected := ComputeID(vfs.Default, path)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("longer content"), 0)
	require.NoError(t, errors.Join(err, file.Close(), os.Chmod(path, 0o640)))
	require.Equal(t, expected, ComputeID(vfs.Default, path))

	require.NoError(t, os.WriteFile(path, []byte("longer content"), 0o600))
	require.NotEqual(t, expected, ComputeID(vfs.Default, path))
}
