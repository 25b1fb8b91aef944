package storage

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// readFromPageCache reports whether it has filled buffer. It does not wait for the disk.
func readFromPageCache(file vfs.File, buffer []byte, offset int64) bool {
	count, err := unix.Preadv2(int(file.Fd()), [][]byte{buffer}, offset, unix.RWF_NOWAIT)
	return err == nil && count == len(buffer)
}
