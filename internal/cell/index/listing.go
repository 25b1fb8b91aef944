package index

import (
	"bytes"
	"strings"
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
	// close returns the first error that made a positioning method return false.
	close() error
}

// listing is the procedure that the object, version and upload listings share.
type listing struct {
	prefix, delimiter string
	// marker is the key or common prefix at which the previous page ended.
	marker string
	limit  int
}

type page struct {
	commonPrefixes []string
	isTruncated    bool
	// lastCommonPrefix is empty unless a common prefix is the page's last entry.
	lastCommonPrefix string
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
	for entryCount, valid := 0, l.seekFirst(entries); valid; {
		if entryCount == l.limit {
			result.isTruncated = true
			break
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
	return result, nil
}

func (l *listing) seekFirst(entries cursor) bool {
	switch {
	case l.limit == 0:
		return false
	case l.marker == "" || l.marker < l.prefix:
		return entries.seek(l.prefix)
	default:
		return strings.HasPrefix(l.marker, l.prefix) && entries.seekStart()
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
