package backup

import (
	"context"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/redact"
	"github.com/vokara/cellindex/internal/storage/blob"
)

// replacementRecheckDelay is the cell time between two checks that find a replacement, or fail.
const replacementRecheckDelay = 4 * time.Second

// replacementCheck is the last search of the store for a command that has replaced the backup. Such a command
// can have reached only another side of a partition, whose backup then references the cell's garbage.
//
// Invariant: a mark releases no garbage that is newer than the start of a search which has found none.
type replacementCheck struct {
	// cellTime precedes the start of the search. It is 0 before the first one.
	cellTime     time.Duration
	isUnreplaced bool
}

// isUnreplaced reports whether the store had no such command at the start of the window that ends at endTime.
// The control cell reports the retirement, and the command that it asks for retires the other backup.
func (s *shipper) isUnreplaced(
	ctx context.Context, endTime time.Duration, settings *cellindexv1.RetentionSettings,
) bool {
	check, interval := &s.replacementCheck, replacementRecheckDelay
	if check.isUnreplaced {
		interval = settings.RestoreWindow.AsDuration()
	}
	if check.cellTime == 0 || endTime-check.cellTime > interval {
		successors, err := s.region.ListSuccessors(ctx)
		isOther := func(next Successor) bool { return !blob.IsSameURL(next.URL, redact.URL(settings.BackupUrl)) }
		*check = replacementCheck{endTime, err == nil && !slices.ContainsFunc(successors, isOther)}
	}
	return check.isUnreplaced
}
