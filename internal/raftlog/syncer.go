package raftlog

import "github.com/cockroachdb/pebble/v2/vfs"

// dataSyncer performs fdatasync, for one goroutine at a time.
type dataSyncer interface {
	syncData(vfs.File) error
	close() error
}

// blockingSyncer works on every system and file system.
type blockingSyncer struct{}

func (blockingSyncer) syncData(file vfs.File) error { return file.SyncData() }

func (blockingSyncer) close() error { return nil }
