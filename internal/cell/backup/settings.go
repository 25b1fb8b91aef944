package backup

import (
	"cmp"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/storage/blob"
)

const (
	defaultRestoreWindow = 24 * time.Hour
	minRestoreWindow     = time.Second
	maxRetentionPeriod   = 366 * 24 * time.Hour
)

// ValidateUpdate checks the parameters that do not depend on the region.
func ValidateUpdate(request *cellindexv1.UpdateRetentionRequest) error {
	if request.GetBackupUrl() != "" {
		store, err := blob.Open(*request.BackupUrl)
		if err != nil {
			return err
		}
		store.Close()
	}
	return cmp.Or(
		validatePeriod("restore window", request.RestoreWindow, minRestoreWindow),
		validatePeriod("garbage grace period", request.GarbageGracePeriod, 0),
	)
}

func validatePeriod(name string, period *durationpb.Duration, minimum time.Duration) error {
	if actual := period.AsDuration(); period != nil && (actual < minimum || actual > maxRetentionPeriod) {
		return fmt.Errorf("%s is %v, expected %v to %v", name, actual, minimum, maxRetentionPeriod)
	}
	return nil
}

// UpdateSettings returns the revision that a valid request makes of previous.
func UpdateSettings(
	previous *cellindexv1.RetentionSettings, request *cellindexv1.UpdateRetentionRequest, now time.Time,
) (*cellindexv1.RetentionSettings, error) {
	next := previous.CloneVT()
	// The clock lets an update prevail over one that only unreachable cells have.
	next.Revision = max(previous.Revision+1, uint64(now.UnixMicro()))
	next.GarbageGracePeriod = cmp.Or(request.GarbageGracePeriod, previous.GarbageGracePeriod)
	next.RestoreWindow = cmp.Or(request.RestoreWindow, previous.RestoreWindow, durationpb.New(defaultRestoreWindow))
	if request.BackupUrl != nil {
		next.BackupUrl = *request.BackupUrl
	}
	previousWindow := previous.RestoreWindow.AsDuration()
	switch windowStart := now.Add(-previousWindow); {
	case next.BackupUrl != previous.BackupUrl:
		next.EarliestRestoreTime = timestamppb.New(now)
	case next.RestoreWindow.AsDuration() > previousWindow && windowStart.After(previous.EarliestRestoreTime.AsTime()):
		next.EarliestRestoreTime = timestamppb.New(windowStart)
	}
	if request.GarbagePaused == nil {
		return next, nil
	}
	next.GarbagePaused = *request.GarbagePaused
	if !next.GarbagePaused && next.SourceRegionId != "" {
		if !request.SourceRegionRetired {
			return nil, fmt.Errorf("this region is a restored copy of region %s, which may still reference "+
				"its garbage; pass --confirm once that region and its backup are retired", next.SourceRegionId)
		}
		next.SourceRegionId = ""
	}
	return next, nil
}
