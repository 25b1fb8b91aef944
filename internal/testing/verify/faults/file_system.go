package faults

import (
	"context"
	"os"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vokara/cellindex/internal/storage/directio"
)

const sectorSize = 512

// fileSystem adds the bad sectors of a rule file to a powerLossFS.
type fileSystem struct {
	*powerLossFS
	rules *atomic.Pointer[Rules]
}

var _ directio.Interceptor = fileSystem{}

// NewFS returns the file system of a node under test, which follows ruleFile until ctx
// ends. On PowerLossSignal the process reverts its unsynced writes and exits.
func NewFS(ctx context.Context, ruleFile string) vfs.FS {
	disk := &powerLossFS{FS: vfs.Default}
	disk.exitOnPowerLoss()
	return fileSystem{disk, followRules(ctx, ruleFile)}
}

func (f fileSystem) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return readOnlyFile{file, name, f.rules}, nil
}

type readOnlyFile struct {
	vfs.File
	path  string
	rules *atomic.Pointer[Rules]
}

func (f readOnlyFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset < sectorSize && slices.Contains(f.rules.Load().BadSectorFiles, f.path) {
		return 0, &os.PathError{Op: "read", Path: f.path, Err: syscall.EIO}
	}
	return f.File.ReadAt(buffer, offset)
}
