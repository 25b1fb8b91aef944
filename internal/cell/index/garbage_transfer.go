package index

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// A stream is the garbage chunks and the deliveries that are stored under one position. They are ordered by time and
// by location, so a partition needs its own stream to be one range of each keyspace. A transfer moves items between
// that stream and a second one, in bounded steps. An item keeps its chunk sequence and ordinal, and so its record ID.
//
// Invariant: during a transfer, each item of the partition is in exactly one of the two streams, and FetchGarbage
// delivers nothing. A new item enters the stream in which it stays, so no load adds to the work of a transfer.

// TransferLimits bound the log entry of one step.
var TransferLimits = MigrationLimits{WriteCount: 512, WriteSize: 1 << 20, ScanCount: 16 << 10}

// transferMode changes only to joiningStreams.
type transferMode uint8

const (
	// dividingStream precedes a split. It moves the items of the upper keys to the second stream.
	dividingStream transferMode = iota + 1
	// pruningStream follows a repair. It deletes the items of keys that another partition owns.
	pruningStream
	// joiningStreams follows a merge or an abandoned split. It empties the second stream.
	joiningStreams
)

type garbageTransfer struct {
	transferProgress
	// upperChange is what writes have added to the usage of the keys from boundary on, since dividingStream began.
	upperChange usage
}

type transferProgress struct {
	// id distinguishes the transfers of a partition.
	id   sequence
	mode transferMode
	// boundary is the object key of the second stream. It can be empty with pruningStream.
	boundary string
	// nextChunk is where the scan of the source stream continues.
	nextChunk sequence
	// nextChange is the same for the changes.
	nextChange changePosition
}

func (t *garbageTransfer) encode(buffer []byte) []byte {
	buffer = appendField(append(appendInteger(buffer, t.id), byte(t.mode)), t.boundary)
	buffer = t.nextChange.Append(buffer)
	return t.upperChange.classes.encodeSuffix(t.upperChange.encode(appendInteger(buffer, t.nextChunk)))
}

func (d *decoder) readGarbageTransfer() *garbageTransfer {
	progress := transferProgress{
		id: d.readSequence(), mode: transferMode(d.readByte()), boundary: d.readString(),
		nextChange: d.readChangePosition(), nextChunk: d.readSequence(),
	}
	if progress.mode < dividingStream || progress.mode > joiningStreams {
		d.fail()
	}
	transfer := &garbageTransfer{progress, d.readUsage()}
	transfer.upperChange.classes = d.readClassBreakdown()
	return transfer
}

// visitStreams calls visit for each stream that can hold garbage of the partition.
func (b *bucketReader) visitStreams(visit func(stream routing.Position) error) error {
	if err := visit(b.getStart()); err != nil || b.transfer == nil || b.transfer.boundary == "" {
		return err
	}
	return visit(b.getPosition(b.transfer.boundary))
}

func (b *bucketReader) getSourceStream() routing.Position {
	if b.transfer.mode == joiningStreams {
		return b.getPosition(b.transfer.boundary)
	}
	return b.getStart()
}

func (b *bucketReader) isDividing() bool {
	return b.transfer != nil && b.transfer.mode == dividingStream
}

// writeDividedGarbage writes the pending items, with the header of chunk, to the streams of their keys.
func (b *bucketWriter) writeDividedGarbage(header garbageChunk) {
	b.writeDividedChunk(header.encode(nil), b.pendingGarbage,
		func(d *decoder) []byte { return d.readGarbageItem().key },
		func(stream routing.Position) []byte { return encodeChunkKey(stream, b.pendingChunk) })
}

// writeDividedChunk writes header and its share of the encoded items to each stream that has any. readKey
// consumes one item, and returns its object key. The result is the size of the items in the second stream.
func (b *bucketWriter) writeDividedChunk(
	header, items []byte, readKey func(*decoder) []byte, encodeKey func(stream routing.Position) []byte,
) (secondSize int) {
	// valueBuffer holds the content of a change that has filled the previous chunk.
	buffer := make([]byte, 0, len(header)+len(items))
	for index, stream := range [...]routing.Position{b.getStart(), b.getPosition(b.transfer.boundary)} {
		encoded := append(buffer, header...)
		for d := (decoder{remaining: items}); d.hasMore(); {
			item := d.remaining
			if isUpper := string(readKey(&d)) >= b.transfer.boundary; isUpper == (index == 1) {
				encoded = append(encoded, item[:len(item)-len(d.remaining)]...)
			}
		}
		if secondSize = len(encoded) - len(header); secondSize > 0 {
			b.writer.Set(encodeKey(stream), encoded)
		}
	}
	return secondSize
}

