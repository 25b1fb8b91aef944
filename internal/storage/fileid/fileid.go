// Package fileid identifies the physical storage of a file. A restart or a power loss keeps it. A copy
// of the file has another inode number or creation time, and a copy of its disk another serial number.
// A file that a copy has overwritten keeps all of those, and loses its reserved blocks.
package fileid

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// ComputeInodeID returns a hash of the inode number of path and of the serial numbers of its
// disks, or 0 if it is unknown.
func ComputeInodeID(fs vfs.FS, path string) uint64 {
	status := findStatus(fs, path)
	if status == nil {
		return 0
	}
	id := status.Ino
	for _, serial := range listDiskSerials(getSysfsPath(status.Dev)) {
		id ^= xxhash.Sum64String(serial)
	}
	return id
}

// findStatus returns nil unless path is a readable inode.
func findStatus(fs vfs.FS, path string) *syscall.Stat_t {
	info, err := fs.Stat(path)
	if err != nil {
		return nil
	}
	status, _ := info.Sys().(*syscall.Stat_t)
	return status
}

// reservedSize far exceeds the blocks that a small file needs.
const reservedSize = 128 << 10

// ReserveBlocks durably allocates blocks past the end of the small file at path. A program that overwrites the
// file truncates it, which frees them and so changes the result of ComputeID.
func ReserveBlocks(fs vfs.FS, path string) error {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// If the file system is full or cannot reserve blocks, ComputeID covers the other properties.
	_ = file.Preallocate(0, reservedSize)
	return errors.Join(file.Sync(), file.Close())
}

func hasReservedBlocks(fs vfs.FS, path string) bool {
	const statBlockSize = 512
	status := findStatus(fs, path)
	return status != nil && status.Blocks*statBlockSize >= reservedSize
}

// ComputeID is ComputeInodeID, and also covers the effect of ReserveBlocks, and the creation time if
// the file system reports it. A copy can get the inode number of a deleted original.
func ComputeID(fs vfs.FS, path string) uint64 {
	id := ComputeInodeID(fs, path)
	if hasReservedBlocks(fs, path) {
		id = xxhash.Sum64(fmt.Append(nil, id, "reserved"))
	}
	creationTime, found := getCreationTime(path)
	if id == 0 || !found {
		return id
	}
	return xxhash.Sum64(fmt.Append(nil, id, creationTime.Unix(), creationTime.Nanosecond()))
}

// IsModifiedBeforeCreation reports whether the modification time of path precedes its
// creation time, as it does in a copy that preserves file times.
func IsModifiedBeforeCreation(fs vfs.FS, path string) bool {
	info, err := fs.Stat(path)
	creationTime, found := getCreationTime(path)
	return err == nil && found && info.ModTime().Before(creationTime)
}

func getCreationTime(path string) (creationTime time.Time, found bool) {
	var status unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &status)
	return time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)), err == nil && status.Mask&unix.STATX_BTIME != 0
}
