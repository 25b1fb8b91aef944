package index

import (
	"bytes"
	"errors"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

func (b *bucketReader) listObjectVersions(
	request *cellindexv1.ListObjectVersionsRequest,
) (*cellindexv1.Response, error) {
	query := b.newListing(request.Prefix, request.Delimiter, request.KeyMarker, request.MaxKeys)
	versions, err := b.newVersionCursor(query, request.VersionIdMarker)
	if err != nil {
		return nil, err
	}
	versions.result.details = newDetailsEncoder(request.IncludeDetails)
	found, err := query.collectPage(versions)
	if err != nil {
		return nil, err
	}
	response := &cellindexv1.ListObjectVersionsResponse{
		CommonPrefixes:   found.commonPrefixes,
		IsTruncated:      found.isTruncated,
		NextPartitionKey: found.nextPartitionKey,
	}
	versions.result.attachSummaries(response)
	if found.isTruncated {
		response.NextKeyMarker = found.lastCommonPrefix
		if response.NextKeyMarker == "" {
			response.NextKeyMarker = versions.result.getLastKey()
			response.NextVersionIdMarker = b.formatVersionMarker(response.NextKeyMarker, &versions.lastCollected)
		}
	}
	return response.Envelope(), nil
}

// formatVersionMarker returns the position after last. The ID "null" is no position in a versioned bucket,
// because a write can pass it to a newer entry.
func (b *bucketReader) formatVersionMarker(key string, last *version) string {
	if !last.isNull || !b.isVersioned() {
		return last.formatID()
	}
	if last.sequence == nullSlot {
		return "" // The key has no older entry.
	}
	marker := last.sequence.String()
	if resolved, err := b.findMarkerSequence(key, marker); err != nil || resolved != last.sequence {
		return nullVersionID // An import has given that text to another entry as its ID.
	}
	return marker
}

// findMarkerSequence returns the sequence below which the entries of key remain
// to be listed. A version ID gives it even if the version is gone. A null version
// that is gone leaves no position, so the listing repeats the key. formatVersionMarker avoids that.
func (b *bucketReader) findMarkerSequence(key, versionID string) (sequence, error) {
	switch versionID {
	case "":
		return 0, nil
	case nullVersionID:
		marker, err := b.findEntry(key, versionID)
		if err != nil || !marker.found {
			return latestMarkerSlot, err
		}
		return marker.sequence, nil
	default:
		return b.resolveVersionID("version_id_marker", key, versionID)
	}
}

// versionCursor merges the current and history keyspaces. Of equal object keys
// the current one comes first, because it is the latest.
type versionCursor struct {
	routingKey     routing.Key
	marker         string
	markerSequence sequence
	result         summaryEncoder
	// lastCollected holds only the ID of that version.
	lastCollected version

	current, history           kv.Iterator
	currentValid, historyValid bool
	historyKey                 []byte
	historySlot                sequence

	// selected is the entry at the cursor, and atCurrent is whether it comes from current.
	selected  version
	atCurrent bool
	err       error
}

func (b *bucketReader) newVersionCursor(query *listing, versionIDMarker string) (c *versionCursor, err error) {
	c = &versionCursor{routingKey: b.routingKey, marker: query.marker, result: newSummaryEncoder()}
	if query.hasMarkerInPartition() {
		if c.markerSequence, err = b.findMarkerSequence(query.marker, versionIDMarker); err != nil {
			return nil, err
		}
	}
	if c.current, err = kv.NewCachedIterator(b.reader, query.encodeBounds(currentKeyspace)); err != nil {
		return nil, err
	}
	c.history, err = kv.NewCachedIterator(b.reader, query.encodeBounds(historyKeyspace))
	if err != nil {
		return nil, errors.Join(err, c.current.Close())
	}
	return c, nil
}

func (c *versionCursor) seekStart() bool {
	// The latest entry is not stored at its sequence, so a seek cannot tell
	// whether it precedes the marker. It does not if newer entries were deleted.
	valid := c.seek(c.marker)
	if !valid || string(c.key()) != c.marker || c.selected.sequence < c.markerSequence {
		return valid
	}
	if c.atCurrent {
		c.currentValid = c.current.Next()
	}
	c.loadHistoryKey(c.history.SeekGE(append(encodeHistoryKey(c.routingKey, c.marker, c.markerSequence), 0)))
	return c.selectEntry()
}

func (c *versionCursor) seek(key string) bool {
	c.currentValid = c.current.SeekGE(encodeCurrentKey(c.routingKey, key))
	c.loadHistoryKey(c.history.SeekGE(encodeShiftedKey(historyKeyspace, c.routingKey, key)))
	return c.selectEntry()
}

func (c *versionCursor) next() bool {
	if c.atCurrent {
		c.currentValid = c.current.Next()
	} else {
		c.loadHistoryKey(c.history.Next())
	}
	return c.selectEntry()
}

func (c *versionCursor) loadHistoryKey(valid bool) {
	c.historyValid = valid
	if valid {
		var trailer uint64
		c.historyKey, trailer, c.err = decodeShiftedKey(c.historyKey[:0], c.history.Key())
		c.historySlot = sequence(^trailer)
	}
}

func (c *versionCursor) selectEntry() bool {
	if c.err != nil || (!c.currentValid && !c.historyValid) {
		return false
	}
	c.atCurrent = !c.historyValid ||
		(c.currentValid && bytes.Compare(c.current.Key()[keyPrefixSize:], c.historyKey) <= 0)
	source := c.history
	if c.atCurrent {
		source = c.current
	}
	if c.err = c.selected.decode(source.Value()); c.err != nil {
		return false
	}
	return !c.selected.isNullPointer || c.next()
}

func (c *versionCursor) key() []byte {
	if c.atCurrent {
		return c.current.Key()[keyPrefixSize:]
	}
	return c.historyKey
}

func (c *versionCursor) collect() error {
	c.lastCollected = version{
		sequence:   c.selected.sequence,
		isNull:     c.selected.isNull,
		importedID: c.selected.importedID,
	}
	isLatest := c.atCurrent || c.historySlot == latestMarkerSlot
	c.result.addSummary(c.key(), &c.selected, isLatest)
	return nil
}

func (c *versionCursor) isFull() bool { return c.result.isFull() }

func (c *versionCursor) close() error {
	return errors.Join(c.err, c.current.Close(), c.history.Close())
}
