package index

import (
	"math/rand/v2"
	"slices"
	"sort"
	"sync"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

const (
	// maxCachedBucketCount bounds a BucketCache at 72 MiB with names of 16 bytes,
	// and at 120 MiB with the longest.
	maxCachedBucketCount = 1 << 20
	maxCachedRunCount    = 1024
	// maxRecordedChangeCount bounds the list of changes at 768 KiB.
	maxRecordedChangeCount = 1 << 15
)

// Revision identifies a state of the store. It grows with each batch of mutations.
type Revision uint64

// BucketCache keeps the buckets of large accounts in the order of their names.
// Bucket records are stored in hash order, so without it each page of ListBuckets
// would scan the whole account.
//
// A cached run is never trusted to be current. The cache lists the routing keys
// that changed at each revision, and a listing reads those again from its own
// view. Its answer therefore equals that of a scan.
//
// The zero BucketCache is ready for concurrent use. Its owner must report each
// later change of a bucket before any view reflects it, in the order of revisions.
type BucketCache struct {
	mutex sync.Mutex
	// runs have disjoint spans, in ascending order, and bucketCount buckets in total.
	runs        []*bucketRun
	bucketCount int
	// Invariant: changes lists every change after minRevision, in ascending order,
	// and no run is older than minRevision.
	changes     []bucketChange
	minRevision Revision
}

type bucketChange struct {
	revision   Revision
	routingKey routing.Key
}

// RecordMutation reports a request that is evaluated in the batch that creates revision.
func (c *BucketCache) RecordMutation(revision Revision, routingKey routing.Key, request *cellindexv1.Request) {
	if findMethod(request).bucketList != keepsBucketList {
		c.RecordChange(revision, routingKey)
	}
}

// RecordChange reports that the batch that creates revision may change a bucket.
func (c *BucketCache) RecordChange(revision Revision, routingKey routing.Key) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.changes = append(c.changes, bucketChange{revision, routingKey})
	if len(c.changes) == maxRecordedChangeCount {
		c.raiseMinRevisionLocked(c.changes[maxRecordedChangeCount/2].revision)
	}
}

// Invalidate reports that any bucket may differ at revision from earlier ones.
func (c *BucketCache) Invalidate(revision Revision) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.raiseMinRevisionLocked(revision)
}

func (c *BucketCache) raiseMinRevisionLocked(revision Revision) {
	c.minRevision = revision
	c.changes = slices.Delete(c.changes, 0, c.countChangesLocked(revision))
	c.deleteRunsLocked(func(run *bucketRun) bool { return run.revision < revision })
}

// countChangesLocked returns the number of listed changes up to and including revision.
func (c *BucketCache) countChangesLocked(revision Revision) int {
	return sort.Search(len(c.changes), func(i int) bool { return c.changes[i].revision > revision })
}

func (c *BucketCache) deleteRunsLocked(isDeleted func(*bucketRun) bool) {
	c.runs, c.bucketCount = slices.DeleteFunc(c.runs, isDeleted), 0
	for _, run := range c.runs {
		c.bucketCount += len(run.buckets)
	}
}

// runLookup says how to obtain the run at the start of a span.
type runLookup struct {
	// cached is nil on a miss. changedKeys is the argument for its reloadKeys.
	cached      *bucketRun
	changedKeys []routing.Key
	// span is that of cached, or else the part before the next cached run.
	span routing.Span
}

func (c *BucketCache) findRun(revision Revision, account string, span routing.Span) runLookup {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	position, startsSpan := c.searchRunsLocked(span.First)
	if revision < c.minRevision || position == len(c.runs) {
		return runLookup{span: span}
	}
	switch run := c.runs[position]; {
	case run.account != account || !span.Covers(run.span):
		return runLookup{span: span}
	case !startsSpan:
		return runLookup{span: routing.Span{First: span.First, Last: run.span.First.Previous()}}
	default:
		return runLookup{run, c.listChangedKeysLocked(run, revision), run.span}
	}
}

func (c *BucketCache) searchRunsLocked(first routing.Key) (position int, found bool) {
	return slices.BinarySearchFunc(c.runs, first, func(run *bucketRun, first routing.Key) int {
		return run.span.First.Compare(first)
	})
}

// listChangedKeysLocked also accepts a revision before that of run, because a
// concurrent listing with a newer view may have stored run.
func (c *BucketCache) listChangedKeysLocked(run *bucketRun, revision Revision) (changedKeys []routing.Key) {
	start, end := c.countChangesLocked(min(run.revision, revision)), c.countChangesLocked(max(run.revision, revision))
	for _, change := range c.changes[start:end] {
		if run.span.TouchesBucket(change.routingKey) {
			changedKeys = append(changedKeys, change.routingKey)
		}
	}
	slices.SortFunc(changedKeys, routing.Key.Compare)
	return slices.Compact(changedKeys)
}

func (c *BucketCache) storeRun(stored *bucketRun) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if stored.revision < c.minRevision {
		return
	}
	if position, found := c.searchRunsLocked(stored.span.First); found && c.runs[position].span == stored.span {
		c.bucketCount -= len(c.runs[position].buckets)
		c.runs[position] = stored
	} else {
		c.deleteRunsLocked(func(run *bucketRun) bool { return run.span.Overlaps(stored.span) })
		position, _ = c.searchRunsLocked(stored.span.First)
		c.runs = slices.Insert(c.runs, position, stored)
	}
	c.bucketCount += len(stored.buckets)
	c.evictRunsLocked(stored)
}

// evictRunsLocked chooses at random, except that stored displaces no run of its own
// account. Each page visits all of those, so that would only add a miss.
func (c *BucketCache) evictRunsLocked(stored *bucketRun) {
	for c.bucketCount > maxCachedBucketCount || len(c.runs) > maxCachedRunCount {
		evicted := c.runs[rand.IntN(len(c.runs))]
		if evicted.account == stored.account {
			evicted = stored
		}
		c.deleteRunsLocked(func(run *bucketRun) bool { return run == evicted })
	}
}
