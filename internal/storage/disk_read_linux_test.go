package storage

import (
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
	require.False(t, readFromPageCache(file, isOnTmpfs(file), buffer, 7))
}

func TestReadOfATmpfsFileIsAPageCacheHit(t *testing.T) {
	// The kernel keeps an anonymous file on its internal tmpfs.
	descriptor, err := unix.MemfdCreate("table", unix.MFD_CLOEXEC)
	require.NoError(t, err)
	defer unix.Close(descriptor)
	_, err = unix.Write(descriptor, []byte("0123456789"))
	require.NoError(t, err)
	file := descriptorFile{descriptor: uintptr(descriptor)}

	buffer := make([]byte, 4)
	require.True(t, isOnTmpfs(file))
	require.True(t, readFromPageCache(file, true, buffer, 3))
	require.Equal(t, "3456", string(buffer))
	require.False(t, readFromPageCache(file, true, buffer, 7))

	readEnd, writeEnd, err := os.Pipe()
	require.NoError(t, err)
	defer readEnd.Close()
	defer writeEnd.Close()
	require.False(t, isOnTmpfs(descriptorFile{descriptor: readEnd.Fd()}))
}

// descriptorFile implements only Fd.
type descriptorFile struct {
	vfs.File
	descriptor uintptr
}

func (f descriptorFile) Fd() uintptr { return f.descriptor }
