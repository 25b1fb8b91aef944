package backup

import (
	"cmp"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// The upload interval bounds the writes that are lost with every replica, and sets the
// number of requests to the store. The default is the minimum.
const (
	minUploadInterval = time.Second
	maxUploadInterval = time.Minute
)

const (
	// MaxShippingDelay is how long a restore to a recent time waits for the backup to pass
	// that time. An idle cell logs an entry every few seconds.
	MaxShippingDelay = 15 * time.Second
	// A leader uploads a segment at least once per upload interval plus MaxIdleDelay, because
	// it logs its time every 4 s.
	MaxIdleDelay = 6 * time.Second
	// MaxSnapshotAge is the age of the newest snapshot at which another is due.
	MaxSnapshotAge = time.Hour
	// A snapshot is due once the clock has gone back by MaxClockSkew, because a restore
	// replays the log only up to the first entry with a later time.
	MaxClockSkew = 10 * time.Second
)

// GetUploadInterval returns the default if settings have none.
func GetUploadInterval(settings *cellindexv1.RetentionSettings) time.Duration {
	return cmp.Or(settings.GetUploadInterval().AsDuration(), minUploadInterval)
}

func validateUploadInterval(interval *durationpb.Duration) error {
	if actual := interval.AsDuration(); interval != nil && (actual < minUploadInterval || actual > maxUploadInterval) {
		return fmt.Errorf("upload interval is %v, expected %v to %v", actual, minUploadInterval, maxUploadInterval)
	}
	return nil
}

const (
	// A leader checks its backup checksPerWindow times in a restore window, within these bounds.
	minCheckInterval = time.Second
	maxCheckInterval = 40 * time.Second
	checksPerWindow  = 60
)

// GetCheckInterval returns the longest pause between two checks of a backup.
func GetCheckInterval(settings *cellindexv1.RetentionSettings) time.Duration {
	return min(max(settings.RestoreWindow.AsDuration()/checksPerWindow, minCheckInterval), maxCheckInterval)
}

// GetWindowStart returns the earliest time to which settings permit a restore of a backup that ends at last.
func GetWindowStart(settings *cellindexv1.RetentionSettings, last WallTime) WallTime {
	return max(last-WallTime(settings.RestoreWindow.AsDuration()), NewWallTime(settings.EarliestRestoreTime.AsTime()))
}

// DescribeInterval returns the times to which settings permit a restore of a log without a gap.
func DescribeInterval(settings *cellindexv1.RetentionSettings, first, last WallTime) *cellindexv1.CellBackupStatus {
	first = max(first, GetWindowStart(settings, last))
	if first > last {
		return &cellindexv1.CellBackupStatus{}
	}
	return &cellindexv1.CellBackupStatus{
		RestorableFrom: timestamppb.New(first.ToTime()), RestorableUntil: timestamppb.New(last.ToTime()),
	}
}

// GetMaxSnapshotAge returns MaxSnapshotAge, or the restore window if that is shorter.
func GetMaxSnapshotAge(settings *cellindexv1.RetentionSettings) time.Duration {
	return min(MaxSnapshotAge, settings.RestoreWindow.AsDuration())
}
