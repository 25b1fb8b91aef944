package backup

import (
	"fmt"
	"slices"
	"strings"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

// Loss is the entries at the end of a cell's backup that a restore cannot reach.
type Loss struct {
	// Name is CELL:INDEX, with the last entry that is restored. Accepting it accepts no larger loss.
	Name        string
	Description string
	// IsGap is false if only the end is lost, as if its upload had not finished.
	IsGap    bool
	duration time.Duration
}

// findLoss returns nil if the chain reaches the end of the backup.
func (c chain) findLoss() *Loss {
	if !c.isBroken() {
		return nil
	}
	endTime := "an unknown time"
	if c.lastListed.time > c.lastTime {
		endTime = formatTime(c.lastListed.time.toTime())
	}
	return &Loss{
		Name: formatLossName(c.cell, c.lastIndex),
		Description: fmt.Sprintf("%v loses its writes from %s to %s: %v",
			c.cell, formatTime(c.lastTime.toTime()), endTime, c.describeBreak()),
		IsGap:    position{c.lastListed.incarnation, c.lastListed.firstIndex} != c.getEnd().next(),
		duration: time.Duration(c.lastListed.time - c.lastTime),
	}
}

func formatLossName(id routing.CellID, lastIndex uint64) string {
	return fmt.Sprintf("%v:%d", id, lastIndex)
}

// AddEarlyEndLosses sets the Loss of each cell whose backup ends well before the median of ends. Its uploads
// had failed or its last segments are deleted, which its own backup cannot show. A running
// region has advanced by searchDuration between the first and the last of ends.
func AddEarlyEndLosses(ends []*End, settings *cellindexv1.RetentionSettings, searchDuration time.Duration) {
	slices.SortFunc(ends, func(a, b *End) int { return a.lastTime.Compare(b.lastTime) })
	maxSpread := getUploadInterval(settings) + maxShippingDelay + searchDuration
	for _, end := range ends {
		id, medianTime := routing.CellID(end.Point.CellId), ends[len(ends)/2].lastTime
		if end.Loss == nil && medianTime.Sub(end.lastTime) > maxSpread {
			end.Loss = &Loss{
				Name: formatLossName(id, end.Point.LastIndex),
				Description: fmt.Sprintf(
					"%v loses any writes after %s, where its backup ends, while other cells reach %s",
					id, formatTime(end.lastTime), formatTime(medianTime)),
			}
		}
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
