package directio

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// openEmptyFile skips the test if the temporary directory does not support direct I/O.
func openEmptyFile(t *testing.T) *File {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	file, err := Open(vfs.Default, path)
	if err != nil {
		t.Skipf("direct I/O is unavailable: %v", err)
	}
	t.Cleanup(func() { require.NoError(t, file.Close()) })
	return file
}

func TestFile_WriteBlocksReachesTheFile(t *testing.T) {
	file := openEmptyFile(t)
	var expected []byte
	for i, size := range []int{BlockSize, 2, BlockSize + 1, 2*maxIdleBufferSize + 7, 3} {
		data, offset := bytes.Repeat([]byte{byte(i + 1)}, size), int64(len(expected))
		require.NoError(t, file.WriteBlocks(offset, data[:1], data[1:]))
		actual := make([]byte, size-1)
		_, err := file.ReadAt(actual, offset+1)
		require.NoError(t, err)
		require.Equal(t, data[1:], actual)
		expected = slices.Concat(expected, data, make([]byte, AlignUp(size)-size))
	}
	_, err := file.ReadAt(make([]byte, 2), int64(len(expected)-1))
	require.ErrorIs(t, err, io.EOF)

	actual, err := os.ReadFile(file.file.Name())
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestFile_WriteZerosReplacesOnlyItsBlocks(t *testing.T) {
	file := openEmptyFile(t)
	expected := bytes.Repeat([]byte{1}, MaxZeroWriteSize+4*BlockSize)
	require.NoError(t, file.WriteBlocks(0, expected))
	require.NoError(t, file.WriteZeros(0, BlockSize+1))
	require.NoError(t, file.WriteZeros(3*BlockSize, MaxZeroWriteSize))
	clear(expected[:2*BlockSize])
	clear(expected[3*BlockSize:][:MaxZeroWriteSize])

	actual, err := os.ReadFile(file.file.Name())
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
