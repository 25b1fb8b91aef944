package index

import (
	"fmt"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// A partition is the part of an owned span that lies in one bucket. Each has its own bucketRecord, which is stored
// under its start. A bucket that is not split is one partition.
//
// Invariant: a call uses a record only if its bounds equal those of the owned partition. Its counters then describe
// exactly the rows in those bounds. A split or merge changes both in one log entry. If a recovery changes only
// the ownership, the partition is unavailable until ApplyRepair.

const (
	unpublishedFlag = 1 << iota
	closedFlag
	lacksStateFlag
	lostAllRowsFlag
	restoreOnlyFlag
)

// encodePartitionFields appends the fields that are stored once the bucket has begun its first split.
func (r *bucketRecord) encodePartitionFields(buffer []byte) []byte {
	buffer = append(buffer, selectFlag(r.isUnpublished, unpublishedFlag)|selectFlag(r.isClosed, closedFlag)|
		selectFlag(r.lacksState, lacksStateFlag)|selectFlag(r.hasLostAllRows, lostAllRowsFlag)|
		selectFlag(r.isUnpublished && r.isRestoreOnlyRevision(), restoreOnlyFlag))
	buffer = appendInteger(appendInteger(appendField(buffer, r.end), r.stateRevision), r.confirmedHistoryID)
	if r.transfer == nil {
		return buffer
	}
	return r.transfer.encode(buffer)
}

func (r *bucketRecord) readPartitionFields(d *decoder) {
	flags := d.readByte()
	r.hasBeenSplit, r.isUnpublished, r.isClosed = true, flags&unpublishedFlag != 0, flags&closedFlag != 0
	r.lacksState, r.hasLostAllRows = flags&lacksStateFlag != 0, flags&lostAllRowsFlag != 0
	r.end, r.stateRevision, r.confirmedHistoryID = d.readString(), d.readSequence(), d.readUnsigned()
	if flags&restoreOnlyFlag != 0 {
		r.restoreOnlyRevision = r.stateRevision
	}
	if d.hasMore() {
		r.transfer = d.readGarbageTransfer()
	}
}

// getPartition returns the owned part of the request's bucket.
func (s *Scope) getPartition() routing.Span { return s.Span.ClipToBucket(s.Key) }

func (b *bucketReader) getStart() routing.Position { return b.getPosition(b.start) }

func (b *bucketReader) getPosition(key string) routing.Position {
	return routing.Position{Key: b.routingKey, ObjectKey: key}
}

// getPartition returns the bounds of the record.
func (b *bucketReader) getPartition() routing.Span {
	return routing.Span{First: b.routingKey, Last: b.routingKey, StartKey: b.start, EndKey: b.end}
}

func (b *bucketReader) isPartial() bool { return b.start != "" || b.end != "" }

// formatName names the subject of the counters in a message.
func (b *bucketReader) formatName() string {
	if !b.isPartial() {
		return fmt.Sprintf("bucket %q", b.name)
	}
	return fmt.Sprintf("the partition from key %s of bucket %q", quoteValue(b.start), b.name)
}

func (b *bucketReader) containsKey(key string) bool { return isInKeyRange(key, b.start, b.end) }

// isInKeyRange does not allocate for a key of bytes.
func isInKeyRange[Key string | []byte](key Key, start, end string) bool {
	return start <= string(key) && (end == "" || string(key) < end)
}

// encodeRows returns the partition's storage keys in a keyspace that is ordered by object key.
func (b *bucketReader) encodeRows(space keyspace) kv.Range {
	return encodeSpanRange(space, b.getPartition())
}

// hasBounds reports whether the record, which was loaded for the start of partition, describes it.
func (b *bucketReader) hasBounds(partition routing.Span) bool {
	return b.end == partition.EndKey && (b.hasBeenSplit || b.start == "")
}

// checkBounds never answers NO_SUCH_BUCKET for lack of a record, because other partitions may have one.
func (b *bucketReader) checkBounds(partition routing.Span) error {
	if b.hasBounds(partition) && !b.lacksState {
		return nil
	}
	return newUnavailable("the record of partition %v is being replaced after a split, merge or recovery", partition)
}

// describeKeyRange returns nil for a whole bucket.
func describeKeyRange(partition routing.Span) *cellindexv1.KeyRange {
	if !partition.IsPartial() {
		return nil
	}
	return &cellindexv1.KeyRange{Start: partition.StartKey, End: partition.EndKey}
}

// PartitionStatus lists the background work that a partition needs.
type PartitionStatus struct {
	// NeedsRepair means that PlanRepair must replace its record. The other fields are then zero.
	NeedsRepair bool
	// HasTransfer means that PlanGarbageTransfer has work.
	HasTransfer bool
	// SplitBoundary is set if that transfer prepares a split, which BeginSplit can resume.
	SplitBoundary string
	// NeedsExchange means that its peerpb.BucketState may differ from that of other partitions.
	NeedsExchange bool
	// ClosedRevision is the revision of a closed state that no recovery has left unconfirmed, or 0.
	ClosedRevision uint64
}

// ReadPartitionStatus describes the partition of scope.
func ReadPartitionStatus(view kv.Reader, scope Scope) (PartitionStatus, error) {
	var bucket bucketReader
	partition := scope.getPartition()
	if err := bucket.loadRecord(view, partition.Start()); err != nil || !bucket.hasBounds(partition) {
		return PartitionStatus{NeedsRepair: err == nil}, err
	}
	status := PartitionStatus{
		HasTransfer:   bucket.transfer != nil,
		NeedsExchange: bucket.isUnpublished || bucket.isUnconfirmed(scope.HistoryID) || bucket.lacksRevision(),
	}
	if bucket.isDividing() {
		status.SplitBoundary = bucket.transfer.boundary
	}
	if bucket.isClosed && !bucket.isUnconfirmed(scope.HistoryID) {
		status.ClosedRevision = uint64(bucket.stateRevision)
	}
	return status, nil
}
