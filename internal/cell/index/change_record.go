package index

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/changecursor"
	"github.com/vokara/cellindex/internal/base/routing"
)

// The change feed of a partition is a stream of chunks, ordered by the span time of their log entries.
//
// Invariant: span time ascends strictly from entry to entry, also across a failover, move or merge. A view whose
// last entry has time T therefore has every change up to T, and each later change has a higher position.

type changePosition = changecursor.Position

const (
	// changeOrdinalBits is the part of a position's ordinal that numbers the items of one chunk.
	changeOrdinalBits   = 8
	maxChangeChunkCount = 1 << changeOrdinalBits
	maxChangeChunkSize  = 32 << 10
)

// changeChunk holds consecutive changes of one partition and log entry. Its items sort by ordinal and then by key.
type changeChunk struct {
	// elapsedTime is the span time without its jumps.
	elapsedTime time.Duration
	wallTimeMs  int64
	generation  uint64
	items       []changeItem
}

// changeItem keeps its chunk's position and its ordinal through splits and merges.
type changeItem struct {
	ordinal byte
	kind    cellindexv1.Change_Kind
	cause   cellindexv1.Change_Cause
	// key is empty for a change of the whole bucket, which therefore belongs to the first partition.
	key []byte
	// content is an encoded version, or with BUCKET_CONFIGURED the configuration.
	content []byte
	// size is the length of the encoded item, which reading sets.
	size int
}

func (c *changeChunk) encode(buffer []byte) []byte {
	buffer = appendInteger(appendInteger(appendInteger(buffer, c.elapsedTime), c.wallTimeMs), c.generation)
	for i := range c.items {
		item := &c.items[i]
		buffer = appendChangeItem(buffer, item.ordinal, item.kind, item.cause, item.key, item.content)
	}
	return buffer
}

func appendChangeItem[T text](
	buffer []byte, ordinal byte, kind cellindexv1.Change_Kind, cause cellindexv1.Change_Cause, key T, content []byte,
) []byte {
	return appendField(appendField(append(buffer, ordinal, byte(kind), byte(cause)), key), content)
}

// readChangeItem does not set the size.
func (d *decoder) readChangeItem() changeItem {
	return changeItem{
		ordinal: d.readByte(), kind: cellindexv1.Change_Kind(d.readByte()),
		cause: cellindexv1.Change_Cause(d.readByte()), key: d.readField(), content: d.readField(),
	}
}

// addEncoded merges a chunk with the same position into c, unless encoded is nil. The items alias encoded.
// Only the two streams of a transfer can have such chunks.
func (c *changeChunk) addEncoded(encoded []byte) error {
	if encoded == nil {
		return nil
	}
	d, needsSorting := decoder{remaining: encoded}, len(c.items) > 0
	c.elapsedTime, c.wallTimeMs, c.generation = time.Duration(d.readInteger()), d.readInteger(), d.readUnsigned()
	for d.hasMore() {
		remainingSize := len(d.remaining)
		item := d.readChangeItem()
		item.size = remainingSize - len(d.remaining)
		c.items = append(c.items, item)
	}
	if len(c.items) == 0 {
		d.fail()
	}
	if needsSorting {
		slices.SortFunc(c.items, func(x, y changeItem) int {
			return cmp.Or(cmp.Compare(x.ordinal, y.ordinal), bytes.Compare(x.key, y.key))
		})
	}
	return d.finish("change chunk", encoded)
}

// sumItemSizes omits the header, so that a transfer leaves the total of two streams unchanged.
func (c *changeChunk) sumItemSizes() (size int64) {
	for i := range c.items {
		size += int64(c.items[i].size)
	}
	return size
}

func (i *changeItem) getPosition(chunkStart changePosition) changePosition {
	chunkStart.Ordinal |= uint32(i.ordinal)
	return chunkStart
}

func getChunkStart(position changePosition) changePosition {
	position.Ordinal &^= maxChangeChunkCount - 1
	return position
}

func getChunkEnd(position changePosition) changePosition {
	position.Ordinal |= maxChangeChunkCount - 1
	return position
}

// changeBatch is what the partitions of one batch share.
type changeBatch struct {
	// chunkCount numbers the chunks, so that a key's changes stay in order across a merge within the batch.
	chunkCount uint32
	// addedSize is the total size of the batch's items.
	addedSize int
	// changedBuckets can repeat a key.
	changedBuckets []routing.Key
}

// pendingChanges is the chunk that a bucketWriter has not written yet.
type pendingChanges struct {
	position   changePosition
	generation uint64
	count      int
	// encoded has a header of headerSize, and the items.
	encoded    []byte
	headerSize int
}

// GetChangedBuckets returns the buckets whose feeds the current batch has changed, and the size of its changes.
// The result is valid until Flush.
func (e *Evaluator) GetChangedBuckets() (keys []routing.Key, addedSize int) {
	return e.changes.changedBuckets, e.changes.addedSize
}

