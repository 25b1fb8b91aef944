package replica

import (
	"context"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/storage"
)

// This file holds the calls of a cell's request path and of the network. admin.go holds those of the control plane.

// Propose queues commands for evaluation, in order, without waiting for them to
// commit. It prefetches on the calling goroutine, so it can
// block on this replica's disk.
func (r *Replica) Propose(commands ...Command) { r.proposer.submitCommands(commands) }

// Execute evaluates function in a log entry of its own, and waits until that is
// applied. If function fails, its writes are discarded, and Execute returns the
// error once an empty entry has proven that function saw current state.
func (r *Replica) Execute(ctx context.Context, function func(kv.Transaction) error) error {
	return r.proposer.executeFunction(ctx, function)
}

// StageTables copies tables from the leader's storage.TableFiles to every member that
// answers. An entry that ingests them can then commit without a delay, which would
// also delay all later entries. Any other member fetches them when it gets that entry.
func (r *Replica) StageTables(ctx context.Context, tables ...kv.Table) error {
	lead, err := r.role.waitForServing(ctx)
	if err != nil {
		return err
	}
	return r.tables.stageTables(ctx, lead, tables)
}

// ConfirmRead makes a read linearizable on any replica, by one exchange with a majority. The
// caller first records start, and then reads from a new view. Each result that the barrier
// does not affect is valid. For the others, see AwaitBarrier. The barrier is nil if the store includes it.
//
// With start.LeaderTerm, the barrier is nil, and the end of that term is a *NotLeaderError.
// complete runs on any goroutine and must not block.
func (r *Replica) ConfirmRead(start ReadStart, complete func(*ReadBarrier, error)) {
	isQueued := r.executor.runEvent(func() { r.reads.addRead(start, complete) })
	if !isQueued {
		complete(nil, r.local.newNotLeaderError())
	}
}

// ConfirmLeadership returns nil if the replica was the cell's only serving leader at some time
// during the call. The store then reflects every write that was acknowledged before the call.
func (r *Replica) ConfirmLeadership(ctx context.Context) error {
	state := r.TermState()
	if !state.Serving {
		return r.local.newNotLeaderError()
	}
	result := make(chan error, 1)
	r.ConfirmRead(ReadStart{LeaderTerm: state.Term}, func(_ *ReadBarrier, err error) { result <- err })
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// AwaitBarrier calls complete(nil) once the store includes barrier. Every read that began before its
// ConfirmRead is then valid on any new view. complete runs on any goroutine and must not block.
func (r *Replica) AwaitBarrier(barrier *ReadBarrier, complete func(error)) {
	isQueued := r.executor.runEvent(func() { r.reads.addBlockedRead(barrier, complete) })
	if !isQueued {
		complete(r.local.newNotLeaderError())
	}
}

// RetainLog makes every replica keep the entries from firstIndex, within the same limits
// as for a lagging member. It lasts until the term ends. 0 retains nothing.
func (r *Replica) RetainLog(firstIndex uint64) {
	r.executor.runEvent(func() {
		if r.role.leading != nil {
			r.role.leading.firstRetainedIndex = firstIndex
		}
	})
}

// ReadEffects returns the effects of a page of applied entries from firstIndex, or none at
// the end of the synced log. Those of a system entry are empty.
func (r *Replica) ReadEffects(firstIndex uint64) ([]kv.Batch, error) {
	var lastIndex uint64
	r.executor.runEvent(func() { lastIndex = min(r.log.appliedIndex, r.log.lastIndex) })
	if firstIndex > lastIndex {
		return nil, nil
	}
	entries, err := r.log.durable.Entries(firstIndex, lastIndex+1, scanPageSize)
	effects := make([]kv.Batch, len(entries))
	for i, entry := range entries {
		if !isSystemEntry(entry) {
			effects[i] = entry.Data
		}
	}
	return effects, err
}

// Step processes messages from the node at senderAddress. It never waits for a
// disk. It retains the messages, and ignores those for another cell,
// incarnation or replica.
func (r *Replica) Step(senderAddress string, messages ...*peerpb.RaftMessage) {
	r.executor.runEvent(func() {
		for _, message := range messages {
			if r.executor.isRunning() && r.local.isRecipient(message.CellId, message.Incarnation, message.To) {
				r.outbox.setAddress(message.From, senderAddress)
				r.receiveMessageLocked(message)
			}
		}
	})
}

// InstallSnapshot replaces the store by files, unless the replica already has the entry at
// header.Index or knows a later term. The replica then stops with storage.ErrReplaced, and its
// owner must open the store and start it again. An accepted snapshot is installed even if ctx ends.
func (r *Replica) InstallSnapshot(
	ctx context.Context, header *peerpb.SnapshotHeader, files *storage.IncomingCheckpoint,
) error {
	return r.snapshots.installSnapshot(ctx, header, files)
}

// ReportAddress has the same effect on the address of replicaID as a message
// from address. The leader records changed addresses in the descriptor.
func (r *Replica) ReportAddress(replicaID uint64, address string) {
	r.executor.runEvent(func() { r.outbox.setAddress(replicaID, address) })
}

// ReportDisconnected tells the replica that the connection to address has
// closed. If the leader was there, an election starts without a timeout.
func (r *Replica) ReportDisconnected(address string) {
	r.executor.runEvent(func() {
		for _, member := range r.Descriptor().Members {
			id := member.ReplicaId
			switch {
			case id == r.local.id || r.outbox.getAddress(id) != address:
			case r.role.leading != nil:
				peer := r.role.leading.peers.byID[id]
				peer.isDisconnected, peer.transfer = true, nil
				r.raft.ReportUnreachable(id)
			case id == r.raft.leaderID():
				r.raft.dropLeader()
			}
		}
	})
}

// ReportLeaderFault tells a follower that its own node confirms a client's trouble with the leader's
// address. It asks the leader, over their open link, for a transfer.
func (r *Replica) ReportLeaderFault(fault LeaderFault) {
	r.executor.runEvent(func() {
		if r.role.leading == nil && r.raft.hasLeader() {
			r.reports.sendReportLocked(peerpb.RaftMessage_Type(fault))
		}
	})
}
