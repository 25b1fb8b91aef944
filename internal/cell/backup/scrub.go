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
	"github.com/vokara/cellindex/internal/base/peerpb"
)

const (
	// All scrubs of a node share scrubBytesPerSecond, at which 8 cells of 10 GB take a day.
	// A blob counts as at least minScrubCost, which limits the requests to 8 per second.
	scrubBytesPerSecond = 1 << 20
	scrubBurstSize      = 16 << 20
	minScrubCost        = 128 << 10
	// The pause between passes doubles up to maxScrubPause, so a growing backup is read about twice.
	maxScrubPause   = 24 * time.Hour
	scrubRetryDelay = 3 * time.Second
)

// runScrubs reads the whole backup again and again. The checker acts on the damage that this records.
func (s *shipper) runScrubs(ctx context.Context) {
	for pause := GetCheckInterval(s.leader.Retention.Settings()); concurrent.Sleep(ctx, pause); {
		if s.progress.getState().snapshot == nil {
			continue
		}
		// retryRead fails only once ctx has ended.
		_ = (&scrub{cellBackup: s.target, limiter: s.service.scrubLimiter, runRead: s.retryRead}).run(ctx)
		s.checkRequests.addRequest()
		pause = min(2*pause, maxScrubPause, s.leader.Retention.Settings().RestoreWindow.AsDuration())
	}
}

// retryRead repeats read until the store answers. An unreadable blob thus stays a reported failure.
func (s *shipper) retryRead(ctx context.Context, read func() error) error {
	for hasFailed := false; ; hasFailed = true {
		err := read()
		if hasFailed || err != nil {
			s.progress.updateState(func(state *progressState) { state.scrubFailure = err })
		}
		if err == nil || !concurrent.Sleep(ctx, scrubRetryDelay) {
			return err
		}
	}
}

// scrub is one pass over the blobs of a cell's backup.
type scrub struct {
	cellBackup
	limiter *rate.Limiter
	runRead func(ctx context.Context, read func() error) error
	// The chain of verified needs no read.
	verified snapshotName

	reads errgroup.Group
	// isFileRead has the names of blobs as its keys.
	isFileRead map[string]bool
}

// newUnlimitedScrub returns a scrub that neither waits nor retries.
func newUnlimitedScrub(b cellBackup, verified snapshotName) *scrub {
	readOnce := func(_ context.Context, read func() error) error { return read() }
	return &scrub{cellBackup: b, limiter: rate.NewLimiter(rate.Inf, 0), runRead: readOnce, verified: verified}
}

// run reads every blob that a restore can need, newest first, and records which are damaged.
func (s *scrub) run(ctx context.Context) error {
	var snapshots []snapshotName
	err := s.readStore(ctx, func() (err error) {
		snapshots, err = s.listSnapshots(ctx)
		return err
	})
	s.isFileRead = map[string]bool{}
	s.reads.SetLimit(maxConcurrentRequests)
	intervals := listIntervals(append(snapshots, snapshotName{position: position{incarnation: math.MaxUint64}}))
	for i := len(intervals) - 1; i >= 0 && err == nil; i-- {
		err = cmp.Or(s.readFiles(ctx, intervals[i].start), s.readLog(ctx, intervals[i]))
	}
	return cmp.Or(s.reads.Wait(), err, ctx.Err())
}

// readStore ignores damage, which the checks that follow a scrub report.
func (s *scrub) readStore(ctx context.Context, read func() error) error {
	return s.runRead(ctx, func() error {
		if err := read(); !errors.Is(err, ErrDamaged) {
			return err
		}
		return nil
	})
}

func (s *scrub) readFiles(ctx context.Context, snapshot snapshotName) error {
	var files []*peerpb.BackupSnapshot_File
	err := s.readStore(ctx, func() (err error) {
		files, err = s.readFileList(ctx, snapshot)
		return err
	})
	for _, file := range files {
		if snapshot != s.verified && !s.isFileRead[file.Blob] {
			s.startRead(ctx, file.Size, func() error { return s.verifyFile(ctx, file) })
		}
		s.isFileRead[file.Blob] = true
	}
	return err
}

func (s *scrub) readLog(ctx context.Context, next interval) error {
	if next.start == s.verified {
		return nil
	}
	var found chain
	err := s.readStore(ctx, func() (err error) {
		found, err = s.followInterval(ctx, next)
		return err
	})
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
	s.reads.Go(func() error { return s.readStore(ctx, read) })
}
