package directio

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestFile_AppendsAndReadsAtUnalignedOffsets(t *testing.T) {
	for _, startOffset := range []int{0, 76, blockSize, blockSize + 1} {
		path, expected := filepath.Join(t.TempDir(), "file"), bytes.Repeat([]byte{0xff}, startOffset)
		require.NoError(t, os.WriteFile(path, expected, 0o600))
		file, err := Open(vfs.Default, path, int64(startOffset))
		if err != nil && startOffset == 0 {
			t.Skipf("direct I/O is unavailable: %v", err)
		}
		require.NoError(t, err)

		for i, size := range []int{1, blockSize - 1, blockSize, 100, 2*maxIdleBufferSize + 7, 3} {
			data := bytes.Repeat([]byte{byte(i + 1)}, size)
			require.NoError(t, file.Append(data))
			actual := make([]byte, size)
			_, err := file.ReadAt(actual, int64(len(expected)))
			require.NoError(t, err)
			require.Equal(t, data, actual)
			expected = append(expected, data...)
		}
		_, err = file.ReadAt(make([]byte, blockSize+1), int64(len(expected)))
		require.ErrorIs(t, err, io.EOF)
		require.NoError(t, file.Close())

		actual, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, expected, bytes.TrimRight(actual, "\x00"))
	}
}