// ownsItem is false for an item that awaits pruningStream. One without a key may belong to any partition.
func (b *bucketReader) ownsItem(item *garbageItem) bool {
	return !b.hasBeenSplit || (item.hasKey() && isInKeyRange(item.key, b.start, b.end))
}

// leavesSourceStream reports whether the transfer moves or deletes item.
func (b *bucketReader) leavesSourceStream(item *garbageItem) bool {
	return !b.ownsItem(item) || b.transfer.mode == joiningStreams ||
		(b.transfer.mode == dividingStream && string(item.key) >= b.transfer.boundary)
}

// addUsage is the only function that changes the counters for one object key.
func (b *bucketWriter) addUsage(key string, change *usage) {
	b.usage.add(change)
	if b.usage.classes.isOverflowed && b.usage.current.count+b.usage.noncurrent.count == 0 {
		b.usage.classes = classBreakdown{}
		b.discardClassRows()
	}
	b.modified = true
	if t := b.transfer; b.isDividing() && key >= t.boundary {
		t.upperChange.add(change)
	}
}

// abandonSplit precedes a change of the counters that addUsage does not attribute to a key.
func (b *bucketWriter) abandonSplit() {
	if b.isDividing() {
		b.beginJoin()
	}
}

func (b *bucketWriter) beginJoin() {
	b.modified = true
	b.transfer = &garbageTransfer{
		transferProgress: transferProgress{id: b.transfer.id, mode: joiningStreams, boundary: b.transfer.boundary},
	}
}

// TransferStep is a bounded part of a partition's transfer of garbage.
type TransferStep struct {
	start routing.Position
	// The step applies only to a transfer that is still at planned.
	planned transferProgress
	// abandonsSplit excludes the remaining fields.
	abandonsSplit bool
	chunks        []sequence
	nextChunk     sequence
	changeChunks  []changePosition
	nextChange    changePosition
	// IsLast means that the scan has reached the end of the source stream.
	IsLast bool
	// WriteSize is the size of the chunks that the step rewrites.
	WriteSize int
}

// PlanGarbageTransfer returns the next step for the partition at start, or nil if it has no transfer.
// The step abandons the preparation of any split but prepared, which may be nil.
func PlanGarbageTransfer(
	view kv.Reader, start routing.Position, prepared *Split, limits MigrationLimits,
) (*TransferStep, error) {
	var bucket bucketReader
	if err := bucket.loadRecord(view, start); err != nil || bucket.transfer == nil {
		return nil, err
	}
	if bucket.transfer.mode == dividingStream && (prepared == nil || prepared.id != bucket.transfer.id) {
		return &TransferStep{start: start, planned: bucket.transfer.transferProgress, abandonsSplit: true}, nil
	}
	if bucket.isDividing() {
		return bucket.planTransferStepUntil(prepared.lastChange, limits)
	}
	return bucket.planTransferStep(limits)
}

func (b *bucketReader) planTransferStep(limits MigrationLimits) (*TransferStep, error) {
	return b.planTransferStepUntil(b.feed.last, limits)
}

// planTransferStepUntil requires that no change after lastChange leaves the source stream.
func (b *bucketReader) planTransferStepUntil(
	lastChange changePosition, remaining MigrationLimits,
) (*TransferStep, error) {
	step := &TransferStep{
		start: b.getStart(), planned: b.transfer.transferProgress, nextChunk: b.lastSequence + 1, IsLast: true,
	}
	bounds := encodeChunkRange(b.getSourceStream(), b.transfer.nextChunk, endOfChunks)
	err := scanChunks(b.reader, bounds, func(number sequence, chunk *garbageChunk, size int) error {
		if remaining.isExhausted() {
			step.nextChunk, step.IsLast = number, false
			return kv.ErrStopScan
		}
		remaining.ScanCount--
		writeCount := 0
		for i := range chunk.items {
			if item := &chunk.items[i]; b.leavesSourceStream(item) {
				writeCount = max(writeCount, 1)
				if b.delivered.mayContainItem(number, item) {
					writeCount += int(item.records.count)
				}
			}
		}
		if writeCount > 0 {
			step.chunks = append(step.chunks, number)
			step.WriteSize += size
			remaining.WriteCount, remaining.WriteSize = remaining.WriteCount-writeCount, remaining.WriteSize-size
		}
		return nil
	})
	return step, cmp.Or(err, b.planChangeTransfer(step, lastChange, remaining))
}

