package cell

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/storage"
)

const (
	// indefiniteGarbageDelay exceeds the age of any record, and leaves room for additions.
	indefiniteGarbageDelay = 100 * 365 * 24 * time.Hour
	backupPollInterval     = 20 * time.Millisecond
)

// ErrRetentionChanged refuses settings that derive from an earlier revision than the cell has.
var ErrRetentionChanged = errors.New("another command has changed the retention settings")

// Retention decides how long a leader withholds garbage. It is safe for concurrent use.
type Retention struct {
	cell         routing.CellID
	store        *storage.Store
	proposeEntry proposeFunc

	// settings holds committed settings only. updateSlot serializes their changes. It is held during a
	// proposal, and a wait for a mutex would stop the simulated clock.
	settings   atomic.Pointer[peerpb.CellSettings]
	updateSlot chan struct{}
	backup     atomic.Pointer[BackupProgress]
	// stoppedRestores is nil until SetStoppedRestores is called.
	stoppedRestores atomic.Pointer[[]*cellindexv1.RestoreBucketRequest]
	// settingsTime is when settings was stored. The lag of a backup without any progress starts then.
	settingsTime atomic.Pointer[time.Time]
	// holdCount is the number of calls of HoldGarbage that are not released.
	holdCount atomic.Int32
	// ownershipChangeTime is a cell time at or after the latest change of ownership.
	ownershipChangeTime atomic.Int64
}

// BackupActivation identifies a period in which the backup is enabled at one URL.
type BackupActivation struct {
	// URL is empty while the backup is disabled.
	URL        string
	enableTime time.Time
}

// BackupProgress is what a leader knows about its cell's backup. It is immutable.
type BackupProgress struct {
	Activation BackupActivation
	// CellTime is that of the last restorable entry, or 0 if it is unknown.
	CellTime time.Duration
	// ReleasedTime is the cell time up to which the backup records that garbage may have been delivered.
	// It is negative in a cell that is younger than the restore window, and nil if the last mark permits no delivery.
	ReleasedTime *time.Duration
	// LagStart is the wall time of the last restorable entry, or the leader's estimate of it.
	LagStart time.Time
	Status   *cellindexv1.CellBackupStatus
	// Incarnation and MarkedIndex are those of the last mark of the leader, or 0.
	Incarnation, MarkedIndex uint64
}

var noBackupProgress = &BackupProgress{Status: &cellindexv1.CellBackupStatus{}}

func (r *Retention) initialize(settings *peerpb.CellSettings, loggedTime time.Duration) {
	r.storeSettings(settings)
	r.backup.Store(noBackupProgress)
	r.ownershipChangeTime.Store(int64(loggedTime))
}

func (r *Retention) storeSettings(settings *peerpb.CellSettings) {
	r.settingsTime.Store(new(time.Now()))
	r.settings.Store(settings)
}

func (r *Retention) isBackupEnabled() bool { return r.Settings().GetBackupUrl() != "" }

// getBackupStartTime returns a time after every state if the backup is disabled.
func (r *Retention) getBackupStartTime() time.Time {
	if activation := r.GetBackupActivation(); activation.URL != "" {
		return activation.enableTime
	}
	return time.Unix(0, math.MaxInt64)
}

// GetBackupActivation changes even if the backup is disabled and enabled again between two calls.
func (r *Retention) GetBackupActivation() BackupActivation {
	settings := r.Settings()
	return BackupActivation{settings.GetBackupUrl(), settings.GetBackupEnableTime().AsTime()}
}

// getBackupProgress ignores the progress of an earlier activation.
func (r *Retention) getBackupProgress() *BackupProgress {
	progress := r.backup.Load()
	if progress.Activation.URL != "" && progress.Activation == r.GetBackupActivation() {
		return progress
	}
	return noBackupProgress
}

