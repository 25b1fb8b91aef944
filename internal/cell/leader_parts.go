package cell

import (
	"time"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
)

// leaderParts are the parts of a Leader that other packages call. Each lists its
// dependencies, and none refers to the Leader.
type leaderParts struct {
	Retention   *Retention
	Transitions Transitions
	Restorer    BucketRestorer
}

// proposeFunc is the type of Leader.proposeEntry.
type proposeFunc func(evaluate func(kv.Transaction, *entry) error) *Proposal

func newLeaderParts(l *Leader, settings *peerpb.CellSettings, loggedTime time.Duration) leaderParts {
	retention := &Retention{cell: l.cell.config.ID, supportsProtocol: l.SupportsProtocol, proposeEntry: l.proposeEntry}
	retention.initialize(settings, loggedTime)
	return leaderParts{
		Retention:   retention,
		Transitions: Transitions{config: &l.cell.config, proposeEntry: l.proposeEntry},
		Restorer:    BucketRestorer{cell: l.cell, proposeEntry: l.proposeEntry, newWriteScope: l.newWriteScope},
	}
}
