package recovery

import (
	"context"
	"fmt"

	"github.com/vokara/cellindex/internal/cell/backup"
)

// compareWithBackup sets Summary.NewerBackup, unless the backup is known to end within the most complete replica.
func (p *Restart) compareWithBackup(ctx context.Context) {
	url, id := p.findNewestRetention().GetBackupUrl(), p.inventory.cell
	latest, _ := p.inventory.findMostCompleteCopy("")
	if url == "" || p.state.replica == nil || p.state.replica.Archive != "" {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	var end backup.End
	stored, err := backup.OpenRegion(url, p.region.Map.RegionID())
	if err == nil {
		defer stored.Close()
		end, err = stored.FindEnd(ctx, id)
	}
	storedEnd := backup.Position{Incarnation: end.Point.GetIncarnation(), Index: end.Point.GetLastIndex()}
	replicaEnd := backup.Position{Incarnation: latest.Manifest.Cell.GetIncarnation(), Index: latest.LastIndex}
	switch {
	case err != nil:
		p.Summary.NewerBackup = fmt.Sprintf("the backup of %s can be newer than the replica, and is unreadable: %v",
			id, err)
	case storedEnd.IsAfter(replicaEnd):
		p.Summary.NewerBackup = fmt.Sprintf("the backup of %s is newer than the replica: it has the writes until %s",
			id, backup.FormatTime(end.Time))
	}
}
