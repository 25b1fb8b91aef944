package cell

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/replica"
)

const (
	// indefiniteGarbageDelay exceeds the age of any record, and leaves room for additions.
	indefiniteGarbageDelay = 100 * 365 * 24 * time.Hour
	backupPollInterval     = 20 * time.Millisecond
)

// ErrRetentionChanged refuses settings that derive from an earlier revision than the cell has.
var ErrRetentionChanged = errors.New("another command has changed the retention settings")

// retention decides how long a leader withholds garbage. It is safe for concurrent use.
type retention struct {
	// settings holds committed settings only. updateMutex serializes their changes.
	settings    atomic.Pointer[peerpb.CellSettings]
	updateMutex sync.Mutex
	backup      atomic.Pointer[BackupProgress]
	// holdCount is the number of calls of HoldGarbage that are not released.
	holdCount atomic.Int32
	// ownershipChangeTime is a cell time at or after the latest change of ownership.
	ownershipChangeTime atomic.Int64
}

// BackupProgress is what a leader knows about its cell's backup. It is immutable.
type BackupProgress struct {
	URL string
	// CellTime is that of the last restorable entry, or 0 if it is unknown.
	CellTime time.Duration
	Status   *cellindexv1.CellBackupStatus
}

var noBackupProgress = &BackupProgress{Status: &cellindexv1.CellBackupStatus{}}

func (r *retention) initialize(settings *peerpb.CellSettings, loggedTime time.Duration) {
	r.settings.Store(settings)
	r.backup.Store(noBackupProgress)
	r.ownershipChangeTime.Store(int64(loggedTime))
}

func (r *retention) isBackupEnabled() bool { return r.settings.Load().Retention.GetBackupUrl() != "" }

// getBackupProgress ignores the progress at an earlier URL.
func (r *retention) getBackupProgress() *BackupProgress {
	progress := r.backup.Load()
	if progress.URL != "" && progress.URL == r.settings.Load().Retention.GetBackupUrl() {
		return progress
	}
	return noBackupProgress
}

// getOrphanDelay returns how long after its write deadline a location without a reference stays
// pending. A recovery can have lost that write, and a restore could bring it back.
func (r *retention) getOrphanDelay() time.Duration {
	if !r.isBackupEnabled() {
		return 0
	}
	return r.settings.Load().Retention.RestoreWindow.AsDuration()
}

// getGarbageDelay returns the age from which a garbage record is delivered at cellTime.
//
// Invariant: a delivered record is older than every state that a restore may produce,
// so none references its location. The restore window therefore ends at the end of the
// backup, not at cellTime. Cell time never runs faster than the wall clock.
func (r *retention) getGarbageDelay(cellTime time.Duration) time.Duration {
	settings, backupTime := r.settings.Load(), r.getBackupProgress().CellTime
	gracePeriod := time.Duration(settings.GarbageGracePeriod)
	switch {
	case settings.Retention.GetGarbagePaused() || r.holdCount.Load() > 0:
		return indefiniteGarbageDelay
	case settings.Retention.GetBackupUrl() == "":
		return gracePeriod
	case backupTime == 0:
		return indefiniteGarbageDelay
	default:
		return max(cellTime-backupTime, 0) + settings.Retention.RestoreWindow.AsDuration() + gracePeriod
	}
}

func (r *retention) addToReport(report *peerpb.CellReport, now time.Time) {
	settings := r.settings.Load()
	report.GarbageGracePeriod, report.Retention = settings.GarbageGracePeriod, settings.Retention
	if settings.Retention.GetBackupUrl() == "" {
		return
	}
	report.Backup = r.getBackupProgress().Status.CloneVT()
	end := report.Backup.RestorableUntil
	if end == nil {
		end = settings.Retention.EarliestRestoreTime
	}
	report.Backup.Lag = durationpb.New(max(now.Sub(end.AsTime()), 0))
}

func newCellSettings(settings *cellindexv1.RetentionSettings) *peerpb.CellSettings {
	gracePeriod := settings.GarbageGracePeriod.AsDuration()
	return &peerpb.CellSettings{GarbageGracePeriod: int64(gracePeriod), Retention: settings}
}

// WriteRetention replaces the stored settings of a cell.
func WriteRetention(writer kv.Writer, settings *cellindexv1.RetentionSettings) error {
	return writeMessage(writer, settingsKey, newCellSettings(settings))
}

// ParseGarbageGracePeriod decodes writes that reproduce the OwnershipKeyspaces of a replica.
func ParseGarbageGracePeriod(writes kv.Batch) (time.Duration, error) {
	values, settings := valueMap{}, &peerpb.CellSettings{}
	err := errors.Join(writes.ApplyTo(values), readMessage(values, settingsKey, settings))
	return time.Duration(settings.GarbageGracePeriod), err
}

// Replica returns the replica that leads, whose log a backup reads.
func (l *Leader) Replica() *replica.Replica { return l.getReplica() }

// Retention returns the committed settings, or nil if they were never changed. The
// caller must not modify them.
func (l *Leader) Retention() *cellindexv1.RetentionSettings {
	return l.retention.settings.Load().Retention
}

// SetRetention commits settings, unless the cell has the same revision or a later one.
func (l *Leader) SetRetention(settings *cellindexv1.RetentionSettings, baseRevision uint64) error {
	l.retention.updateMutex.Lock()
	defer l.retention.updateMutex.Unlock()
	switch revision := l.Retention().GetRevision(); {
	case revision > baseRevision && revision != settings.GetRevision():
		return ErrRetentionChanged
	case revision >= settings.GetRevision():
		return nil
	case !l.SupportsProtocol(peerpb.ProtocolV2):
		return fmt.Errorf("%v has a member that is not upgraded and would ignore the settings", l.cell.config.ID)
	}
	write := func(transaction kv.Transaction, _ *entry) error { return WriteRetention(transaction, settings) }
	if err := l.proposeEntry(write).Wait(l.term); err != nil {
		return err
	}
	l.retention.settings.Store(newCellSettings(settings))
	return nil
}

// LogTime commits an entry without commands.
func (l *Leader) LogTime(ctx context.Context) error {
	return l.proposeEntry(nil).Wait(ctx)
}

// SetBackupProgress releases the garbage that no restore needs any more.
func (l *Leader) SetBackupProgress(progress BackupProgress) { l.retention.backup.Store(&progress) }

// WaitForOwnershipBackup returns once the backup, if it is enabled, includes every applied
// change of ownership. Until then, the source of a move has the only restorable copy.
func (l *Leader) WaitForOwnershipBackup(ctx context.Context) error {
	changeTime := time.Duration(l.retention.ownershipChangeTime.Load())
	for l.retention.isBackupEnabled() && l.retention.getBackupProgress().CellTime < changeTime {
		if !concurrent.Sleep(ctx, backupPollInterval) {
			return fmt.Errorf("wait for the backup of %v: %w", l.cell.config.ID, ctx.Err())
		}
	}
	return nil
}
