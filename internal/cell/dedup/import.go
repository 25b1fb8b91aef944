package dedup

import (
	"bytes"
	"cmp"
	"time"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// maxCachedPageBytes bounds the stored pages that an Importer holds.
const maxCachedPageBytes = 16 << 20

// SourceTimes converts the times of the cell that a move leaves.
type SourceTimes struct {
	// CellTimeOffset is the source's cell time minus this cell's.
	CellTimeOffset time.Duration
	// FindSpanTimeOffset returns the lowest Retention.TimeOffset, in the source, of the moved keys of a bucket.
	FindSpanTimeOffset func(routing.Key) (offset time.Duration, isKnown bool)
}

// Importer retains the results of one batch of a move. It is valid during the entry of its creation.
type Importer struct {
	results *Results
	reader  kv.Reader
	times   SourceTimes
	// cursors holds the pages that have been searched for copies. cachedSize is their total size.
	cursors    map[pageID]*pageCursor
	cachedSize int
}

// pageCursor continues after the last match, because results return in the order in which they are stored.
type pageCursor struct {
	items  []byte
	offset int
}

// CanImport reports whether the cell has room for the results of a batch of a move.
func (r *Results) CanImport() bool { return r.quota.canImport() }

// NewImporter returns an Importer for the current entry. reader holds the pages of earlier entries.
func (r *Results) NewImporter(reader kv.Reader, times SourceTimes) *Importer {
	return &Importer{results: r, reader: reader, times: times, cursors: map[pageID]*pageCursor{}}
}

// ImportPage retains the results of a page of the source, except those of which a copy lasts long enough.
func (i *Importer) ImportPage(key, items []byte) error {
	sourceID, err := parsePageKey(key)
	if err != nil {
		return err
	}
	var importErr error
	err = scanPage(items, func(result item) {
		if importErr == nil {
			importErr = i.importItem(result, i.convertExpiryTime(result, sourceID.slot))
		}
	})
	return cmp.Or(err, importErr)
}

// convertExpiryTime returns the cell time until which Find would return result in the source. The slot alone
// would add a margin and a rounding with each move.
func (i *Importer) convertExpiryTime(result item, sourceSlot slot) time.Duration {
	expiryTime := sourceSlot.endTime()
	if offset, isKnown := i.times.FindSpanTimeOffset(result.routingKey()); isKnown {
		expiryTime = result.decodeOutcome().getExpiryTime(sourceSlot, offset)
	}
	return expiryTime - i.times.CellTimeOffset
}

func (i *Importer) importItem(result item, expiryTime time.Duration) error {
	if expiryTime < i.results.now {
		return nil
	}
	contentHash, _ := result.summarizeContent()
	for id := range i.results.table.findCopies(result.requestHash(), contentHash, getSlot(expiryTime)) {
		if isStored, err := i.searchPage(id, result); isStored || err != nil {
			return err
		}
	}
	i.results.storeItem(result, expiryTime)
	return nil
}

// searchPage reports whether the page with id has an item with the bytes of expected.
func (i *Importer) searchPage(id pageID, expected item) (isFound bool, err error) {
	if i.cachedSize > maxCachedPageBytes {
		i.cursors, i.cachedSize = map[pageID]*pageCursor{}, 0
	}
	cursor := i.cursors[id]
	if cursor == nil {
		cursor = &pageCursor{}
		i.cursors[id] = cursor
	}
	if isPending := id.sequence == i.results.sequence; isPending || cursor.items == nil {
		i.cachedSize -= len(cursor.items)
		if cursor.items, err = i.results.readPage(i.reader, id); err != nil {
			return false, err
		}
		i.cachedSize += len(cursor.items)
	}
	for remainingSize := len(cursor.items); remainingSize > 0; {
		cursor.offset %= len(cursor.items)
		stored, err := readItem(cursor.items, cursor.offset)
		if err != nil {
			return false, err
		}
		cursor.offset, remainingSize = cursor.offset+len(stored), remainingSize-len(stored)
		if bytes.Equal(stored, expected) {
			return true, nil
		}
	}
	return false, nil
}
