package replication

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// A changed checkpoint is stored after storeInterval. An idle run checks both buckets after idleStoreInterval.
const (
	storeInterval     = 2 * time.Second
	idleStoreInterval = 5 * time.Second
)

// checkpoint is the JSON in BucketStandby.checkpoint.
//
// Invariant: while the standby's partitions have only HistoryIDs, applying the changes after
// Cursor makes each copied key equal to the source's, except for LockedKeys.
type checkpoint struct {
	// MustBeEmpty means that the bucket has become a standby, and can have been written just before.
	MustBeEmpty    bool   `json:"mustBeEmpty,omitempty"`
	SourceBucketID string `json:"sourceBucketId,omitempty"`
	// SourceHistoryIDs are those of the source's partitions. In another history it can lack acknowledged writes.
	SourceHistoryIDs []uint64 `json:"sourceHistoryIds,omitempty"`
	// SourceDemotionCount is the one with which a cutover from this bucket has promoted the source, or will.
	SourceDemotionCount uint64 `json:"sourceDemotionCount,omitempty"`
	// IsDemoted means that a cutover has made the bucket a standby, and that nothing has written to it since.
	// Of two standbys, only such a one has every acknowledged write.
	IsDemoted bool `json:"isDemoted,omitempty"`
	// DemotedHistoryIDs are those of its partitions then. A recovery can undo later writes, and a later cutover.
	DemotedHistoryIDs []uint64 `json:"demotedHistoryIds,omitempty"`
	// IsHeld means that the owner has withheld every location that the standby references.
	IsHeld bool `json:"isHeld,omitempty"`
	// PendingMarks wait for the standbys of the standby.
	PendingMarks *pendingMarks `json:"pendingMarks,omitempty"`
	// Cursor is empty until a copy begins.
	Cursor []byte `json:"cursor,omitempty"`
	// Until IsCopied, the keys below NextKey are copied.
	IsCopied   bool     `json:"isCopied,omitempty"`
	NextKey    string   `json:"nextKey,omitempty"`
	LockedKeys []string `json:"lockedKeys,omitempty"`
	HistoryIDs []uint64 `json:"historyIds,omitempty"`
}

// decodeCheckpoint returns the zero checkpoint for that of another kind of writer.
func decodeCheckpoint(standby *cellindexv1.BucketStandby) (decoded checkpoint) {
	if json.Unmarshal(standby.GetCheckpoint(), &decoded) != nil {
		return checkpoint{}
	}
	// Protocol version 5 stored neither, which proves no history but the first.
	if len(decoded.SourceHistoryIDs) == 0 {
		decoded.SourceHistoryIDs = []uint64{0}
	}
	if decoded.IsDemoted && len(decoded.DemotedHistoryIDs) == 0 {
		decoded.DemotedHistoryIDs = []uint64{0}
	}
	return decoded
}

func (c *checkpoint) encode() []byte {
	encoded, _ := json.Marshal(c) // It fails for no value of these types.
	return encoded
}

func (c *checkpoint) isKeyCopied(key string) bool { return c.IsCopied || key < c.NextKey }

// IsCopyIncomplete reports whether Run has begun a copy to standby, or a resynchronization, and has not finished it.
func IsCopyIncomplete(standby *cellindexv1.BucketStandby) bool {
	decoded := decodeCheckpoint(standby)
	return len(decoded.HistoryIDs) > 0 && !decoded.IsCopied
}

func containsAll(known, ids []uint64) bool {
	return !slices.ContainsFunc(ids, func(id uint64) bool { return !slices.Contains(known, id) })
}

func (c *checkpoint) hasHistories(ids []uint64) bool { return containsAll(c.HistoryIDs, ids) }

// restartCopy makes the next chunk compare the buckets from their first key.
func (r *replicator) restartCopy(reason string) {
	if len(r.checkpoint.Cursor) > 0 {
		r.Logger.Warn("resynchronizing the standby", "reason", reason)
	}
	c := &r.checkpoint
	c.Cursor, c.IsCopied, c.NextKey, c.LockedKeys, c.PendingMarks = nil, false, "", nil, nil
	r.progress.ComparedCount, r.isCheckpointStored = 0, false
}

// putCheckpoint completes request, which has the conditions, and stores the checkpoint under writerID.
func (r *replicator) putCheckpoint(ctx context.Context, request *cellindexv1.PutBucketStandbyRequest) error {
	// The cursor of an idle source advances, but the stored one stays valid, and a new one would be a new revision.
	if !r.isCheckpointStored {
		r.encodedCheckpoint = r.checkpoint.encode()
	}
	request.BucketId = r.destinationID
	request.Standby = &cellindexv1.BucketStandby{
		WriterId: r.writerID, Source: r.nameSource(), Checkpoint: r.encodedCheckpoint,
	}
	err := r.replaceStandby(ctx, r.Destination, request)
	r.storeTime, r.isCheckpointStored = time.Now(), err == nil
	return err
}

// storeCheckpoint also copies the source's settings, and checks that neither bucket has been replaced or recovered.
func (r *replicator) storeCheckpoint(ctx context.Context) error {
	source, err := r.fetchValidSource(ctx)
	if err != nil && !r.isOwnerDeleted(err) {
		return err
	}
	historyIDs, err := r.fetchHistoryIDs(ctx, r.Destination)
	if err != nil {
		return err
	}
	if !r.checkpoint.hasHistories(historyIDs) {
		return fmt.Errorf("%w: a cell of the standby has been recovered", errNewAttempt)
	}
	return r.putCheckpoint(ctx,
		&cellindexv1.PutBucketStandbyRequest{IfWriterId: r.writerID, Configuration: source.GetConfiguration()})
}

func (r *replicator) storeCheckpointIfDue(ctx context.Context) error {
	if age := time.Since(r.storeTime); age < storeInterval || (r.isCheckpointStored && age < idleStoreInterval) {
		return nil
	}
	return r.storeCheckpoint(ctx)
}
