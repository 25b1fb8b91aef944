package cell

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/storage"
)

// maintenanceInterval separates the attempts of a maintenance. A closed state that lasts this long is suspect.
const maintenanceInterval = time.Second

// splitResumePeriod lets the control cell repeat the order of a split, before a new leader undoes its preparation.
const splitResumePeriod = 3 * time.Second

// run finishes what a crash, a recovery or a failed call has left undone in the partitions, until the term ends.
func (p *Partitions) run() {
	defer p.descriptions.waitUntilIdle()
	defer p.publications.waitUntilIdle()
	defer p.closings.waitUntilIdle()
	var maintenances sync.WaitGroup
	p.setMaintenances(&maintenances)
	defer maintenances.Wait()
	defer p.setMaintenances(nil)
	var previous *ownership.State
	for {
		state, changed := p.getOwnership()
		if state != previous {
			for _, start := range listChangedPartitions(previous, state) {
				p.requestMaintenance(start)
			}
		}
		if previous = state; concurrent.WaitForClose(p.term, changed) != nil {
			return
		}
	}
}

// listChangedPartitions skips each record that previous, which may be nil, has too. Every change of ownership
// would otherwise start work for all partitions of the cell.
func listChangedPartitions(previous, state *ownership.State) (starts []routing.Position) {
	for _, record := range state.ListOwned() {
		if previous != nil && previous.HasRecord(record) {
			continue
		}
		// The scan of the contents finds the work of a whole bucket.
		for _, key := range [...]routing.Key{record.Span.First, record.Span.Last} {
			if partition := record.Span.ClipToBucket(key); partition.IsPartial() {
				starts = append(starts, partition.Start())
			}
		}
	}
	return slices.Compact(starts)
}

func (p *Partitions) setMaintenances(maintenances *sync.WaitGroup) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.maintenances = maintenances
}

// requestMaintenance does not block. Each partition has its own goroutine, because a repair can take minutes.
func (p *Partitions) requestMaintenance(position routing.Position) {
	state, _ := p.getOwnership()
	partition, isOwned := state.FindPartition(position)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !isOwned || p.maintenances == nil {
		return
	}
	start := partition.Span.Start()
	_, isRunning := p.isRequested[start]
	if p.isRequested[start] = true; isRunning {
		return
	}
	p.maintenances.Go(func() {
		defer p.cell.replica.Load().ContainPanic()
		for p.takeRequest(start) {
			p.maintainPartition(start)
		}
	})
}

func (p *Partitions) takeRequest(start routing.Position) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isRequested := p.isRequested[start]
	if p.isRequested[start] = false; !isRequested {
		delete(p.isRequested, start)
	}
	return isRequested
}

// maintainPartition returns once the partition needs no work, is not owned, or the term has ended.
func (p *Partitions) maintainPartition(start routing.Position) {
	var previous index.PartitionStatus
	for {
		status, err := p.readStatus(start)
		if err != nil || status == (index.PartitionStatus{}) {
			return
		}
		isOverdue := status.ClosedRevision != 0 && status == previous
		isAbandoned := isOverdue
		if status.NeedsExchange {
			isAbandoned = status.ClosedRevision != 0 && !p.closings.isRunning(start.Key)
		}
		switch isFirst := start.ObjectKey == ""; {
		case status.NeedsRepair:
			err = p.repairPartition(start)
		case isFirst && isAbandoned:
			err = p.reopenBucket(start.Key, status.ClosedRevision)
		case isFirst && status.NeedsExchange:
			_, err = p.publications.waitForRound(p.term, start.Key)
		case status.NeedsExchange || isOverdue:
			err = p.exchangeWithFirstPartition(start)
		}
		mayBeResumed := status.SplitBoundary != "" && time.Since(p.termStartTime) < splitResumePeriod
		if status.HasTransfer && !mayBeResumed {
			err = errors.Join(err, p.finishTransfer(start))
		}
		mayRepeatAtOnce := err == nil && status != previous && status.ClosedRevision == 0
		interval := maintenanceInterval
		if start.ObjectKey == "" && status.ClosedRevision != 0 && !status.NeedsExchange {
			interval += p.getClosingDuration() // The deletion can need a Lookahead, and so a commit of its own.
		}
		if previous = status; !mayRepeatAtOnce && !concurrent.Sleep(p.term, interval) {
			return
		}
	}
}

// readStatus returns the zero status unless an owned partition starts at start.
func (p *Partitions) readStatus(start routing.Position) (status index.PartitionStatus, _ error) {
	isDecided := false
	_ = p.readPartition(p.term, start, func(view *storage.View, scope index.Scope) (err error) {
		if scope.Span.Start() == start {
			status, err = index.ReadPartitionStatus(view, scope)
			isDecided = err == nil && !status.NeedsRepair
		}
		return err
	})
	if isDecided {
		return status, nil
	}
	// A view can be ahead of the applied ownership. The stored one agrees with it, but lists all partitions.
	status = index.PartitionStatus{}
	err := p.readView(p.term, scheduling.AwaitedWork, func(view *storage.View) error {
		state, err := p.cell.readCachedOwnership(view)
		if err != nil {
			return err
		}
		if partition, isOwned := state.FindPartition(start); isOwned && partition.Span.Start() == start {
			scope := index.Scope{Key: start.Key, Span: partition.Span, HistoryID: uint64(partition.HistoryID)}
			status, err = index.ReadPartitionStatus(view, scope)
		}
		return err
	})
	return status, err
}

func (p *Partitions) finishTransfer(start routing.Position) error {
	select {
	case p.transferSlot <- struct{}{}:
		defer p.releaseTransferSlot()
		return p.transferGarbage(p.term, scheduling.MoveWork, start, nil)
	default:
		return errPartitionWorkStopped // The exchanges of the partition must not wait for a split.
	}
}

// repairPartition applies its count only if no move has taken the partition away since the view.
func (p *Partitions) repairPartition(start routing.Position) error {
	var repair *index.Repair
	var counted ownership.Record
	err := p.readView(p.term, scheduling.AwaitedWork, func(view *storage.View) error {
		state, err := p.cell.readCachedOwnership(view)
		if err != nil {
			return err
		}
		var isOwned bool
		if counted, isOwned = state.FindPartition(start); !isOwned {
			return errPartitionWorkStopped
		}
		repair, err = index.PlanRepair(view, counted.Span, p.newPause(p.term))
		return err
	})
	if err != nil {
		return err
	}
	return p.execute(p.term, start, func(transaction kv.Transaction, e *entry, scope index.Scope) error {
		if current, _ := e.state.FindPartition(start); current.Span != counted.Span || current.Epoch != counted.Epoch {
			return errPartitionWorkStopped
		}
		return e.evaluator.ApplyRepair(transaction, scope, repair)
	})
}
