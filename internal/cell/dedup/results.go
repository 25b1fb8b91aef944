package dedup

import (
	"hash/maphash"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// deletionSlotCount is how many slots expire between two range deletions. A
// range tombstone slows every read of the memtable that holds it, so they are rare.
const deletionSlotCount = slot(30 * time.Second / slotDuration)

// Results is a leader's access to the retained results. It reflects evaluated
// entries, so it is valid for one term. It is not safe for concurrent use.
type Results struct {
	table table
	quota quota
	// deletionSlot is when expired pages are next deleted, or 0 if there are none.
	deletionSlot slot
	// firstStoredSlot is where the next deletion starts. Overlapping ones cost more.
	firstStoredSlot slot

	// sequence, now and pending belong to the entry being evaluated. Elements of
	// pending beyond its length are kept for their buffers.
	sequence              uint32
	now                   time.Duration
	pending               []pendingPage
	keyBuffer, itemBuffer []byte
}

type pendingPage struct {
	slot  slot
	items []byte
}

func newResults(now time.Duration) *Results {
	return &Results{
		table:        table{seed: maphash.MakeSeed(), firstSlot: getSlot(now)},
		now:          now,
		quota:        newQuota(maxResultCount),
		deletionSlot: getSlot(now) + deletionSlotCount,
	}
}

// Load indexes the results that have not expired at now.
func Load(reader kv.Reader, now time.Duration) (*Results, error) {
	r := newResults(now)
	err := scanUnexpired(reader, now, func(result item, page pageID) {
		contentHash, weight := result.summarizeContent()
		r.table.stageInsert(result.requestHash(), contentHash, page)
		r.quota.addResult(result.routingKey(), page.slot, weight)
	})
	if hasEqualItems := r.table.indexStaged(); err != nil || !hasEqualItems {
		return r, err
	}
	// Only indexItem, which is slower, counts equal items once.
	r = newResults(now)
	return r, scanUnexpired(reader, now, func(result item, page pageID) { r.indexItem(result, page) })
}

func scanUnexpired(reader kv.Reader, now time.Duration, visit func(item, pageID)) error {
	unexpired := kv.Range{Start: pageID{slot: getSlot(now)}.appendKey(nil), End: []byte{Keyspace + 1}}
	return kv.Scan(reader, unexpired, func(key, page []byte) error {
		id, err := parsePageKey(key)
		if err != nil {
			return err
		}
		return scanPage(page, func(result item) { visit(result, id) })
	})
}

// Count returns the number of unexpired results, in which a large one counts several times.
func (r *Results) Count() int { return r.quota.totalCount }

// CheckCapacity returns the refusal of a new mutation with routing key key, or nil
// if its result can be retained.
func (r *Results) CheckCapacity(key routing.Key) *cellindexv1.Error {
	return r.quota.checkCapacity(key)
}

// BeginEntry starts the log entry with the given sequence, whose time is now.
func (r *Results) BeginEntry(sequence uint64, now time.Duration) {
	r.sequence, r.now = uint32(sequence), now
	current := getSlot(now)
	if current == r.table.firstSlot {
		return
	}
	r.table.firstSlot = current
	expiredCount := r.quota.expireBefore(current)
	if expiredCount > 0 && r.deletionSlot == 0 {
		r.deletionSlot = current + deletionSlotCount
	}
	r.table.shrink(r.Count())
}

// Add retains result.
func (r *Results) Add(identity Identity, result Result, retention Retention) (err error) {
	if r.itemBuffer, err = appendItem(r.itemBuffer[:0], identity, result, retention); err == nil {
		r.storeItem(r.itemBuffer, getSlot(retention.ExpiryTime))
	}
	return err
}

// CanImport reports whether the cell has room for the results of a batch of a move.
func (r *Results) CanImport() bool { return r.quota.canImport() }

// Import retains the results of a page of another cell, whose cell time is
// timeOffset ahead of this cell's.
func (r *Results) Import(key, items []byte, timeOffset time.Duration) error {
	sourceID, err := parsePageKey(key)
	localSlot := getSlot(sourceID.slot.endTime() - timeOffset)
	if err != nil || localSlot < r.table.firstSlot {
		return err
	}
	return scanPage(items, func(result item) { r.storeItem(result, localSlot) })
}

func (r *Results) storeItem(result item, expiry slot) {
	if r.indexItem(result, pageID{expiry, r.sequence}) {
		page := r.getPendingPage(expiry)
		page.items = append(page.items, result...)
	}
}

// indexItem records that page holds result, unless an equal item is retained as long.
// Equal items count once, so a span that returns does not add to its results.
func (r *Results) indexItem(result item, page pageID) (isIndexed bool) {
	contentHash, weight := result.summarizeContent()
	previous, hasPrevious := r.table.upsert(result.requestHash(), contentHash, page)
	if hasPrevious && previous >= page.slot {
		return false
	}
	if hasPrevious {
		r.quota.addResult(result.routingKey(), previous, -weight)
	}
	r.quota.addResult(result.routingKey(), page.slot, weight)
	return true
}

// DeferredSize returns the size of the pages that Flush would write.
func (r *Results) DeferredSize() (size int) {
	for _, page := range r.pending {
		size += len(page.items)
	}
	return size
}

// Flush ends the entry by writing its pages.
func (r *Results) Flush(writer kv.Writer) {
	for _, page := range r.pending {
		r.keyBuffer = pageID{page.slot, r.sequence}.appendKey(r.keyBuffer[:0])
		writer.Set(r.keyBuffer, page.items)
	}
	r.pending = r.pending[:0]
	if r.deletionSlot != 0 && r.deletionSlot <= r.table.firstSlot {
		writer.DeleteRange(kv.Range{
			Start: pageID{slot: r.firstStoredSlot}.appendKey(nil),
			End:   pageID{slot: r.table.firstSlot}.appendKey(nil),
		})
		r.deletionSlot, r.firstStoredSlot = 0, r.table.firstSlot
	}
}

func (r *Results) getPendingPage(pageSlot slot) *pendingPage {
	for i := range r.pending {
		if r.pending[i].slot == pageSlot {
			return &r.pending[i]
		}
	}
	if len(r.pending) < cap(r.pending) {
		r.pending = r.pending[:len(r.pending)+1]
	} else {
		r.pending = append(r.pending, pendingPage{})
	}
	page := &r.pending[len(r.pending)-1]
	page.slot, page.items = pageSlot, page.items[:0]
	return page
}
