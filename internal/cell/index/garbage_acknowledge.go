package index

import (
	"bytes"
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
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
	outside := slices.IndexFunc(ids, func(id acknowledgedID) bool { return !scope.Span.TouchesBucket(id.routingKey) })
	if outside >= 0 {
		ids = ids[:outside]
	}
	processedCount, err := e.removeRecords(transaction, ids)
	if err != nil {
		return nil, err
	}
	return (&cellindexv1.AcknowledgeGarbageResponse{ProcessedCount: int32(processedCount)}).Envelope(), nil
}

// removeRecords returns the number of leading IDs that it has processed. It rewrites
// each chunk once, whatever the order of ids.
func (e *Evaluator) removeRecords(transaction kv.Transaction, ids []acknowledgedID) (int, error) {
	processedCount, rewrittenSize := len(ids), 0
	buckets := map[*bucketWriter]bool{}
	for _, group := range groupByChunk(ids) {
		if rewrittenSize >= maxRewrittenChunkSize {
			// The caller may send some removed IDs again, which has no effect.
			processedCount = group.firstIndex
			break
		}
		bucket, err := e.loadBucket(transaction, group.ids[0].routingKey)
		if err != nil {
			return 0, err
		}
		writtenSize, err := bucket.removeRecords(group.ids, &e.deliveries)
		if err != nil {
			return 0, err
		}
		rewrittenSize += writtenSize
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
func prefetchChunks(reader kv.Reader, request *cellindexv1.AcknowledgeGarbageRequest) {
	ids, _ := parseRecordIDs(request.RecordIds)
	for _, group := range groupByChunk(ids) {
		first := group.ids[0]
		_, _, _ = reader.Get(encodeBucketKey(first.routingKey))
		_, _, _ = reader.Get(encodeSequenceKey(garbageKeyspace, first.routingKey, first.chunk))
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
func (b *bucketWriter) removeRecords(ids []acknowledgedID, deliveries *deliveryCache) (writtenSize int, _ error) {
	storageKey := encodeSequenceKey(garbageKeyspace, b.routingKey, ids[0].chunk)
	encoded, found, err := b.reader.Get(storageKey)
	if err != nil || !found {
		return 0, err
	}
	var chunk garbageChunk
	if err := chunk.decode(encoded); err != nil {
		return 0, err
	}
	for _, id := range ids {
		itemIndex, found := slices.BinarySearchFunc(chunk.items, id.ordinal, func(item garbageItem, ordinal byte) int {
			return int(item.ordinal) - int(ordinal)
		})
		if !found || (len(id.key) > 0 && !bytes.Equal(id.key, chunk.items[itemIndex].key)) {
			continue
		}
		if err := b.removeRecord(&chunk.items[itemIndex], id.recordID, deliveries); err != nil {
			return 0, err
		}
	}
	chunk.items = slices.DeleteFunc(chunk.items, func(item garbageItem) bool { return item.records.count == 0 })
	if len(chunk.items) == 0 {
		b.writer.Delete(storageKey)
		return 0, nil
	}
	remaining := chunk.encode(b.valueBuffer)
	if bytes.Equal(remaining, encoded) {
		return 0, nil
	}
	b.set(storageKey, remaining)
	return len(remaining), nil
}

func (b *bucketWriter) removeRecord(item *garbageItem, id recordID, deliveries *deliveryCache) error {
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
		b.writer.Delete(encodeDeliveryKey(id, location))
	}
	deliveries.removeRecord(id, item.key, location)
	b.usage.garbage.subtract(removed)
	b.modified = true
	return nil
}
