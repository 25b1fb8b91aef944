package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
)

// mark is the name of an empty blob, the high-water mark of an incarnation. It shows that segments at the
// end of the log are missing, which would otherwise look like lag.
//
// Invariant: a leader delivers no garbage that is newer than the releasedCellTime or the releasedTime of a stored
// mark, and never lowers the former. So a restored state from then on references no freed location, whatever is lost.
type mark struct {
	// position and time are those of an uploaded entry. The index is 0 before the first one of the incarnation.
	position
	time wallTime
	// releasedTime is a wall time, so it also bounds the garbage that a span has brought from another cell.
	releasedCellTime time.Duration
	releasedTime     wallTime
	// mapVersion is that of a routing map which the control cell has had maxShippingDelay to upload.
	mapVersion routing.Version
}

func (m mark) String() string {
	return fmt.Sprintf("%v-%d-%d-%d-%v", m.position, m.time, m.releasedCellTime, m.releasedTime, m.mapVersion)
}

func parseMark(text string) (m mark, err error) {
	_, err = fmt.Sscanf(text, "%d-%d-%d-%d-%d-%d.%d", &m.incarnation, &m.index, &m.time,
		&m.releasedCellTime, &m.releasedTime, &m.mapVersion.ControlEpoch, &m.mapVersion.Sequence)
	return m, err
}

// mergeMarks returns the maximum of each field of the marks of the last incarnation. marks is sorted.
func mergeMarks(marks []mark) (merged mark) {
	for _, next := range marks {
		if next.incarnation == merged.incarnation {
			if merged.releasedCellTime > next.releasedCellTime {
				next.releasedCellTime, next.releasedTime = merged.releasedCellTime, merged.releasedTime
			} else if merged.releasedCellTime == next.releasedCellTime {
				next.releasedTime = max(next.releasedTime, merged.releasedTime)
			}
			next.mapVersion = getLaterVersion(next.mapVersion, merged.mapVersion)
		}
		merged = next
	}
	return merged
}

// hasReleasedAfter reports whether m has released garbage that the state of incarnation at entryTime can reference.
func (m mark) hasReleasedAfter(incarnation uint64, entryTime cell.EntryTime) bool {
	// The cell times of two incarnations are not comparable.
	return (m.incarnation == incarnation && m.releasedCellTime > entryTime.Cell) ||
		(m.incarnation > incarnation && m.releasedTime > newWallTime(entryTime.Wall))
}

// provesSnapshot reports whether the cell had stored a snapshot before m, which every release requires.
func (m mark) provesSnapshot() bool { return m.releasedTime != 0 }

func getLaterVersion(a, b routing.Version) routing.Version {
	return slices.MaxFunc([]routing.Version{a, b}, routing.Version.Compare)
}

// releaseGarbage raises the released times to those that settings permit if end is restorable.
// It returns the cell.BackupProgress.ReleasedTime that applies once m is stored.
func (m *mark) releaseGarbage(end cell.EntryTime, settings *cellindexv1.RetentionSettings) *time.Duration {
	window, endTime := settings.RestoreWindow.AsDuration(), newWallTime(end.Wall)
	switch {
	case settings.GarbagePaused && m.releasedTime != 0:
		// m covers every delivery before the pause. Without a recorded release, earlier marks may be missing.
	case end.Cell-window > m.releasedCellTime:
		m.releasedCellTime, m.releasedTime = end.Cell-window, max(endTime-wallTime(window), 0)
	case settings.GarbagePaused:
		// A cell that is younger than window inherits the releases of its spans, whose earlier owners can be removed.
		pauseTime := time.UnixMicro(int64(cell.GetPauseRevision(settings)))
		m.releasedTime = max(min(newWallTime(pauseTime), endTime)-wallTime(window), 0)
	default:
		// A span can be older than its cell. The limit of endTime corrects the mark of a clock that was fast.
		m.releasedTime = max(min(m.releasedTime, endTime), endTime-wallTime(window), 0)
	}
	if settings.GarbagePaused {
		return nil
	}
	return new(end.Cell - window)
}

func (b cellBackup) listMarks(ctx context.Context) ([]mark, error) {
	return listParsedNames(ctx, b.marks, "", parseMark)
}

