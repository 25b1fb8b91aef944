package bucketrestore

import (
	"context"

	"github.com/vokara/cellindex/internal/cell/backup/upload"
	"github.com/vokara/cellindex/internal/cell/index"
)

// endReservation follows any attempt of its restore that still runs in the cell, and does not end with its caller.
func (s *Service) endReservation(t *upload.Term, order index.RestoreOrder) error {
	if order.EndKey == "" {
		return nil // A reservation excludes merges.
	}
	if err := t.RestoreSlot.Acquire(t.Context, 1); err != nil {
		return err
	}
	defer t.ReportRequests.AddRequest()
	defer t.RestoreSlot.Release(1)
	defer s.releaseHolds(t.Context, t)
	return t.Leader.Restorer.EndReservation(t.Context, order)
}

// releaseHolds needs the RestoreSlot. The next report or expiry repeats it after a failure.
func (s *Service) releaseHolds(ctx context.Context, t *upload.Term) {
	url := t.Leader.Retention.Settings().GetBackupUrl()
	if url == "" {
		return
	}
	if region, err := s.OpenRegion(url, s.Config.GetRegionID()); err == nil {
		defer region.Close()
		_ = t.ReleaseHolds(ctx, region.OpenCell(t.Cell))
	}
}
