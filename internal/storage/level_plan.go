package storage

import "github.com/cockroachdb/pebble/v2"

const (
	minBaseLevelSize = 8 << 20
	// A store is large from defaultLargeStoreFactor times the size of its base level on. Its writes then pass
	// through at least three levels below L0.
	defaultLargeStoreFactor = 32
)

// levelPlan says when a store compacts L0, and into what. journal/write-cost.md has the measurements.
type levelPlan struct {
	// sublevelCount is the depth at which L0 is compacted. Each sublevel costs a scan a seek, which the
	// saved compactions repay only in a large store.
	sublevelCount int
	// baseLevelSize is about what a compaction of compactedSublevelCount flushes receives. That compaction rewrites
	// the base level, so a larger one costs more, and a smaller one adds a level through which all data passes.
	baseLevelSize int64
}

func (e *Engine) planLevels(memtableSize, storeSize int64) levelPlan {
	flushedSize := int64(float64(memtableSize) / memtableBytesPerEffectByte)
	plan := levelPlan{compactedSublevelCount, max(compactedSublevelCount*flushedSize, minBaseLevelSize)}
	if storeSize >= e.largeStoreFactor*plan.baseLevelSize {
		plan.sublevelCount *= 2
	}
	return plan
}

func (s *Store) setLevelPlan(options *pebble.Options, plan levelPlan) {
	s.scheduler.sublevelCount.Store(int64(plan.sublevelCount))
	options.L0CompactionThreshold = 2 * plan.sublevelCount // Pebble counts each sublevel twice.
	// A backlog gets a second compaction.
	options.Experimental.L0CompactionConcurrency = 2 * plan.sublevelCount
	options.LBaseMaxBytes = plan.baseLevelSize
}

// updateLevelPlan takes effect with the next flush or compaction.
func (s *Store) updateLevelPlan(memtableSize int64) {
	plan := s.engine.planLevels(memtableSize, s.db.Metrics().Total().TablesSize)
	changeOptions(s.db, func(options *pebble.Options) { s.setLevelPlan(options, plan) })
}
