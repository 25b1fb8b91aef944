package replication

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
)

const (
	nullVersionID = "null"

	maxBatchWriteCount = 8192
	maxBatchSize       = 8 << 20
	maxBatchPageCount  = 16
	// maxCallCount keeps a link with a round trip of 100 ms at 20,000 writes per second.
	maxCallCount = 2048
)

// write sets or removes the entry with one key and version ID in the standby.
type write struct {
	key, versionID string
	// version is nil for a removal.
	version *cellindexv1.ObjectVersion
	// ifWriteID, if set, restricts a removal to the entry that a comparison has found.
	ifWriteID *int64
	// wasNewest means that version had the highest write ID that its key had ever had.
	wasNewest bool
	// isOldest means that version is a null version which is older than one with a lower write ID.
	isOldest bool
	// isChange means that the write is from the feed, which has no such field.
	isChange bool
}

// batch keeps the last write of each entry. PutVersion orders a key's entries, so the writes can be concurrent.
type batch struct {
	writes  []write
	indexes map[[2]string]int
	size    int
	// changeCount counts the changes that the batch covers, with those that need no write.
	changeCount int
	// hasNewSettings means that the source's settings have changed.
	hasNewSettings bool
}

func (b *batch) add(added write) {
	b.size += added.version.SizeVT()
	index, isFound := b.indexes[[2]string{added.key, added.versionID}]
	switch {
	case !isFound:
		if b.indexes == nil {
			b.indexes = map[[2]string]int{}
		}
		b.indexes[[2]string{added.key, added.versionID}], b.writes = len(b.writes), append(b.writes, added)
	case added.ifWriteID == nil: // Otherwise the earlier write replaces the entry.
		b.writes[index] = added
	}
}

func (b *batch) isFull() bool { return len(b.writes) >= maxBatchWriteCount || b.size >= maxBatchSize }

// Removals come last, so that a key does not vanish between two versions. A null version
// whose write ID is out of order follows the others, below which PutVersion then stores it.
const (
	putPhase = iota
	oldestVersionPhase
	removalPhase
	phaseCount
)

func (w *write) getPhase() int {
	switch {
	case w.version == nil:
		return removalPhase
	case w.isOldest:
		return oldestVersionPhase
	default:
		return putPhase
	}
}

// applyBatch compares each key again whose write conflicts with a later state in the standby.
func (r *replicator) applyBatch(ctx context.Context, applied *batch) error {
	if applied.hasNewSettings {
		if err := r.storeCheckpoint(ctx); err != nil {
			return err
		}
	}
	var phases [phaseCount][]write
	for _, pending := range applied.writes {
		phases[pending.getPhase()] = append(phases[pending.getPhase()], pending)
	}
	var conflictingKeys []string
	for _, writes := range phases {
		keys, err := r.applyConcurrently(ctx, writes)
		if err != nil {
			return err
		}
		conflictingKeys = append(conflictingKeys, keys...)
	}
	r.progress.WriteCount += int64(len(applied.writes))
	slices.Sort(conflictingKeys)
	for _, key := range slices.Compact(conflictingKeys) {
		if err := r.synchronizeKey(ctx, key); err != nil {
			return err
		}
	}
	return nil
}

func (r *replicator) applyConcurrently(ctx context.Context, writes []write) (conflictingKeys []string, _ error) {
	// Each worker takes many writes, because a new goroutine would grow its stack for each.
	keysByWorker, nextIndex := make([][]string, min(len(writes), maxCallCount)), new(atomic.Int64)
	runWorker := func(ctx context.Context, worker int, _ []string) error {
		for i := int(nextIndex.Add(1) - 1); i < len(writes); i = int(nextIndex.Add(1) - 1) {
			if err := r.applyWrite(ctx, &writes[i]); isConflict(err) {
				keysByWorker[worker] = append(keysByWorker[worker], writes[i].key)
			} else if err != nil {
				return err
			}
		}
		return nil
	}
	err := concurrent.ForEach(ctx, maxCallCount, keysByWorker, runWorker)
	return slices.Concat(keysByWorker...), err
}

