package raftlog

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vokara/cellindex/internal/base/atomicfile"
)

const (
	// maxFreedCount bounds the syncs of one Truncate.
	maxFreedCount = 4
	// keptSegmentCount is how many flushed segments Trim leaves for lagging members.
	keptSegmentCount = 16
)

// SizeBetween returns the bytes of the segments that hold the entries in (low, high].
func (l *Log) SizeBetween(low, high uint64) (size int64) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	low, high = max(low, l.index.baseIndex), min(high, l.index.lastIndex())
	if low >= high {
		return 0
	}
	first, last := l.index.locations[low-l.index.baseIndex], l.index.locations[high-1-l.index.baseIndex]
	if last.sequence == journaledSequence {
		size, last.sequence = int64(len(l.journaled)), l.active.sequence
	}
	for sequence := first.sequence; sequence != journaledSequence && sequence <= last.sequence; sequence++ {
		size += l.segments[sequence-l.segments[0].sequence].size
	}
	return size
}

// Trim deletes old segments of a closed log without reading their records, so
// that the work of Open does not depend on how much the log has retained. It
// keeps every entry after flushedIndex, and leaves damage for Open to report.
func Trim(fs vfs.FS, directory string, flushedIndex uint64) error {
	names, err := listSegmentNames(fs, directory)
	flushedCount := 0
	for len(names) > keptSegmentCount && flushedCount+1 < len(names) &&
		startsBy(fs, fs.PathJoin(directory, names[flushedCount+1]), flushedIndex+1) {
		flushedCount++
	}
	for i := 0; err == nil && i < flushedCount-keptSegmentCount; i++ {
		err = errors.Join(fs.Remove(fs.PathJoin(directory, names[i])), atomicfile.SyncDirectory(fs, directory))
	}
	if err != nil {
		return fmt.Errorf("trim log %s: %w", directory, err)
	}
	return nil
}

func listSegmentNames(fs vfs.FS, directory string) ([]string, error) {
	names, err := fs.List(directory)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, segmentSuffix) })
	slices.Sort(names)
	return names, err
}

// startsBy reports whether the segment at path is known to follow only entries before index.
func startsBy(fs vfs.FS, path string, index uint64) bool {
	header, err := readSegmentHeader(fs, path)
	return err == nil && header.LastIndex < index
}

func readSegmentHeader(fs vfs.FS, path string) (segmentHeader, error) {
	file, err := fs.Open(path)
	if err != nil {
		return segmentHeader{}, err
	}
	defer file.Close()
	encoded := make([]byte, headerSize)
	count, err := file.ReadAt(encoded, 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return segmentHeader{}, err
	}
	return decodeSegmentHeader(encoded[:count])
}
