package backup

import (
	"fmt"
	"slices"
	"strings"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// Loss is the entries at the end of a cell's backup that a restore cannot reach.
type Loss struct {
	// Name is CELL:INDEX, with the last entry that is restored. Accepting it accepts no larger loss.
	Name        string
	Description string
	// IsGap is false if only the last segment is lost, as if its upload had not finished.
	IsGap    bool
	duration time.Duration
}

// findLoss returns nil if the chain reaches the end of the backup.
func (c chain) findLoss() *Loss {
	if !c.isBroken() {
		return nil
	}
	return &Loss{
		Name: fmt.Sprintf("%v:%d", c.cell, c.lastIndex),
		Description: fmt.Sprintf("%v loses its writes from %s to %s: %v", c.cell, formatTime(c.lastTime.toTime()),
			formatTime(max(c.lastListed.time, c.lastTime).toTime()), c.describeBreak()),
		IsGap:    position{c.lastListed.incarnation, c.lastListed.firstIndex} != c.getEnd().next(),
		duration: time.Duration(c.lastListed.time - c.lastTime),
	}
}

// CheckWindow fails if the cell may have released garbage of the restored state. It accepts nil.
func (l *Loss) CheckWindow(settings *cellindexv1.RetentionSettings) error {
	if window := settings.GetRestoreWindow().AsDuration(); l != nil && l.duration > window {
		return fmt.Errorf("the state at %s precedes the restore window of %v, and %w", l.Name, window, ErrRetired)
	}
	return nil
}

// CheckLosses refuses the gaps among losses that acceptedNames lacks, and describes the other
// losses that it lacks. It ignores nil.
func CheckLosses(acceptedNames []string, losses ...*Loss) (unaccepted []string, _ error) {
	var names, descriptions []string
	hasUnacceptedGap := false
	for _, loss := range losses {
		if loss == nil {
			continue
		}
		names, descriptions = append(names, loss.Name), append(descriptions, loss.Description)
		if !slices.Contains(acceptedNames, loss.Name) {
			unaccepted, hasUnacceptedGap = append(unaccepted, loss.Description), hasUnacceptedGap || loss.IsGap
		}
	}
	if !hasUnacceptedGap {
		return unaccepted, nil
	}
	return nil, fmt.Errorf("the backup has a gap: %s. Put the files back, or repeat the command with --accept-loss %s",
		strings.Join(descriptions, "; "), strings.Join(names, ","))
}
