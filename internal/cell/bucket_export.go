package cell

import (
	"context"
	"sync"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/replica"
)

// bulkUrgency leaves an import or export 0.2 cores of a saturated node.
const bulkUrgency = 0

// RunAsLeader runs task if the replica leads, and keeps the store open until it returns.
// The context of task ends when the replica stops, but not with its term.
func (c *Cell) RunAsLeader(ctx context.Context, task func(context.Context, *Leader) error) error {
	leader := c.leader.Load()
	if !c.TermState().Serving || leader == nil {
		return ConvertError(&replica.NotLeaderError{Leader: c.TermState().Leader})
	}
	isOpen := c.storeUsers.TryRLock()
	if !isOpen {
		return ConvertError(replica.ErrStopped)
	}
	defer c.storeUsers.RUnlock()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		_ = concurrent.WaitForClose(ctx, leader.getReplica().Done())
		cancel()
	}()
	var tasks sync.WaitGroup
	var err error = ConvertError(replica.ErrPanic) // The result if task does not return.
	leader.Go(&tasks, func() { err = task(ctx, leader) })
	tasks.Wait()
	return err
}

// ExportBucket calls read with a snapshot that includes every write acknowledged before
// the call. The snapshot stays valid if the term ends.
func (l *Leader) ExportBucket(
	ctx context.Context, key routing.Key, request *cellindexv1.ExportBucketRequest,
	read func(*index.BucketExport) error,
) error {
	if _, err := l.Confirm(ctx); err != nil {
		return ConvertError(err)
	}
	view := l.cell.config.Store.NewView()
	defer view.Close()
	state, err := readOwnership(view)
	if err != nil {
		return err
	}
	if state.FindOwned(key) == nil {
		return l.cell.newRedirect(state, key).Error
	}
	export, err := index.OpenExport(view.NewPacedReader(bulkUrgency), key, request.Account, request.Bucket)
	if err != nil {
		return err
	}
	return read(export)
}
