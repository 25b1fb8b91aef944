package storage

import (
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const pageSize = 4 << 10

// throttledFS delays reads like a disk with one queue behind an initially empty page cache.
type throttledFS struct {
	vfs.FS
	bytesPerSecond, operationsPerSecond int64

	mutex sync.Mutex
	// arrivalTimes holds when each requested page is in the cache.
	arrivalTimes map[pageID]time.Time
	idleTime     time.Time
	usage        diskUsage
}

type diskUsage struct{ operationCount, byteCount int64 }

type pageID struct {
	path  string
	index int64
}

func newThrottledFS(fs vfs.FS, bytesPerSecond, operationsPerSecond int64) *throttledFS {
	return &throttledFS{
		FS:                  fs,
		bytesPerSecond:      bytesPerSecond,
		operationsPerSecond: operationsPerSecond,
		arrivalTimes:        map[pageID]time.Time{},
	}
}

func (fs *throttledFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return throttledFile{file, fs, path, info.Size()}, nil
}

func (fs *throttledFS) getUsage() diskUsage {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return fs.usage
}

type throttledFile struct {
	vfs.File
	fs   *throttledFS
	path string
	size int64
}

func (f throttledFile) ReadAt(buffer []byte, offset int64) (int, error) {
	time.Sleep(f.requestPages(offset, int64(len(buffer))))
	return f.File.ReadAt(buffer, offset)
}

func (f throttledFile) Prefetch(offset, size int64) error {
	f.requestPages(offset, size)
	return nil
}

// requestPages queues one operation for the missing pages, and returns the time until all are cached.
func (f throttledFile) requestPages(offset, size int64) (delay time.Duration) {
	fs := f.fs
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	var missing []pageID
	for page := (pageID{f.path, offset / pageSize}); page.index*pageSize < min(offset+size, f.size); page.index++ {
		if arrivalTime, isRequested := fs.arrivalTimes[page]; isRequested {
			delay = max(delay, time.Until(arrivalTime))
		} else {
			missing = append(missing, page)
		}
	}
	if len(missing) == 0 {
		return delay
	}
	byteCount := int64(len(missing) * pageSize)
	fs.usage = diskUsage{fs.usage.operationCount + 1, fs.usage.byteCount + byteCount}
	duration := max(int64(time.Second)/fs.operationsPerSecond, int64(time.Second)*byteCount/fs.bytesPerSecond)
	delay = max(0, time.Until(fs.idleTime)) + time.Duration(duration)
	fs.idleTime = time.Now().Add(delay)
	for _, page := range missing {
		fs.arrivalTimes[page] = fs.idleTime
	}
	return delay
}
