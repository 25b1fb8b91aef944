package dedup

import (
	"fmt"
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

	// sequence and pending belong to the entry being evaluated. Elements of
	// pending beyond its length are kept for their buffers.
	sequence  uint32
	pending   []pendingPage
	keyBuffer []byte
}

type pendingPage struct {
	slot  slot
	items []byte
}

// Load indexes the results that have not expired at now.
func Load(reader kv.Reader, now time.Duration) (*Results, error) {
	firstSlot := getSlot(now)
	r := &Results{
		table:        table{seed: maphash.MakeSeed(), firstSlot: firstSlot},
		quota:        newQuota(maxResultCount),
		deletionSlot: firstSlot + deletionSlotCount,
	}
	unexpired := kv.Range{Start: pageID{slot: firstSlot}.appendKey(nil), End: []byte{Keyspace + 1}}
	err := kv.Scan(reader, unexpired, func(key, page []byte) error {
		id, err := parsePageKey(key)
		if err != nil {
			return err
		}
		return scanPage(page, func(result item) {
			r.table.stageInsert(result.requestHash(), id)
			r.quota.addResult(result.routingKey(), id.slot)
		})
	})
	r.table.indexStaged()
	return r, err
}

// Count returns the number of unexpired results.
func (r *Results) Count() int { return r.quota.totalCount }

// CheckCapacity returns the refusal of a new mutation with routing key key, or nil
// if its result can be retained.
func (r *Results) CheckCapacity(key routing.Key) *cellindexv1.Error {
	return r.quota.checkCapacity(key)
}

// BeginEntry starts the log entry with the given sequence, whose time is now.
func (r *Results) BeginEntry(sequence uint64, now time.Duration) {
	r.sequence = uint32(sequence)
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

// Find returns the retained result of a mutation, and whether there is one. If
// a different request used the same request ID, the result is a rejection.
func (r *Results) Find(reader kv.Reader, identity Identity) (result Result, found bool, err error) {
	for id := range r.table.findPages(identity.requestHash) {
		if result, found, err = r.searchPage(reader, id, identity); found || err != nil {
			break
		}
	}
	return result, found, err
}

// Add retains result at least until expiryTime, which is not before the entry's time.
func (r *Results) Add(identity Identity, result Result, expiryTime time.Duration) (err error) {
	page := r.getPendingPage(getSlot(expiryTime))
	page.items, err = appendItem(page.items, identity, result)
	r.table.insert(identity.requestHash, pageID{page.slot, r.sequence})
	r.quota.addResult(identity.key, page.slot)
	return err
}

// Import retains the results of a page of another cell, whose cell time is
// timeOffset ahead of this cell's.
func (r *Results) Import(key, items []byte, timeOffset time.Duration) error {
	sourceID, err := parsePageKey(key)
	localSlot := getSlot(sourceID.slot.endTime() - timeOffset)
	if err != nil || localSlot < r.table.firstSlot {
		return err
	}
	return scanPage(items, func(result item) {
		// A span that returns would otherwise double its results with each round trip.
		if r.table.isRetainedUntil(result.requestHash(), localSlot) {
			return
		}
		page := r.getPendingPage(localSlot)
		page.items = append(page.items, result...)
		r.table.insert(result.requestHash(), pageID{localSlot, r.sequence})
		r.quota.addResult(result.routingKey(), localSlot)
	})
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

func (r *Results) readPage(reader kv.Reader, id pageID) ([]byte, error) {
	if id.sequence == r.sequence {
		return r.getPendingPage(id.slot).items, nil
	}
	page, found, err := reader.Get(id.appendKey(nil))
	if err == nil && !found {
		err = fmt.Errorf("%w: page %d of slot %d is missing", ErrCorrupt, id.sequence, id.slot)
	}
	return page, err
}

func (r *Results) searchPage(reader kv.Reader, id pageID, identity Identity) (Result, bool, error) {
	page, err := r.readPage(reader, id)
	if err != nil {
		return Result{}, false, err
	}
	var match item
	err = scanPage(page, func(candidate item) {
		if candidate.requestHash() == identity.requestHash && candidate.routingKey() == identity.key {
			match = candidate
		}
	})
	if err != nil || match == nil {
		return Result{}, false, err
	}
	if match.fingerprint() != identity.fingerprint {
		return Result{Rejection: cellindexv1.NewError(cellindexv1.Error_INVALID_ARGUMENT,
			"request_id was already used for a different request in this bucket")}, true, nil
	}
	result, err := match.decodeResult()
	return result, true, err
}
