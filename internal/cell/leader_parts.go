package cell

import (
	"time"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
)

// leaderParts are the parts of a Leader. Each lists its dependencies, and none refers to the Leader.
type leaderParts struct {
	Retention   *Retention
	Limiter     *ReleaseLimiter
	Transitions Transitions
	Restorer    BucketRestorer
	Moves       *MoveReader
	Stager      *BatchStager
	Contents    *ContentScanner
	Partitions  *Partitions
	statistics  *statistics
	migrator    *migrator
	trimmer     *changeTrimmer
	clocks      *voterClocks
}

// proposeFunc is the type of Leader.proposeEntry.
type proposeFunc func(evaluate func(kv.Transaction, *entry) error) *Proposal

func newLeaderParts(l *Leader, settings *peerpb.CellSettings, loggedTime time.Duration) leaderParts {
	store := l.cell.config.Store
	retention := &Retention{
		cell: l.cell.config.ID, store: store, proposeEntry: l.proposeEntry, updateSlot: make(chan struct{}, 1),
	}
	retention.initialize(settings, loggedTime)
	clocks := &voterClocks{config: &l.cell.config, term: l.term, getReplica: l.getReplica}
	partitions := newPartitions(l)
	trimmer := &changeTrimmer{retention: retention, partitions: partitions, checkRequests: make(chan struct{}, 1)}
	contents := &ContentScanner{
		store: store, getOwnership: l.applied.Load, readClock: l.readClock,
		requestMaintenance: partitions.requestMaintenance, recordChangeBytes: trimmer.recordCount,
	}
	return leaderParts{
		clocks:    clocks,
		trimmer:   trimmer,
		Retention: retention,
		Limiter: &ReleaseLimiter{
			retention: retention, proposeEntry: l.proposeEntry, getOwnership: l.applied.Load, readClock: l.readClock,
			grants: make(chan *peerpb.ReleaseLimit, 1), entries: l.cell.config.PeriodicEntries,
		},
		Transitions: Transitions{
			config: &l.cell.config, proposeEntry: l.proposeEntry, getReplica: l.getReplica,
			getReleasedTime: l.GetReleasedTime, proposeUnfence: l.proposeUnfence,
			getActivationTime: l.getActivationTime,
		},
		Restorer: BucketRestorer{
			cell: l.cell, clocks: clocks, proposeEntry: l.proposeEntry, partitions: partitions,
		},
		Moves: &MoveReader{store: store, proposeEntry: l.proposeEntry, getReplica: l.getReplica, startTask: l.Go},
		Stager: &BatchStager{
			config: &l.cell.config, log: l, getReplica: l.getReplica, newDiskFullError: l.cell.newDiskFullError,
		},
		Contents:   contents,
		Partitions: partitions,
		migrator: &migrator{
			config: &l.cell.config, contents: contents, proposeEntry: l.proposeEntry, getOwnership: l.applied.Load,
			getLoggedTime: l.getLoggedTime, getProtocolVersion: l.cell.getProtocolVersion,
		},
		statistics: &statistics{
			store: store, counters: &l.cell.counters, load: &l.load, contents: contents, getOwnership: l.applied.Load,
		},
	}
}
