package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/storage"
)

// applier applies the committed entries of a running replica, and completes their commands.
// It runs in tasks of the machineWorker.
type applier struct {
	executor     *executor
	raft         *raftNode
	role         *role
	log          *logView
	election     *election
	term         *machineTerm
	scrubber     *scrubber
	descriptors  *descriptorChanger
	store        *storage.Store
	stateMachine StateMachine
	timer        *stallTimer

	// abortedStartTicks is the duration of the last BeginTerm if its term ended meanwhile, and otherwise 0.
	abortedStartTicks uint64
}

// applyCommitted is the task that applies entries and completes their commands.
func (a *applier) applyCommitted(entries []*raftpb.Entry, responses []*raftpb.Message) error {
	if len(entries) == 0 {
		a.executor.runEvent(func() { a.reportAppliedLocked(responses) })
		return nil
	}
	if extraTicks := countApplyStallTicks(entries); extraTicks > 0 {
		a.timer.extendTask(extraTicks)
	}
	if err := applyEntries(a.store, entries, a); err != nil {
		return err
	}

	last := entries[len(entries)-1]
	var lead *leadership
	var applied []*proposal
	a.executor.runEvent(func() {
		a.log.appliedIndex = last.GetIndex()
		a.reportAppliedLocked(responses)
		lead = a.role.leading
		if lead == nil {
			return
		}
		applied = lead.proposals.takeApplied(last.GetIndex())
		if slices.ContainsFunc(entries, isSystemEntry) {
			a.raft.broadcastHeartbeat()
		}
	})
	for _, proposal := range applied {
		if len(proposal.effects) > 0 {
			a.term.overlay.ReleaseOldest()
		}
		completeCommands(proposal.commands, nil)
	}
	if lead == nil || lead == a.term.lead || last.GetTerm() != lead.term {
		return nil
	}
	return a.beginServing(lead)
}

// beginServing allows BeginTerm twice the time of an aborted one. All replicas load the same state,
// so with a fixed limit they could pass on the leadership without end.
func (a *applier) beginServing(lead *leadership) error {
	restartTimer := func() { a.timer.extendTask(2 * a.abortedStartTicks) }
	restartTimer()
	startTime := time.Now()
	if err := a.term.beginTerm(lead, restartTimer); err != nil {
		return err
	}
	a.abortedStartTicks = uint64(time.Since(startTime) / tickInterval)
	lead.runEvent(func() {
		a.abortedStartTicks = 0
		lead.serving, lead.servingIndex = true, a.log.appliedIndex
		a.role.publishTermStateLocked()
	})
	return nil
}

// ingestionTicks covers the syncs of an ingestion on disks that are all slow.
const ingestionTicks = 20

// countApplyStallTicks is countExtraStallTicks for the application of entries.
func countApplyStallTicks(entries []*raftpb.Entry) uint64 {
	ticks := countExtraStallTicks(entries)
	for _, entry := range entries {
		if hasTables(entry) {
			ticks += ingestionTicks
		}
	}
	return ticks
}

func (a *applier) reportAppliedLocked(responses []*raftpb.Message) {
	for _, response := range responses {
		a.raft.stepMessage(response)
		a.log.evictEntries(getLastIndex(response.Entries))
	}
	a.election.followTransferOrder()
}

func (a *applier) observeEffects(index uint64, effects kv.Batch) error {
	return a.stateMachine.Applied(index, effects)
}

func (a *applier) observeSystemEntry(index uint64, entry *peerpb.SystemEntry) {
	switch {
	case entry.GetComputeDigest():
		a.scrubber.startDigest(index)
	case entry.GetCell() != nil:
		a.executor.runEvent(func() { a.descriptors.applyDescriptorLocked(index, entry.GetCell()) })
	}
}
