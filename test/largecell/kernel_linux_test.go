package largecell_test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/testing/devcluster"
)

// evictionInterval bounds the page cache of a node to the blocks that it reads within that time.
const evictionInterval = 100 * time.Millisecond

// limitMemory applies limitBytes to the later starts of node and to the page cache of its tables.
// Without -cgroup, the node's budget gets all of limitBytes, and its tables are evicted continuously.
func limitMemory(b *testing.B, node *devcluster.Process, limitBytes uint64) {
	node.Command = append(node.Command, "--cache-size=0") // The node derives its cache size from the limit.
	if *parentCgroup != "" {
		createCgroup(b, node, limitBytes)
		return
	}
	node.Command = append(node.Command, fmt.Sprint("--memory-budget=", limitBytes))
	ctx := b.Context()
	var evictions errgroup.Group
	evictions.Go(func() (err error) {
		for err == nil && concurrent.Sleep(ctx, evictionInterval) {
			err = evictFromPageCache(node.DataDirectory, ".sst")
		}
		return err
	})
	b.Cleanup(func() { require.NoError(b, evictions.Wait()) })
}

// createCgroup makes node start in a new cgroup, whose limit includes the page cache.
func createCgroup(b *testing.B, node *devcluster.Process, limitBytes uint64) {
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

// evictFromPageCache evicts the files in directory whose names end with suffix. It skips those deleted meanwhile.
func evictFromPageCache(directory, suffix string) error {
	return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && strings.HasSuffix(path, suffix) {
			err = evictFile(path)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

func evictFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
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
