package devcluster

import (
	"log/slog"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// DefaultScratchParent is on a disk on most systems, unlike os.TempDir.
const DefaultScratchParent = "/var/tmp"

// CreateScratchDirectory returns the absolute path of a new directory in parent, for the
// data of a benchmark. The caller deletes it.
func CreateScratchDirectory(parent string) (string, error) {
	const tmpfsMagic = 0x01021994
	parent, err := filepath.Abs(parent)
	if err != nil {
		return "", err
	}
	var filesystem unix.Statfs_t
	if unix.Statfs(parent, &filesystem) == nil && filesystem.Type == tmpfsMagic {
		slog.Warn("data directory is a tmpfs, so syncs cost nothing and no disk write is counted", "path", parent)
	}
	return os.MkdirTemp(parent, "cellindex-bench-")
}
