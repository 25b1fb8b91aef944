package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/storage"
	"github.com/vokara/cellindex/internal/storage/raftlog"
)

// Inspection describes the state from which Recover would start.
type Inspection struct {
	LastTerm, LastIndex uint64
	// CommitIndex is the last entry that is known to be committed.
	CommitIndex uint64
	// State holds writes that reproduce the inspected keyspaces as of LastIndex.
	State kv.Batch
	// CommittedStateSize is the length of the prefix of State that is known to be committed.
	CommittedStateSize int
	// UncommittedKeys has the key of each write after CommitIndex, or the start of its range.
	UncommittedKeys [][]byte
}

// Inspect reads keyspaces, which must be small, as if every entry of log that termStarts have not discarded
// had been applied to store. It changes neither, so the replica may be running.
func Inspect(
	log *raftlog.Log, store *storage.Store, keyspaces []byte, termStarts ...*peerpb.TermStart,
) (inspection Inspection, err error) {
	// The view can include later entries. Effects are blind writes, so repeating them is harmless.
	appliedIndex, appliedTerm := store.Applied()
	inspection.State, err = readKeyspaces(store, keyspaces)
	if err != nil {
		return inspection, err
	}
	inspection.CommitIndex, inspection.CommittedStateSize = appliedIndex, len(inspection.State)
	if !containsEntry(log, appliedIndex, appliedTerm) {
		inspection.LastTerm, inspection.LastIndex = appliedTerm, appliedIndex
		return inspection, nil
	}
	inspection.CommitIndex = min(max(appliedIndex, log.HardState().GetCommit()), log.LastIndex())
	inspection.LastIndex, err = findLastKeptIndex(log, inspection.CommitIndex, termStarts)
	if err != nil {
		return inspection, err
	}
	inspection.LastTerm, err = log.Term(inspection.LastIndex)
	if err != nil {
		return inspection, err
	}
	err = scanLog(log, appliedIndex+1, inspection.LastIndex, func(entries []*raftpb.Entry) error {
		for i, entry := range entries {
			if err := copyEffects(&inspection.State, entries[i:i+1], keyspaces); err != nil {
				return err
			}
			if entry.GetIndex() <= inspection.CommitIndex {
				inspection.CommittedStateSize = len(inspection.State)
			} else if !isSystemEntry(entry) {
				inspection.addUncommittedKeys(entry.Data)
			}
		}
		return nil
	})
	return inspection, err
}

// findLastKeptIndex returns the index before the first entry of log that one of termStarts has discarded.
func findLastKeptIndex(log *raftlog.Log, commitIndex uint64, termStarts []*peerpb.TermStart) (uint64, error) {
	lastIndex := log.LastIndex()
	for _, start := range termStarts {
		if start.FirstIndex <= commitIndex || start.FirstIndex > lastIndex {
			continue
		}
		term, err := log.Term(start.FirstIndex)
		if err != nil {
			return 0, err
		}
		if term != start.Term {
			lastIndex = start.FirstIndex - 1
		}
	}
	return lastIndex, nil
}

// addUncommittedKeys leaves a malformed operation to copyEffects.
func (i *Inspection) addUncommittedKeys(effects kv.Batch) {
	for operation, err := range effects.All() {
		if err == nil && operation.Kind != kv.OperationIngestTable && operation.Kind != kv.OperationTableChunk {
			i.UncommittedKeys = append(i.UncommittedKeys, slices.Clone(operation.Key))
		}
	}
}

// ReadWithLog is like Inspect up to lastIndex, but passes read a reader, so the keyspaces may be large.
func ReadWithLog(
	log *raftlog.Log, store *storage.Store, keyspaces []byte, lastIndex uint64, read func(kv.Reader) error,
) error {
	transaction := store.NewOverlay().Begin()
	defer transaction.Discard()
	if appliedIndex, appliedTerm := store.Applied(); containsEntry(log, appliedIndex, appliedTerm) {
		err := scanLog(log, appliedIndex+1, lastIndex, func(entries []*raftpb.Entry) error {
			return copyEffects(transaction, entries, keyspaces)
		})
		if err != nil {
			return err
		}
	}
	return read(transaction)
}

func readKeyspaces(store *storage.Store, keyspaces []byte) (kv.Batch, error) {
	view := store.NewView()
	defer view.Close()
	return kv.ReadKeyspaces(view, keyspaces)
}

// copyEffects passes the writes of entries that start in keyspaces to writer.
func copyEffects(writer kv.Writer, entries []*raftpb.Entry, keyspaces []byte) error {
	for _, entry := range entries {
		if isSystemEntry(entry) {
			continue
		}
		for operation, err := range kv.Batch(entry.Data).All() {
			if err != nil {
				return err
			}
			if len(operation.Key) > 0 && slices.Contains(keyspaces, operation.Key[0]) {
				operation.ApplyTo(writer)
			}
		}
	}
	return nil
}