// allocateChunkPosition returns a position above that of every change so far.
func (b *bucketWriter) allocateChunkPosition() changePosition {
	batch := b.changeBatch
	batch.chunkCount++
	batch.changedBuckets, b.modified = append(batch.changedBuckets, b.routingKey), true
	afterLast := changePosition{Time: b.feed.last.Time, Ordinal: b.feed.last.Ordinal + 1}
	return afterLast.SelectLater(changePosition{Time: b.changeTime, Ordinal: batch.chunkCount << changeOrdinalBits})
}

var publishedCauses = [...]cellindexv1.Change_Cause{
	causePut:        cellindexv1.Change_PUT_OBJECT,
	causeDelete:     cellindexv1.Change_DELETE_OBJECT,
	causeCompletion: cellindexv1.Change_COMPLETE_MULTIPART_UPLOAD,
	causeTagging:    cellindexv1.Change_PUT_ATTRIBUTES,
	causeRelocation: cellindexv1.Change_UPDATE_OBJECT_LOCATION,
	causeLockChange: cellindexv1.Change_PUT_OBJECT_LOCK,
	causeRestore:    cellindexv1.Change_BUCKET_RESTORE,
	causeVersionPut: cellindexv1.Change_PUT_VERSION,
}

// recordVersionChanges adds the result of applyVersionChanges to an enabled feed.
func (b *bucketWriter) recordVersionChanges(key string, changes []versionChange) {
	for i := range changes {
		switch change := &changes[i]; change.cause {
		case causeSupersession, causePromotion: // A reader derives the latest entry from the write IDs.
		case causeImport:
			b.discardChanges()
		default:
			b.recordVersionChange(key, change)
		}
	}
}

func (b *bucketWriter) recordVersionChange(key string, change *versionChange) {
	// A restore can lower the write ID, and a PutVersion of the result would then be superseded.
	if change.before != nil && change.after != nil && change.after.writeID() < change.before.writeID() {
		b.recordVersionChange(key, &versionChange{cause: change.cause, before: change.before})
	}
	kind, described := cellindexv1.Change_PUT, change.after
	switch before := change.before; {
	case described == nil:
		// The form of a delete marker has both IDs and no content.
		kind, described = cellindexv1.Change_DELETE, &entry{version: version{
			sequence: before.sequence, isNull: before.isNull, isDeleteMarker: true,
			lastModifiedMs: before.lastModifiedMs, importedID: before.importedID,
		}}
	case change.isInPlace():
		kind = cellindexv1.Change_UPDATE
	case described.isDeleteMarker:
		kind = cellindexv1.Change_DELETE_MARKER
	}
	content := described.encode(b.valueBuffer)
	b.valueBuffer = content[:0]
	b.addChange(kind, publishedCauses[change.cause], key, content)
}

// recordBucketChange does nothing without a feed, or in a partition other than the first.
func (b *bucketWriter) recordBucketChange(kind cellindexv1.Change_Kind, content []byte) {
	if b.feed.isEnabled && b.start == "" {
		b.addChange(kind, cellindexv1.Change_CAUSE_UNSPECIFIED, "", content)
	}
}

func (b *bucketWriter) addChange(
	kind cellindexv1.Change_Kind, cause cellindexv1.Change_Cause, key string, content []byte,
) {
	pending := &b.pendingChanges
	if pending.count == maxChangeChunkCount || len(pending.encoded) >= maxChangeChunkSize ||
		pending.generation != b.generation {
		b.flushChanges()
	}
	if pending.count == 0 {
		pending.position, pending.generation = b.allocateChunkPosition(), b.generation
		header := changeChunk{elapsedTime: b.spanTime, wallTimeMs: b.wallTimeMs, generation: b.generation}
		pending.encoded, b.feed.last = header.encode(pending.encoded), getChunkEnd(pending.position)
		pending.headerSize = len(pending.encoded)
	}
	previousSize := len(pending.encoded)
	pending.encoded = appendChangeItem(pending.encoded, byte(pending.count), kind, cause, key, content)
	pending.count++
	b.feed.size += int64(len(pending.encoded) - previousSize)
	b.changeBatch.addedSize += len(pending.encoded) - previousSize
}

func (b *bucketWriter) flushChanges() {
	pending := &b.pendingChanges
	switch {
	case pending.count == 0:
		return
	case b.isDividing():
		b.writeDividedChanges()
	default:
		storageKey := appendChangeKey(b.keyBuffer, b.getStart(), pending.position)
		b.writer.Set(storageKey, pending.encoded)
		b.keyBuffer = storageKey[:0]
	}
	pending.encoded, pending.count = pending.encoded[:0], 0
}

func appendChangeKey(buffer []byte, stream routing.Position, position changePosition) []byte {
	if stream.ObjectKey == "" {
		return position.Append(appendKeyPrefix(buffer, changeKeyspace, stream.Key))
	}
	return position.Append(append(buffer, encodePartitionPrefix(changeKeyspace, stream, 0)...))
}
