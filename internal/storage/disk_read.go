package storage

// This file keeps the reads that wait for the disk from blocking EngineConfig.Loop.

// beginDiskRead must be followed by endDiskRead.
func (s *Store) beginDiskRead() {
	s.diskReadCount.Add(1)
	s.engine.config.Loop.PrepareToBlock()
}

func (s *Store) endDiskRead() { s.diskReadCount.Add(-1) }

// prepareToReadTables precedes a use of Pebble, which makes a reader wait for any other that is
// loading the same block or opening the same table.
func (s *Store) prepareToReadTables() {
	if s.diskReadCount.Load() > 0 {
		s.engine.config.Loop.PrepareToBlock()
	}
}
