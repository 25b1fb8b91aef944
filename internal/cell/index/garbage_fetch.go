package index

import (
	"bytes"
	"cmp"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// maxSkippedBucketCount bounds the work of a page that finds only garbage
// within its grace period.
const maxSkippedBucketCount = 4096

// GarbagePage is the result of FetchGarbage. Evaluator.DeliverGarbage turns it into a response.
type GarbagePage struct {
	NextCursor []byte
	// records is sorted by ID, and was read at revision.
	records  []*dueRecord
	revision Revision
	// owned is the Scope.Span of the read.
	owned routing.Span
	// watch may be nil.
	watch *offerWatch
}

// HasRecords is false for a page that needs no delivery.
func (p *GarbagePage) HasRecords() bool { return len(p.records) > 0 }

// GetSpan returns the partitions to which the delivery of a page with records can write.
func (p *GarbagePage) GetSpan() routing.Span {
	buckets := routing.Span{First: p.records[0].id.routingKey, Last: p.records[len(p.records)-1].id.routingKey}
	span, _ := buckets.Intersect(p.owned)
	return span
}

// dueRecord is a record whose grace period has ended.
type dueRecord struct {
	id  recordID
	key string
	// cursorKey is key if the bucket has been split, and otherwise empty.
	cursorKey string
	message   *cellindexv1.GarbageRecord
	// isObsolete means that the location is referenced again, has a newer record, or has another owner. It
	// stays true, since the removal of that reference writes a new record.
	isObsolete bool
	// isOffered means that a write has offered the location since it was checked.
	isOffered bool
}

// garbageFetch collects one page of due records.
type garbageFetch struct {
	GarbagePage
	view  kv.Reader
	start garbageCursor
	// scanned is the part of owned that the page can cover.
	scanned routing.Span
	limit   int
	// Chunks up to dueTime have passed their grace period.
	dueTime time.Duration
	scope   *Scope
	// bucket and owner are those of the last record.
	bucket    bucketReader
	owner     bucketID
	ownerText string
	// lastReplicatedChunk is that of bucket.
	lastReplicatedChunk sequence
}

// FetchGarbage reads the page of a valid request from view, which must be a consistent
// snapshot. It searches for references to each record's location, so it ends the page
// early once isOverdue returns true.
func FetchGarbage(
	view kv.Reader, scope Scope, request *cellindexv1.FetchGarbageRequest, isOverdue func() bool,
) (*GarbagePage, error) {
	requested, start, err := parseGarbagePosition(request)
	if err != nil {
		return nil, err
	}
	fetch := garbageFetch{
		GarbagePage: GarbagePage{revision: scope.Revision, owned: scope.Span},
		view:        view,
		start:       start,
		limit:       min(cmp.Or(int(request.MaxRecords), maxPageSize), maxPageSize),
		dueTime:     scope.Time - scope.SkippedTime - scope.GarbageGracePeriod,
		scope:       &scope,
	}
	fetch.scanned, _ = start.limitSpan(requested).Intersect(scope.Span)
	bounds := encodeSpanRange(garbageKeyspace, routing.Span{First: fetch.scanned.First, Last: fetch.scanned.Last})
	if stream := fetch.getStream(start.routingKey); stream.IsInsideBucket() {
		fetch.scanned, bounds = fetch.scanned.ClipToBucket(stream.Key), encodeChunkRange(stream, 0, endOfChunks)
	}
	chunks, err := view.NewIterator(bounds)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(fetch.scanChunks(chunks), chunks.Close()); err != nil {
		return nil, err
	}
	if end := fetch.scanned.End(); !fetch.hasEnded() && end != requested.End() {
		fetch.NextCursor = garbageCursor{recordID: recordID{routingKey: end.Key}, startKey: end.ObjectKey}.encode()
	}
	scope.Offers.watchPage(&fetch.GarbagePage)
	return &fetch.GarbagePage, fetch.markObsoleteRecords(scope, isOverdue)
}

// markObsoleteRecords reads each key once, however many records it has in the page.
func (f *garbageFetch) markObsoleteRecords(scope Scope, isOverdue func() bool) error {
	var check garbageCheck
	for i, record := range f.records {
		beginsBucket := i == 0 || record.id.routingKey != check.bucket.routingKey
		if !beginsBucket && !check.isUnchecked(record) {
			continue
		}
		if i > 0 && isOverdue() {
			f.truncateRecords(i)
			return nil
		}
		if beginsBucket {
			if err := check.beginBucket(f.view, f.owned, f.records[i:]); err != nil {
				return err
			}
		}
		if isComplete, err := check.markKey(record.key, scope, isOverdue); err != nil || !isComplete {
			f.truncateRecords(i)
			return err
		}
	}
	return nil
}

func (f *garbageFetch) getStream(routingKey routing.Key) routing.Position {
	return f.owned.ClipToBucket(routingKey).Start()
}

// endBefore takes the object key of next only if its chunk can have two items with its ordinal.
func (f *garbageFetch) endBefore(next recordID, itemKey string) {
	keys := f.scanned.ClipToBucket(next.routingKey)
	f.NextCursor = garbageCursor{next, keys.StartKey, keys.EndKey, itemKey}.encode()
}

func (f *garbageFetch) truncateRecords(count int) {
	f.endBefore(f.records[count].id, f.records[count].cursorKey)
	f.records = f.records[:count]
}

func (f *garbageFetch) hasEnded() bool { return f.NextCursor != nil }

func (f *garbageFetch) scanChunks(chunks kv.Iterator) error {
	var chunk garbageChunk
	skippedBucketCount := 0
	startKey := encodeChunkKey(f.getStream(f.start.routingKey), f.start.chunk)
	for valid := chunks.SeekGE(startKey); valid && !f.hasEnded(); {
		routingKey, number, err := decodeChunkKey(chunks.Key())
		if err != nil {
			return err
		}
		first := garbageCursor{recordID: recordID{routingKey: routingKey, chunk: number}}
		if routingKey == f.start.routingKey && number == f.start.chunk {
			first = f.start
		}
		switch isDue, err := f.isChunkDue(routingKey, number, chunks.Value()); {
		case err != nil:
			return err
		case isDue:
			if err := cmp.Or(chunk.decode(chunks.Value()), f.addChunk(first, &chunk)); err != nil {
				return err
			}
			valid = chunks.Next()
		case skippedBucketCount == maxSkippedBucketCount:
			f.endBefore(first.recordID, first.itemKey)
		default:
			skippedBucketCount++
			valid = chunks.SeekGE(encodeChunkKey(f.getStream(routingKey), endOfChunks))
		}
	}
	return nil
}

// isChunkDue decodes only the header. It loads bucket, and reads the import and restore records, once per bucket.
func (f *garbageFetch) isChunkDue(routingKey routing.Key, number sequence, encoded []byte) (bool, error) {
	var chunk garbageChunk
	chunk.readHeader(&decoder{remaining: encoded})
	isFromFuture := chunk.spanTime > f.dueTime+f.scope.GarbageGracePeriod // Only a merge causes that.
	if chunk.spanTime > f.dueTime && !isFromFuture {
		return false, nil
	}
	if f.bucket.reader != nil && f.bucket.routingKey == routingKey {
		// If the bucket withheld its garbage, the scan would have left it.
		return f.bucket.getChunkTime(number, chunk.spanTime) <= f.dueTime && number <= f.lastReplicatedChunk, nil
	}
	partition := f.owned.ClipToBucket(routingKey)
	err := f.bucket.loadRecord(f.view, partition.Start())
	if err != nil || f.bucket.checkBounds(partition) != nil || f.bucket.transfer != nil || f.bucket.withholdsGarbage {
		return false, err
	}
	f.lastReplicatedChunk = f.bucket.findLastReplicatedChunk()
	if f.bucket.getChunkTime(number, chunk.spanTime) > f.dueTime || number > f.lastReplicatedChunk {
		return false, nil
	}
	if f.bucket.hasLostDemotion(f.scope.findDemotionCheck(&f.bucket)) {
		return false, nil
	}
	if isHeld, err := f.bucket.isHeldForRestore(f.scope); isHeld || err != nil {
		return false, err
	}
	isWithheld, err := hasIncompleteImport(f.view, partition.Start())
	return !isWithheld, err
}

// addChunk adds the records of chunk from first until the page ends.
func (f *garbageFetch) addChunk(first garbageCursor, chunk *garbageChunk) error {
	keys := f.scanned.ClipToBucket(first.routingKey)
	hasKeyedIDs := f.bucket.firstKeyedIDChunk != 0 && first.chunk >= f.bucket.firstKeyedIDChunk
	for _, item := range chunk.items {
		order := first.compareItem(&item)
		if order > 0 || f.hasEnded() || !isInKeyRange(string(item.key), keys.StartKey, keys.EndKey) {
			continue
		}
		if owner := (bucketID{first.routingKey, item.generation}); owner != f.owner || f.ownerText == "" {
			f.owner, f.ownerText = owner, owner.String()
		}
		key, keyInID, cursorKey := string(item.key), "", ""
		if hasKeyedIDs {
			keyInID = key
		}
		if f.bucket.hasBeenSplit {
			cursorKey = key
		}
		isDisowned, err := f.bucket.isDisowned(first.chunk, &item)
		if err != nil {
			return err
		}
		addRecord := func(partNumber int32, location []byte, size int64) {
			id := recordID{first.routingKey, first.chunk, item.ordinal, partNumber}
			if len(f.records) == f.limit {
				f.endBefore(id, cursorKey)
				return
			}
			message := &cellindexv1.GarbageRecord{
				RecordId:       id.encodeWithKey(keyInID),
				BucketId:       f.ownerText,
				Key:            key,
				Location:       bytes.Clone(location),
				Size:           size,
				CreationTimeMs: chunk.wallTimeMs,
			}
			f.records = append(f.records, &dueRecord{
				id:         id,
				key:        key,
				cursorKey:  cursorKey,
				message:    message,
				isObsolete: isDisowned,
			})
		}
		if item.upload == 0 {
			addRecord(0, item.location, item.records.bytes)
			continue
		}
		firstPart := int32(1)
		if order == 0 {
			firstPart = max(firstPart, first.partNumber)
		}
		err = f.bucket.openParts(key, item.upload).scanParts(firstPart, func(part *partRecord) error {
			addRecord(part.number, part.location, part.size)
			if f.hasEnded() {
				return kv.ErrStopScan
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
