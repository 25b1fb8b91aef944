package index

import (
	"time"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// BucketSummary gives the size of what is stored in one partition.
type BucketSummary struct {
	Key routing.Key
	// Partition has the bounds of the record.
	Partition     routing.Span
	Account, Name []byte
	// Exists is false for a deleted bucket, which can still have garbage records.
	Exists      bool
	ObjectCount int64
	// RecordCount counts versions, delete markers, uploads, parts and garbage records.
	RecordCount int64
	// ChangeBytes is the size of the retained changes.
	ChangeBytes int64
	// NeedsMigration means that PlanMigration has work for the bucket, now or once its completions expire.
	NeedsMigration bool
	// NeedsMaintenance means that the PartitionStatus has NeedsRepair or HasTransfer, if span is owned.
	NeedsMaintenance bool
	// heldGarbage is empty unless the partition has garbage.
	heldGarbage standbyHolds
}

// FindStoppedStandby returns the empty string unless the partition has garbage, and the hold of a standby that has
// last advanced before the elapsed time end.
func (s *BucketSummary) FindStoppedStandby(end time.Duration) string {
	return s.heldGarbage.findStoppedStandby(end)
}

// ScanBuckets calls visit for each bucket record in span, in order. Account and
// Name are valid only during the call.
func ScanBuckets(view kv.Reader, span routing.Span, visit func(BucketSummary)) error {
	bucket := bucketReader{reader: view}
	return kv.Scan(view, encodeSpanRange(bucketKeyspace, span), func(storageKey, value []byte) error {
		if err := bucket.decodeScanned(storageKey, value); err != nil {
			return err
		}
		summary := BucketSummary{
			Key: bucket.routingKey, Account: bucket.account, Name: bucket.name, Exists: bucket.exists,
			ObjectCount: bucket.usage.current.count, NeedsMigration: !bucket.isMigrated() || bucket.needsClassRows(),
			Partition: bucket.getPartition(), ChangeBytes: bucket.feed.size,
			NeedsMaintenance: bucket.transfer != nil || !bucket.hasBounds(span.ClipToBucket(bucket.routingKey)),
		}
		if bucket.usage.garbage.count > 0 {
			summary.heldGarbage = bucket.standbyHolds
		}
		for _, kind := range recordKinds {
			summary.RecordCount += kind.countRecords(&bucket.usage)
		}
		if bucket.isPartial() && !bucket.exists {
			// A partition that an import is filling must not seem small enough for a merge.
			record, err := bucket.readImport()
			if err != nil {
				return err
			}
			summary.RecordCount += record.usage.countVersions()
		}
		visit(summary)
		return nil
	})
}
