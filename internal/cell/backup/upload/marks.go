package upload

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/backup"
)

// minClockOffset exceeds the usual delay of a clock's sample.
const minClockOffset = 2 * time.Second

// markWriter holds the state of a shipper's marks.
type markWriter struct {
	// last is zero until the incarnation has a mark.
	last backup.Mark
	// isPaused means that last was written while the garbage was paused.
	isPaused bool
	// stored lists the marks that the next one replaces.
	stored []backup.Mark
	// deletions passes replaced marks to runMarkDeletions. Each attempt has its own, because the next one can
	// repeat the name of a mark while it resumes the log.
	deletions chan []backup.Mark
	// sampledVersion is the version of the node's routing map at sampleTime.
	sampledVersion routing.Version
	sampleTime     time.Time
}

func (s *shipper) loadMarks(ctx context.Context, newest backup.Chain) error {
	stored, err := s.target.ListMarks(ctx)
	if err != nil {
		return err
	}
	if s.marks.last == (backup.Mark{}) && s.Leader.Retention.Settings().GarbagePaused {
		if stored, err = s.inheritRelease(ctx, stored, newest); err != nil {
			return err
		}
	}
	s.marks.stored = slices.DeleteFunc(stored, func(m backup.Mark) bool {
		return m.Incarnation != s.leadership.Incarnation
	})
	s.marks.last = backup.MergeMarks(append([]backup.Mark{s.marks.last}, s.marks.stored...))
	return nil
}

// inheritRelease returns stored with the mark of a new incarnation, if it inherits a release. That mark precedes
// the first segment, after which an absent mark would look like a deleted one.
func (s *shipper) inheritRelease(
	ctx context.Context, stored []backup.Mark, newest backup.Chain,
) ([]backup.Mark, error) {
	own, last := s.leadership.Incarnation, backup.MergeMarks(stored)
	first := backup.Mark{Position: backup.Position{Incarnation: own}, Time: last.Time}
	first.ReleasedTime = findInheritedRelease(stored, newest, own)
	if first.ReleasedTime == 0 || last.Incarnation >= own {
		return stored, nil
	}
	return append(stored, first), s.target.Marks.WriteEmptyBlob(ctx, first.String())
}

// findInheritedRelease returns the ReleasedTime of the incarnations before incarnation, if that has uploaded nothing
// and so has released nothing. It returns 0 unless the last one in newest has recorded a release.
func findInheritedRelease(marks []backup.Mark, newest backup.Chain, incarnation uint64) (releasedTime backup.WallTime) {
	previous := max(newest.Snapshot.Incarnation, newest.LastListed.Incarnation)
	isRecorded := func(m backup.Mark) bool { return m.Incarnation == previous && m.ReleasedTime != 0 }
	if previous >= incarnation || !slices.ContainsFunc(marks, isRecorded) {
		return 0
	}
	for _, m := range marks {
		releasedTime = max(releasedTime, m.ReleasedTime)
	}
	return releasedTime
}

// measureClockOffset returns the Mark.ClockOffset of an entry. One from the future shows a clock that has gone back.
func (s *shipper) measureClockOffset(entryTime time.Time) time.Duration {
	now := s.service.Config.WallClock()
	offset := max(entryTime.Sub(now), 0) + now.Sub(s.service.Config.FindMedianTime(now))
	if offset.Abs() < minClockOffset || !s.Leader.SupportsProtocol(peerpb.ProtocolV6) {
		return 0
	}
	return offset
}

// writeMark follows the upload of each segment, and only then releases the garbage that it permits.
func (s *shipper) writeMark(ctx context.Context, uploaded *backup.Segment) error {
	w, state, settings := &s.marks, s.progress.getState(), s.Leader.Retention.Settings()
	next, endTime := w.last, cmp.Or(uploaded.LastTime, state.lastTime)
	next.Position, next.Time = uploaded.Name.Position, backup.NewWallTime(endTime.Wall)
	next.ClockOffset = s.measureClockOffset(endTime.Wall)
	var releasedCellTime *time.Duration
	if state.snapshot != nil {
		releasedCellTime = next.ReleaseGarbage(endTime, settings)
	}
	if time.Since(w.sampleTime) >= backup.MaxShippingDelay {
		next.MapVersion = backup.GetLaterVersion(next.MapVersion, w.sampledVersion)
		w.sampledVersion, w.sampleTime = s.service.Config.GetMapVersion(), time.Now()
	}
	if err := s.target.Marks.WriteEmptyBlob(ctx, next.String()); err != nil {
		return err
	}
	replaced := slices.DeleteFunc(w.stored, func(m backup.Mark) bool { return m == next })
	w.last, w.stored, w.isPaused = next, []backup.Mark{next}, settings.GarbagePaused
	s.progress.updateState(func(state *progressState) {
		state.releasedCellTime, state.marked = releasedCellTime, next
	})
	select {
	case w.deletions <- replaced:
	default:
		w.stored = append(replaced, next)
	}
	return nil
}

// runMarkDeletions deletes the replaced marks on its own goroutine, because a store that refuses or delays deletions
// must not stop the log. After an error, it keeps the remaining ones until the next mark.
func (s *shipper) runMarkDeletions(ctx context.Context, deletions <-chan []backup.Mark) {
	var pending []backup.Mark
	for {
		select {
		case replaced := <-deletions:
			pending = append(pending, replaced...)
		case <-ctx.Done():
			return
		}
		var err error
		for err == nil && len(pending) > 0 {
			if err = s.target.Marks.DeleteBlob(ctx, pending[len(pending)-1].String()); err == nil {
				pending = pending[:len(pending)-1]
			}
		}
		if ctx.Err() == nil {
			s.progress.updateState(func(state *progressState) { state.markDeletionFailure = err })
		}
	}
}
