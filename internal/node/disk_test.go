package node

import (
	"cmp"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/atomicfile"
	"github.com/vokara/cellindex/internal/storage/faultfs"
)

const testDiskBytes = 100 << 30

// testDisk is an in-memory disk with adjustable usage and per-path faults.
type testDisk struct {
	vfs.FS
	content    *vfs.MemFS
	cloneMutex sync.Mutex
	// copyCount is the inode number of every file. Those of the journal add journalCopyCount.
	copyCount, journalCopyCount uint64
	usedBytes                   atomic.Uint64
	fault                       atomic.Pointer[writeFault]
	// hasFailingJournal makes the logs write their own files, so that a fault of those affects each write.
	hasFailingJournal atomic.Bool
	// The next ReadAt of a path that starts with unreadablePrefix fails with readErrno, by default EIO.
	unreadablePrefix atomic.Pointer[string]
	readErrno        atomic.Uintptr
	// The first block of each table whose path starts with corruptTablePrefix is never readable.
	corruptTablePrefix atomic.Pointer[string]
}

// writeFault runs before each write to a path that contains pathPart.
type writeFault struct {
	pathPart string
	inject   func() error
}

func newTestDisk(content *vfs.MemFS) *testDisk {
	disk := &testDisk{content: content}
	locked := faultfs.LockLinks(content, &disk.cloneMutex)
	disk.FS = errorfs.Wrap(locked, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		fault, isWrite := disk.fault.Load(), operation.Kind.ReadOrWrite() == errorfs.OpIsWrite
		if isWrite && disk.hasFailingJournal.Load() && strings.HasPrefix(operation.Path, testJournalPath) {
			return syscall.EIO
		}
		if fault != nil && isWrite && strings.Contains(operation.Path, fault.pathPart) {
			return fault.inject()
		}
		prefix := disk.unreadablePrefix.Load()
		if prefix != nil && operation.Kind == errorfs.OpFileReadAt && strings.HasPrefix(operation.Path, *prefix) {
			disk.unreadablePrefix.Store(nil)
			return cmp.Or(syscall.Errno(disk.readErrno.Load()), syscall.EIO)
		}
		isFirstBlock := operation.Kind == errorfs.OpFileReadAt && operation.Offset == 0 &&
			strings.HasSuffix(operation.Path, ".sst")
		prefix = disk.corruptTablePrefix.Load()
		if prefix != nil && isFirstBlock && strings.HasPrefix(operation.Path, *prefix) {
			return syscall.EIO
		}
		return nil
	}))
	return disk
}

// copySyncedData returns what a power loss would leave.
func (d *testDisk) copySyncedData() *testDisk {
	d.cloneMutex.Lock()
	defer d.cloneMutex.Unlock()
	copied := newTestDisk(d.content.CrashClone(vfs.CrashCloneCfg{}))
	copied.copyCount, copied.journalCopyCount = d.copyCount, d.journalCopyCount
	return copied
}

// copyFiles is copySyncedData with new inode numbers, as cp gives them.
func (d *testDisk) copyFiles() *testDisk {
	copied := d.copySyncedData()
	copied.copyCount++
	return copied
}

type fileInfoWithInode struct {
	vfs.FileInfo
	inode uint64
}

func (i fileInfoWithInode) Sys() any { return &syscall.Stat_t{Ino: i.inode} }

func (d *testDisk) Stat(path string) (vfs.FileInfo, error) {
	info, err := d.FS.Stat(path)
	if err != nil {
		return nil, err
	}
	if strings.HasPrefix(path, testJournalPath) {
		return fileInfoWithInode{info, d.copyCount + d.journalCopyCount}, nil
	}
	return fileInfoWithInode{info, d.copyCount}, nil
}

func (d *testDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	usedBytes := d.usedBytes.Load()
	return vfs.DiskUsage{TotalBytes: testDiskBytes, UsedBytes: usedBytes, AvailBytes: testDiskBytes - usedBytes}, nil
}

func TestPowerLossDuringALinkDoesNotDeadlock(t *testing.T) {
	disk := newTestDisk(vfs.NewCrashableMem())
	require.NoError(t, atomicfile.Write(disk, "/file", nil))
	var tasks sync.WaitGroup
	tasks.Go(func() {
		for range 5000 {
			assert.NoError(t, errors.Join(disk.Link("/file", "/link"), disk.Remove("/link")))
		}
	})
	for range 5000 {
		disk.copySyncedData()
	}
	tasks.Wait()
}
