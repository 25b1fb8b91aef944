package storage

import "github.com/cockroachdb/pebble/v2/vfs"

// minScanReadaheadSize is Pebble's third and largest step, after 64 and 128 KiB.
const minScanReadaheadSize = 256 << 10

// readFile decides what a read of a table brings into the page cache.
type readFile struct {
	vfs.File
	store *Store
	// cold is nil unless the whole table is to be fetched.
	cold *coldTable
}

func (f readFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	return info, f.store.health.recordReadError(err)
}

func (f readFile) ReadAt(buffer []byte, offset int64) (count int, err error) {
	defer f.store.health.containPanic(&err)
	// A wrapper of the file system may inject faults, which its descriptor would bypass.
	usesDescriptor := f.store.engine.config.FS == vfs.Default
	if usesDescriptor && readFromPageCache(f.File, buffer, offset) {
		return len(buffer), nil
	}
	f.store.beginDiskRead()
	defer f.store.endDiskRead()
	if f.cold != nil {
		f.cold.prepareRead(f.File, offset)
	}
	f.store.health.waitForRetryIfFailed()
	f.store.engine.config.Disk.BeginRead()
	defer f.store.engine.config.Disk.EndRead()
	if usesDescriptor && readFromDisk(f.File, buffer, offset) {
		return len(buffer), nil
	}
	count, err = f.File.ReadAt(buffer, offset)
	return count, f.store.health.recordReadError(err)
}

// Prefetch reads ahead only for long scans. Pebble asks for readahead after
// three adjacent blocks, which is where a typical LIST ends.
func (f readFile) Prefetch(offset, size int64) error {
	if size < minScanReadaheadSize {
		return nil
	}
	return f.File.Prefetch(offset, size)
}
