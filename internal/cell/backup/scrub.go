package backup

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

const (
	// ScrubBurstSize is the most that a scrub requests from its limiter at a time.
	ScrubBurstSize = 16 << 20
	// A blob counts as at least minScrubCost, which limits the requests of a node to 8 per second.
	minScrubCost = 128 << 10
)

// Scrub is one pass over the blobs of a cell's backup.
type Scrub struct {
	CellBackup
	Limiter *rate.Limiter
	RunRead func(ctx context.Context, read func() error) error
	// The chain of verified needs no read.
	verified SnapshotName

	reads errgroup.Group
	// isFileRead has the names of blobs as its keys.
	isFileRead map[string]bool
}

// newUnlimitedScrub returns a scrub that neither waits nor retries.
func newUnlimitedScrub(b CellBackup, verified SnapshotName) *Scrub {
	readOnce := func(_ context.Context, read func() error) error { return read() }
	return &Scrub{CellBackup: b, Limiter: rate.NewLimiter(rate.Inf, 0), RunRead: readOnce, verified: verified}
}

// Run reads every blob that a restore can need, newest first, and records which are damaged.
func (s *Scrub) Run(ctx context.Context) error {
	var snapshots []SnapshotName
	err := s.readStore(ctx, func() (err error) {
		snapshots, err = s.ListSnapshots(ctx)
		return err
	})
	s.isFileRead = map[string]bool{}
	s.reads.SetLimit(MaxConcurrentRequests)
	intervals := ListIntervals(append(snapshots, SnapshotName{Position: Position{Incarnation: math.MaxUint64}}))
	for i := len(intervals) - 1; i >= 0 && err == nil; i-- {
		err = cmp.Or(s.readFiles(ctx, intervals[i].Start), s.readLog(ctx, intervals[i]))
	}
	return cmp.Or(s.reads.Wait(), err, ctx.Err())
}

// readStore ignores damage, which the checks that follow a scrub report.
func (s *Scrub) readStore(ctx context.Context, read func() error) error {
	return s.RunRead(ctx, func() error {
		if err := read(); !errors.Is(err, ErrDamaged) {
			return err
		}
		return nil
	})
}

func (s *Scrub) readFiles(ctx context.Context, snapshot SnapshotName) error {
	var files []*peerpb.BackupSnapshot_File
	err := s.readStore(ctx, func() (err error) {
		files, err = s.ReadFileList(ctx, snapshot)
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

func (s *Scrub) readLog(ctx context.Context, next interval) error {
	if next.Start == s.verified {
		return nil
	}
	var found Chain
	err := s.readStore(ctx, func() (err error) {
		found, err = s.FollowInterval(ctx, next)
		return err
	})
	// An operator may have replaced a damaged segment by an intact copy.
	for _, name := range slices.Concat(found.Segments, found.damagedSegments) {
		s.startRead(ctx, name.Size, func() error { return s.verifySegment(ctx, name, next.Start) })
	}
	return err
}

// startRead waits for the limiter first, so that the read itself can have a timeout.
func (s *Scrub) startRead(ctx context.Context, size int64, read func() error) {
	for cost := int(max(size, minScrubCost)); cost > 0; cost -= ScrubBurstSize {
		if s.Limiter.WaitN(ctx, min(cost, ScrubBurstSize)) != nil {
			return
		}
	}
	s.reads.Go(func() error { return s.readStore(ctx, read) })
}
