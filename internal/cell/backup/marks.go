package backup

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
)

// Mark is the name of an empty blob, the high-water mark of an incarnation. It shows that segments at the
// end of the log are missing, which would otherwise look like lag.
//
// Invariant: a leader delivers no garbage that is newer than the releasedCellTime or the ReleasedTime of a stored
// Mark, and never lowers the former. So a restored state from then on references no freed location, whatever is lost.
type Mark struct {
	// Position and time are those of an uploaded entry. The index is 0 before the first one of the incarnation.
	Position
	Time WallTime
	// ReleasedTime is a wall time, so it also bounds the garbage that a span has brought from another cell.
	releasedCellTime time.Duration
	ReleasedTime     WallTime
	// MapVersion is that of a routing map which the control cell has had MaxShippingDelay to upload.
	MapVersion routing.Version
	// ClockOffset is how far Time is ahead of the clocks of most failure domains. It is 0 before protocol version 6,
	// and for a correct clock.
	ClockOffset time.Duration
}

func (m Mark) String() string {
	text := fmt.Sprintf("%v-%d-%d-%d-%v", m.Position, m.Time, m.releasedCellTime, m.ReleasedTime, m.MapVersion)
	if m.ClockOffset == 0 {
		return text
	}
	return fmt.Sprintf("%s-%d", text, m.ClockOffset)
}

func parseMark(text string) (m Mark, err error) {
	fields := strings.NewReader(text)
	_, err = fmt.Fscanf(fields, "%d-%d-%d-%d-%d-%d.%d", &m.Incarnation, &m.Index, &m.Time,
		&m.releasedCellTime, &m.ReleasedTime, &m.MapVersion.ControlEpoch, &m.MapVersion.Sequence)
	if err == nil && fields.Len() > 0 {
		_, err = fmt.Fscanf(fields, "-%d", &m.ClockOffset)
	}
	return m, err
}

// MergeMarks returns the maximum of each field of the marks of the last incarnation. marks is sorted.
func MergeMarks(marks []Mark) (merged Mark) {
	for _, next := range marks {
		if next.Incarnation == merged.Incarnation {
			if merged.releasedCellTime > next.releasedCellTime {
				next.releasedCellTime, next.ReleasedTime = merged.releasedCellTime, merged.ReleasedTime
			} else if merged.releasedCellTime == next.releasedCellTime {
				next.ReleasedTime = max(next.ReleasedTime, merged.ReleasedTime)
			}
			next.MapVersion = GetLaterVersion(next.MapVersion, merged.MapVersion)
		}
		merged = next
	}
	return merged
}

// hasReleasedAfter reports whether m has released garbage that the state of incarnation at entryTime can reference.
func (m Mark) hasReleasedAfter(incarnation uint64, entryTime cell.EntryTime) bool {
	// The cell times of two incarnations are not comparable.
	return (m.Incarnation == incarnation && m.releasedCellTime > entryTime.Cell) ||
		(m.Incarnation > incarnation && m.ReleasedTime > NewWallTime(entryTime.Wall))
}

// provesSnapshot reports whether the cell had stored a snapshot before m, which every release requires.
func (m Mark) provesSnapshot() bool { return m.ReleasedTime != 0 }

// GetLaterVersion returns the maximum of two versions of the routing map.
func GetLaterVersion(a, b routing.Version) routing.Version {
	return slices.MaxFunc([]routing.Version{a, b}, routing.Version.Compare)
}

// ReleaseGarbage raises the released times to those that settings permit if end is restorable.
// It returns the cell.BackupProgress.ReleasedTime that applies once m is stored.
func (m *Mark) ReleaseGarbage(end cell.EntryTime, settings *cellindexv1.RetentionSettings) *time.Duration {
	window, endTime := settings.RestoreWindow.AsDuration(), NewWallTime(end.Wall)
	switch {
	case settings.GarbagePaused && m.ReleasedTime != 0:
		// m covers every delivery before the pause. Without a recorded release, earlier marks may be missing.
	case end.Cell-window > m.releasedCellTime:
		m.releasedCellTime, m.ReleasedTime = end.Cell-window, max(endTime-WallTime(window), 0)
	case settings.GarbagePaused:
		// A cell that is younger than window inherits the releases of its spans, whose earlier owners can be removed.
		pauseTime := time.UnixMicro(int64(cell.GetPauseRevision(settings)))
		m.ReleasedTime = max(min(NewWallTime(pauseTime), endTime)-WallTime(window), 0)
	default:
		// A span can be older than its cell. The limit of endTime corrects the mark of a clock that was fast.
		m.ReleasedTime = max(min(m.ReleasedTime, endTime), endTime-WallTime(window), 0)
	}
	if settings.GarbagePaused {
		return nil
	}
	return new(end.Cell - window)
}

// ListMarks returns the stored marks, in log order.
func (b CellBackup) ListMarks(ctx context.Context) ([]Mark, error) {
	return listParsedNames(ctx, b.Marks, "", parseMark)
}
