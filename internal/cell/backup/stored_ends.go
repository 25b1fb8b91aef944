package backup

import "github.com/vokara/cellindex/internal/base/peerpb"

// Encode returns the fields from which ParseEnd reproduces e.
func (e End) Encode() *peerpb.InitialRestore_Cell {
	stored := &peerpb.InitialRestore_Cell{Point: e.GetStagedPoint()}
	if e.Point != nil {
		stored.EndTimeNanoseconds = int64(NewWallTime(e.Time))
	}
	if e.Loss != nil {
		stored.Loss = &peerpb.InitialRestore_Loss{
			Name: e.Loss.Name, Description: e.Loss.Description,
			IsLastSegment: e.Loss.isLastSegment,
		}
	}
	return stored
}

// ParseEnd returns the end that an interrupted restore has stored, with the evidence of latest, the current
// end of that cell: its mark, and any larger loss after the same point.
func ParseEnd(stored *peerpb.InitialRestore_Cell, latest End) End {
	end := End{Point: stored.Point.CloneVT(), cell: latest.cell, mark: latest.mark, marks: latest.marks}
	if len(stored.Point.GetEarlierCopies()) > 0 {
		if end.pointWithCopies, end.Point.EarlierCopies = stored.Point, nil; end.Point.Snapshot == "" {
			end.Point = nil
		}
	}
	if loss := stored.Loss; loss != nil {
		end.Loss = &Loss{loss.Name, loss.Description, loss.IsLastSegment}
	}
	if end.Point == nil {
		return end
	}
	end.Time = WallTime(stored.EndTimeNanoseconds).ToTime()
	if latest.Loss == nil || !latest.Point.EqualVT(end.Point) {
		return end
	}
	if end.Loss == nil || end.Loss.isLastSegment {
		end.Loss = new(*latest.Loss)
	}
	return end
}