// ApplyGarbageTransfer performs a step that was planned from an earlier state of the same history, unless
// it is outdated. Like those of Evaluate, its effects are complete only after Flush.
func (e *Evaluator) ApplyGarbageTransfer(transaction kv.Transaction, step *TransferStep) error {
	bucket, err := e.loadRecord(transaction, step.start)
	if err != nil || bucket.transfer == nil || bucket.transfer.transferProgress != step.planned {
		return err
	}
	return bucket.applyTransferStep(step)
}

func (b *bucketWriter) applyTransferStep(step *TransferStep) error {
	var buffers transferBuffers
	for _, number := range step.chunks {
		if err := b.transferChunk(number, &buffers); err != nil {
			return err
		}
	}
	for _, start := range step.changeChunks {
		if err := b.transferChangeChunk(start); err != nil {
			return err
		}
	}
	switch t := b.transfer; {
	case step.abandonsSplit, step.IsLast && t.mode == pruningStream && t.boundary != "":
		b.beginJoin()
	case step.IsLast && t.mode != dividingStream:
		b.transfer = nil
	default:
		t.nextChunk, t.nextChange = step.nextChunk, step.nextChange
	}
	b.modified = true
	return nil
}

// transferBuffers lets the chunks of a step share the memory of their decoded items.
type transferBuffers struct {
	chunk garbageChunk
	moved []garbageItem
}

// transferChunk reads the chunk again, because an acknowledgement can have changed it since the plan.
func (b *bucketWriter) transferChunk(number sequence, buffers *transferBuffers) error {
	source, destination := b.getSourceStream(), b.getStart()
	if b.transfer.mode == dividingStream {
		destination = b.getPosition(b.transfer.boundary)
	}
	encoded, found, err := b.reader.Get(encodeChunkKey(source, number))
	if !found {
		return err
	}
	chunk := &buffers.chunk
	if err := chunk.decode(encoded); err != nil {
		return err
	}
	kept, moved := chunk.items[:0], buffers.moved[:0]
	for _, item := range chunk.items {
		if !b.leavesSourceStream(&item) {
			kept = append(kept, item)
			continue
		}
		if b.ownsItem(&item) {
			moved = append(moved, item)
		}
		if err := b.transferDeliveries(source, destination, number, &item); err != nil {
			return err
		}
	}
	chunk.items, buffers.moved = kept, moved
	b.writeChunk(encodeChunkKey(source, number), chunk)
	if len(moved) == 0 {
		return nil
	}
	// Two partitions can have allocated the same sequence. The later time shortens no grace period.
	joined, err := readChunk(b.reader, encodeChunkKey(destination, number))
	if len(joined.items) == 0 || chunk.spanTime > joined.spanTime {
		joined.spanTime = chunk.spanTime
	}
	joined.wallTimeMs, joined.items = max(joined.wallTimeMs, chunk.wallTimeMs), append(moved, joined.items...)
	slices.SortFunc(joined.items, func(x, y garbageItem) int {
		return cmp.Or(cmp.Compare(x.ordinal, y.ordinal), bytes.Compare(x.key, y.key))
	})
	b.writeChunk(encodeChunkKey(destination, number), &joined)
	return err
}

func (b *bucketWriter) transferDeliveries(
	source, destination routing.Position, number sequence, item *garbageItem,
) error {
	if !b.delivered.mayContainItem(number, item) {
		return nil
	}
	var keys [][2][]byte
	err := b.visitLocations(item.key, item.location, item.upload, func(location []byte, partNumber int32) {
		record := recordPosition{number, item.ordinal, partNumber}
		keys = append(keys, [2][]byte{
			encodeDeliveryKey(source, record, location), encodeDeliveryKey(destination, record, location),
		})
	})
	for i := 0; err == nil && i < len(keys); i++ {
		var isDelivered bool
		if _, isDelivered, err = b.reader.Get(keys[i][0]); isDelivered {
			b.writer.Delete(keys[i][0])
		}
		if isDelivered && b.ownsItem(item) {
			b.writer.Set(keys[i][1], nil)
		}
	}
	return err
}
