package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/vokara/cellindex/internal/kv"
	"github.com/vokara/cellindex/internal/peerpb"
	"github.com/vokara/cellindex/internal/storage"
)

// followerApplySize is the size of committed entries at which a follower applies
// them without waiting for the next tick. Nobody waits for a follower's store,
// so it saves a goroutine wake-up and a store commit for most entries.
const followerApplySize = 64 << 10

func (r *Replica) queueApplyLocked(message *raftpb.Message) {
	m := &r.machine
	m.committed = append(m.committed, message)
	m.committedSize += getPayloadSize(message.Entries)
	if m.committedSize >= followerApplySize || slices.ContainsFunc(message.Entries, isSystemEntry) {
		m.applyDue = true
	}
}

func (r *Replica) canApplyLocked() bool {
	m := &r.machine
	return len(m.committed) > 0 && (appliesEagerly || m.applyDue || r.leading != nil || m.restore != nil)
}

// applyCommitted is the task that applies MsgStorageApply messages and completes their commands.
func (r *Replica) applyCommitted(messages []*raftpb.Message) error {
	entries := slices.Clip(messages[0].Entries)
	for _, message := range messages[1:] {
		entries = append(entries, message.Entries...)
	}
	if err := applyEntries(r.config.Store, entries, r); err != nil {
		return err
	}

	last := entries[len(entries)-1]
	var lead *leadership
	var applied []*proposal
	r.update(func() {
		r.log.markApplied(last.GetIndex())
		for _, message := range messages {
			r.deliverLocked(message.Responses)
		}
		if lead = r.leading; lead == nil {
			return
		}
		applied = lead.takeProposals(last.GetIndex())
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

// applyObserver is told of each entry as soon as the store includes it.
type applyObserver interface {
	observeEffects(index uint64, effects kv.Batch) error
	// observeSystemEntry is called before the store includes any later entry.
	observeSystemEntry(index uint64, entry *peerpb.SystemEntry)
}

// applyEntries writes each run of ordinary entries to store in one batch.
func applyEntries(store *storage.Store, entries []*raftpb.Entry, observer applyObserver) error {
	for len(entries) > 0 {
		var err error
		count := slices.IndexFunc(entries, isSystemEntry)
		switch {
		case count == 0:
			count, err = 1, applySystemEntry(store, entries[0], observer)
		case count < 0:
			count = len(entries)
			fallthrough
		default:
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
	if err := store.Apply(last.GetIndex(), last.GetTerm(), batches...); err != nil {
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