// getOrphanDelay returns the part of getGarbageDelay that precedes the grace period, in the span of record. It
// also covers a location without a reference: a recovery can have lost its write, and a restore could bring it back.
//
// Invariant: the delay reaches before every state that a restore may produce. The restore window
// therefore ends at the end of the backup, not at cellTime. Cell time never runs faster than the wall clock.
func (r *Retention) getOrphanDelay(record *ownership.Record, cellTime time.Duration) time.Duration {
	switch settings, progress := r.Settings(), r.getBackupProgress(); {
	case settings.GetGarbagePaused() || r.holdCount.Load() > 0 || len(ListUnretiredURLs(settings)) > 0:
		return indefiniteGarbageDelay
	case settings.GetBackupUrl() == "":
		return 0
	case progress.CellTime == 0 || progress.ReleasedTime == nil:
		return indefiniteGarbageDelay
	case r.isOwnershipBackupPending():
		// A restore takes a span that this backup lacks from the backup of its source, which can be of any age.
		return indefiniteGarbageDelay
	default:
		windowStart := min(cellTime, progress.CellTime) - settings.RestoreWindow.AsDuration()
		releasedTime := min(windowStart, *progress.ReleasedTime)
		if record.ResumeTime != 0 && releasedTime+record.TimeOffset < record.ResumeTime {
			// The window reaches a state that a recovery has discarded. It can reference a location for which
			// the span has only an older garbage record, or none. The record follows the span to other cells.
			return indefiniteGarbageDelay
		}
		return cellTime - releasedTime
	}
}

// getGarbageDelay returns the age from which a garbage record is delivered at cellTime.
func (r *Retention) getGarbageDelay(record *ownership.Record, cellTime time.Duration) time.Duration {
	return r.getOrphanDelay(record, cellTime) + r.getGracePeriod()
}

// getGracePeriod limits its result, so that a sum of delays cannot overflow.
func (r *Retention) getGracePeriod() time.Duration {
	return min(time.Duration(r.settings.Load().GarbageGracePeriod), indefiniteGarbageDelay)
}

func (r *Retention) addToReport(report *peerpb.CellReport, now time.Time) {
	settings := r.settings.Load()
	report.GarbageGracePeriod, report.Retention = settings.GarbageGracePeriod, settings.Retention
	if restores := r.stoppedRestores.Load(); restores != nil {
		report.StoppedRestores = *restores
	}
	if settings.Retention.GetBackupUrl() == "" {
		return
	}
	progress := r.getBackupProgress()
	report.Backup = progress.Status.CloneVT()
	if progress.MarkedIndex != 0 {
		report.BackupEnd = &peerpb.BackupEnd{
			EnableTime:  progress.Activation.enableTime.UnixNano(),
			Incarnation: progress.Incarnation, Index: progress.MarkedIndex,
		}
	}
	lagStart := cmp.Or(progress.LagStart, now.Add(-time.Since(*r.settingsTime.Load())))
	report.Backup.Lag = durationpb.New(max(now.Sub(lagStart), 0))
}

func newCellSettings(settings *cellindexv1.RetentionSettings) *peerpb.CellSettings {
	gracePeriod := settings.GarbageGracePeriod.AsDuration()
	return &peerpb.CellSettings{GarbageGracePeriod: int64(gracePeriod), Retention: settings}
}

// WriteRetention replaces the stored settings of a cell.
func WriteRetention(writer kv.Writer, settings *cellindexv1.RetentionSettings) error {
	return writeMessage(writer, settingsKey, newCellSettings(settings))
}

// WriteRecoveredRetention is WriteRetention for an incarnation that serves no call before startTime,
// a Unix time in nanoseconds.
func WriteRecoveredRetention(
	writer kv.Writer, settings *cellindexv1.RetentionSettings, incarnation uint64, startTime int64,
	proposals ...*peerpb.FenceProposal,
) error {
	recovered := newCellSettings(settings)
	recovered.FenceProposals = proposals
	recovered.DatedIncarnation, recovered.IncarnationStartTime = incarnation, startTime
	return writeMessage(writer, settingsKey, recovered)
}

