package backup

import (
	"fmt"
	"slices"
	"strings"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// Loss is something that a region had, and that a restore from its backup lacks.
type Loss struct {
	// Name identifies the restored state, as in CELL:INDEX. Accepting it accepts no larger loss.
	Name        string
	Description string
	// isLastSegment is true if only one segment is lost, as if its upload had not finished.
	isLastSegment bool
}

// findLoss returns nil if the chain reaches the end of the backup.
func (c Chain) findLoss() *Loss {
	if !c.IsBroken() {
		return nil
	}
	endTime := "an unknown time"
	if c.LastListed.Time > c.LastTime {
		endTime = "at least " + FormatTime(c.LastListed.Time.ToTime())
	}
	loss := &Loss{
		Name: formatLossName(c.Cell, c.LastIndex),
		Description: fmt.Sprintf("%v loses its writes from %s to %s: %v",
			c.Cell, FormatTime(c.getCompleteTime()), endTime, c.DescribeBreak()),
		isLastSegment: c.discardTime == 0 && !c.lacksMark &&
			Position{c.LastListed.Incarnation, c.LastListed.firstIndex} == c.getEnd().next(),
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

// AddRollbackLoss records a loss if the store has had a later mark than it has now. recorded is the end that the
// cell has last reported to the control cell, or nil. Read it before e, so that a new mark cannot look like a lost one.
func (e *End) AddRollbackLoss(recorded *peerpb.BackupEnd) {
	last := Position{recorded.GetIncarnation(), recorded.GetIndex()}
	isReached := !last.IsAfter(Position{e.Point.Incarnation, e.Point.LastIndex}) || !last.IsAfter(e.mark.Position)
	if isReached || (e.Loss != nil && !e.Loss.isLastSegment) {
		return
	}
	id := routing.CellID(e.Point.CellId)
	e.Loss = &Loss{
		Name: formatLossName(id, e.Point.LastIndex),
		Description: fmt.Sprintf("%v loses its writes after %s: the backup store has lost its record of the log "+
			"up to entry %d of incarnation %d", id, FormatTime(e.Time), last.Index, last.Incarnation),
	}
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
