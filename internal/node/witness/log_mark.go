package witness

import (
	"cmp"
	"maps"
	"math"
	"slices"
)

// LogMark is a committed entry that a replica in the directory has synced. Only the
// replica that has its cell's mark may run.
type LogMark struct {
	Cell, Incarnation, ReplicaID, Index uint64
}

// completenessMark belongs to no cell. A stored list that includes it has a mark for every replica that may run.
var completenessMark = LogMark{Cell: math.MaxUint64}

// Compare orders two marks of one cell in one directory by time.
func (m LogMark) Compare(other LogMark) int {
	return cmp.Or(
		cmp.Compare(m.Incarnation, other.Incarnation),
		cmp.Compare(m.ReplicaID, other.ReplicaID),
		cmp.Compare(m.Index, other.Index),
	)
}

// GetLogMark returns the mark of a cell.
func (l *Ledger) GetLogMark(cell uint64) (mark LogMark, found bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	mark, found = l.logMarks[cell]
	return mark, found
}

// AddLogMark durably makes mark the one of its cell.
func (l *Ledger) AddLogMark(mark LogMark) error {
	defer l.acquireWriteSlot()()
	return l.write(l.Claim(), mark)
}

// ImportLogMark adds the mark of a replica that an earlier release created, which ran replicas
// without one. It does nothing unless that release wrote the ledger. Call it before any write.
func (l *Ledger) ImportLogMark(mark LogMark) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.mayLackLogMarks && l.logMarks[mark.Cell].Compare(mark) < 0 {
		l.logMarks[mark.Cell] = mark
	}
}

// AdvanceLogMark replaces an earlier mark of the same replica, from the next write on.
func (l *Ledger) AdvanceLogMark(mark LogMark) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if known := l.logMarks[mark.Cell]; known.ReplicaID == mark.ReplicaID && known.Compare(mark) < 0 {
		l.logMarks[mark.Cell] = mark
	}
}

// DeleteLogMark deletes the mark that equals mark except for its Index, from the next write on.
func (l *Ledger) DeleteLogMark(mark LogMark) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if known := l.logMarks[mark.Cell]; known.ReplicaID == mark.ReplicaID && known.Incarnation == mark.Incarnation {
		delete(l.logMarks, mark.Cell)
	}
}

func (l *Ledger) loadLogMarks(stored []LogMark) {
	l.mayLackLogMarks = !slices.Contains(stored, completenessMark)
	for _, mark := range stored {
		l.logMarks[mark.Cell] = mark
	}
}

// listLogMarksLocked returns the marks to store, in which added replace those of their cells.
func (l *Ledger) listLogMarksLocked(added []LogMark) []LogMark {
	marks := maps.Clone(l.logMarks)
	marks[completenessMark.Cell] = completenessMark
	for _, mark := range added {
		marks[mark.Cell] = mark
	}
	return slices.Collect(maps.Values(marks))
}
