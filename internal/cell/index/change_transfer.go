package index

import (
	"cmp"
	"slices"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// A garbageTransfer also moves the partition's changes between its two streams. Readers merge both meanwhile.

// writeDividedChanges writes the pending changes to the streams of their keys.
func (b *bucketWriter) writeDividedChanges() {
	pending := &b.pendingChanges
	b.feed.secondSize += int64(b.writeDividedChunk(
		pending.encoded[:pending.headerSize], pending.encoded[pending.headerSize:],
		func(d *decoder) []byte { return d.readChangeItem().key },
		func(stream routing.Position) []byte { return appendChangeKey(nil, stream, pending.position) }))
}

// planChangeTransfer adds the chunks of the source stream up to lastChange that fit into remaining to step.
func (b *bucketReader) planChangeTransfer(
	step *TransferStep, lastChange changePosition, remaining MigrationLimits,
) error {
	if step.nextChange = b.transfer.nextChange; b.feed.size == 0 || b.transfer.mode == pruningStream {
		return nil
	}
	visit := func(start changePosition, chunk *changeChunk) error {
		if lastChange.IsBefore(start) {
			return kv.ErrStopScan
		}
		if remaining.isExhausted() {
			step.IsLast = false
			return kv.ErrStopScan
		}
		remaining.ScanCount--
		if slices.ContainsFunc(chunk.items, b.leavesChangeSource) {
			step.changeChunks = append(step.changeChunks, start)
			size := int(chunk.sumItemSizes()) + changeChunkOverhead
			step.WriteSize, remaining.WriteSize = step.WriteSize+size, remaining.WriteSize-size
		}
		step.nextChange = changePosition{Time: start.Time, Ordinal: start.Ordinal + maxChangeChunkCount}
		return nil
	}
	return scanChanges(b.reader, step.nextChange, []routing.Position{b.getSourceStream()}, visit)
}

// changeChunkOverhead counts for the keys and lookups of one transferred chunk.
const changeChunkOverhead = 256

func (b *bucketReader) leavesChangeSource(item changeItem) bool {
	return b.transfer.mode == joiningStreams || string(item.key) >= b.transfer.boundary
}

// transferChangeChunk reads the chunk again, because discardChanges can have deleted it since the plan.
func (b *bucketWriter) transferChangeChunk(start changePosition) error {
	source, destination, sign := b.getStart(), b.getPosition(b.transfer.boundary), int64(+1)
	if b.transfer.mode == joiningStreams {
		source, destination, sign = destination, source, -1
	}
	sourceKey, destinationKey := appendChangeKey(nil, source, start), appendChangeKey(nil, destination, start)
	var kept changeChunk
	if err := b.addStoredChunk(&kept, sourceKey); err != nil {
		return err
	}
	moved := kept
	moved.items = slices.DeleteFunc(slices.Clone(kept.items), func(item changeItem) bool {
		return !b.leavesChangeSource(item)
	})
	if len(moved.items) == 0 {
		return nil
	}
	b.feed.secondSize += sign * moved.sumItemSizes()
	if kept.items = slices.DeleteFunc(kept.items, b.leavesChangeSource); len(kept.items) == 0 {
		b.writer.Delete(sourceKey)
	} else {
		b.set(sourceKey, kept.encode(b.valueBuffer))
	}
	err := b.addStoredChunk(&moved, destinationKey)
	b.set(destinationKey, moved.encode(b.valueBuffer))
	return err
}

func (b *bucketReader) addStoredChunk(chunk *changeChunk, storageKey []byte) error {
	encoded, found, err := b.reader.Get(storageKey)
	if !found {
		return err
	}
	return chunk.addEncoded(encoded)
}

// divideFeed leaves b the feed of the keys below upper, which has a copy of its record. The changes of upper are
// those of the second stream.
func (b *bucketWriter) divideFeed(upper *bucketWriter) error {
	floors, err := b.readFloors()
	f, boundary := &b.feed, upper.start
	upper.feed.size, upper.feed.secondSize = f.secondSize, 0
	f.size, f.secondSize = f.size-f.secondSize, 0
	index, upperFloors := floors.findRange([]byte(boundary)), floors
	upperFloors.ranges = slices.Clone(floors.ranges[index:])
	if floors.ranges[index].startKey != boundary {
		index++
	}
	floors.ranges = floors.ranges[:index]
	b.storeFloors(floors)
	upper.storeFloors(upperFloors)
	return err
}

// addUpperFeed extends the feed by that of the next partition, whose stream becomes the second one. The other
// parameters are those of MergePartitions.
func (b *bucketWriter) addUpperFeed(next *bucketReader, scope *Scope, sides [2]MergedSide) error {
	floors, err := b.readFloors()
	upperFloors, upperErr := next.readFloors()
	f, upper, boundary := &b.feed, &next.feed, next.start
	f.hasBeenEnabled = f.hasBeenEnabled || upper.hasBeenEnabled
	// The reader of a span also has a position for a bucket without a feed.
	if scope.SupportsProtocol(peerpb.ProtocolV6) && (f.hasBeenEnabled || sides[0].HistoryID != sides[1].HistoryID) {
		f.hasBeenEnabled = true
		floors.recordMerge(scope.Time, routing.Span{EndKey: boundary}, sides[0].HistoryID, scope.HistoryID)
		upperFloors.recordMerge(scope.Time, routing.Span{StartKey: boundary}, sides[1].HistoryID, scope.HistoryID)
	}
	upperFloors.ranges[0].startKey = boundary
	floors.ranges = append(floors.ranges, upperFloors.ranges...)
	floors.formerHistories = append(floors.formerHistories, upperFloors.formerHistories...)
	if scope.SupportsProtocol(mergeRecordProtocolVersion) {
		floors.limitRanges(maxMergedRangeCount)
	} else {
		floors.limitRanges(maxInlineEntryCount)
	}
	b.storeFloors(floors)
	f.last = f.last.SelectLater(upper.last)
	f.size, f.secondSize = f.size+upper.size, upper.size
	return cmp.Or(err, upperErr)
}
