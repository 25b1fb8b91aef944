package cell

import (
	"sync/atomic"

	"github.com/vokara/cellindex/internal/peerpb"
	"github.com/vokara/cellindex/internal/routing"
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
	report.IsLeader, report.Load, report.Contents = true, leader.load.latest.Load(), leader.contents.Load()
	report.GarbageGracePeriod = int64(leader.garbageGracePeriod)

	state := leader.applied.Load()
	for _, record := range state.Records {
		route := routing.Route{Span: record.Span, Cell: record.Cell, Epoch: record.Epoch}.Proto()
		if record.Cell == state.Cell {
			report.Routes = append(report.Routes, route)
		} else {
			report.Redirects = append(report.Redirects, route)
		}
	}
	stored := state.Proto()
	report.OutgoingMoves, report.IncomingMoves, report.CanceledMoves = stored.Outgoing, stored.Incoming, stored.Canceled
	for _, outgoing := range report.OutgoingMoves {
		outgoing.Move.Secret, outgoing.Proof = nil, nil
	}
	for _, incoming := range report.IncomingMoves {
		incoming.Secret = nil
	}
	return report
}
