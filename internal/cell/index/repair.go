package index

import (
	"cmp"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// Repair replaces the record of a partition whose bounds a recovery has changed.
type Repair struct {
	partition routing.Span
	counted   usage
	// These are set only if the partition has no record. Its garbage chunks can be in the stream of another.
	required    rowRequirements
	hasReleases bool
	progress    restoreReference
}

// PlanRepair counts the rows of a partition that NeedsRepair. No call changes them until ApplyRepair.
func PlanRepair(view kv.Reader, partition routing.Span, pause PauseFunc) (*Repair, error) {
	var bucket bucketReader
	if err := bucket.loadRecord(view, partition.Start()); err != nil {
		return nil, err
	}
	bucket.dropForeignStream(partition)
	counted, err := bucket.countUsage(partition, pause)
	repair := &Repair{partition: partition, counted: counted}
	if err == nil && !bucket.isStored() {
		var releaseErr, progressErr error
		repair.hasReleases, releaseErr = hasRows(view, encodeSpanRange(releaseKeyspace, partition))
		repair.progress, progressErr = findInheritedProgress(view, partition.Start())
		repair.required, err = scanRowRequirements(view, partition, pause)
		err = cmp.Or(err, releaseErr, progressErr)
	}
	return repair, err
}

// dropForeignStream forgets a second stream outside partition, which belongs to the owner of its position.
func (b *bucketReader) dropForeignStream(partition routing.Span) {
	if b.transfer != nil && !partition.Contains(b.getPosition(b.transfer.boundary)) {
		b.transfer = nil
	}
}

// ApplyRepair requires that the cell has owned the partition since the view of PlanRepair. Garbage that was
// stored under another partition's start is lost, which frees no location.
func (e *Evaluator) ApplyRepair(transaction kv.Transaction, scope Scope, repair *Repair) error {
	partition := repair.partition
	bucket, err := e.loadRecord(transaction, partition.Start())
	if err != nil || bucket.hasBounds(partition) {
		return err
	}
	if !bucket.isStored() && partition.IsPartial() {
		bucket.lacksState = true
		bucket.hasLostAllRows = bucket.hasLostAllRows || (repair.counted == usage{} && !repair.hasReleases)
		bucket.storeRowRequirements(repair.required)
		if scope.SupportsProtocol(restoreStateProtocolVersion) {
			bucket.finishedRestore = repair.progress
		}
	}
	bucket.storeMergedRanges(nil) // They can lack some of the keys.
	bucket.setScope(scope)
	bucket.dropForeignStream(partition)
	pruning := transferProgress{id: bucket.allocateSequence(), mode: pruningStream}
	if bucket.transfer != nil {
		pruning.boundary = bucket.transfer.boundary
	}
	bucket.hasBeenSplit, bucket.end, bucket.usage = true, partition.EndKey, repair.counted
	bucket.restartUnfinishedClassCount()
	bucket.discardClassRows()
	bucket.transfer, bucket.firstKeyedIDChunk = &garbageTransfer{transferProgress: pruning}, 1
	bucket.isUnpublished = bucket.start == "" && bucket.end != ""
	bucket.deleteInnerRecords()
	bucket.discardRepairedChanges()
	e.invalidateCaches(scope)
	return bucket.hideImportedVersions()
}

// deleteInnerRecords deletes what remains of the partitions that started inside this one.
func (b *bucketWriter) deleteInnerRecords() {
	inner := b.getPartition()
	inner.StartKey += "\x00"
	b.writer.DeleteRange(encodeSpanRange(bucketKeyspace, inner))
	rows := encodeSpanRange(partitionKeyspace, inner)
	if boundary := b.transfer.boundary; boundary != "" {
		kept := encodeShiftedRange(partitionKeyspace, b.routingKey, boundary, boundary+"\x00")
		b.writer.DeleteRange(kv.Range{Start: rows.Start, End: kept.Start})
		rows.Start = kept.End
	}
	b.writer.DeleteRange(rows)
}

// hideImportedVersions moves the counted versions of an incomplete import to its record.
func (b *bucketWriter) hideImportedVersions() error {
	record, err := b.readImport()
	if record.isIncomplete() {
		record.usage = b.usage.selectVersions()
		b.usage = b.usage.subtract(&record.usage)
		b.writeImport(&record)
	}
	return err
}
