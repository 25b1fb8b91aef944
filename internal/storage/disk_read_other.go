//go:build !linux

package storage

import "github.com/cockroachdb/pebble/v2/vfs"

// readFromPageCache returns false, because any read may wait for the disk.
func readFromPageCache(vfs.File, []byte, int64) bool { return false }

// readFromDisk returns false, which leaves the read to file.
func readFromDisk(vfs.File, []byte, int64) bool { return false }
