package index

import (
	"bytes"
	"strings"
	"unicode/utf8"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// cursor iterates in object key order over the entries that a listing's prefix
// selects. The positioning methods report whether there is an entry.
type cursor interface {
	// seekStart moves to the first entry after the listing's marker, which is
	// not below its prefix.
	seekStart() bool
	// seek moves to the first entry whose object key is at least key.
	seek(key string) bool
	next() bool
	// key returns the entry's object key, valid until the cursor moves.
	key() []byte
	// collect adds the entry to the cursor's result.
	collect() error
	// isFull reports whether the result has no room for another entry.
	isFull() bool
	// close returns the first error that made a positioning method return false.
	close() error
}

// listing is the procedure that the object, version and upload listings share.
type listing struct {
	prefix, delimiter string
	// marker is the key or common prefix at which the previous page ended.
	marker string
	limit  int
	// partition bounds the entries.
	partition routing.Span
}

type page struct {
	commonPrefixes []string
	isTruncated    bool
	// lastCommonPrefix is empty unless a common prefix is the page's last entry.
	lastCommonPrefix string
	// nextPartitionKey is empty unless the page ends with its partition, and a later one can have entries.
	nextPartitionKey string
}

// encodeBounds returns the keys of space that the listing can select.
func (l *listing) encodeBounds(space keyspace) kv.Range {
	start := routing.Position{Key: l.partition.First, ObjectKey: l.getFirstKey()}
	end := routing.Position{Key: l.partition.First, ObjectKey: l.prefix + afterUTF8}
	if l.partition.EndKey != "" {
		end.ObjectKey = min(end.ObjectKey, l.partition.EndKey)
	}
	end.ObjectKey = max(end.ObjectKey, start.ObjectKey)
	return kv.Range{Start: encodeBoundary(space, start), End: encodeBoundary(space, end)}
}

func (l *listing) getFirstKey() string { return max(l.prefix, l.partition.StartKey) }

// hasMarkerInPartition is false for a marker that an earlier partition has returned.
func (l *listing) hasMarkerInPartition() bool {
	return isInKeyRange(l.marker, l.partition.StartKey, l.partition.EndKey)
}

// findNextPartitionKey passes over the partitions that have only keys of a common prefix which is listed already.
func (l *listing) findNextPartitionKey(lastCommonPrefix string) string {
	next := max(l.partition.EndKey, l.prefix, l.marker)
	if l.partition.EndKey == "" || l.limit == 0 || !strings.HasPrefix(next, l.prefix) {
		return ""
	}
	commonPrefix := findCommonPrefix([]byte(next), len(l.prefix), []byte(l.delimiter))
	if commonPrefix != "" && commonPrefix <= max(l.marker, lastCommonPrefix) {
		return max(next, commonPrefix+string(utf8.MaxRune))
	}
	return next
}

func (b *bucketReader) newListing(prefix, delimiter, marker string, maxEntryCount *int32) *listing {
	return &listing{prefix, delimiter, marker, resolvePageSize(maxEntryCount), b.getPartition()}
}

func resolvePageSize(requested *int32) int {
	if requested == nil {
		return maxPageSize
	}
	return min(int(*requested), maxPageSize)
}

// collectPage consumes and closes entries. It takes one step per collected entry
// and one seek per common prefix, however many keys that stands for.
func (l *listing) collectPage(entries cursor) (result page, err error) {
	defer func() {
		if closeErr := entries.close(); closeErr != nil {
			err = closeErr
		}
	}()
	delimiter := []byte(l.delimiter)
	entryCount := 0
	for valid := l.seekFirst(entries); valid; {
		if entryCount == l.limit || entries.isFull() {
			result.isTruncated = true
			return result, nil
		}
		commonPrefix := findCommonPrefix(entries.key(), len(l.prefix), delimiter)
		if commonPrefix == "" {
			if err := entries.collect(); err != nil {
				return page{}, err
			}
			valid = entries.next()
		} else {
			valid = entries.seek(commonPrefix + afterUTF8)
			if commonPrefix <= l.marker {
				continue
			}
			result.commonPrefixes = append(result.commonPrefixes, commonPrefix)
		}
		result.lastCommonPrefix = commonPrefix
		entryCount++
	}
	result.nextPartitionKey = l.findNextPartitionKey(result.lastCommonPrefix)
	result.isTruncated = entryCount > 0 && result.nextPartitionKey != ""
	return result, nil
}

func (l *listing) seekFirst(entries cursor) bool {
	switch {
	case l.limit == 0:
		return false
	case l.marker == "" || l.marker < l.getFirstKey():
		return entries.seek(l.getFirstKey())
	default:
		return strings.HasPrefix(l.marker, l.prefix) && l.hasMarkerInPartition() && entries.seekStart()
	}
}

func findCommonPrefix(key []byte, prefixSize int, delimiter []byte) string {
	if len(delimiter) == 0 {
		return ""
	}
	offset := bytes.Index(key[prefixSize:], delimiter)
	if offset < 0 {
		return ""
	}
	return string(key[:prefixSize+offset+len(delimiter)])
}
