package cell

import (
	"context"
	"sync"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/storage"
)

// LeaderTask is work that begins during the term of its Leader.
type LeaderTask func(context.Context, *Leader) error

// RunAsLeader runs task if the replica leads, and keeps the store open until it returns.
// The context of task ends when the replica stops, but not with its term.
func (c *Cell) RunAsLeader(ctx context.Context, task LeaderTask) error {
	return c.runTask(ctx, task, &c.storeUsers, func(leader *Leader) <-chan struct{} {
		return leader.getReplica().Done()
	})
}

// RunExport is like RunAsLeader, but the context of task ends with Config.ExportsEnded.
func (c *Cell) RunExport(ctx context.Context, task LeaderTask) error {
	return c.runTask(ctx, task, &c.exportUsers, func(*Leader) <-chan struct{} { return c.config.ExportsEnded })
}

// WaitForExports refuses further exports, and returns when none is running. Call it once, after Serve.
func (c *Cell) WaitForExports() { c.exportUsers.Lock() }

func (c *Cell) runTask(
	ctx context.Context, task LeaderTask, users *sync.RWMutex, getInterrupt func(*Leader) <-chan struct{},
) error {
	leader := c.leader.Load()
	if !c.TermState().Serving || leader == nil {
		return ConvertError(&replica.NotLeaderError{Leader: c.TermState().Leader})
	}
	isOpen := users.TryRLock()
	if !isOpen {
		return ConvertError(replica.ErrStopped)
	}
	defer users.RUnlock()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		_ = concurrent.WaitForClose(ctx, getInterrupt(leader))
		cancel()
	}()
	var tasks sync.WaitGroup
	var err error = ConvertError(replica.ErrPanic) // The result if task does not return.
	leader.Go(&tasks, func() { err = task(ctx, leader) })
	tasks.Wait()
	return err
}

// Exporter opens snapshots of buckets during one term. It is safe for concurrent use.
type Exporter struct {
	store             *storage.Store
	confirmLeadership func(context.Context) (*ownership.State, error)
	newRedirect       func(*ownership.State, routing.Position) Result
}

// NewExporter returns the Exporter of the term of leader.
func NewExporter(leader *Leader) *Exporter {
	return &Exporter{
		store:             leader.cell.config.Store,
		confirmLeadership: leader.Confirm,
		newRedirect:       leader.cell.newRedirect,
	}
}

// ReadSnapshot calls read with a snapshot that includes every write to the partition of position that
// was acknowledged before the call. The snapshot stays valid if the term ends.
func (e *Exporter) ReadSnapshot(
	ctx context.Context, position routing.Position, read func(_ kv.Reader, partition routing.Span) error,
) error {
	if _, err := e.confirmLeadership(ctx); err != nil {
		return ConvertError(err)
	}
	view := e.store.NewView()
	defer view.Close()
	state, err := readOwnership(view)
	if err != nil {
		return err
	}
	partition, isOwned := state.FindPartition(position)
	if !isOwned {
		return e.newRedirect(state, position).Error
	}
	return read(view.NewPacedReader(scheduling.MaintenanceWork), partition.Span)
}
