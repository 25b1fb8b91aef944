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

// lifetimeToMarginRatio sets the margin by which a page outlasts its results: 9 s for 10 minutes. A span's time
// falls behind with each move, so without a margin a span that returns would need a new copy of each result.
const lifetimeToMarginRatio = 64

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
	return r, scanUnexpired(reader, now, r.indexItem)
}

func scanUnexpired(reader kv.Reader, now time.Duration, visit func(item, pageID)) error {
	unexpired := kv.Range{Start: pageID{slot: getSlot(now)}.appendKey(nil), End: []byte{Keyspace + 1}}
	if fetcher, canFetch := reader.(kv.RangeFetcher); canFetch {
		defer fetcher.FetchRange(unexpired)()
	}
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
		r.storeItem(r.itemBuffer, retention.ExpiryTime)
	}
	return err
}

// storeItem adds result to a page that lasts beyond the cell time expiryTime.
func (r *Results) storeItem(result item, expiryTime time.Duration) {
	expiry := getSlot(expiryTime + (expiryTime-r.now)/lifetimeToMarginRatio)
	r.indexItem(result, pageID{expiry, r.sequence})
	page := r.getPendingPage(expiry)
	page.items = append(page.items, result...)
}

// indexItem records that page holds result. Items with equal tags count once in the quota, so a span that
// returns does not add to its results.
func (r *Results) indexItem(result item, page pageID) {
	contentHash, weight := result.summarizeContent()
	previous, hasPrevious := r.table.insert(result.requestHash(), contentHash, page)
	if hasPrevious && previous >= page.slot {
		return
	}
	if hasPrevious {
		r.quota.addResult(result.routingKey(), previous, -weight)
	}
	r.quota.addResult(result.routingKey(), page.slot, weight)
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
