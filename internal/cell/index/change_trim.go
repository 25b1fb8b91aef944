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
	// The trim applies only while the record has partition and encodedFloors, and the first chunk exists.
	// raisedFloors then replaces encodedFloors.
	partition                   routing.Span
	encodedFloors, raisedFloors []byte
	// chunks ascend, and their items have size.
	chunks []changePosition
	size   int64
	// HasMore means that a further trim can be due.
	HasMore bool
}

// PlanChangeTrim selects the changes that are older than retention, and further ones while the partition of scope has
// more than maxSize. It returns nil if there is none, or while a split or merge transfers them.
func PlanChangeTrim(view kv.Reader, scope Scope, retention time.Duration, maxSize int64) (*ChangeTrim, error) {
	var bucket bucketReader
	trim := &ChangeTrim{partition: scope.getPartition()}
	if err := bucket.loadRecord(view, trim.partition.Start()); err != nil || !bucket.canTrim(trim.partition) {
		return nil, err
	}
	trim.encodedFloors = bytes.Clone(bucket.feed.encodedFloors)
	floors, err := bucket.feed.decodeFloors()
	if err != nil {
		return nil, err
	}
	dueTime := scope.Time - scope.SkippedTime - retention
	visit := func(start changePosition, chunk *changeChunk) error {
		isDue := chunk.elapsedTime <= dueTime || bucket.feed.size-trim.size > maxSize
		if trim.HasMore = isDue && trim.size >= maxTrimSize; trim.HasMore || !isDue {
			return kv.ErrStopScan
		}
		trim.chunks, trim.size = append(trim.chunks, start), trim.size+chunk.sumItemSizes()
		for i := range chunk.items {
			floors.recordDeletion(chunk.items[i].key, chunk.items[i].getPosition(start))
		}
		return nil
	}
	// A floor that limitRanges has raised is above stored changes, so the scan cannot start there.
	if err := scanChanges(view, changePosition{}, bucket.listChangeStreams(), visit); err != nil || trim.chunks == nil {
		return nil, err
	}
	trim.raisedFloors = floors.encode()
	return trim, nil
}

func (b *bucketReader) canTrim(partition routing.Span) bool {
	return b.hasBounds(partition) && b.transfer == nil && b.feed.size > 0
}

// GetPartition returns the keys whose changes t deletes.
func (t *ChangeTrim) GetPartition() routing.Span { return t.partition }

// ApplyChangeTrim performs a trim that was planned from an earlier state of the same history, unless
// it is outdated. Like those of Evaluate, its effects are complete only after Flush.
func (e *Evaluator) ApplyChangeTrim(transaction kv.Transaction, trim *ChangeTrim) error {
	stream := trim.partition.Start()
	bucket, err := e.loadRecord(transaction, stream)
	if err != nil || !bucket.canTrim(trim.partition) || !bytes.Equal(bucket.feed.encodedFloors, trim.encodedFloors) {
		return err
	}
	if _, found, err := transaction.Get(appendChangeKey(nil, stream, trim.chunks[0])); !found {
		return err
	}
	bucket.feed.encodedFloors, bucket.modified = trim.raisedFloors, true
	bucket.feed.size -= trim.size
	if len(trim.chunks) > maxPointDeletionCount {
		transaction.DeleteRange(kv.Range{
			Start: appendChangeKey(nil, stream, trim.chunks[0]),
			End:   appendChangeKey(nil, stream, getChunkEnd(trim.chunks[len(trim.chunks)-1])),
		})
		return nil
	}
	for _, start := range trim.chunks {
		transaction.Delete(appendChangeKey(nil, stream, start))
	}
	return nil
}
