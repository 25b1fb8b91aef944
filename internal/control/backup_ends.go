package control

import (
	"context"
	"errors"
	"time"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

const (
	maxEndRecordInterval = time.Minute
	endRecordsPerWindow  = 16
)

// A store that is rolled back as a whole looks intact, so the control cell records how far each backup has reached.
// The records have their own keys, because each change of the state would also change the routing map.
var backupEndKeyPrefix = []byte{0x02, 'e'}

// recordBackupEnds stores what the cells report, if that is due.
func (l *leader) recordBackupEnds(ctx context.Context) error {
	settings := l.state.Retention
	interval := min(settings.GetRestoreWindow().AsDuration()/endRecordsPerWindow, maxEndRecordInterval)
	if settings.GetBackupUrl() == "" || time.Since(l.backupEndsRecordTime) < interval {
		return nil
	}
	l.backupEndsRecordTime = time.Now()
	return l.commit(ctx, func(writer kv.Writer) (err error) {
		for _, observed := range l.cells {
			if end := observed.Leader.GetCell().GetBackupEnd(); end != nil {
				err = errors.Join(err, writeRecord(writer, encodeCellKey(backupEndKeyPrefix, observed.ID), end))
			}
		}
		return err
	})
}

// readBackupEnd returns nil unless the cell id has reported an end of the backup that was enabled at enableTime.
func (s *store) readBackupEnd(ctx context.Context, id routing.CellID, enableTime time.Time) (*peerpb.BackupEnd, error) {
	end := &peerpb.BackupEnd{}
	err := s.log.Execute(ctx, func(transaction kv.Transaction) error {
		value, _, err := transaction.Get(encodeCellKey(backupEndKeyPrefix, id))
		return errors.Join(err, end.UnmarshalVT(value))
	})
	if err != nil || end.EnableTime != enableTime.UnixNano() {
		return nil, err
	}
	return end, nil
}
