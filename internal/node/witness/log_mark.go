package witness

import "cmp"

// LogMark is a committed entry that a replica in the directory has synced.
type LogMark struct {
	Cell, Incarnation, ReplicaID, Index uint64
}

// Compare orders two marks of one cell in one directory by time.
func (m LogMark) Compare(other LogMark) int {
	return cmp.Or(
		cmp.Compare(m.Incarnation, other.Incarnation),
		cmp.Compare(m.ReplicaID, other.ReplicaID),
		cmp.Compare(m.Index, other.Index),
	)
}

// LogMarks returns the stored marks, until SetLogMarks is called.
func (l *Ledger) LogMarks() []LogMark {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.logMarks
}

// SetLogMarks sets the marks that the next write stores.
func (l *Ledger) SetLogMarks(marks []LogMark) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.logMarks = marks
}
