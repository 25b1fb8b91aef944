package replica

import (
	"context"
	"slices"
	"time"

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
//
// Invariant: a replica appends an entry only once the entry's tables are durable on its
// disk, and keeps them until it truncates the entry. A table is therefore as durable as
// its entry, and no apply, replay or recovery needs another node.
type tableReplicator struct {
	executor *executor
	local    *localState
	outbox   *outbox
	network  Network
	store    *storage.Store
	files    *storage.TableFiles

	// fetching lists the tables that this follower is copying from a leader, or preparing its store for.
	fetching []kv.Table
	// stagings holds the calls of StageTables on this leader.
	stagings []*tableStaging
}

// tableStaging is the progress of one call of StageTables.
type tableStaging struct {
	tables   []kv.Table
	hasTable map[memberTable]bool
	// isPreparing is true while the leader prepares its own store for tables.
	isPreparing bool
}

type memberTable struct {
	replicaID uint64
	table     kv.Table
}

func (t *tableReplicator) stageTables(ctx context.Context, lead *leadership, tables []kv.Table) error {
	staging := &tableStaging{tables: tables, hasTable: map[memberTable]bool{}}
	t.executor.runEvent(func() {
		t.stagings = append(t.stagings, staging)
		t.startPreparationLocked(staging)
	})
	defer t.executor.runEvent(func() {
		t.stagings = slices.DeleteFunc(t.stagings, func(s *tableStaging) bool { return s == staging })
	})
	return lead.waitUntil(ctx, func() bool { return t.advanceStagingLocked(&lead.peers, staging) })
}

func (t *tableReplicator) startPreparationLocked(staging *tableStaging) {
	staging.isPreparing = true
	t.executor.startWorker(func() error {
		for _, table := range staging.tables {
			t.store.PrepareIngestion(t.executor.ctx, table)
		}
		t.executor.runEvent(func() { staging.isPreparing = false })
		return nil
	})
}

// advanceStagingLocked asks each member that answers for the tables that it has not confirmed. It waits for a
// stalled one only if no majority has them, because their entry would then delay all later ones until it has.
func (t *tableReplicator) advanceStagingLocked(peers *peerSet, staging *tableStaging) (isComplete bool) {
	isComplete = !staging.isPreparing
	for _, table := range staging.tables {
		isComplete = t.files.Reserve(table) && isComplete
		holders := map[*peer]bool{}
		for id, peer := range peers.byID {
			if holders[peer] = staging.hasTable[memberTable{id, table}]; !holders[peer] && peers.isActive(peer) {
				isComplete = isComplete && peer.stalled
				t.sendMessageLocked(peerpb.RaftMessage_STAGE_TABLE, id, table)
			}
		}
		isComplete = isComplete && peers.hasMajority(true, func(voter *peer) bool { return holders[voter] })
	}
	return isComplete
}

func (t *tableReplicator) sendMessageLocked(kind peerpb.RaftMessage_Type, recipientID uint64, table kv.Table) {
	var encoded kv.Batch
	encoded.IngestTable(table)
	t.outbox.sendMessage(&peerpb.RaftMessage{Type: kind, To: recipientID, Context: encoded})
}

func (t *tableReplicator) receiveRequestLocked(request *peerpb.RaftMessage) {
	for _, table := range kv.Batch(request.Context).Tables() {
		isReserved := t.files.Reserve(table)
		if isReserved && !slices.Contains(t.fetching, table) {
			t.sendMessageLocked(peerpb.RaftMessage_STAGE_TABLE_RESPONSE, request.From, table)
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
	ctx, address := t.executor.ctx, t.outbox.getAddress(leaderID)
	t.executor.startWorker(func() error {
		err := t.files.Add(ctx, table, func(path string) error {
			return t.network.FetchTable(ctx, address, table, path)
		})
		if err != nil && ctx.Err() == nil {
			t.local.logger.Warn("fetching a table failed", "error", err)
			concurrent.Sleep(ctx, tableFetchRetryDelay)
		} else if err == nil {
			t.store.PrepareIngestion(ctx, table)
		}
		t.executor.runEvent(func() {
			t.fetching = slices.DeleteFunc(t.fetching, func(other kv.Table) bool { return other == table })
			if err == nil {
				t.sendMessageLocked(peerpb.RaftMessage_STAGE_TABLE_RESPONSE, leaderID, table)
			}
		})
		return nil
	})
}

// admitEntriesLocked shortens a leader's message to the entries before the first
// missing table, and fetches the missing ones. It reports false if it removed every
// entry: an answer would then only make the leader repeat them without a pause.
func (t *tableReplicator) admitEntriesLocked(message *peerpb.RaftMessage, commitIndex uint64) bool {
	entries := message.Entries
	for i, entry := range entries {
		index := message.Index + 1 + uint64(i)
		if entry.System || index <= commitIndex {
			continue
		}
		for _, table := range retainTables(t.files, entry.Data, index) {
			t.startFetchLocked(message.From, table)
			message.Entries = entries[:min(i, len(message.Entries))]
		}
	}
	return len(message.Entries) > 0 || len(entries) == 0
}

// retainTables keeps the tables of the entry at index, and returns those that are missing.
func retainTables(files *storage.TableFiles, effects kv.Batch, index uint64) (missing []kv.Table) {
	return slices.DeleteFunc(effects.Tables(), func(table kv.Table) bool { return files.Retain(table, index) })
}
