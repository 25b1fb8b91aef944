package upload

import (
	"cmp"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/backup"
)

// progressState is how far a leader has written its backup.
type progressState struct {
	// lastIndex, lastHash and lastTime describe the last segment in the store.
	lastIndex, lastHash uint64
	lastTime            cell.EntryTime
	// volume gets the next segment.
	volume backup.VolumeName
	// snapshot is the newest from which the log reaches lastIndex. It is nil after a gap, or if it is damaged.
	snapshot *backup.SnapshotName
	// continuousSince is that of the next snapshot, or 0 after a gap.
	continuousSince backup.WallTime
	// logSize is the size of the log since snapshot.
	logSize int64
	// maxTime is the latest time of snapshot and of that log. It exceeds lastTime after the clock has gone back.
	maxTime backup.WallTime
	// releasedCellTime is the cell.BackupProgress.ReleasedTime that the last mark in the store covers.
	releasedCellTime *time.Duration
	// marked is that mark.
	marked backup.Mark
	// lagStart stands in for the end of the backup until that is known.
	lagStart time.Time

	// damage is the latest within the restore window. No state from intactSince on depends on it.
	damage      error
	intactSince backup.WallTime

	logFailure, snapshotFailure, checkFailure, scrubFailure, markDeletionFailure error
}

// clearLogFailure follows an upload. If that ends an interruption, the failures of the check, the scrub
// and the deletion of marks are outdated too; all are about to try again.
func (s *progressState) clearLogFailure() {
	if s.logFailure != nil {
		s.logFailure, s.checkFailure, s.scrubFailure, s.markDeletionFailure = nil, nil, nil, nil
	}
}

// progress shares a progressState between the tasks of a term, and publishes it to the leader.
type progress struct {
	retention  *cell.Retention
	activation cell.BackupActivation

	mutex sync.Mutex
	state progressState
	// These describe the restorable interval, which stands still after a gap.
	firstRestorable backup.WallTime
	lastRestorable  cell.EntryTime
	// failureStart is zero while state has no failure.
	failureStart time.Time
}

func (p *progress) getState() progressState {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.state
}

func (p *progress) updateState(change func(*progressState)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	change(&p.state)
	if p.state.snapshot != nil {
		p.firstRestorable, p.lastRestorable = p.state.snapshot.ContinuousSince, p.state.lastTime
	}
	first, last := max(p.firstRestorable, p.state.intactSince), backup.NewWallTime(p.lastRestorable.Wall)
	status := backup.DescribeInterval(p.retention.Settings(), first, last)
	if isForeign(p.state.logFailure) {
		status = &cellindexv1.CellBackupStatus{Diverged: true}
	}
	p.addProblemsLocked(status)
	p.retention.SetBackupProgress(cell.BackupProgress{
		Activation:   p.activation,
		CellTime:     p.lastRestorable.Cell,
		ReleasedTime: p.state.releasedCellTime,
		LagStart:     cmp.Or(p.lastRestorable.Wall, p.state.lagStart),
		Status:       status,
		Incarnation:  p.state.marked.Incarnation,
		MarkedIndex:  p.state.marked.Index,
	})
}

func (p *progress) addProblemsLocked(status *cellindexv1.CellBackupStatus) {
	if p.state.damage != nil {
		status.Damage = p.state.damage.Error()
	}
	failure := cmp.Or(p.state.logFailure, p.state.snapshotFailure, p.state.checkFailure, p.state.scrubFailure,
		p.state.markDeletionFailure)
	if failure != nil {
		p.failureStart = cmp.Or(p.failureStart, time.Now())
		status.Problem, status.ProblemDuration = failure.Error(), durationpb.New(time.Since(p.failureStart))
		return
	}
	p.failureStart = time.Time{}
	if p.state.snapshot == nil && p.firstRestorable != 0 {
		status.Problem = "later states are restorable only from the next snapshot on"
	}
}
