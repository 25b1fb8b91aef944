package replication

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
)

// The source withholds the garbage of the changes that the standby can lack, so a promoted standby has its bytes.

// A follower advances its hold after holdInterval if it has applied a change, and otherwise after idleHoldInterval.
const (
	holdInterval     = 5 * time.Second
	idleHoldInterval = time.Minute
)

// firstKey is the lowest object key.
const firstKey = "\x00"

// garbageHold is the state of one attempt's hold.
type garbageHold struct {
	// marks has the result of the last call for the first key of each partition. It is nil without a hold.
	marks    map[string]uint64
	callTime time.Time
	// pendingCallCount further calls release the garbage of the last applied change: one marks, and one confirms.
	pendingCallCount int
	// Until the first advance, the hold can be an expired one of an earlier run.
	hasAdvanced bool
}

// beginHold holds all garbage of the source, unless the standby has a hold. It requires an enabled feed.
func (r *replicator) beginHold(ctx context.Context) error {
	r.hold = garbageHold{callTime: time.Now(), pendingCallCount: 2}
	// A demoted source withholds all its garbage, and a node without revisions lacks the method.
	if r.endsWritePause || !r.hasSourceRevision {
		return nil
	}
	err := r.holdPartitions(ctx)
	// The leader of a later partition can be such a node. It finds no body in the request.
	if errors.Is(err, cellindexv1.Error_INVALID_ARGUMENT) || errors.Is(err, cellindexv1.Error_NOT_IMPLEMENTED) ||
		errors.Is(err, cellindexv1.Error_PERMISSION_DENIED) {
		r.Logger.Warn("the source frees the bytes of a lagging standby after its grace period", "error", err)
		return nil
	}
	return err
}

// advanceHoldIfDue requires that the standby has caught up since the last call of holdPartitions.
func (r *replicator) advanceHoldIfDue(ctx context.Context) error {
	isIdle := r.hold.pendingCallCount == 0 || r.hold.marks == nil
	switch age := time.Since(r.hold.callTime); {
	case r.hold.marks != nil && !r.hold.hasAdvanced:
		return r.advanceHold(ctx)
	case age < holdInterval || (isIdle && age < idleHoldInterval):
		return nil
	case r.hold.marks == nil:
		return r.beginHold(ctx)
	default:
		return r.advanceHold(ctx)
	}
}

// advanceHold has the same requirement.
func (r *replicator) advanceHold(ctx context.Context) error {
	if r.hold.marks == nil || len(r.checkpoint.LockedKeys) > 0 {
		return nil
	}
	// The next attempt repeats the changes after the stored cursor.
	if err := r.storeCheckpoint(ctx); err != nil {
		return err
	}
	err := r.holdPartitions(ctx)
	// A hold ends with its bucket. The feed can still have the bucket's last changes, which a new attempt cannot read.
	if r.Mode == Follow && errors.Is(err, cellindexv1.Error_NO_SUCH_BUCKET) {
		r.hold.callTime = time.Now()
		return nil
	}
	return err
}

// holdPartitions confirms the last marks, and takes new ones.
func (r *replicator) holdPartitions(ctx context.Context) error {
	routes := routing.MustParseMap(r.Source.Map())
	partitions := routes.ListPartitions(routes.Hasher().Key(r.Account, r.Bucket))
	var mutex sync.Mutex
	marks := map[string]uint64{}
	holdRoute := func(ctx context.Context, _ int, route routing.Route) error {
		// The map can lack a split.
		for key := cmp.Or(route.Span.StartKey, firstKey); ; {
			response, err := r.callRegion(ctx, r.Source, &cellindexv1.HoldGarbageRequest{
				Account: r.Account, Bucket: r.Bucket, BucketId: r.checkpoint.SourceBucketID,
				Key: key, Standby: r.nameDestination(), ReplicatedMark: r.hold.marks[key],
			})
			if err != nil {
				return err
			}
			mutex.Lock()
			marks[key] = response.GetHoldGarbage().Mark
			mutex.Unlock()
			key = response.GetHoldGarbage().EndKey
			if key == "" || (route.Span.EndKey != "" && key >= route.Span.EndKey) {
				return nil
			}
		}
	}
	err := concurrent.ForEach(ctx, maxCallCount, partitions, holdRoute)
	if err == nil {
		r.hold = garbageHold{
			marks: marks, callTime: time.Now(), pendingCallCount: max(r.hold.pendingCallCount-1, 0),
			hasAdvanced: r.hold.marks != nil,
		}
	}
	return err
}
