package storage

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// snapshotSyncSize is how much of a snapshot a log's sync can queue behind.
	snapshotSyncSize = 1 << 20
	// maxSnapshotPause keeps a disk stall from counting twice toward the sender's timeout.
	maxSnapshotPause = 100 * time.Millisecond
)

// snapshotFile is a table of an incoming snapshot. It pauses for as long as it has
// waited for the disk, so a slow disk has time left for its logs whatever the
// snapshot's rate limit.
type snapshotFile struct{ vfs.File }

// SyncTo makes a full sync, because a partial one does not wait for its own writes.
func (f snapshotFile) SyncTo(int64) (fullSync bool, err error) {
	startTime := time.Now()
	err = f.SyncData()
	time.Sleep(min(time.Since(startTime), maxSnapshotPause))
	return true, err
}
