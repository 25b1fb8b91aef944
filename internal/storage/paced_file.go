package storage

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// backgroundTimeSlice is how long a flush or compaction runs between pauses.
	backgroundTimeSlice = time.Millisecond
	// backgroundPause only has to be long enough to park the goroutine.
	backgroundPause = 50 * time.Microsecond
)

// pacedFile is a table that a flush or compaction writes. The Go scheduler polls
// the network only when a processor is idle, or else every 10 ms, so on a node
// with few cores uninterrupted background work delays every call. Yielding
// would not help, because the goroutine would stay runnable. A store with a
// backlog does not pause, because its reads already suffer from the backlog.
type pacedFile struct {
	vfs.File
	scheduler  *storeScheduler
	sliceStart time.Time
}

func (f *pacedFile) Write(data []byte) (int, error) {
	if time.Since(f.sliceStart) >= backgroundTimeSlice && !f.scheduler.hasBacklog() {
		time.Sleep(backgroundPause)
		f.sliceStart = time.Now()
	}
	return f.File.Write(data)
}
