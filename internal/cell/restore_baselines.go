package cell

import (
	"context"
	"sync"
	"time"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/storage"
)

// baselineTimeout bounds how long an unused baseline keeps the store from deleting files.
const baselineTimeout = 30 * time.Minute

// restoreBaselines keeps a view of each partition from its adoption of a restore until its steps. The restore compares
// the earlier state with that view, and so keeps all later writes. Without one, it reads that state from the backup.
type restoreBaselines struct {
	cell *Cell
	term context.Context
	// exchangeSlot is full from an exchange that can adopt a restore until its view is open. No other exchange can
	// then tell the first partition that it may change its versions.
	exchangeSlot chan struct{}
	// adoptions has an element after a partition has adopted a running restore.
	adoptions chan struct{}

	mutex     sync.Mutex
	baselines map[routing.Position]*restoreBaseline
}

type restoreBaseline struct {
	id     index.RestoreID
	view   *storage.View
	cancel context.CancelFunc
	// stopRelease returns false if the view has been closed, or is being closed.
	stopRelease func() bool
}

func newRestoreBaselines(term context.Context, cell *Cell) *restoreBaselines {
	return &restoreBaselines{
		cell: cell, term: term, exchangeSlot: make(chan struct{}, 1), adoptions: make(chan struct{}, 1),
		baselines: map[routing.Position]*restoreBaseline{},
	}
}

// addBaseline replaces the baseline of the partition at start by the current state.
func (b *restoreBaselines) addBaseline(start routing.Position, id index.RestoreID) {
	select {
	case b.adoptions <- struct{}{}:
	default:
	}
	if start.ObjectKey == "" || !b.cell.storeUsers.TryRLock() {
		return
	}
	ctx, cancel := context.WithTimeout(b.term, baselineTimeout)
	added := &restoreBaseline{id: id, view: b.cell.config.Store.NewPacedView(scheduling.RepairWork), cancel: cancel}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if replaced := b.baselines[start]; replaced != nil {
		replaced.cancel()
	}
	b.baselines[start] = added
	added.stopRelease = context.AfterFunc(ctx, func() {
		added.view.Close()
		b.cell.storeUsers.RUnlock()
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if b.baselines[start] == added {
			delete(b.baselines, start)
		}
	})
}

// takeBaseline returns nil, or a view that the caller closes before the end of the term.
func (b *restoreBaselines) takeBaseline(order index.RestoreOrder) *storage.View {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	taken := b.baselines[order.GetStart()]
	if taken == nil || taken.id != order.ID || !taken.stopRelease() {
		return nil
	}
	taken.cancel()
	delete(b.baselines, order.GetStart())
	b.cell.storeUsers.RUnlock()
	return taken.view
}
