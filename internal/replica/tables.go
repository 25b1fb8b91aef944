package replica

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/storage"
)

const (
	maxTableFetchCount   = 4
	tableFetchRetryDelay = 500 * time.Millisecond
)

// tableReplicator brings the files of ingested tables to the members of a cell.
// Replica.mu guards its fields.
//
// Invariant: a replica appends an entry only once the entry's tables are durable on its
// disk, and keeps them until it truncates the entry. A table is therefore as durable as
// its entry, and no apply, replay or recovery needs another node.
type tableReplicator struct {
	replica *Replica
	files   *storage.TableFiles
	// fetching lists the tables that this follower is copying from a leader.
	fetching []kv.Table
	// stagings holds the calls of StageTables on this leader.
	stagings []*tableStaging
}

// tableStaging is the progress of one call of StageTables.
type tableStaging struct {
	tables   []kv.Table
	hasTable map[memberTable]bool
}

type memberTable struct {
	replicaID uint64
	table     kv.Table
}

// StageTables copies tables from the leader's storage.TableFiles to every member that
// answers. An entry that ingests them can then commit without a delay, which would
// also delay all later entries. Any other member fetches them when it gets that entry.
func (r *Replica) StageTables(ctx context.Context, tables ...kv.Table) error {
	lead, err := r.waitForServing(ctx)
	if err != nil {
		return err
	}
	staging := &tableStaging{tables: tables, hasTable: map[memberTable]bool{}}
	r.update(func() { r.tables.stagings = append(r.tables.stagings, staging) })
	defer r.update(func() {
		r.tables.stagings = slices.DeleteFunc(r.tables.stagings, func(s *tableStaging) bool { return s == staging })
	})
	return r.waitUntil(ctx, lead, func() bool { return r.tables.advanceStagingLocked(staging) })
}

// advanceStagingLocked asks each member that answers for the tables that it has not confirmed.
func (t *tableReplicator) advanceStagingLocked(staging *tableStaging) (isComplete bool) {
	r, isComplete := t.replica, true
	for _, table := range staging.tables {
		isComplete = t.files.Reserve(table) && isComplete
		for id, peer := range r.leading.peers.byID {
			if !staging.hasTable[memberTable{id, table}] && r.isActiveLocked(peer) && !peer.stalled {
				isComplete = false
				t.sendLocked(peerpb.RaftMessage_STAGE_TABLE, id, table)
			}
		}
	}
	return isComplete
}

func (t *tableReplicator) sendLocked(kind peerpb.RaftMessage_Type, recipientID uint64, table kv.Table) {
	var encoded kv.Batch
	encoded.IngestTable(table)
	t.replica.sendLocked(&peerpb.RaftMessage{Type: kind, To: recipientID, Context: encoded})
}

func (t *tableReplicator) receiveRequestLocked(request *peerpb.RaftMessage) {
	for _, table := range kv.Batch(request.Context).Tables() {
		if t.files.Reserve(table) {
			t.sendLocked(peerpb.RaftMessage_STAGE_TABLE_RESPONSE, request.From, table)
		} else {
			t.startFetchLocked(request.From, table)
		}
	}
}

func (t *tableReplicator) receiveResponseLocked(response *peerpb.RaftMessage) {
	for _, table := range kv.Batch(response.Context).Tables() {
		for _, staging := range t.stagings {
			staging.hasTable[memberTable{response.From, table}] = true
		}
	}
}

// startFetchLocked may do nothing, because the leader repeats its request or its append.
func (t *tableReplicator) startFetchLocked(leaderID uint64, table kv.Table) {
	if len(t.fetching) == maxTableFetchCount || slices.Contains(t.fetching, table) {
		return
	}
	t.fetching = append(t.fetching, table)
	r, address := t.replica, t.replica.getAddressLocked(leaderID)
	r.startWorker(func() error {
		err := t.files.Add(r.ctx, table, func(path string) error {
			return r.config.Network.FetchTable(r.ctx, address, table, path)
		})
		if err != nil && r.ctx.Err() == nil {
			r.logger.Warn("fetching a table failed", "error", err)
			concurrent.Sleep(r.ctx, tableFetchRetryDelay)
		}
		r.update(func() {
			t.fetching = slices.DeleteFunc(t.fetching, func(other kv.Table) bool { return other == table })
			if err == nil {
				t.sendLocked(peerpb.RaftMessage_STAGE_TABLE_RESPONSE, leaderID, table)
			}
		})
		return nil
	})
}

// admitEntriesLocked shortens a leader's message to the entries before the first
// missing table, and fetches the missing ones. It reports false if it removed every
// entry: an answer would then only make the leader repeat them without a pause.
func (t *tableReplicator) admitEntriesLocked(message *peerpb.RaftMessage) bool {
	entries := message.Entries
	for i, entry := range entries {
		index := message.Index + 1 + uint64(i)
		if entry.System || index <= t.replica.hardState.GetCommit() {
			continue
		}
		for _, table := range t.retainTables(entry.Data, index) {
			t.startFetchLocked(message.From, table)
			message.Entries = entries[:min(i, len(message.Entries))]
		}
	}
	return len(message.Entries) > 0 || len(entries) == 0
}

// retainTables keeps the tables of the entry at index, and returns those that are missing.
func (t *tableReplicator) retainTables(effects kv.Batch, index uint64) (missing []kv.Table) {
	return slices.DeleteFunc(effects.Tables(), func(table kv.Table) bool { return t.files.Retain(table, index) })
}

// hideReleasedEntriesLocked makes raft send a snapshot instead of entries whose tables are
// gone. A log is truncated in whole segments, so a restart brings such entries back.
func (t *tableReplicator) hideReleasedEntriesLocked(entries []*raftpb.Entry) {
	log := &t.replica.log
	for _, entry := range entries {
		index := entry.GetIndex()
		if index <= log.appliedIndex && !isSystemEntry(entry) && len(t.retainTables(entry.Data, index)) > 0 {
			log.firstIndex = max(log.firstIndex, index+1)
		}
	}
}
