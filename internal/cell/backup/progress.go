package backup

import (
	"cmp"
	"sync"

	"github.com/vokara/cellindex/internal/cell"
)

// progressState is how far a leader has written its backup.
type progressState struct {
	// lastIndex and lastTime describe the last entry in the store.
	lastIndex uint64
	lastTime  cell.EntryTime
	// snapshot is the newest from which the log reaches lastIndex, or nil after a gap.
	snapshot *snapshotName
	// logSize is the size of the log since snapshot.
	logSize int64

	logFailure, snapshotFailure error
}

// progress shares a progressState between the tasks of a term, and publishes it to the leader.
type progress struct {
	leader *cell.Leader
	url    string

	mutex sync.Mutex
	state progressState
	// These describe the restorable interval, which stands still after a gap.
	firstRestorable wallTime
	lastRestorable  cell.EntryTime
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
		p.firstRestorable, p.lastRestorable = p.state.snapshot.continuousSince, p.state.lastTime
	}
	status := describeInterval(p.leader.Retention.Settings(), p.firstRestorable, newWallTime(p.lastRestorable.Wall))
	if failure := cmp.Or(p.state.logFailure, p.state.snapshotFailure); failure != nil {
		status.Problem = failure.Error()
	} else if p.state.snapshot == nil && status.RestorableUntil != nil {
		status.Problem = "the log has a gap, which the next snapshot closes"
	}
	p.leader.Retention.SetBackupProgress(cell.BackupProgress{
		URL: p.url, CellTime: p.lastRestorable.Cell, Status: status,
	})
}
