package backup

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/vokara/cellindex/internal/base/concurrent"
)

const (
	// All scrubs of a node share scrubBytesPerSecond, at which 8 cells of 10 GB take a day.
	// A blob counts as at least minScrubCost, which limits the requests to 8 per second.
	scrubBytesPerSecond = 1 << 20
	scrubBurstSize      = 16 << 20
	minScrubCost        = 128 << 10
	// The pause between passes doubles up to maxScrubPause, so a growing backup is read about twice.
	maxScrubPause = 24 * time.Hour
)

// runScrubs reads the whole backup again and again. The checker acts on the damage that this records.
func (s *shipper) runScrubs(ctx context.Context) {
	for pause := s.getCheckInterval(); concurrent.Sleep(ctx, pause); {
		if s.progress.getState().snapshot == nil {
			continue
		}
		if err := s.target.scrubBlobs(ctx, s.service.scrubLimiter, nil); err != nil && ctx.Err() == nil {
			s.service.config.Logger.Warn("backup scrub is incomplete", "cell", s.cell, "error", err)
		}
		s.checkRequests.addRequest()
		pause = min(2*pause, maxScrubPause, s.leader.Retention.Settings().RestoreWindow.AsDuration())
	}
}

// scrub is one pass over the blobs of a cell's backup.
type scrub struct {
	cellBackup
	limiter *rate.Limiter
	reads   errgroup.Group
	// isVerified holds the blobs of files that need no further read.
	isVerified map[string]bool
}

// scrubBlobs reads every blob that a restore can need, newest first, and records which are damaged.
// It omits the chain of verified, unless that is nil. It continues after an error, and returns the first.
func (b cellBackup) scrubBlobs(ctx context.Context, limiter *rate.Limiter, verified *snapshotName) error {
	snapshots, err := b.listSnapshots(ctx)
	if err != nil {
		return err
	}
	s := &scrub{cellBackup: b, limiter: limiter, isVerified: map[string]bool{}}
	s.reads.SetLimit(maxConcurrentRequests)
	end := snapshotName{position: position{incarnation: math.MaxUint64}}
	for _, next := range slices.Backward(listIntervals(append(snapshots, end))) {
		err = cmp.Or(err, s.readInterval(ctx, next, verified != nil && next.start == *verified))
	}
	return cmp.Or(s.reads.Wait(), err)
}

func (s *scrub) readInterval(ctx context.Context, next interval, isVerified bool) error {
	files, err := s.readFileList(ctx, next.start)
	if err != nil && !errors.Is(err, ErrDamaged) {
		return err
	}
	for _, file := range files {
		if !isVerified && !s.isVerified[file.Blob] {
			s.startRead(ctx, file.Size, func() error { return s.verifyFile(ctx, file) })
		}
		s.isVerified[file.Blob] = true
	}
	if isVerified {
		return nil
	}
	found, err := s.followInterval(ctx, next)
	// An operator may have replaced a damaged segment by an intact copy.
	for _, name := range slices.Concat(found.segments, found.damagedSegments) {
		s.startRead(ctx, name.size, func() error { return s.verifySegment(ctx, name, next.start) })
	}
	return err
}

// startRead waits for the limiter first, so that the read itself can have a timeout.
func (s *scrub) startRead(ctx context.Context, size int64, read func() error) {
	for cost := int(max(size, minScrubCost)); cost > 0; cost -= scrubBurstSize {
		if s.limiter.WaitN(ctx, min(cost, scrubBurstSize)) != nil {
			return
		}
	}
	s.reads.Go(func() error {
		if err := read(); !errors.Is(err, ErrDamaged) {
			return err
		}
		return nil
	})
}
