package history

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/vokara/cellindex/internal/base/routing"
)

// Outage is a period in which cells were deliberately left without a majority.
type Outage struct {
	// Cells is empty for the whole region.
	Cells []string `json:"cells,omitempty"`
	// Start and End are zero if the period is unknown.
	Start time.Time `json:"start,omitzero"`
	End   time.Time `json:"end,omitzero"`
}

// ParseOutage parses "CELL,..." or "all", optionally followed by "@START/END" in RFC 3339.
func ParseOutage(text string) (outage Outage, _ error) {
	names, period, hasPeriod := strings.Cut(text, "@")
	if names != "all" {
		for name := range strings.SplitSeq(names, ",") {
			cell, err := routing.ParseCellID(name)
			if err != nil {
				return Outage{}, fmt.Errorf("outage %q: %w", text, err)
			}
			outage.Cells = append(outage.Cells, cell.String())
		}
	}
	if !hasPeriod {
		return outage, nil
	}
	start, end, _ := strings.Cut(period, "/")
	err := errors.Join(outage.Start.UnmarshalText([]byte(start)), outage.End.UnmarshalText([]byte(end)))
	if err != nil || outage.End.Before(outage.Start) {
		return Outage{}, fmt.Errorf("period of the outage is %q, expected START/END as ascending RFC 3339 times",
			period)
	}
	return outage, nil
}

// IncludesCell reports whether the outage stopped cell.
func (o Outage) IncludesCell(cell string) bool {
	return len(o.Cells) == 0 || slices.Contains(o.Cells, cell)
}

// OverlapsPeriod reports whether the outage may have lasted at any time from start to end.
func (o Outage) OverlapsPeriod(start, end time.Time) bool {
	return o.End.IsZero() || !end.Before(o.Start) && !start.After(o.End)
}
