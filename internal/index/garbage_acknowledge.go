package index

import (
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/kv"
	"github.com/vokara/cellindex/internal/routing"
)

// acknowledgeGarbage processes the leading record IDs that lie in span.
func (e *Evaluator) acknowledgeGarbage(transaction kv.Transaction, span routing.Span, request *cellindexv1.AcknowledgeGarbageRequest) (*cellindexv1.Response, error) {
	ids, err := parseRecordIDs(request.RecordIds)
	if err != nil {
		return nil, err
	}
	processedCount := 0
	for len(ids) > 0 && span.Contains(ids[0].routingKey) {
		runLength := 1
		for runLength < len(ids) && ids[runLength].routingKey == ids[0].routingKey && ids[runLength].chunk == ids[0].chunk {
			runLength++
		}
		bucket, err := e.loadBucket(transaction, ids[0].routingKey)
		if err != nil {
			return nil, err
		}
		if err := bucket.removeRecords(ids[:runLength]); err != nil {
			return nil, err
		}
		ids = ids[runLength:]
		processedCount += runLength
	}
	return (&cellindexv1.AcknowledgeGarbageResponse{ProcessedCount: int32(processedCount)}).Envelope(), nil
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
func (b *bucketWriter) removeRecords(ids []recordID) error {
	storageKey := encodeSequenceKey(garbageKeyspace, b.routingKey, ids[0].chunk)
	encoded, found, err := b.reader.Get(storageKey)
	if err != nil || !found {
		return err
	}
	var chunk garbageChunk
	if err := chunk.decode(encoded); err != nil {
		return err
	}
	for _, id := range ids {
		itemIndex, found := slices.BinarySearchFunc(chunk.items, id.ordinal, func(item garbageItem, ordinal byte) int {
			return int(item.ordinal) - int(ordinal)
		})
		if !found {
			continue
		}
		if err := b.removeRecord(&chunk.items[itemIndex], id.partNumber); err != nil {
			return err
		}
	}
	chunk.items = slices.DeleteFunc(chunk.items, func(item garbageItem) bool { return item.records.count == 0 })
	if len(chunk.items) == 0 {
		b.writer.Delete(storageKey)
	} else {
		b.set(storageKey, chunk.encode(b.valueBuffer))
	}
	return nil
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
