package storage

// Stats describes a store. The counters start when it is opened.
type Stats struct {
	DiskBytes, MemtableBytes, CompactionDebtBytes uint64
	// ReadAmplification is the number of tables that a lookup may have to consult.
	ReadAmplification           int
	FlushCount, CompactionCount int64
}

// LatestStats returns the last result of MeasureStats, or nil. It never waits.
func (s *Store) LatestStats() *Stats { return s.latestStats.Load() }

// MeasureStats waits while the store writes its metadata.
func (s *Store) MeasureStats() *Stats {
	metrics := s.db.Metrics()
	stats := &Stats{
		DiskBytes:           metrics.DiskSpaceUsage(),
		MemtableBytes:       metrics.MemTable.Size + uint64(s.memtableSize.Load()),
		CompactionDebtBytes: metrics.Compact.EstimatedDebt,
		ReadAmplification:   metrics.ReadAmp(),
		FlushCount:          metrics.Flush.Count,
		CompactionCount:     metrics.Compact.Count,
	}
	s.publishStats(stats)
	return stats
}

func (s *Store) publishStats(stats *Stats) {
	s.engine.diskSize.Add(int64(stats.DiskBytes))
	previous := s.latestStats.Swap(stats)
	if previous != nil {
		s.engine.diskSize.Add(-int64(previous.DiskBytes))
	}
}
