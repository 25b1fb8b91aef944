// Package faultfs is an in-memory file system for tests that can lose power,
// stall and run out of space. It works inside a testing/synctest bubble.
package faultfs

import (
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// capacity is the size that GetDiskUsage reports.
const capacity = 1 << 40

// FS is one disk. It is safe for concurrent use.
type FS struct {
	vfs.FS
	memory *vfs.MemFS

	mu     sync.Mutex
	random *rand.Rand
	// resumed is nil or closed, except during a stall.
	resumed chan struct{}
	// stallsReads extends the stall to reads.
	stallsReads atomic.Bool
	full        bool
	hook        func() error
}

// New returns an empty disk. The seed determines how much of the unsynced data
// each power loss keeps.
func New(seed uint64) *FS { return wrapMemory(vfs.NewCrashableMem(), seed) }

func wrapMemory(memory *vfs.MemFS, seed uint64) *FS {
	fs := &FS{memory: memory, random: rand.New(rand.NewPCG(seed, 0))}
	fs.FS = errorfs.Wrap(LockLinks(memory, &fs.mu), errorfs.InjectorFunc(fs.injectFault))
	return fs
}

// LockLinks returns memory with a Link that holds mu, which a caller of CrashClone must hold too. In Pebble 2.1.7,
// MemFS.Link takes a read lock twice, and deadlocks if CrashClone asks for the write lock in between.
func LockLinks(memory *vfs.MemFS, mu *sync.Mutex) vfs.FS { return lockedLinkFS{memory, mu} }

type lockedLinkFS struct {
	*vfs.MemFS
	mu *sync.Mutex
}

func (fs lockedLinkFS) Link(oldPath, newPath string) error {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return fs.MemFS.Link(oldPath, newPath)
}

// LosePower returns a new disk with what would survive a power loss now: all
// synced data, and none, some or all of the unsynced 4 KiB blocks and directory
// entries. Writes to fs still succeed, so that its users can shut down, and do
// not reach the new disk; disconnect those users from the network first.
func (fs *FS) LosePower() *FS {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	config := vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * fs.random.IntN(3), RNG: fs.random}
	return wrapMemory(fs.memory.CrashClone(config), fs.random.Uint64())
}

// Stall blocks every modification and sync until resume is called, once.
func (fs *FS) Stall() (resume func()) { return fs.startStall(false) }

// StallWithReads is like Stall, but blocks reads too, as a hung device does.
func (fs *FS) StallWithReads() (resume func()) { return fs.startStall(true) }

func (fs *FS) startStall(stallsReads bool) (resume func()) {
	resumed := make(chan struct{})
	fs.mu.Lock()
	defer fs.mu.Unlock()
	fs.resumed = resumed
	fs.stallsReads.Store(stallsReads)
	return func() { close(resumed) }
}

// SetFull sets whether creating and writing files fails with ENOSPC.
func (fs *FS) SetFull(full bool) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	fs.full = full
}

// SetHook makes each modification and sync first call hook, and fail with its
// error. A hook that calls LosePower yields a crash between every two operations.
func (fs *FS) SetHook(hook func() error) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	fs.hook = hook
}

// GetDiskUsage implements vfs.FS. The disk is either empty or full.
func (fs *FS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if fs.full {
		return vfs.DiskUsage{TotalBytes: capacity, UsedBytes: capacity}, nil
	}
	return vfs.DiskUsage{TotalBytes: capacity, AvailBytes: capacity}, nil
}

func (fs *FS) injectFault(operation errorfs.Op) error {
	isRead := operation.Kind.ReadOrWrite() == errorfs.OpIsRead
	if isRead && !fs.stallsReads.Load() {
		return nil
	}
	fs.mu.Lock()
	resumed, full, hook := fs.resumed, fs.full, fs.hook
	fs.mu.Unlock()
	if resumed != nil {
		<-resumed
	}
	if full && needsSpace(operation.Kind) {
		return &os.PathError{Op: "write", Path: operation.Path, Err: syscall.ENOSPC}
	}
	if hook != nil && !isRead {
		return hook()
	}
	return nil
}

func needsSpace(kind errorfs.OpKind) bool {
	return kind == errorfs.OpCreate || kind == errorfs.OpFileWrite || kind == errorfs.OpFileWriteAt
}
