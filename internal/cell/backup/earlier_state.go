package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
)

const (
	// markListingTimeout keeps a store that does not answer from blocking a recovery.
	markListingTimeout = 5 * time.Second
	// maxEntryLead is how far an entry can be in the future before that shows a wrong clock.
	maxEntryLead = 2 * time.Second
)

// ErrMovedSpan is the risk of an old state whose own cell may have released no later garbage.
var ErrMovedSpan = errors.New("one of its spans can have moved to a cell that has since released garbage")

// EarlierState is the state of a replica that may lack later entries of its cell.
type EarlierState struct {
	RegionID    string
	Cell        routing.CellID
	Incarnation uint64
	// Writes reproduce the cell.OwnershipKeyspaces as of a committed entry. An uncommitted one
	// proves nothing, because a replaced leader can append it long after its successor's entries.
	Writes kv.Batch
	// HasUnprotectedEntries means that a leader can have discarded the end of the log, and reported the locations
	// of those entries as unreferenced without a grace period.
	HasUnprotectedEntries bool
	// HasMovedSpan means that another cell can have released garbage of a span, which the marks of Cell omit.
	HasMovedSpan bool
	// Forks describe the later incarnations, which can have started long before the last entry.
	Forks []*peerpb.Fork
	// FetchRecordedEnd is called only if the result depends on the marks. It can be nil.
	FetchRecordedEnd func(context.Context) RecordedEnd
}

// AgeFunc returns an upper bound of the time since a wall clock has shown wallTime.
type AgeFunc func(wallTime time.Time) time.Duration

// CheckLocations returns nil only if it can show that no other state of the cell has released a location of s.
// newest are the last known settings of the region, or nil if they were never changed.
func (s EarlierState) CheckLocations(
	ctx context.Context, newest *cellindexv1.RetentionSettings, measureAge AgeFunc,
) error {
	if len(s.Writes) == 0 {
		return errors.New("its node runs an earlier release, which does not report the committed state")
	}
	lastEntry, timeErr := cell.ParseLastEntryTime(s.Writes)
	settings, settingsErr := cell.ParseSettings(s.Writes)
	if err := errors.Join(timeErr, settingsErr); err != nil || lastEntry.IsInitial() {
		return err
	}
	if err := s.checkSince(ctx, lastEntry, settings, newest, measureAge); err != nil {
		return fmt.Errorf("its last entry is from %s, and %w", formatTime(lastEntry.Wall), err)
	}
	for _, fork := range s.Forks {
		if isPausedThroughout(fork.Retention, newest) {
			continue
		}
		if fork.Time == nil {
			return errors.New("a later incarnation has replaced it at an unknown time")
		}
		forkTime := cell.EntryTime{Cell: lastEntry.Cell, Wall: fork.Time.AsTime()}
		forkSettings := &peerpb.CellSettings{GarbageGracePeriod: settings.GarbageGracePeriod, Retention: fork.Retention}
		if err := s.checkSince(ctx, forkTime, forkSettings, newest, measureAge); err != nil {
			return fmt.Errorf("incarnation %d has had other states since %s, and %w",
				fork.Incarnation, formatTime(forkTime.Wall), err)
		}
	}
	return nil
}

// checkSince fails unless the garbage of all entries after start is withheld. settings applied at start.
func (s EarlierState) checkSince(
	ctx context.Context, start cell.EntryTime, settings *peerpb.CellSettings,
	newest *cellindexv1.RetentionSettings, measureAge AgeFunc,
) error {
	if isPausedThroughout(settings.Retention, newest) {
		return nil
	}
	if s.HasUnprotectedEntries {
		settings = &peerpb.CellSettings{Retention: settings.Retention}
	}
	delay, hasBackup := getMinGarbageDelay(settings, newest)
	switch age := measureAge(start.Wall); {
	case age >= -maxEntryLead && max(age, 0) < delay:
		return nil
	case hasBackup && s.HasMovedSpan:
		return ErrMovedSpan
	case hasBackup:
		return s.checkMarks(ctx, settings.Retention.BackupUrl, start)
	case age < -maxEntryLead:
		return errors.New("every known clock is earlier, so the time since then is unknown")
	default:
		return fmt.Errorf("the garbage of later entries is known to be withheld only for %v", delay)
	}
}

func isPausedThroughout(earlier, newest *cellindexv1.RetentionSettings) bool {
	return earlier.GetGarbagePaused() && newest.GetGarbagePaused() &&
		cell.GetSettingRevisions(earlier).GarbagePaused == cell.GetSettingRevisions(newest).GarbagePaused
}

// getMinGarbageDelay returns how long all settings from earlier to newest withhold garbage, and whether they
// all have one backup. A setting with a later revision can have had any value in between, so it adds nothing.
func getMinGarbageDelay(
	earlier *peerpb.CellSettings, newest *cellindexv1.RetentionSettings,
) (delay time.Duration, hasBackup bool) {
	if newest == nil {
		return time.Duration(earlier.GarbageGracePeriod), false
	}
	before, after := cell.GetSettingRevisions(earlier.Retention), cell.GetSettingRevisions(newest)
	if before.GetGarbageGracePeriod() == after.GetGarbageGracePeriod() {
		delay = min(time.Duration(earlier.GarbageGracePeriod), newest.GarbageGracePeriod.AsDuration())
	}
	hasBackup = newest.BackupUrl != "" && earlier.Retention.GetBackupUrl() == newest.BackupUrl &&
		GetEnableTime(earlier.Retention).AsTime().Equal(GetEnableTime(newest).AsTime())
	if hasBackup && before.GetRestoreWindow() == after.GetRestoreWindow() {
		delay += min(earlier.Retention.RestoreWindow.AsDuration(), newest.RestoreWindow.AsDuration())
	}
	return delay, hasBackup
}

// checkMarks fails unless the marks of the backup show that no garbage after lastEntry was released.
func (s EarlierState) checkMarks(ctx context.Context, url string, lastEntry cell.EntryTime) error {
	stored, err := OpenRegion(url, s.RegionID)
	if err != nil {
		return err
	}
	defer stored.Close()
	var recorded RecordedEnd
	if s.FetchRecordedEnd != nil {
		recorded = s.FetchRecordedEnd(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, markListingTimeout)
	defer cancel()
	marks, err := stored.openCell(s.Cell).listMarks(ctx)
	if err != nil {
		return fmt.Errorf("the backup, which records the released garbage, is unreadable: %w", err)
	}
	marks = slices.DeleteFunc(marks, func(m mark) bool { return m.incarnation < s.Incarnation })
	if len(marks) == 0 {
		return errors.New("the backup has no record of the released garbage")
	}
	if err := recorded.checkReached(mergeMarks(marks).position); err != nil {
		return err
	}
	for _, m := range slices.Concat(marks, recorded.marks) {
		if m.hasReleasedAfter(s.Incarnation, lastEntry) {
			return fmt.Errorf("%v has released its garbage until %s", s.Cell, formatTime(m.releasedTime.toTime()))
		}
	}
	return recorded.checkWitnessed()
}
