package replica

import (
	"context"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/storage"
)

const (
	snapshotRetryDelay = time.Second
	// checkpointReuseDuration is how long retries offer the same checkpoint. A new one costs
	// a flush and the tables compacted since; an old one keeps those tables and the log.
	checkpointReuseDuration = time.Minute
)

// snapshotSender copies a leader's store to the members that the log cannot bring up to date.
type snapshotSender struct {
	executor *executor
	local    *localState
	raft     *raftNode
	outbox   *outbox
	log      *logView
	store    *storage.Store
	network  Network
}

// startSnapshotLocked sends a snapshot in the background, and reports the outcome to raft.
func (s *snapshotSender) startSnapshotLocked(lead *leadership, replicaID uint64) {
	if lead == nil || lead.peers.byID[replicaID] == nil {
		return
	}
	peer, address := lead.peers.byID[replicaID], s.outbox.getAddress(replicaID)
	if peer.cancelSnapshot != nil {
		return // The outcome of the transfer in progress answers this request too.
	}
	ctx, cancel := context.WithCancel(lead.ctx)
	peer.snapshotIndex, peer.cancelSnapshot = s.log.appliedIndex, cancel
	s.executor.startWorker(func() error {
		defer cancel()
		err := s.sendSnapshot(ctx, address, &peerpb.SnapshotHeader{From: s.local.id, To: replicaID, Term: lead.term})
		if storage.IsDamage(err) {
			return fmt.Errorf("send snapshot to replica %d: %w", replicaID, err)
		}
		if err != nil && ctx.Err() == nil {
			s.local.logger.Warn("sending a snapshot failed", "recipient", replicaID, "error", err)
			concurrent.Sleep(ctx, snapshotRetryDelay)
		}
		lead.runEvent(func() {
			peer.cancelSnapshot = nil
			if err != nil {
				s.raft.ReportSnapshot(replicaID, raft.SnapshotFailure)
				return
			}
			s.local.counters.SnapshotsSent++
			s.raft.ReportSnapshot(replicaID, raft.SnapshotFinish)
		})
		return nil
	})
}

// sendSnapshot completes header and sends the store's current content.
func (s *snapshotSender) sendSnapshot(ctx context.Context, address string, header *peerpb.SnapshotHeader) error {
	current := s.store.NewSnapshot()
	err := describeSnapshot(ctx, header, current)
	current.Close()
	if err != nil {
		return err
	}
	// A follower usually sends the files, and the leader then needs no flush.
	var checkpoint *storage.Checkpoint
	var checkpointErr error
	getCheckpoint := func() (*storage.Checkpoint, error) {
		if checkpoint == nil && checkpointErr == nil {
			if checkpoint, checkpointErr = s.store.NewCheckpoint(); checkpointErr == nil {
				checkpointErr = describeSnapshot(ctx, header, &checkpoint.Snapshot)
			}
		}
		return checkpoint, checkpointErr
	}
	defer func() {
		if checkpoint != nil {
			checkpoint.Close()
		}
	}()
	for startTime := time.Now(); ; {
		err := s.network.SendSnapshot(ctx, address, header, getCheckpoint)
		isReusable := checkpointErr == nil && time.Since(startTime) < checkpointReuseDuration
		s.executor.runEvent(func() {
			address, isReusable = s.outbox.getAddress(header.To), isReusable && s.log.firstIndex <= header.Index+1
		})
		if err == nil || storage.IsDamage(err) || !isReusable {
			return err
		}
		if !concurrent.Sleep(ctx, snapshotRetryDelay) {
			return err
		}
	}
}

// describeSnapshot sets the position and the descriptor of header to those of snapshot.
func describeSnapshot(ctx context.Context, header *peerpb.SnapshotHeader, snapshot *storage.Snapshot) error {
	if err := ctx.Err(); err != nil {
		return err // The snapshot could include entries of a later term than header.Term.
	}
	descriptor, err := ReadDescriptor(snapshot)
	if err != nil {
		return err
	}
	header.Index, header.LogTerm = snapshot.Applied()
	header.Cell = descriptor
	return nil
}
