package recovery

import (
	"context"
	"fmt"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell/backup"
)

// findBackupEnd returns zero if backup is disabled.
func (r Region) findBackupEnd(ctx context.Context, s cellInventory) (backup.End, error) {
	url := r.findNewestRetention(s).GetBackupUrl()
	if url == "" {
		return backup.End{}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	stored, err := backup.OpenRegion(url, r.Map.RegionID())
	if err != nil {
		return backup.End{}, err
	}
	defer stored.Close()
	return stored.FindEnd(ctx, s.cell)
}

// reachesEnd reports whether c is known to have the committed entries up to end, which may be nil, or is of a later
// incarnation. Only the leader that has uploaded them, and its successors, are sure to have those entries.
func (c replicaCopy) reachesEnd(end *peerpb.RestorePoint) bool {
	if incarnation := c.Manifest.Cell.GetIncarnation(); incarnation != end.GetIncarnation() {
		return incarnation > end.GetIncarnation()
	}
	return c.CommitIndex >= end.GetLastIndex() || (c.LastIndex >= end.LastIndex && c.LastTerm >= end.WriterTerm)
}

// findLastCommittedIndex returns the last entry of c that its own log or a backup up to end shows to be committed.
func (c replicaCopy) findLastCommittedIndex(end *peerpb.RestorePoint) uint64 {
	if end.GetWriterTerm() == 0 || c.Manifest.Cell.GetIncarnation() != end.Incarnation || c.LastTerm < end.WriterTerm {
		return c.CommitIndex
	}
	return max(c.CommitIndex, min(c.LastIndex, end.LastIndex))
}

// compareWithBackup sets backupEnd. It sets Summary.NewerBackup unless the backup is known to end within the most
// complete replica.
func (p *Restart) compareWithBackup(ctx context.Context) {
	if p.state.replica == nil {
		return
	}
	id := p.inventory.cell
	latest, _ := p.inventory.findMostCompleteCopy("")
	end, err := p.region.findBackupEnd(ctx, p.inventory)
	switch p.backupEnd = end; {
	case p.state.replica.Archive != "": // It is meant to replace later states.
	case err != nil:
		p.Summary.NewerBackup = fmt.Sprintf("the backup of %s can be newer than the replica, and is unreadable: %v",
			id, err)
	case !latest.reachesEnd(end.Point):
		p.Summary.NewerBackup = fmt.Sprintf("the backup of %s is newer than the replica: it has the writes until %s",
			id, backup.FormatTime(end.Time))
	}
}