// ParseSettings decodes writes that reproduce the OwnershipKeyspaces of a replica.
func ParseSettings(writes kv.Batch) (*peerpb.CellSettings, error) {
	values, settings := valueMap{}, &peerpb.CellSettings{}
	return settings, errors.Join(writes.ApplyTo(values), readMessage(values, settingsKey, settings))
}

// Settings returns the committed settings, or nil if they were never changed. The
// caller must not modify them.
func (r *Retention) Settings() *cellindexv1.RetentionSettings {
	return r.settings.Load().Retention
}

// GetIncarnationStartTime returns peerpb.CellSettings.IncarnationStartTime, or 0 unless that dates incarnation.
func (r *Retention) GetIncarnationStartTime(incarnation uint64) int64 {
	if settings := r.settings.Load(); settings.DatedIncarnation == incarnation {
		return settings.IncarnationStartTime
	}
	return 0
}

// ListFenceProposals returns peerpb.CellSettings.FenceProposals. The caller must not modify them.
func (r *Retention) ListFenceProposals() []*peerpb.FenceProposal {
	return r.settings.Load().FenceProposals
}

// UpdateSettings commits the MergeRetention of settings and those of the cell. term
// must end only with the leadership, or the leader could miss that they have committed.
func (r *Retention) UpdateSettings(
	term context.Context, settings *cellindexv1.RetentionSettings, baseRevision uint64,
) error {
	r.updateSlot <- struct{}{}
	defer func() { <-r.updateSlot }()
	current := r.Settings()
	if current.GetRevision() > baseRevision && current.GetRevision() != settings.GetRevision() {
		return ErrRetentionChanged
	}
	if settings = MergeRetention(settings, current); settings.EqualVT(current) {
		return nil
	}
	next, previous := newCellSettings(settings), r.settings.Load()
	next.IncarnationStartTime, next.DatedIncarnation = previous.IncarnationStartTime, previous.DatedIncarnation
	next.FenceProposals = previous.FenceProposals
	write := func(transaction kv.Transaction, _ *entry) error { return writeMessage(transaction, settingsKey, next) }
	if err := r.proposeEntry(write).Wait(term); err != nil {
		return err
	}
	r.storeSettings(next)
	return nil
}

// HoldGarbage withholds all garbage of the cell until release is called or the term ends.
func (r *Retention) HoldGarbage() (release func()) {
	r.holdCount.Add(1)
	return func() { r.holdCount.Add(-1) }
}

// SetBackupProgress releases the garbage that no restore needs any more.
func (r *Retention) SetBackupProgress(progress BackupProgress) { r.backup.Store(&progress) }

// SetStoppedRestores replaces peerpb.CellReport.StoppedRestores.
func (r *Retention) SetStoppedRestores(restores []*cellindexv1.RestoreBucketRequest) {
	r.stoppedRestores.Store(&restores)
}

// isOwnershipBackupPending reports whether the backup is enabled, and lacks an applied change of ownership.
func (r *Retention) isOwnershipBackupPending() bool {
	return r.isBackupBefore(time.Duration(r.ownershipChangeTime.Load()))
}

func (r *Retention) isBackupBefore(cellTime time.Duration) bool {
	return r.isBackupEnabled() && r.getBackupProgress().CellTime < cellTime
}

// WaitForOwnershipBackup returns once the backup, if it is enabled, includes every applied
// change of ownership. Until then, the source of a move has the only restorable copy.
func (r *Retention) WaitForOwnershipBackup(ctx context.Context) error {
	changeTime := time.Duration(r.ownershipChangeTime.Load())
	for r.isBackupBefore(changeTime) {
		if !concurrent.Sleep(ctx, backupPollInterval) {
			return fmt.Errorf("the backup of %v has no copy of the span yet: %s", r.cell, r.describeBackupWait())
		}
	}
	return nil
}

func (r *Retention) describeBackupWait() string {
	return cmp.Or(r.getBackupProgress().Status.Problem, "its upload is pending")
}
