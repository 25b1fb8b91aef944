package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/storage"
	"github.com/vokara/cellindex/internal/storage/raftlog"
)

// followerApplySize is the size of committed entries at which a follower applies
// them without waiting for the next tick. Nobody waits for a follower's store,
// so it saves a goroutine wake-up and a store commit for most entries.
const followerApplySize = 64 << 10

// maxUnsyncedSize is the log backlog at which a leader waits for its own disk.
const maxUnsyncedSize = 4 << 20

// applyQueue holds committed entries until the state machine worker takes them.
type applyQueue struct {
	entries []*raftpb.Entry
	size    int
	// responses tell raft that these entries, or earlier ones, are applied.
	responses []*raftpb.Message
	// due is set when a follower should stop accumulating entries.
	due bool
}

// queueApplyLocked queues a MsgStorageApply, except for the entries that
// queueUnsyncedCommitsLocked has anticipated.
func (r *Replica) queueApplyLocked(message *raftpb.Message) {
	m := &r.machine
	for _, entry := range message.Entries {
		if entry.GetIndex() > m.lastQueuedIndex {
			m.queueEntry(entry)
		}
	}
	m.committed.responses = append(m.committed.responses, message.Responses...)
}

// queueUnsyncedCommitsLocked queues the leader's proposals that a majority of
// followers has synced before it. The Raft library would hold them back, and
// every delay of the leader's disk would delay the writes.
//
// If the store is flushed and the node then crashes, the log ends before the
// store. It lacks only applied entries, so Start can reset it.
func (r *Replica) queueUnsyncedCommitsLocked() {
	if r.writer.queuedSize > maxUnsyncedSize {
		return
	}
	for _, proposal := range r.leading.proposed {
		isNextCommitted := proposal.index == r.machine.lastQueuedIndex+1 && proposal.index <= r.hardState.GetCommit()
		// An ingestion is durable by itself, so a crash must not lose the rest of its entry.
		if isNextCommitted && proposal.system == nil && len(proposal.effects.Tables()) == 0 {
			r.machine.queueEntry(&raftpb.Entry{Index: &proposal.index, Term: &r.leading.term, Data: proposal.effects})
		}
	}
}

func (m *machine) queueEntry(entry *raftpb.Entry) {
	queue := &m.committed
	queue.entries = append(queue.entries, entry)
	queue.size += len(entry.Data)
	queue.due = queue.due || queue.size >= followerApplySize || isSystemEntry(entry)
	m.lastQueuedIndex = entry.GetIndex()
}

func (r *Replica) canApplyLocked() bool {
	m := &r.machine
	return m.committed.due || (len(m.committed.entries) > 0 && (r.leading != nil || m.restore != nil))
}

// applyCommitted is the task that applies entries and completes their commands.
func (r *Replica) applyCommitted(entries []*raftpb.Entry, responses []*raftpb.Message) error {
	if len(entries) == 0 {
		r.update(func() { r.reportAppliedLocked(responses) })
		return nil
	}
	if err := applyEntries(r.config.Store, entries, r); err != nil {
		return err
	}

	last := entries[len(entries)-1]
	var lead *leadership
	var applied []*proposal
	r.update(func() {
		r.log.appliedIndex = last.GetIndex()
		r.reportAppliedLocked(responses)
		if lead = r.leading; lead == nil {
			return
		}
		applied = lead.takeProposals(last.GetIndex())
		r.answerReadIndexRequestsLocked()
		if slices.ContainsFunc(entries, isSystemEntry) {
			r.broadcastHeartbeatLocked()
		}
	})
	for _, proposal := range applied {
		if len(proposal.effects) > 0 {
			r.machine.overlay.ReleaseOldest()
		}
		completeCommands(proposal.commands, nil)
	}
	if lead == nil || lead == r.machine.term || last.GetTerm() != lead.term {
		return nil
	}
	r.endMachineTerm()
	return r.beginMachineTerm(lead)
}

func (r *Replica) reportAppliedLocked(responses []*raftpb.Message) {
	for _, response := range responses {
		r.stepRaftLocked(response)
		r.log.evictEntries(response.Entries[len(response.Entries)-1].GetIndex())
	}
	r.takeOverLocked()
}

// applyObserver is told of each entry as soon as the store includes it.
type applyObserver interface {
	// runStoreWrite calls write, which adds ordinary entries to the store.
	runStoreWrite(write func() error) error
	observeEffects(index uint64, effects kv.Batch) error
	// observeSystemEntry is called before the store includes any later entry.
	observeSystemEntry(index uint64, entry *peerpb.SystemEntry)
}

