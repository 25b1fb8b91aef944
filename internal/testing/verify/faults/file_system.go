package faults

import (
	"context"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/vokara/cellindex/internal/storage/directio"
)

const sectorSize = 512

// fileSystem adds the bad sectors and the SyncDelay of a rule file to a powerLossFS.
type fileSystem struct {
	*powerLossFS
	rules *atomic.Pointer[Rules]
}

var _ directio.Interceptor = fileSystem{}

// NewFS returns the file system of a node under test, which follows ruleFile until ctx
// ends. On PowerLossSignal the process reverts its unsynced writes and exits.
func NewFS(ctx context.Context, ruleFile string) vfs.FS {
	rules := followRules(ctx, ruleFile)
	disk := &powerLossFS{FS: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
			time.Sleep(rules.Load().SyncDelay)
		}
		return nil
	}))}
	disk.exitOnPowerLoss()
	return fileSystem{disk, rules}
}

// InterceptDirectWrites implements directio.Interceptor. Each direct write is a sync.
func (f fileSystem) InterceptDirectWrites(write directio.WriteFunc) directio.WriteFunc {
	write = f.powerLossFS.InterceptDirectWrites(write)
	return func(file *os.File, data []byte, offset int64) error {
		time.Sleep(f.rules.Load().SyncDelay)
		return write(file, data, offset)
	}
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
