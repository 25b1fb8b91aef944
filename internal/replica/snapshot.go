package replica

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
)

const (
	snapshotRetryDelay = time.Second
	// checkpointReuseDuration is how long retries offer the same checkpoint. A new one costs
	// a flush and the tables compacted since; an old one keeps those tables and the log.
	checkpointReuseDuration = time.Minute
)

// snapshotReceiver is a follower's state for incoming snapshots.
type snapshotReceiver struct {
	// offered is set while raft decides whether to accept it.
	offered *incomingSnapshot
	// acceptedIndex is the index of the last snapshot that raft accepted.
	acceptedIndex uint64
}

// incomingSnapshot is a copy of the leader's store that the node has staged.
type incomingSnapshot struct {
	header *peerpb.SnapshotHeader
	ingest func() error
	// restored is closed once the store holds the snapshot, and installed once
	// the log continues from it.
	restored, installed chan struct{}
}

// InstallSnapshot calls ingest, unless the replica already has the entry at
// header.Index or knows a later term. Ingest must atomically and durably replace
// the store's content and applied position; any error, also
// storage.ErrReplaced, stops the replica.
// Once ingest is scheduled, the call waits for it even if ctx ends.
func (r *Replica) InstallSnapshot(ctx context.Context, header *peerpb.SnapshotHeader, ingest func() error) error {
	if cell := header.Cell; !r.isRecipient(cell.GetCellId(), cell.GetIncarnation(), header.To) {
		return fmt.Errorf("snapshot is for replica %d of cell %d in incarnation %d, not for this one",
			header.To, cell.GetCellId(), cell.GetIncarnation())
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	snapshot := &incomingSnapshot{header: header, ingest: ingest, restored: make(chan struct{}), installed: make(chan struct{})}
	accepted := false
	r.update(func() {
		r.snapshots.offered = snapshot
		r.stepRaftLocked(&raftpb.Message{
			Type: raftpb.MsgSnap.Enum(), From: &header.From, To: &header.To, Term: &header.Term,
			Snapshot: &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
				ConfState: newConfState(header.Cell), Index: &header.Index, Term: &header.LogTerm,
			}},
		})
		r.drainReadyLocked()
		accepted, r.snapshots.offered = r.snapshots.offered == nil, nil
	})
	if accepted {
		r.waitForSignal(snapshot.installed)
	}
	return r.Err()
}

func (r *Replica) acceptSnapshotLocked() *incomingSnapshot {
	snapshot := r.snapshots.offered
	r.snapshots = snapshotReceiver{acceptedIndex: snapshot.header.Index}
	return snapshot
}

// persistSnapshot runs on the log writer. It syncs the term, then replaces the
// store, then resets the log. After a crash between the last two steps, Start
// finds that the log lacks the store's last entry, and resets it.
func (r *Replica) persistSnapshot(write logWrite) error {
	// The commit index refers to the snapshot, not to the entries that the log still has.
	vote := &raftpb.HardState{Term: write.hardState.Term, Vote: write.hardState.Vote, Commit: r.config.Log.HardState().Commit}
	r.config.Log.Append(vote, nil)
	if err := r.config.Log.Sync(); err != nil {
		return err
	}
	snapshot := write.snapshot
	r.update(func() { r.machine.restore = snapshot })
	if !r.waitForSignal(snapshot.restored) {
		return r.Err()
	}
	return r.config.Log.Reset(snapshot.header.Index, snapshot.header.LogTerm)
}

// restoreSnapshot is the task that replaces the store's content.
func (r *Replica) restoreSnapshot(snapshot *incomingSnapshot) error {
	header := snapshot.header
	r.update(r.cancelDigestLocked) // Its view of the store may not survive the ingestion.
	if err := snapshot.ingest(); err != nil {
		return fmt.Errorf("ingest snapshot at index %d: %w", header.Index, err)
	}
	if err := r.readStore(r.config.StateMachine.Restore); err != nil {
		return fmt.Errorf("restore state from snapshot at index %d: %w", header.Index, err)
	}
	r.update(func() {
		r.log.appliedIndex = header.Index
		r.descriptor.Store(header.Cell)
		r.publishTermStateLocked()
		r.counters.SnapshotsInstalled++
	})
	r.logger.Info("installed snapshot", "index", header.Index, "sender", header.From)
	close(snapshot.restored)
	return nil
}

// startSnapshotLocked sends a snapshot in the background, and reports the outcome to raft.
func (r *Replica) startSnapshotLocked(replicaID uint64) {
	lead := r.leading
	if lead == nil || lead.peers.byID[replicaID] == nil {
		return
	}
	peer, address := lead.peers.byID[replicaID], r.getAddressLocked(replicaID)
	if peer.cancelSnapshot != nil {
		return // The outcome of the transfer in progress answers this request too.
	}
	ctx, cancel := context.WithCancel(lead.ctx)
	peer.snapshotIndex, peer.cancelSnapshot = r.log.appliedIndex, cancel
	r.startWorker(func() error {
		defer cancel()
		err := r.sendSnapshot(ctx, address, &peerpb.SnapshotHeader{From: r.id, To: replicaID, Term: lead.term})
		if isStoreDamaged(err) {
			return fmt.Errorf("send snapshot to replica %d: %w", replicaID, err)
		}
		if err != nil && ctx.Err() == nil {
			r.logger.Warn("sending a snapshot failed", "recipient", replicaID, "error", err)
			concurrent.Sleep(ctx, snapshotRetryDelay)
		}
		r.updateLeadership(lead, func() {
			peer.cancelSnapshot = nil
			if err != nil {
				r.raft.ReportSnapshot(replicaID, raft.SnapshotFailure)
				return
			}
			r.counters.SnapshotsSent++
			r.raft.ReportSnapshot(replicaID, raft.SnapshotFinish)
		})
		return nil
	})
}

func isStoreDamaged(err error) bool {
	return errors.Is(err, kv.ErrCorruption) || errors.Is(err, syscall.EIO)
}

// sendSnapshot completes header and sends the store's current content.
func (r *Replica) sendSnapshot(ctx context.Context, address string, header *peerpb.SnapshotHeader) error {
	checkpoint, err := r.config.Store.NewCheckpoint()
	if err != nil {
		return err
	}
	defer checkpoint.Close()
	if err := ctx.Err(); err != nil {
		return err // The checkpoint could include entries of a later term than header.Term.
	}
	header.Index, header.LogTerm = checkpoint.Applied()
	if header.Cell, err = ReadDescriptor(checkpoint); err != nil {
		return err
	}
	for startTime := time.Now(); ; {
		err := r.config.Network.SendSnapshot(ctx, address, header, checkpoint)
		isReusable := time.Since(startTime) < checkpointReuseDuration
		r.update(func() {
			address, isReusable = r.getAddressLocked(header.To), isReusable && r.log.firstIndex <= header.Index+1
		})
		if err == nil || isStoreDamaged(err) || !isReusable || !concurrent.Sleep(ctx, snapshotRetryDelay) {
			return err
		}
	}
}
