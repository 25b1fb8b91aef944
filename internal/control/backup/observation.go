package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/control/status"
)

// Observation is one view of the region. It is immutable, and cannot change the state of the control cell.
type Observation struct {
	Map     *routing.Map
	State   *peerpb.ControlState
	Reports status.Reports
	// Cells are the data cells.
	Cells []*status.CellView
	// PauseRevision is that of the last garbage pause which the nodes have stored, or 0.
	PauseRevision uint64
	// QuorumErr is nil if most nodes have stored Map. Only a Leadership sets it.
	QuorumErr error
}

// Leadership is one period in which the node leads the control cell. It is safe for concurrent use.
type Leadership interface {
	// Observe waits for the current round, and then collects new reports.
	Observe(context.Context) (Observation, error)
	// GetLastObservation returns that of the last round or command, or the zero value.
	GetLastObservation() Observation
	// CommitRetention replaces previous by settings, unless another change has followed it. It keeps a later pause.
	CommitRetention(ctx context.Context, previous, settings *cellindexv1.RetentionSettings) error
	// SetStoredMap records that the backup store has routingMap.
	SetStoredMap(routingMap *routing.Map)
	// GetStoredMap returns the last argument of SetStoredMap, or nil.
	GetStoredMap() *routing.Map
}

// FindRetention returns the newest settings, or nil if they were never changed.
func (o Observation) FindRetention() *cellindexv1.RetentionSettings {
	newest := status.FindNewestRetention(o.State.GetRetention(), o.Cells)
	if o.PauseRevision <= cell.GetPauseRevision(newest) {
		return newest
	}
	return cell.RestorePause(cmp.Or(newest, o.newInitialRetention()), o.PauseRevision)
}

// findAppliedRetention is FindRetention without a change that no cell has yet.
func (o Observation) findAppliedRetention() *cellindexv1.RetentionSettings {
	return status.FindNewestRetention(nil, o.Cells)
}

// describeRetention is like FindRetention, but returns the initial settings instead of nil.
func (o Observation) describeRetention() *cellindexv1.RetentionSettings {
	return cmp.Or(o.FindRetention(), o.newInitialRetention())
}

func (o Observation) newInitialRetention() *cellindexv1.RetentionSettings {
	gracePeriod := o.State.GetGarbageGracePeriod()
	for _, observed := range o.Cells {
		gracePeriod = max(gracePeriod, observed.Leader.GetCell().GetGarbageGracePeriod())
	}
	return &cellindexv1.RetentionSettings{GarbageGracePeriod: durationpb.New(time.Duration(gracePeriod))}
}

func (o Observation) checkServingCell() error {
	if !slices.ContainsFunc(o.Cells, func(observed *status.CellView) bool { return observed.Status.Serving }) {
		return newRefusal("no data cell is serving")
	}
	return nil
}

// findBackupEnd returns the earliest end of the cells' backups, which one wrong clock cannot advance. It
// returns zero until the cells have found that no other copy of the region writes their backup.
func (o Observation) findBackupEnd() (earliest time.Time) {
	if o.HasDivergedBackup() {
		return time.Time{}
	}
	for _, cell := range o.Cells {
		end := cell.Leader.GetCell().GetBackup().GetRestorableUntil()
		if end != nil && (earliest.IsZero() || end.AsTime().Before(earliest)) {
			earliest = end.AsTime()
		}
	}
	return earliest
}

// HasDivergedBackup reports whether a cell has found that its backup belongs to another copy of the region.
func (o Observation) HasDivergedBackup() bool {
	return slices.ContainsFunc(o.Cells, func(cell *status.CellView) bool {
		return cell.Leader.GetCell().GetBackup().GetDiverged()
	})
}

// isWritingEveryBackup reports whether each data cell has found that the backup is its own.
func (o Observation) isWritingEveryBackup() bool {
	return !slices.ContainsFunc(o.Cells, func(cell *status.CellView) bool {
		return cell.Leader.GetCell().GetBackup().GetRestorableUntil() == nil
	})
}

// CheckBackupListsCell fails if a restore of the region could omit the cell name, and so any span that moves to it.
// A cell that owns a span has passed this check, or was in the first map of the backup.
// stored is the last argument of Leadership.SetStoredMap, or nil.
func (o Observation) CheckBackupListsCell(name string, stored *routing.Map) error {
	url := o.FindRetention().GetBackupUrl()
	if url == "" {
		return nil
	}
	id, err := routing.ParseCellID(name)
	for route := range o.Map.Routes() {
		if route.Cell == id {
			return nil
		}
	}
	if stored == nil || stored.CellNodes(id) == nil ||
		peerpb.ReadSettings(stored.ControlBackup()).Retention.GetBackupUrl() != url {
		return fmt.Errorf("the backup store is not known to have a routing map that lists %s: "+
			"see 'cellindex backup status'", name)
	}
	return err
}
