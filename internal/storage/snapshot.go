package storage

// Snapshot is a background View that knows its position in the log.
type Snapshot struct {
	*View
	applied position
}

// NewSnapshot returns a snapshot that the caller must close.
func (s *Store) NewSnapshot() *Snapshot {
	view := s.NewBackgroundView()
	applied, err := view.readApplied()
	if err != nil {
		view.Close()
		view.err = err
	}
	return &Snapshot{view, applied}
}

// Applied returns the position of the last entry that the snapshot includes.
func (s *Snapshot) Applied() (index, term uint64) { return s.applied.index, s.applied.term }
