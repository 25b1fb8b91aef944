package storage

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestReadsThroughTheDescriptorSucceedOnlyIfComplete(t *testing.T) {
	path := filepath.Join(t.TempDir(), "table")
	require.NoError(t, os.WriteFile(path, []byte("0123456789"), 0o600))
	file, err := vfs.Default.Open(path)
	require.NoError(t, err)
	defer file.Close()

	buffer := make([]byte, 4)
	require.True(t, readFromDisk(file, buffer, 3))
	require.Equal(t, "3456", string(buffer))
	require.False(t, readFromDisk(file, buffer, 7))
	require.False(t, readFromPageCache(file, buffer, 7))
}

func TestFileInATmpfsIsReadWithoutABlockingCall(t *testing.T) {
	descriptor, err := unix.MemfdCreate("table", 0)
	require.NoError(t, err)
	defer unix.Close(descriptor)
	path := fmt.Sprint("/proc/self/fd/", descriptor)
	require.NoError(t, os.WriteFile(path, []byte("0123456789"), 0o600))
	file, err := vfs.Default.Open(path)
	require.NoError(t, err)
	defer file.Close()

	buffer := make([]byte, 4)
	require.True(t, readFromPageCache(file, buffer, 3))
	require.Equal(t, "3456", string(buffer))
}
