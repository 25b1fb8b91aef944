package cell

import "time"

// GetReleasedTime returns a cell time up to which locations of the owned spans can have been released, whatever
// the wall clock shows. The limit trails the start of the restore window, at which a resumed span ends its hold.
func (l *Leader) GetReleasedTime() time.Duration {
	releasedTime := l.readClock() - l.Retention.Settings().GetRestoreWindow().AsDuration()
	if limit := l.Limiter.committed.Load().CellTime; limit != nil {
		return max(releasedTime, time.Duration(*limit))
	}
	return releasedTime
}
