package index

import (
	"bytes"
	"cmp"
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// maxRewrittenChunkSize bounds the effects of one acknowledgement. Each of its IDs
// can leave a different chunk of 512 KiB to be written again.
const maxRewrittenChunkSize = 8 << 20

// acknowledgeGarbage processes the leading record IDs that lie in scope.Span.
func (e *Evaluator) acknowledgeGarbage(
	transaction kv.Transaction, scope Scope, request *cellindexv1.AcknowledgeGarbageRequest,
) (*cellindexv1.Response, error) {
	ids, err := parseRecordIDs(request.RecordIds)
	if err != nil {
		return nil, err
	}
	outside := slices.IndexFunc(ids, func(id acknowledgedID) bool { return !scope.Span.Contains(id.getPosition()) })
	if outside >= 0 {
		ids = ids[:outside]
	}
	processedCount, err := e.removeRecords(transaction, scope.Span, ids)
	if err != nil {
		return nil, err
	}
	return (&cellindexv1.AcknowledgeGarbageResponse{ProcessedCount: int32(processedCount)}).Envelope(), nil
}

// removeRecords returns the number of leading IDs that it has processed. It rewrites
// each chunk once, whatever the order of ids, which span must contain.
func (e *Evaluator) removeRecords(transaction kv.Transaction, span routing.Span, ids []acknowledgedID) (int, error) {
	processedCount, rewrittenSize := len(ids), 0
	buckets := map[*bucketWriter]bool{}
	for _, group := range groupByChunk(ids) {
		if rewrittenSize >= maxRewrittenChunkSize {
			// The caller may send some removed IDs again, which has no effect.
			processedCount = group.firstIndex
			break
		}
		bucket, err := e.loadPartition(transaction, span.ClipToBucket(group.ids[0].routingKey))
		if isRejection(err) && group.firstIndex > 0 {
			processedCount = group.firstIndex
			break
		}
		if err != nil {
			return 0, err
		}
		err = bucket.visitStreams(func(stream routing.Position) error {
			writtenSize, err := bucket.removeRecords(stream, group.ids, &e.deliveries)
			rewrittenSize += writtenSize
			return err
		})
		if err != nil {
			return 0, err
		}
		buckets[bucket] = true
	}
	for bucket := range buckets {
		if err := e.deliveries.clearAcknowledgedRange(bucket); err != nil {
			return 0, err
		}
	}
	return processedCount, nil
}

// prefetchChunks reads what acknowledgeGarbage rewrites.
func prefetchChunks(reader kv.Reader, span routing.Span, request *cellindexv1.AcknowledgeGarbageRequest) {
	ids, _ := parseRecordIDs(request.RecordIds)
	for _, group := range groupByChunk(ids) {
		start := span.ClipToBucket(group.ids[0].routingKey).Start()
		_, _, _ = reader.Get(encodeBucketKey(start))
		_, _, _ = reader.Get(encodeChunkKey(start, group.ids[0].chunk))
	}
}

// chunkGroup holds a request's IDs of one chunk, and the index of the first in the request.
type chunkGroup struct {
	firstIndex int
	ids        []acknowledgedID
}

// groupByChunk returns groups in ascending order of firstIndex.
func groupByChunk(ids []acknowledgedID) (groups []*chunkGroup) {
	groupsByChunk := map[recordID]*chunkGroup{}
	for i, id := range ids {
		chunk := recordID{routingKey: id.routingKey, chunk: id.chunk}
		group := groupsByChunk[chunk]
		if group == nil {
			group = &chunkGroup{firstIndex: i}
			groupsByChunk[chunk], groups = group, append(groups, group)
		}
		group.ids = append(group.ids, id)
	}
	return groups
}

func parseRecordIDs(encoded [][]byte) (ids []acknowledgedID, err error) {
	ids = make([]acknowledgedID, len(encoded))
	for i := range ids {
		if ids[i], err = parseAcknowledgedID(encoded[i]); err != nil {
			return nil, err
		}
	}
	return ids, nil
}

// removeRecords removes records of one chunk, and the chunk with its last record.
// It returns the size of the value that it wrote, if any.
func (b *bucketWriter) removeRecords(
	stream routing.Position, ids []acknowledgedID, deliveries *deliveryCache,
) (writtenSize int, _ error) {
	storageKey := encodeChunkKey(stream, ids[0].chunk)
	chunk, err := readChunk(b.reader, storageKey)
	previousCount := b.usage.garbage.count
	for i := 0; err == nil && i < len(ids); i++ {
		if item := chunk.findItem(ids[i]); item != nil && b.ownsItem(item) {
			err = b.removeRecord(stream, item, ids[i].recordID, deliveries)
		}
	}
	if err != nil || b.usage.garbage.count == previousCount {
		return 0, err
	}
	chunk.items = slices.DeleteFunc(chunk.items, func(item garbageItem) bool { return item.records.count == 0 })
	return b.writeChunk(storageKey, &chunk), nil
}

// findItem returns nil if c has no item with the ordinal and the key of id.
func (c *garbageChunk) findItem(id acknowledgedID) *garbageItem {
	itemIndex, found := slices.BinarySearchFunc(c.items, id, func(item garbageItem, id acknowledgedID) int {
		if item.ordinal != id.ordinal || len(id.key) == 0 {
			return cmp.Compare(item.ordinal, id.ordinal)
		}
		return bytes.Compare(item.key, id.key)
	})
	if !found {
		return nil
	}
	return &c.items[itemIndex]
}

func (b *bucketWriter) removeRecord(
	stream routing.Position, item *garbageItem, id recordID, deliveries *deliveryCache,
) error {
	if (item.upload == 0) != (id.partNumber == 0) || item.records.count == 0 {
		return nil // No record has this ID.
	}
	removed, location := item.records, item.location
	if item.upload != 0 {
		parts := b.openParts(string(item.key), item.upload)
		part, found, err := parts.findPart(id.partNumber)
		if err != nil || !found {
			return err
		}
		parts.encodeKeys(id.partNumber).deleteRow(b.writer)
		removed, location = totals{1, part.size}, part.location
	}
	item.records.subtract(removed)
	if item.records.count == 0 && item.hasKey() {
		b.encodeReleaseKeys(newRelease(string(item.key), id.chunk, item)).deleteRow(b.writer)
	}
	if !id.position().isAfter(b.delivered.last) {
		b.writer.Delete(encodeDeliveryKey(stream, id.position(), location))
	}
	deliveries.removeRecord(b.getStart(), id, item.key, location)
	b.addUsage(string(item.key), &usage{garbage: removed.multiply(-1)})
	return nil
}