// markWriter holds the state of a shipper's marks.
type markWriter struct {
	// last is zero until the incarnation has a mark.
	last mark
	// isPaused means that last was written while the garbage was paused.
	isPaused bool
	// stored lists the marks that the next one replaces.
	stored []mark
	// deletions passes replaced marks to runMarkDeletions. Each attempt has its own, because the next one can
	// repeat the name of a mark while it resumes the log.
	deletions chan []mark
	// sampledVersion is the version of the node's routing map at sampleTime.
	sampledVersion routing.Version
	sampleTime     time.Time
}

func (s *shipper) loadMarks(ctx context.Context, newest chain) error {
	stored, err := s.target.listMarks(ctx)
	if err != nil {
		return err
	}
	if s.marks.last == (mark{}) && s.leader.Retention.Settings().GarbagePaused {
		if stored, err = s.inheritRelease(ctx, stored, newest); err != nil {
			return err
		}
	}
	s.marks.stored = slices.DeleteFunc(stored, func(m mark) bool { return m.incarnation != s.leadership.incarnation })
	s.marks.last = mergeMarks(append([]mark{s.marks.last}, s.marks.stored...))
	return nil
}

// inheritRelease returns stored with the mark of a new incarnation, if it inherits a release. That mark precedes
// the first segment, after which an absent mark would look like a deleted one.
func (s *shipper) inheritRelease(ctx context.Context, stored []mark, newest chain) ([]mark, error) {
	own, last := s.leadership.incarnation, mergeMarks(stored)
	first := mark{position: position{incarnation: own}, time: last.time}
	first.releasedTime = findInheritedRelease(stored, newest, own)
	if first.releasedTime == 0 || last.incarnation >= own {
		return stored, nil
	}
	return append(stored, first), s.target.marks.writeEmptyBlob(ctx, first.String())
}

// findInheritedRelease returns the releasedTime of the incarnations before incarnation, if that has uploaded nothing
// and so has released nothing. It returns 0 unless the last one in newest has recorded a release.
func findInheritedRelease(marks []mark, newest chain, incarnation uint64) (releasedTime wallTime) {
	previous := max(newest.snapshot.incarnation, newest.lastListed.incarnation)
	isRecorded := func(m mark) bool { return m.incarnation == previous && m.releasedTime != 0 }
	if previous >= incarnation || !slices.ContainsFunc(marks, isRecorded) {
		return 0
	}
	for _, m := range marks {
		releasedTime = max(releasedTime, m.releasedTime)
	}
	return releasedTime
}

// writeMark follows the upload of each segment, and only then releases the garbage that it permits.
func (s *shipper) writeMark(ctx context.Context, uploaded *segment) error {
	w, state, settings := &s.marks, s.progress.getState(), s.leader.Retention.Settings()
	next, endTime := w.last, cmp.Or(uploaded.lastTime, state.lastTime)
	next.position, next.time = uploaded.name.position, newWallTime(endTime.Wall)
	var releasedCellTime *time.Duration
	if state.snapshot != nil {
		releasedCellTime = next.releaseGarbage(endTime, settings)
	}
	if time.Since(w.sampleTime) >= maxShippingDelay {
		next.mapVersion = getLaterVersion(next.mapVersion, w.sampledVersion)
		w.sampledVersion, w.sampleTime = s.service.config.GetMapVersion(), time.Now()
	}
	if err := s.target.marks.writeEmptyBlob(ctx, next.String()); err != nil {
		return err
	}
	replaced := slices.DeleteFunc(w.stored, func(m mark) bool { return m == next })
	w.last, w.stored, w.isPaused = next, []mark{next}, settings.GarbagePaused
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
func (s *shipper) runMarkDeletions(ctx context.Context, deletions <-chan []mark) {
	var pending []mark
	for {
		select {
		case replaced := <-deletions:
			pending = append(pending, replaced...)
		case <-ctx.Done():
			return
		}
		var err error
		for err == nil && len(pending) > 0 {
			if err = s.target.marks.deleteBlob(ctx, pending[len(pending)-1].String()); err == nil {
				pending = pending[:len(pending)-1]
			}
		}
		if ctx.Err() == nil {
			s.progress.updateState(func(state *progressState) { state.markDeletionFailure = err })
		}
	}
}
