package replica

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/storage"
	"github.com/vokara/cellindex/internal/storage/raftlog"
)

// systemEntryType marks an entry that holds a peerpb.SystemEntry. As a
// configuration change, it keeps a replica from campaigning until it is applied.
const systemEntryType = raftpb.EntryConfChangeV2

func isSystemEntry(entry *raftpb.Entry) bool { return entry.GetType() == systemEntryType }

// applyObserver is told of each entry as soon as the store includes it.
type applyObserver interface {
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
			for count < len(entries) && !beginsRun(entries[count]) {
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

func beginsRun(entry *raftpb.Entry) bool {
	return isSystemEntry(entry) || kv.Batch(entry.Data).CompletesTable()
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

func parseSystemEntry(entry *raftpb.Entry) (*peerpb.SystemEntry, error) {
	envelope, system := &raftpb.ConfChangeV2{}, &peerpb.SystemEntry{}
	if err := proto.Unmarshal(entry.Data, envelope); err != nil {
		return nil, err
	}
	if err := system.UnmarshalVT(envelope.Context); err != nil {
		return nil, err
	}
	if system.Action == nil && len(envelope.Context) > 0 {
		return nil, fmt.Errorf("%w: unknown system entry", raftlog.ErrNewerFormat)
	}
	return system, nil
}

func applySystemEntry(store *storage.Store, entry *raftpb.Entry, observer applyObserver) error {
	system, err := parseSystemEntry(entry)
	if err != nil {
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
