// Package fileid identifies the physical storage of a file. A restart or a power loss keeps it. A copy
// of the file has another inode number or creation time, and a copy of its disk another serial number.
package fileid

import (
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
	info, err := fs.Stat(path)
	if err != nil {
		return 0
	}
	status, isOnDisk := info.Sys().(*syscall.Stat_t)
	if !isOnDisk {
		return 0
	}
	id := status.Ino
	for _, serial := range listDiskSerials(getSysfsPath(status.Dev)) {
		id ^= xxhash.Sum64String(serial)
	}
	return id
}

// ComputeID is ComputeInodeID, and also covers the creation time if the file system reports
// it. A copy can get the inode number of a deleted original.
func ComputeID(fs vfs.FS, path string) uint64 {
	id := ComputeInodeID(fs, path)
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
