package backup

import (
	"cmp"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/redact"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/storage/blob"
)

const (
	defaultRestoreWindow = 24 * time.Hour
	minRestoreWindow     = time.Second
	maxRetentionPeriod   = 366 * 24 * time.Hour
	minChangeBytes       = 64 << 10
)

// ValidateUpdate checks the parameters that do not depend on the region.
func ValidateUpdate(request *cellindexv1.UpdateRetentionRequest) error {
	if request.GetBackupUrl() != "" {
		if err := blob.ValidateURL(*request.BackupUrl); err != nil {
			return err
		}
	}
	return cmp.Or(
		validatePeriod("restore window", request.RestoreWindow, minRestoreWindow),
		validateUploadInterval(request.UploadInterval),
		validatePeriod("garbage grace period", request.GarbageGracePeriod, 0),
		validateChangeFeed(request.ChangeFeed),
	)
}

func validateChangeFeed(changed *cellindexv1.ChangeFeedSettings) error {
	if changed != nil && changed.MaxCellBytes != nil && *changed.MaxCellBytes < minChangeBytes {
		return fmt.Errorf("size limit of the change feeds is %d bytes, expected at least %d",
			*changed.MaxCellBytes, minChangeBytes)
	}
	return validatePeriod("retention of the change feeds", changed.GetRetention(), time.Second)
}

// updateChangeFeed returns previous with each field that changed has. Either may be nil.
func updateChangeFeed(previous, changed *cellindexv1.ChangeFeedSettings) *cellindexv1.ChangeFeedSettings {
	if previous == nil || changed == nil {
		return cmp.Or(changed, previous)
	}
	return &cellindexv1.ChangeFeedSettings{
		EnabledByDefault: cmp.Or(changed.EnabledByDefault, previous.EnabledByDefault),
		Retention:        cmp.Or(changed.Retention, previous.Retention),
		MaxCellBytes:     cmp.Or(changed.MaxCellBytes, previous.MaxCellBytes),
	}
}

func validatePeriod(name string, period *durationpb.Duration, minimum time.Duration) error {
	if actual := period.AsDuration(); period != nil && (actual < minimum || actual > maxRetentionPeriod) {
		return fmt.Errorf("%s is %v, expected %v to %v", name, actual, minimum, maxRetentionPeriod)
	}
	return nil
}

// UpdateSettings returns the revision that a valid request makes of previous. Each backup that it no longer protects
// must be retired before a cell gets it.
func UpdateSettings(
	previous *cellindexv1.RetentionSettings, request *cellindexv1.UpdateRetentionRequest, now time.Time,
) (*cellindexv1.RetentionSettings, error) {
	next := previous.CloneVT()
	// checkNotRetiredSince dates a retirement by its revision. Protocol version 4 derives the revision of
	// its next pause from it, and that must exceed the revision of a resume.
	cell.SetRevision(next, max(previous.Revision+1, uint64(now.UnixMicro()), cell.GetPauseRevision(previous)+1))
	next.GarbageGracePeriod = cmp.Or(request.GarbageGracePeriod, previous.GarbageGracePeriod)
	next.UploadInterval = cmp.Or(request.UploadInterval, previous.UploadInterval)
	next.RestoreWindow = cmp.Or(request.RestoreWindow, previous.RestoreWindow, durationpb.New(defaultRestoreWindow))
	next.ChangeFeed = updateChangeFeed(previous.ChangeFeed, request.ChangeFeed)
	if request.ConfirmOwners {
		index.ConfirmOwners(next.Handovers)
	}
	next.BackupEnableTime = GetEnableTime(previous)
	if request.BackupUrl != nil && !blob.IsSameURL(*request.BackupUrl, previous.BackupUrl) {
		next.BackupUrl = *request.BackupUrl
	}
	for _, replaced := range next.ReplacedBackups {
		replaced.UnretiredUrl = ""
	}
	previousWindow := previous.RestoreWindow.AsDuration()
	switch windowStart := now.Add(-previousWindow); {
	case next.BackupUrl != previous.BackupUrl:
		next.EarliestRestoreTime, next.BackupEnableTime = timestamppb.New(now), timestamppb.New(now)
	case next.RestoreWindow.AsDuration() > previousWindow && windowStart.After(previous.EarliestRestoreTime.AsTime()):
		next.EarliestRestoreTime = timestamppb.New(windowStart)
	}
	// The confirmation of a plan covers only its losses, and not that a copy starts to write the backup.
	if request.Confirmed && request.GetBackupUrl() != "" && len(ListLosses(previous, next, now)) == 0 {
		next.ConfirmedRevision = next.Revision
	}
	switch {
	case request.GarbagePaused == nil:
		return next, nil
	case *request.GarbagePaused:
		return cell.PauseGarbage(next, next, now), nil
	case next.SourceRegionId != "":
		if !request.SourceRegionRetired {
			return nil, fmt.Errorf("this region is a restored copy of region %s, which may still reference "+
				"its garbage; pass --confirm once that region and its backup are retired", next.SourceRegionId)
		}
		next.SourceRegionId, next.SourceBackupUrl, next.SourceCopyTime, next.EarlierSources = "", "", nil, nil
	}
	return cell.ResumeGarbage(next), nil
}

// GetEnableTime returns the earliest time at which a cell's backup may end to be restorable.
func GetEnableTime(settings *cellindexv1.RetentionSettings) *timestamppb.Timestamp {
	return cmp.Or(settings.BackupEnableTime, settings.EarliestRestoreTime)
}

// ListLosses describes each protection of current that proposed removes.
func ListLosses(current, proposed *cellindexv1.RetentionSettings, now time.Time) (losses []string) {
	switch window := proposed.RestoreWindow.AsDuration(); {
	case current.BackupUrl == "":
	case proposed.BackupUrl != current.BackupUrl:
		losses = append(losses, fmt.Sprintf("The backup at %s would be retired: no earlier state could be restored.",
			redact.URL(current.BackupUrl)))
	case window < current.RestoreWindow.AsDuration():
		losses = append(losses, fmt.Sprintf("No state before %s could be restored, even with a longer window later.",
			FormatTime(now.Add(-window).Truncate(time.Second))))
	}
	if interval := GetUploadInterval(proposed); current.BackupUrl != "" && interval > GetUploadInterval(current) {
		losses = append(losses, fmt.Sprintf("A destroyed cell would lose the writes of its last %v instead of %v.",
			interval, GetUploadInterval(current)))
	}
	if reduction := current.GarbageGracePeriod.AsDuration() - proposed.GarbageGracePeriod.AsDuration(); reduction > 0 {
		losses = append(losses, fmt.Sprintf(
			"Garbage would be delivered %v sooner, including locations that running reads still use.", reduction))
	}
	if proposed.Handovers.GetEpoch() != current.Handovers.GetEpoch() {
		losses = append(losses, "Each recovered bucket that is no standby would accept writes and free locations, "+
			"even if an unlisted cutover has passed it to another region.")
	}
	return losses
}

// RedactSettings returns a copy for display. An earlier release accepted a password in the endpoint of a URL.
func RedactSettings(settings *cellindexv1.RetentionSettings) *cellindexv1.RetentionSettings {
	redacted := settings.CloneVT()
	redacted.BackupUrl = redact.URL(settings.BackupUrl)
	redacted.ProtoReflect().SetUnknown(nil) // A reserved field has held a URL.
	for _, replaced := range redacted.ReplacedBackups {
		replaced.UnretiredUrl = redact.URL(replaced.UnretiredUrl)
	}
	return redacted
}