// applyEntries writes each run of ordinary entries to store in one batch. An entry
// that completes a table begins a new run, as Store.Apply requires.
func applyEntries(store *storage.Store, entries []*raftpb.Entry, observer applyObserver) error {
	for len(entries) > 0 {
		var err error
		count := 1
		if isSystemEntry(entries[0]) {
			err = applySystemEntry(store, entries[0], observer)
		} else {
			for count < len(entries) && !isSystemEntry(entries[count]) && !kv.Batch(entries[count].Data).CompletesTable() {
				count++
			}
			err = applyEffects(store, entries[:count], observer)
		}
		if err != nil {
			return fmt.Errorf("apply log entries %d to %d: %w", entries[0].GetIndex(), entries[count-1].GetIndex(), err)
		}
		entries = entries[count:]
	}
	return nil
}

func applyEffects(store *storage.Store, entries []*raftpb.Entry, observer applyObserver) error {
	batches := make([]kv.Batch, len(entries))
	for i, entry := range entries {
		batches[i] = entry.Data
	}
	last := entries[len(entries)-1]
	write := func() error { return store.Apply(last.GetIndex(), last.GetTerm(), batches...) }
	if err := observer.runStoreWrite(write); err != nil {
		return err
	}
	for _, entry := range entries {
		if len(entry.Data) == 0 {
			continue
		}
		if err := observer.observeEffects(entry.GetIndex(), entry.Data); err != nil {
			return err
		}
	}
	return nil
}

func applySystemEntry(store *storage.Store, entry *raftpb.Entry, observer applyObserver) error {
	envelope, system := &raftpb.ConfChangeV2{}, &peerpb.SystemEntry{}
	if err := proto.Unmarshal(entry.Data, envelope); err != nil {
		return err
	}
	if err := system.UnmarshalVT(envelope.Context); err != nil {
		return err
	}
	if system.Action == nil && len(envelope.Context) > 0 {
		return fmt.Errorf("%w: unknown system entry", raftlog.ErrNewerFormat)
	}
	var effects kv.Batch
	if descriptor := system.GetCell(); descriptor != nil {
		if err := writeDescriptor(&effects, descriptor); err != nil {
			return err
		}
	}
	if err := store.Apply(entry.GetIndex(), entry.GetTerm(), effects); err != nil {
		return err
	}
	observer.observeSystemEntry(entry.GetIndex(), system)
	return nil
}

func (r *Replica) observeEffects(index uint64, effects kv.Batch) error {
	return r.config.StateMachine.Applied(index, effects)
}

func (r *Replica) observeSystemEntry(index uint64, entry *peerpb.SystemEntry) {
	switch {
	case entry.GetComputeDigest():
		r.startDigest(index)
	case entry.GetCell() != nil:
		r.update(func() { r.applyDescriptorLocked(index, entry.GetCell()) })
	}
}

func (r *Replica) applyDescriptorLocked(index uint64, next *peerpb.CellDescriptor) {
	if index <= r.snapshots.acceptedIndex {
		return // Raft already has the snapshot's configuration, which is newer.
	}
	if next.FindMember(r.id) == nil {
		r.descriptor.Store(next)
		r.failLocked(ErrRemoved)
		return
	}
	previous := r.Descriptor()
	if r.leading != nil {
		r.notifyRemovedMembersLocked(index, next)
	}
	r.descriptor.Store(next)
	if r.leading != nil {
		r.trackMembersLocked()
	}
	for _, change := range diffMembers(previous, next) {
		r.raft.ApplyConfChange(change)
	}
	r.publishTermStateLocked()
}

// notifyRemovedMembersLocked sends a last commit notice to the members that the
// entry at index removes. A member that misses it never campaigns, being a
// learner, and its node learns of the removal by asking the others.
func (r *Replica) notifyRemovedMembersLocked(index uint64, next *peerpb.CellDescriptor) {
	logTerm, err := r.log.Term(index)
	for _, member := range r.Descriptor().Members {
		if err == nil && next.FindMember(member.ReplicaId) == nil {
			r.sendLocked(&peerpb.RaftMessage{
				Type: peerpb.RaftMessage_APPEND, To: member.ReplicaId, Term: r.leading.term, Index: index, LogTerm: logTerm, Commit: index,
			})
		}
	}
}