const microsecondsPerMillisecond = 1000

var errOrderIsAssumed = errors.New("the key can have another order in the source")

func isConflict(err error) bool {
	return errors.Is(err, errOrderIsAssumed) ||
		errors.Is(err, cellindexv1.Error_OBJECT_LOCKED) || errors.Is(err, cellindexv1.Error_PRECONDITION_FAILED)
}

// applyWrite weakens the lock of the stored entry as far as the write needs, since the source has done so.
func (r *replicator) applyWrite(ctx context.Context, applied *write) error {
	err := r.replaceEntry(ctx, applied)
	for _, lock := range []*cellindexv1.ExtendedAttributes{applied.version.GetExtendedAttributes(), nil} {
		if !errors.Is(err, cellindexv1.Error_OBJECT_LOCKED) {
			break
		}
		if err = r.setLock(ctx, applied, lock); err == nil {
			err = r.replaceEntry(ctx, applied)
		}
	}
	if err != nil {
		return fmt.Errorf("write version %q of key %q to the standby: %w", applied.versionID, applied.key, err)
	}
	return nil
}

func (r *replicator) replaceEntry(ctx context.Context, applied *write) error {
	if applied.version == nil {
		return r.removeEntry(ctx, applied)
	}
	// The source references the locations, and owns them.
	request := &cellindexv1.PutVersionRequest{
		Account: r.Account, Bucket: r.Bucket, BucketId: r.destinationID, StandbyWriterId: r.writerID,
		Version: applied.version, AllowMissingLocations: true, AcceptFreedLocations: true,
		AllowAnyTime: !cellindexv1.HasPlausibleTimes(applied.version),
		IsOldest:     applied.isOldest && r.hasDestinationRevision,
	}
	if applied.isOldest { // A stored entry would keep its position.
		if err := r.removeEntry(ctx, applied); err != nil {
			return err
		}
	} else {
		applied.version.NewerVersionCount = 0 // Protocol version 5 takes it for isOldest.
	}
	response, err := r.callRegion(ctx, r.Destination, request)
	// A stored null version whose time implies its write ID accepts no other time.
	if errors.Is(err, cellindexv1.Error_INVALID_ARGUMENT) && applied.versionID == nullVersionID &&
		applied.version.WriteId%microsecondsPerMillisecond == 0 {
		repeated := write{key: applied.key, versionID: nullVersionID, ifWriteID: &applied.version.WriteId}
		if err = r.removeEntry(ctx, &repeated); err == nil {
			response, err = r.callRegion(ctx, r.Destination, request)
		}
	}
	// Only a later change supersedes a write that was the newest. Another, such as a restore, can lower the write ID.
	if response.GetPutVersion().GetIsSuperseded() && !applied.wasNewest {
		if err = r.removeEntry(ctx, applied); err == nil {
			response, err = r.callRegion(ctx, r.Destination, request)
		}
	}
	if response.GetPutVersion().GetIsOrderAssumed() && applied.isChange {
		return errOrderIsAssumed
	}
	return err
}

func (r *replicator) removeEntry(ctx context.Context, applied *write) error {
	_, err := r.callRegion(ctx, r.Destination, &cellindexv1.DeleteObjectRequest{
		Account: r.Account, Bucket: r.Bucket, BucketId: r.destinationID, StandbyWriterId: r.writerID,
		Key: applied.key, VersionId: applied.versionID, IfMatchWriteId: applied.ifWriteID, BypassGovernance: true,
	})
	// INVALID_ARGUMENT means that the standby has never had the ID.
	for _, reason := range []cellindexv1.Error_Reason{
		cellindexv1.Error_PRECONDITION_FAILED, cellindexv1.Error_NO_SUCH_VERSION, cellindexv1.Error_INVALID_ARGUMENT,
	} {
		if errors.Is(err, reason) {
			return nil
		}
	}
	return err
}
