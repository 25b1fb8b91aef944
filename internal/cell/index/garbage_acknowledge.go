package index

import (
	"bytes"
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// maxRewrittenChunkSize bounds the effects of one acknowledgement. Each of its IDs
// can leave a different chunk of 256 KiB to be written again.
const maxRewrittenChunkSize = 8 << 20

// acknowledgeGarbage processes the leading record IDs that lie in span. It
// rewrites each chunk once, whatever the order of the IDs.
func (e *Evaluator) acknowledgeGarbage(transaction kv.Transaction, span routing.Span, request *cellindexv1.AcknowledgeGarbageRequest) (*cellindexv1.Response, error) {
	ids, err := parseRecordIDs(request.RecordIds)
	if err != nil {
		return nil, err
	}
	if outside := slices.IndexFunc(ids, func(id recordID) bool { return !span.Contains(id.routingKey) }); outside >= 0 {
		ids = ids[:outside]
	}
	processedCount, rewrittenSize := len(ids), 0
	for _, group := range groupByChunk(ids) {
		if rewrittenSize >= maxRewrittenChunkSize {
			// The caller may send some removed IDs again, which has no effect.
			processedCount = group.firstIndex
			break
		}
		bucket, err := e.loadBucket(transaction, group.ids[0].routingKey)
		if err != nil {
			return nil, err
		}
		writtenSize, err := bucket.removeRecords(group.ids)
		if err != nil {
			return nil, err
		}
		rewrittenSize += writtenSize
	}
	return (&cellindexv1.AcknowledgeGarbageResponse{ProcessedCount: int32(processedCount)}).Envelope(), nil
}

// chunkGroup holds a request's IDs of one chunk, and the index of the first in the request.
type chunkGroup struct {
	firstIndex int
	ids        []recordID
}

// groupByChunk returns groups in ascending order of firstIndex.
func groupByChunk(ids []recordID) (groups []*chunkGroup) {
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

func parseRecordIDs(encoded [][]byte) (ids []recordID, err error) {
	ids = make([]recordID, len(encoded))
	for i := range ids {
		if ids[i], err = parseRecordID("an entry of record_ids", encoded[i]); err != nil {
			return nil, err
		}
	}
	return ids, nil
}

// removeRecords removes records of one chunk, and the chunk with its last record.
// It returns the size of the value that it wrote, if any.
func (b *bucketWriter) removeRecords(ids []recordID) (writtenSize int, _ error) {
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
		if !found {
			continue
		}
		if err := b.removeRecord(&chunk.items[itemIndex], id.partNumber); err != nil {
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

func (b *bucketWriter) removeRecord(item *garbageItem, partNumber int32) error {
	if (item.upload == 0) != (partNumber == 0) {
		return nil // No record has this ID.
	}
	removed := item.records
	if item.upload != 0 {
		parts := b.openParts(item.upload)
		part, found, err := parts.find(partNumber)
		if err != nil || !found {
			return err
		}
		b.writer.Delete(parts.encodeKey(partNumber))
		removed = tally{1, part.size}
	}
	item.records.subtract(removed)
	b.usage.garbage.subtract(removed)
	b.modified = true
	return nil
}
