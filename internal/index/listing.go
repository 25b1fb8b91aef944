package index

import (
	"bytes"
	"slices"
	"strings"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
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

// summaryBuilder allocates the summaries of a page, and their strings, in blocks.
type summaryBuilder struct {
	limit     int
	summaries []*cellindexv1.ObjectSummary
	unused    []cellindexv1.ObjectSummary
	// text only grows, so the strings cut from it remain valid.
	text strings.Builder
}

// The first block is small because many listings find few entries.
const (
	firstSummaryBlockSize = 8
	summaryBlockSize      = 128
	// summaryTextOverhead estimates a summary's text apart from its key.
	summaryTextOverhead = 56
)

func (s *summaryBuilder) add(key []byte, source *version) *cellindexv1.ObjectSummary {
	if len(s.unused) == 0 {
		s.allocateBlock(len(key))
	}
	summary := &s.unused[0]
	s.unused = s.unused[1:]
	s.summaries = append(s.summaries, summary)

	var scratch [maxETagSize]byte
	summary.Key = s.copyText(key)
	summary.VersionId = nullVersionID
	if !source.isNull {
		summary.VersionId = s.copyText(source.sequence.appendText(scratch[:0]))
	}
	summary.Size, summary.LastModifiedMs, summary.DeleteMarker = source.size, source.lastModifiedMs, source.isDeleteMarker
	summary.Etag = s.copyText(source.etag.appendText(scratch[:0]))
	if storageClass, owner := decodeListedAttributes(source.attributes); storageClass != nil || owner != nil {
		summary.StorageClass, summary.Owner = s.copyText(storageClass), s.copyText(owner)
	}
	return summary
}

func (s *summaryBuilder) allocateBlock(keySize int) {
	size := summaryBlockSize
	if len(s.summaries) == 0 {
		size = firstSummaryBlockSize
	}
	size = min(size, s.limit-len(s.summaries))
	s.unused = make([]cellindexv1.ObjectSummary, size)
	s.summaries = slices.Grow(s.summaries, size)
	s.text.Reset()
	s.text.Grow(size * (keySize + summaryTextOverhead))
}

func (s *summaryBuilder) copyText(value []byte) string {
	start := s.text.Len()
	s.text.Write(value)
	return s.text.String()[start:]
}

func (s *summaryBuilder) last() *cellindexv1.ObjectSummary { return s.summaries[len(s.summaries)-1] }
