package cell

import (
	"sync/atomic"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

// counters is the live form of peerpb.CellCounters.
type counters struct {
	reads, writes, duplicates, redirects, diskFullRefusals atomic.Uint64
}

// Report describes the replica without I/O. A follower reports only counters.
// The caller must not modify the result.
func (c *Cell) Report() *peerpb.CellReport {
	report := &peerpb.CellReport{Counters: &peerpb.CellCounters{
		Reads:            c.counters.reads.Load(),
		Writes:           c.counters.writes.Load(),
		Duplicates:       c.counters.duplicates.Load(),
		Redirects:        c.counters.redirects.Load(),
		DiskFullRefusals: c.counters.diskFullRefusals.Load(),
	}}
	leader := c.leader.Load()
	if leader == nil {
		return report
	}
	report.RefusesWrites = c.config.IsDiskFull()
	report.IsLeader, report.Load, report.Contents = true, leader.load.latest.Load(), leader.Contents.latest.Load()
	leader.Retention.addToReport(report, c.config.WallClock())
	if c.SupportsProtocol(peerpb.ProtocolV5) {
		report.ReleaseLimit = leader.Limiter.describeStatus()
	}
	leader.applied.Load().AddToReport(report)
	report.OwnershipBackupPending = leader.Retention.isOwnershipBackupPending()
	return report
}
