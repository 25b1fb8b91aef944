package index

import (
	"bytes"
	"time"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// maxTrimSize bounds the changes that one ChangeTrim reads.
const maxTrimSize = 16 << 20

// ChangeTrim deletes the oldest changes of one partition.
type ChangeTrim struct {
	// The trim applies only while the partition has these bounds and encodedFloors, and the first chunk exists.
	// raisedFloors then replaces encodedFloors.
	partition                   routing.Span
	encodedFloors, raisedFloors []byte
	raisedEntryCount            int
	// chunks ascend, and their items have size.
	chunks []trimmedChunk
	size   int64
	// transfer is that of the plan's view, or zero.
	transfer transferProgress
	// HasMore means that a further trim can be due.
	HasMore bool
	// RemainingSize is that of the partition's other changes.
	RemainingSize int64
}

type trimmedChunk struct {
	start changePosition
	// secondSize is that of its items in the second stream.
	secondSize int64
}

// PlanChangeTrim selects the changes that are older than retention, and further ones while the partition of scope has
// more than maxSize. It returns nil if there is none.
func PlanChangeTrim(view kv.Reader, scope Scope, retention time.Duration, maxSize int64) (*ChangeTrim, error) {
	var bucket bucketReader
	trim := &ChangeTrim{partition: scope.getPartition()}
	if err := bucket.loadRecord(view, trim.partition.Start()); err != nil || !bucket.canTrim(trim.partition) {
		return nil, err
	}
	encodedFloors, err := bucket.readEncodedFloors()
	if err != nil {
		return nil, err
	}
	trim.encodedFloors, trim.transfer = bytes.Clone(encodedFloors), bucket.getTransferProgress()
	floors, err := decodeFloors(encodedFloors)
	if err != nil {
		return nil, err
	}
	dueTime := scope.Time - scope.SkippedTime - retention
	visit := func(start changePosition, chunk *changeChunk) error {
		isDue := chunk.elapsedTime <= dueTime || bucket.feed.size-trim.size > maxSize
		if trim.HasMore = isDue && trim.size >= maxTrimSize; trim.HasMore || !isDue {
			return kv.ErrStopScan
		}
		trim.chunks = append(trim.chunks, trimmedChunk{start: start})
		trim.size += chunk.sumItemSizes()
		for i := range chunk.items {
			floors.recordDeletion(chunk.items[i].key, chunk.items[i].getPosition(start))
		}
		return nil
	}
	// A floor that limitRanges has raised is above stored changes, so the scan cannot start there.
	if err := scanChanges(view, changePosition{}, bucket.listChangeStreams(), visit); err != nil || trim.chunks == nil {
		return nil, err
	}
	trim.raisedFloors, trim.raisedEntryCount = floors.encode()
	trim.RemainingSize = bucket.feed.size - trim.size
	return trim, bucket.readSecondSizes(trim.chunks)
}

// readSecondSizes sets the secondSize of chunks, which are the oldest ones of the partition.
func (b *bucketReader) readSecondSizes(chunks []trimmedChunk) error {
	streams := b.listChangeStreams()
	if len(streams) == 1 {
		return nil
	}
	visit := func(start changePosition, chunk *changeChunk) error {
		for len(chunks) > 0 && chunks[0].start.IsBefore(start) {
			chunks = chunks[1:]
		}
		if len(chunks) == 0 {
			return kv.ErrStopScan
		}
		chunks[0].secondSize = chunk.sumItemSizes()
		return nil
	}
	return scanChanges(b.reader, chunks[0].start, streams[1:], visit)
}

func (b *bucketReader) canTrim(partition routing.Span) bool {
	return b.hasBounds(partition) && b.feed.size > 0
}

func (b *bucketReader) getTransferProgress() (progress transferProgress) {
	if b.transfer != nil {
		progress = b.transfer.transferProgress
	}
	return progress
}

// GetPartition returns the keys whose changes t deletes.
func (t *ChangeTrim) GetPartition() routing.Span { return t.partition }

// ApplyChangeTrim performs a trim that was planned from an earlier state of the same history, unless
// it is outdated. Like those of Evaluate, its effects are complete only after Flush.
func (e *Evaluator) ApplyChangeTrim(transaction kv.Transaction, trim *ChangeTrim) error {
	bucket, err := e.loadRecord(transaction, trim.partition.Start())
	if err != nil {
		return err
	}
	if isCurrent, err := bucket.isTrimCurrent(trim); !isCurrent {
		return err
	}
	secondSize, err := bucket.sumSecondSizes(trim)
	if err != nil {
		return err
	}
	bucket.storeOverflowField(changeFloorsRow, &bucket.feed.encodedFloors, trim.raisedFloors, trim.raisedEntryCount)
	for _, stream := range bucket.listChangeStreams() {
		trim.deleteChunks(transaction, stream)
	}
	bucket.feed.size, bucket.feed.secondSize = bucket.feed.size-trim.size, bucket.feed.secondSize-secondSize
	return nil
}

func (b *bucketReader) isTrimCurrent(trim *ChangeTrim) (bool, error) {
	transfer := b.getTransferProgress()
	encodedFloors, err := b.readEncodedFloors()
	if err != nil || !b.canTrim(trim.partition) || !bytes.Equal(encodedFloors, trim.encodedFloors) ||
		transfer.id != trim.transfer.id || transfer.mode != trim.transfer.mode {
		return false, err
	}
	for _, stream := range b.listChangeStreams() {
		if _, found, err := b.reader.Get(appendChangeKey(nil, stream, trim.chunks[0].start)); found || err != nil {
			return err == nil, err
		}
	}
	return false, nil
}

// sumSecondSizes reads again only the chunks that the transfer has passed since the plan of trim.
func (b *bucketReader) sumSecondSizes(trim *ChangeTrim) (size int64, _ error) {
	passedStart, passedEnd := trim.transfer.nextChange, b.getTransferProgress().nextChange
	for _, chunk := range trim.chunks {
		if chunk.start.IsBefore(passedStart) || !chunk.start.IsBefore(passedEnd) {
			size += chunk.secondSize
			continue
		}
		var stored changeChunk
		storageKey := appendChangeKey(nil, b.getPosition(b.transfer.boundary), chunk.start)
		if err := b.addStoredChunk(&stored, storageKey); err != nil {
			return 0, err
		}
		size += stored.sumItemSizes()
	}
	return size, nil
}

func (t *ChangeTrim) deleteChunks(writer kv.Writer, stream routing.Position) {
	if len(t.chunks) > maxPointDeletionCount {
		writer.DeleteRange(kv.Range{
			Start: appendChangeKey(nil, stream, t.chunks[0].start),
			End:   appendChangeKey(nil, stream, getChunkEnd(t.chunks[len(t.chunks)-1].start)),
		})
		return
	}
	for _, chunk := range t.chunks {
		writer.Delete(appendChangeKey(nil, stream, chunk.start))
	}
}
