package kv

// ScanCacher is a Reader that can cache the contents of ranges.
type ScanCacher interface {
	// NewCachedIterator is NewIterator for a scan that is likely to be repeated.
	NewCachedIterator(bounds Range) (Iterator, error)
}

// NewCachedIterator uses the cache of reader, if that is a ScanCacher.
func NewCachedIterator(reader Reader, bounds Range) (Iterator, error) {
	if cacher, hasCache := reader.(ScanCacher); hasCache {
		return cacher.NewCachedIterator(bounds)
	}
	return reader.NewIterator(bounds)
}

// Prefetcher is a store that can overlap the CPU's cache misses of several lookups.
type Prefetcher interface {
	// PrefetchKeys prepares the Get calls for keys, whose elements it may overwrite. It reads no file.
	PrefetchKeys(keys [][]byte)
}

// RangeFetcher is a Reader that can overlap the disk reads of a scan.
type RangeFetcher interface {
	// FetchRange reads the files of bounds in the background, until stop is called.
	FetchRange(bounds Range) (stop func())
}
