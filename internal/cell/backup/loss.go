package backup

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
)

// Loss is something that a region had, and that a restore from its backup lacks.
type Loss struct {
	// Name identifies the restored state, as in CELL:INDEX. Accepting it accepts no larger loss.
	Name        string
	Description string
	// isLastSegment is true if only one segment is lost, as if its upload had not finished.
	isLastSegment bool
	// unmarkedDuration is how long the cell may have run after the restored state, if no mark bounds its deliveries.
	unmarkedDuration time.Duration
}

// findLoss returns nil if the chain reaches the end of the backup.
func (c chain) findLoss() *Loss {
	if !c.isBroken() {
		return nil
	}
	endTime := "an unknown time"
	if c.lastListed.time > c.lastTime {
		endTime = "at least " + formatTime(c.lastListed.time.toTime())
	}
	loss := &Loss{
		Name: formatLossName(c.cell, c.lastIndex),
		Description: fmt.Sprintf("%v loses its writes from %s to %s: %v",
			c.cell, formatTime(c.getCompleteTime()), endTime, c.describeBreak()),
		isLastSegment: c.discardTime == 0 &&
			position{c.lastListed.incarnation, c.lastListed.firstIndex} == c.getEnd().next(),
	}
	switch {
	case c.lacksMark:
		loss.isLastSegment, loss.unmarkedDuration = false, time.Since(c.lastTime.toTime())
	case c.snapshot.volume.writer == layout1Writer:
		loss.unmarkedDuration = time.Duration(c.lastListed.time - c.lastTime)
	}
	return loss
}

func formatLossName(id routing.CellID, lastIndex uint64) string {
	return fmt.Sprintf("%v:%d", id, lastIndex)
}

// newCellLoss returns the loss of a cell that has no intact snapshot, for the reason cause.
func newCellLoss(id routing.CellID, cause error) *Loss {
	return &Loss{
		Name:        formatLossName(id, 0),
		Description: fmt.Sprintf("%v loses every bucket of which no other cell has a copy: %v", id, cause),
	}
}

// AddSpanLoss records that the cell id has received span after e, and that no other cell has a copy.
func (e *End) AddSpanLoss(id routing.CellID, span routing.Span) {
	if e.Loss == nil {
		e.Loss = &Loss{
			Name:        formatLossName(id, e.Point.GetLastIndex()),
			Description: fmt.Sprintf("no cell has a complete copy of span %v, so %v loses its later writes", span, id),
		}
	}
	e.Loss.isLastSegment = false
}

// AddRollbackLoss records a loss if the store has had a later mark than it has now.
// The lost marks can have released any garbage, so the state counts as one without a mark.
func (e *End) AddRollbackLoss(recorded RecordedEnd) {
	e.recordedMarks, e.witnessErr = recorded.marks, recorded.checkWitnessed()
	rollback := recorded.checkReached(position{e.Point.Incarnation, e.Point.LastIndex})
	if rollback == nil || recorded.checkReached(e.mark.position) == nil {
		return
	}
	if id := routing.CellID(e.Point.CellId); e.Loss == nil || e.Loss.isLastSegment {
		e.Loss = &Loss{
			Name:        formatLossName(id, e.Point.LastIndex),
			Description: fmt.Sprintf("%v loses its writes after %s: %v", id, formatTime(e.Time), rollback),
		}
	}
	e.Loss.unmarkedDuration = max(e.Loss.unmarkedDuration, time.Since(e.Time))
}

// CheckGarbage fails if the cell may have delivered a location that the restored state references.
// state reproduces its cell.OwnershipKeyspaces, and newest are the last known settings of the region.
func (e End) CheckGarbage(state kv.Batch, newest *cellindexv1.RetentionSettings) error {
	if (e.Loss == nil && e.witnessErr == nil) || e.Point == nil {
		return nil
	}
	restored, timeErr := cell.ParseEntryTime(state)
	settings, settingsErr := cell.ParseSettings(state)
	if err := errors.Join(timeErr, settingsErr); err != nil {
		return err
	}
	window := min(settings.Retention.GetRestoreWindow().AsDuration(), newest.GetRestoreWindow().AsDuration())
	precedesWindow := func(unmarkedDuration time.Duration) bool {
		// EarliestRestoreTime records a window that was shorter between the restored and the newest settings.
		return unmarkedDuration > window ||
			(unmarkedDuration > 0 && e.Time.Before(newest.GetEarliestRestoreTime().AsTime()))
	}
	// A later incarnation that has released garbage can have started from a state before the restored one.
	isLaterRelease := func(m mark) bool { return m.incarnation > e.Point.Incarnation && m.releasedCellTime > 0 }
	isReleased := isLaterRelease(e.mark) || slices.ContainsFunc(e.recordedMarks, isLaterRelease) ||
		slices.ContainsFunc(slices.Concat(e.marks, e.recordedMarks), func(m mark) bool {
			return m.hasReleasedAfter(e.Point.Incarnation, restored)
		})
	switch {
	case e.Loss != nil && (isReleased || precedesWindow(e.Loss.unmarkedDuration)):
		return fmt.Errorf("the state at %s may precede the restore window of %v, and %w",
			e.Loss.Name, window, ErrRetired)
	case e.witnessErr != nil && precedesWindow(time.Since(e.Time)):
		return fmt.Errorf("%w. The state precedes the restore window of %v, and %w", e.witnessErr, window, ErrRetired)
	}
	return nil
}

// CheckLosses refuses the losses that acceptedNames lacks. It only describes those of one last segment.
// It ignores nil.
func CheckLosses(acceptedNames []string, losses ...*Loss) (unaccepted []string, _ error) {
	var names, descriptions []string
	isRefused := false
	for _, loss := range losses {
		if loss == nil {
			continue
		}
		names, descriptions = append(names, loss.Name), append(descriptions, loss.Description)
		if !slices.Contains(acceptedNames, loss.Name) {
			unaccepted, isRefused = append(unaccepted, loss.Description), isRefused || !loss.isLastSegment
		}
	}
	if !isRefused {
		return unaccepted, nil
	}
	return nil, fmt.Errorf(
		"the backup is incomplete: %s. Put any missing files back, or repeat the command with --accept-loss %s",
		strings.Join(descriptions, "; "), strings.Join(names, ","))
}
