package blob

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// listWhileRenaming lists the files "mark-0" and "other", and renames the first after each of renameCount reads.
func listWhileRenaming(t *testing.T, renameCount int) ([]Entry, error) {
	directory, readCount := t.TempDir(), 0
	getPath := func(index int) string { return filepath.Join(directory, fmt.Sprint("mark-", index)) }
	require.NoError(t, os.WriteFile(getPath(0), nil, 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "other"), nil, 0o600))
	readAndRename := func(path string) ([]fs.DirEntry, error) {
		files, err := os.ReadDir(path)
		if readCount++; readCount <= renameCount {
			require.NoError(t, os.Rename(getPath(readCount-1), getPath(readCount)))
		}
		return files, err
	}
	return listFiles(readAndRename, directory, "")
}

func TestListingShowsTheReplacementOfAVanishedFile(t *testing.T) {
	page, err := listWhileRenaming(t, 2)
	require.NoError(t, err)
	require.Equal(t, []Entry{{Name: "mark-2"}, {Name: "other"}}, page)

	_, err = listWhileRenaming(t, maxDirectoryReadCount)
	require.ErrorContains(t, err, "replaced faster than they are read")
}
