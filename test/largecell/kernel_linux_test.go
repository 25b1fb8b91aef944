package largecell_test

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vokara/cellindex/internal/testing/devcluster"
)

// limitMemory makes node start in a new cgroup, whose limit includes the page cache.
func limitMemory(b *testing.B, node *devcluster.Process, limitBytes uint64) {
	cgroup, err := os.MkdirTemp(*parentCgroup, "cellindex-")
	require.NoError(b, err)
	b.Cleanup(func() {
		node.Stop()
		require.NoError(b, os.Remove(cgroup))
	})
	limitFile := filepath.Join(cgroup, "memory.max")
	if _, err := os.Stat(limitFile); err != nil {
		limitFile = filepath.Join(cgroup, "memory.limit_in_bytes") // cgroup v1
	}
	require.NoError(b, os.WriteFile(limitFile, fmt.Append(nil, limitBytes), 0o600))
	prefix := []string{"sh", "-c", `echo $$ > "$0" && exec "$@"`, filepath.Join(cgroup, "cgroup.procs")}
	node.Command = append(prefix, node.Command...)
}

func evictFromPageCache(b *testing.B, directory string) {
	require.NoError(b, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		return unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
	}))
}

type diskCounters struct{ readCount, readBytes uint64 }

// readDiskCounters returns the counters of the block device that holds path.
func readDiskCounters(b *testing.B, path string) diskCounters {
	const sectorSize = 512
	var stat unix.Stat_t
	require.NoError(b, unix.Stat(path, &stat))
	content, err := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(stat.Dev), unix.Minor(stat.Dev)))
	require.NoError(b, err)
	var readCount, mergedCount, sectorCount uint64
	_, err = fmt.Sscan(string(content), &readCount, &mergedCount, &sectorCount)
	require.NoError(b, err)
	return diskCounters{readCount, sectorCount * sectorSize}
}
