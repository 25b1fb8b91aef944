package replication

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
)

// Both buckets can have further standbys, whose replicators reach only that bucket.
//
// Invariant: whichever of the two frees a location has a hold that covers those standbys.

// onwardHoldTimeout is how long a cutover waits for the standbys of its destination, after the promotion.
const onwardHoldTimeout = 3 * holdInterval

// pendingMarks confirms Source once no hold in the destination covers garbage from before Destination.
type pendingMarks struct {
	Source      partitionMarks `json:"source"`
	Destination partitionMarks `json:"destination"`
}

// findHeldGarbage asks whether a standby of the destination lacks a removal from before marks, or any without them.
func (r *replicator) findHeldGarbage(ctx context.Context, marks partitionMarks) (holdResult, error) {
	destination, err := r.fetchState(ctx, r.Destination)
	if err != nil || len(destination.Holds) == 0 {
		return holdResult{}, err
	}
	// A cutover leaves a hold in both buckets for a standby that follows only one.
	request := &cellindexv1.HoldGarbageRequest{BucketId: r.destinationID, IgnoredStandbys: r.sourceHolds}
	return r.sendHold(ctx, r.Destination, request, marks)
}

// selectConfirmedMarks returns the latest marks that the destination and its standbys have passed, or nil.
func (r *replicator) selectConfirmedMarks(ctx context.Context) (confirmed partitionMarks, _ error) {
	pending := r.checkpoint.PendingMarks
	if pending != nil {
		result, err := r.findHeldGarbage(ctx, pending.Destination)
		if err != nil {
			return nil, err
		}
		if result.hasHeldGarbage {
			// A split or merge replaces marks.
			r.isCheckpointStored = r.isCheckpointStored && maps.Equal(pending.Destination, result.marks)
			pending.Destination = result.marks
			return nil, nil
		}
		confirmed = pending.Source
	}
	result, err := r.findHeldGarbage(ctx, nil)
	if err != nil {
		return nil, err
	}
	r.isCheckpointStored = r.isCheckpointStored && pending == nil && !result.hasHeldGarbage
	if r.checkpoint.PendingMarks = nil; !result.hasHeldGarbage {
		return r.hold.marks, nil
	}
	r.checkpoint.PendingMarks = &pendingMarks{Source: r.hold.marks, Destination: result.marks}
	return confirmed, nil
}

// passHolds gives the destination of a cutover a hold for each other standby of the source.
func (r *replicator) passHolds(ctx context.Context) error {
	for _, standby := range r.sourceHolds {
		if standby == r.nameDestination() || slices.Contains(r.destinationHolds, standby) {
			continue
		}
		request := &cellindexv1.HoldGarbageRequest{BucketId: r.destinationID, Standby: standby, IsPassedOn: true}
		if _, err := r.sendHold(ctx, r.Destination, request, nil); err != nil {
			return fmt.Errorf("pass the hold of %s to the destination: %w", standby, err)
		}
		r.destinationHolds = append(r.destinationHolds, standby)
	}
	return nil
}

// holdForOnwardStandbys precedes the end of the destination's hold, which has covered its lagging standbys too.
func (r *replicator) holdForOnwardStandbys(ctx context.Context) error {
	result, err := r.findHeldGarbage(ctx, nil)
	if err != nil || !result.hasHeldGarbage {
		return err
	}
	r.onwardMarks = result.marks
	for _, standby := range result.earlierHolds {
		if standby == r.nameSource() {
			continue
		}
		request := &cellindexv1.HoldGarbageRequest{
			BucketId: r.checkpoint.SourceBucketID, Standby: standby, IsPassedOn: true,
		}
		if _, err := r.sendHold(ctx, r.Source, request, nil); err != nil {
			return fmt.Errorf("hold the garbage of the source for %s: %w", standby, err)
		}
		if !slices.Contains(r.sourceHolds, standby) {
			r.onwardHolds = append(r.onwardHolds, standby)
		}
	}
	return nil
}

// releaseOnwardHolds follows the promotion. The status of the source's region reports a hold that remains.
func (r *replicator) releaseOnwardHolds(ctx context.Context) {
	if len(r.onwardHolds) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, onwardHoldTimeout)
	defer cancel()
	for concurrent.Sleep(ctx, time.Second) {
		result, err := r.findHeldGarbage(ctx, r.onwardMarks)
		if err != nil || result.hasHeldGarbage {
			continue
		}
		r.onwardHolds = slices.DeleteFunc(r.onwardHolds, func(standby string) bool {
			_, err := ReleaseHold(ctx, r.Source, r.Account, r.Bucket, standby)
			return err == nil
		})
		if len(r.onwardHolds) == 0 {
			return
		}
	}
	r.Logger.Warn("the former source holds its garbage for lagging standbys of the destination: run "+
		"'bucket release-hold' there once they have caught up", "standbys", r.onwardHolds)
}
