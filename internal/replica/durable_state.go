package replica

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/storage"
	"github.com/vokara/cellindex/internal/storage/raftlog"
)

// scanPageSize keeps a replayed batch small against a memtable.
const scanPageSize = 256 << 10

// Bootstrap durably writes the first state of a new cell to an empty log and
// store. Every member must get the same descriptor and effects.
func Bootstrap(log *raftlog.Log, store *storage.Store, descriptor *peerpb.CellDescriptor, effects kv.Batch) error {
	if index, _ := store.Applied(); index != 0 {
		return fmt.Errorf("bootstrap: the store has applied index %d, expected 0", index)
	}
	return writeBaseState(log, store, 1, 1, descriptor, effects)
}

// Recover makes a stopped replica the origin of a new incarnation of its cell.
// It treats every entry in the log that termStarts have not discarded as committed, since any
// may have been acknowledged, and then applies effects. The replica must be the only voter in
// descriptor; others join through ReplaceMember. After a crash, Recover can be repeated.
func Recover(
	log *raftlog.Log, store *storage.Store, descriptor *peerpb.CellDescriptor, effects kv.Batch,
	termStarts ...*peerpb.TermStart,
) error {
	hardState, err := applyKeptEntries(log, store, termStarts)
	if err != nil {
		return err
	}
	return writeBaseState(log, store, log.LastIndex()+1, hardState.GetTerm()+1, descriptor, effects)
}

// ApplyLog applies the entries that Recover would commit to a replica that never runs again in its incarnation.
func ApplyLog(log *raftlog.Log, store *storage.Store, termStarts ...*peerpb.TermStart) error {
	_, err := applyKeptEntries(log, store, termStarts)
	return err
}

func applyKeptEntries(
	log *raftlog.Log, store *storage.Store, termStarts []*peerpb.TermStart,
) (*raftpb.HardState, error) {
	hardState, err := alignLogWithStore(log, store)
	if err != nil {
		return nil, err
	}
	lastIndex, err := findLastKeptIndex(log, hardState.GetCommit(), termStarts)
	if err != nil {
		return nil, err
	}
	return hardState, replayLog(log, store, lastIndex)
}

// writeBaseState applies descriptor and effects as the entry (index, term), and
// restarts the log after it. No log holds that entry, so a replica that lacks it
// gets a snapshot.
func writeBaseState(
	log *raftlog.Log,
	store *storage.Store,
	index, term uint64,
	descriptor *peerpb.CellDescriptor,
	effects kv.Batch,
) error {
	var descriptorEffects kv.Batch
	if err := writeDescriptor(&descriptorEffects, descriptor); err != nil {
		return err
	}
	if err := store.Apply(index, term, descriptorEffects, effects); err != nil {
		return err
	}
	if err := store.Flush(); err != nil {
		return err
	}
	_, err := alignLogWithStore(log, store)
	return err
}

// alignLogWithStore resets a log that lacks the store's last entry, and returns
// a hard state that is consistent with both. That entry came from a snapshot or
// a base state, or a leader applied it before its own sync. It is committed, so
// a log without it holds no later committed entry.
func alignLogWithStore(log *raftlog.Log, store *storage.Store) (*raftpb.HardState, error) {
	appliedIndex, appliedTerm := store.Applied()
	if !containsEntry(log, appliedIndex, appliedTerm) {
		if appliedIndex+1 < log.FirstIndex() {
			return nil, fmt.Errorf(
				"%w: the store ends at index %d and the log starts at %d",
				kv.ErrCorruption,
				appliedIndex,
				log.FirstIndex(),
			)
		}
		if err := log.Reset(appliedIndex, appliedTerm); err != nil {
			return nil, err
		}
	}
	logged := log.HardState()
	state := &raftpb.HardState{
		Term:   new(appliedTerm),
		Commit: new(min(max(logged.GetCommit(), appliedIndex), log.LastIndex())),
	}
	if logged.GetTerm() >= appliedTerm {
		state.Term, state.Vote = new(logged.GetTerm()), new(logged.GetVote())
	}
	return state, nil
}

func containsEntry(log *raftlog.Log, index, term uint64) bool {
	actualTerm, err := log.Term(index)
	return err == nil && actualTerm == term
}

// replayLog applies the entries up to lastIndex that the store lacks.
func replayLog(log *raftlog.Log, store *storage.Store, lastIndex uint64) error {
	appliedIndex, _ := store.Applied()
	return scanLog(log, appliedIndex+1, lastIndex, func(entries []*raftpb.Entry) error {
		return applyEntries(store, entries, replayObserver{})
	})
}

// replayObserver ignores entries, because in-memory state is loaded after a replay.
type replayObserver struct{}

func (replayObserver) observeEffects(uint64, kv.Batch) error          { return nil }
func (replayObserver) observeSystemEntry(uint64, *peerpb.SystemEntry) {}

// scanLog visits the entries from firstIndex to lastIndex in pages.
func scanLog(log *raftlog.Log, firstIndex, lastIndex uint64, visit func([]*raftpb.Entry) error) error {
	for index := firstIndex; index <= lastIndex; {
		entries, err := log.Entries(index, lastIndex+1, scanPageSize)
		if err != nil {
			return fmt.Errorf("read log entries from %d: %w", index, err)
		}
		if err := visit(entries); err != nil {
			return err
		}
		index += uint64(len(entries))
	}
	return nil
}
