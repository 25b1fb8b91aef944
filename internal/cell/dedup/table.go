package dedup

import (
	"hash/maphash"
	"iter"
	"slices"

	"github.com/vokara/cellindex/internal/base/prefetch"
)

const (
	// shardCount bounds the pause of a rebuild: a full table has 32,768 results per shard.
	shardCount = 256
	// minShardCapacity is 0.25 KiB of entries.
	minShardCapacity = 16
	// contentMask selects the bits of a tag that depend on an item's content, and not on its request hash.
	contentMask = 1<<20 - 2
)

// table maps request hashes to pages. It holds no pointers per entry, so the
// garbage collector does not scan it, and expiry costs nothing per entry: an
// expired entry stays until its shard is rebuilt.
type table struct {
	shards [shardCount]shard
	// seed keeps a caller, who can compute request hashes, from choosing long probes.
	seed maphash.Seed
	// firstSlot is the lowest slot that has not expired.
	firstSlot slot
}

// shard is a hash table with linear probing.
//
// Invariant: usedCount < len(entries) unless both are 0, so every probe ends.
type shard struct {
	entries   []tableEntry
	usedCount int
}

type tableEntry struct {
	// tag is 0 in an unused entry.
	tag  uint64
	page pageID
}

// locateItem is locateShard with a complete tag. contentHash distinguishes the items of one request hash.
func (t *table) locateItem(requestHash [2]uint64, contentHash uint64) (_ *shard, tag uint64) {
	s, tag := t.locateShard(requestHash)
	return s, tag | maphash.Comparable(t.seed, contentHash)&contentMask
}

// locateShard returns a tag without the bits of contentMask.
func (t *table) locateShard(requestHash [2]uint64) (_ *shard, tag uint64) {
	hash := maphash.Comparable(t.seed, requestHash)
	return &t.shards[hash%shardCount], hash&^contentMask | 1
}

// insert maps an item to page. It returns the latest unexpired slot that had an entry with the same tag.
// An equal tag only suggests an equal item: two results of one request differ in it by 19 bits.
func (t *table) insert(requestHash [2]uint64, contentHash uint64, page pageID) (previous slot, hasPrevious bool) {
	s, tag := t.locateItem(requestHash, contentHash)
	if s.usedCount*4 >= len(s.entries)*3 {
		s.rebuild(t.firstSlot)
	}
	for i := s.getFirstIndex(tag); s.entries[i].tag != 0; i = s.getNextIndex(i) {
		if entry := s.entries[i]; entry.tag == tag && entry.page.slot >= t.firstSlot {
			previous, hasPrevious = max(previous, entry.page.slot), true
		}
	}
	s.insert(tableEntry{tag, page})
	return previous, hasPrevious
}

// stageInsert adds an entry to a new table, which is unusable until indexStaged.
// Indexing one shard at a time stays within the processor's cache.
func (t *table) stageInsert(requestHash [2]uint64, contentHash uint64, page pageID) {
	s, tag := t.locateItem(requestHash, contentHash)
	if len(s.entries) == cap(s.entries) {
		s.entries = slices.Grow(s.entries, 2*len(s.entries))
	}
	s.entries = append(s.entries, tableEntry{tag, page})
}

func (t *table) indexStaged() (hasEqualTags bool) {
	for i := range t.shards {
		hasEqualTags = t.shards[i].rebuild(t.firstSlot) || hasEqualTags
	}
	return hasEqualTags
}

// findPages yields each unexpired page that may hold requestHash. It must stay small enough to be inlined,
// or each lookup allocates.
func (t *table) findPages(requestHash [2]uint64) iter.Seq[pageID] {
	return func(yield func(pageID) bool) {
		s, tag := t.locateShard(requestHash)
		s.visitPages(tag, contentMask, t.firstSlot, yield)
	}
}

// findCopies yields each page from firstSlot onwards that may hold the item with these hashes.
func (t *table) findCopies(requestHash [2]uint64, contentHash uint64, firstSlot slot) iter.Seq[pageID] {
	return func(yield func(pageID) bool) {
		s, tag := t.locateItem(requestHash, contentHash)
		s.visitPages(tag, 0, firstSlot, yield)
	}
}

func (s *shard) visitPages(tag, ignoredBits uint64, firstSlot slot, yield func(pageID) bool) {
	if s.usedCount == 0 {
		return
	}
	for i := s.getFirstIndex(tag); s.entries[i].tag != 0; i = s.getNextIndex(i) {
		entry := s.entries[i]
		if entry.tag&^ignoredBits == tag && entry.page.slot >= firstSlot && !yield(entry.page) {
			return
		}
	}
}

func (t *table) queueEntry(queue *prefetch.Queue, requestHash [2]uint64) {
	if s, tag := t.locateShard(requestHash); s.usedCount > 0 {
		prefetch.AddValue(queue, &s.entries[s.getFirstIndex(tag)])
	}
}

// shrink releases the memory of shards that are far larger than liveCount requires.
func (t *table) shrink(liveCount int) {
	const maxRebuildCount = shardCount / 8
	rebuildCount := 0
	for i := 0; i < shardCount && rebuildCount < maxRebuildCount; i++ {
		if s := &t.shards[i]; len(s.entries) > 8*(liveCount/shardCount+minShardCapacity) {
			s.rebuild(t.firstSlot)
			rebuildCount++
		}
	}
}

func (s *shard) getFirstIndex(tag uint64) int { return int((tag >> 32) * uint64(len(s.entries)) >> 32) }

func (s *shard) getNextIndex(i int) int {
	if i+1 == len(s.entries) {
		return 0
	}
	return i + 1
}

func (s *shard) insert(entry tableEntry) (hasEqualTag bool) {
	i := s.getFirstIndex(entry.tag)
	for s.entries[i].tag != 0 {
		hasEqualTag = hasEqualTag || s.entries[i].tag == entry.tag
		i = s.getNextIndex(i)
	}
	s.entries[i] = entry
	s.usedCount++
	return hasEqualTag
}

// rebuild drops expired entries, and sizes the shard so that the others fill half of it.
func (s *shard) rebuild(firstSlot slot) (hasEqualTags bool) {
	live := s.entries[:0]
	for _, entry := range s.entries {
		if entry.tag != 0 && entry.page.slot >= firstSlot {
			live = append(live, entry)
		}
	}
	*s = shard{entries: make([]tableEntry, max(2*len(live), minShardCapacity))}
	for _, entry := range live {
		hasEqualTags = s.insert(entry) || hasEqualTags
	}
	return hasEqualTags
}
