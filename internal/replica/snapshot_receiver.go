package replica

import (
	"context"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/replica/membership"
	"github.com/vokara/cellindex/internal/storage"
)

// snapshotReceiver installs snapshots on a follower. Raft accepts a snapshot, the log writer
// persists it, and in the middle of that the machine worker restores the store from it.
type snapshotReceiver struct {
	executor     *executor
	local        *localState
	raft         *raftNode
	role         *role
	log          *logView
	scrubber     *scrubber
	store        *storage.Store
	stateMachine StateMachine

	// offered is set while raft decides whether to accept it.
	offered *incomingSnapshot
	// acceptedIndex is the index of the last snapshot that raft accepted.
	acceptedIndex uint64
	// restorable is nil or an accepted snapshot that waits for the machine worker.
	restorable *incomingSnapshot
}

// incomingSnapshot is a copy of the leader's store that the node has staged.
type incomingSnapshot struct {
	header *peerpb.SnapshotHeader
	ingest func() error
	// restored is closed once the store holds the snapshot, and installed once
	// the log continues from it.
	restored, installed chan struct{}
}

func (s *snapshotReceiver) installSnapshot(
	ctx context.Context,
	header *peerpb.SnapshotHeader,
	ingest func() error,
) error {
	if cell := header.Cell; !s.local.isRecipient(cell.GetCellId(), cell.GetIncarnation(), header.To) {
		return fmt.Errorf("snapshot is for replica %d of cell %d in incarnation %d, not for this one",
			header.To, cell.GetCellId(), cell.GetIncarnation())
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	snapshot := &incomingSnapshot{
		header:    header,
		ingest:    ingest,
		restored:  make(chan struct{}),
		installed: make(chan struct{}),
	}
	accepted := false
	s.executor.runEvent(func() {
		s.offered = snapshot
		s.raft.stepMessage(&raftpb.Message{
			Type: raftpb.MsgSnap.Enum(), From: &header.From, To: &header.To, Term: &header.Term,
			Snapshot: &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
				ConfState: membership.NewConfState(header.Cell), Index: &header.Index, Term: &header.LogTerm,
			}},
		})
		s.raft.drainReady()
		accepted, s.offered = s.offered == nil, nil
	})
	if accepted {
		s.executor.waitForSignal(snapshot.installed)
	}
	return s.executor.getStopCause()
}

func (s *snapshotReceiver) acceptSnapshotLocked() *incomingSnapshot {
	snapshot := s.offered
	s.offered, s.acceptedIndex = nil, snapshot.header.Index
	return snapshot
}

// persistSnapshot runs on the log writer. It syncs the term, then replaces the
// store, then resets the log. After a crash between the last two steps, Start
// finds that the log lacks the store's last entry, and resets it.
func (s *snapshotReceiver) persistSnapshot(snapshot *incomingSnapshot, hardState *raftpb.HardState) error {
	// The commit index refers to the snapshot, not to the entries that the log still has.
	vote := &raftpb.HardState{Term: hardState.Term, Vote: hardState.Vote, Commit: s.log.durable.HardState().Commit}
	s.log.durable.Append(vote, nil)
	if err := s.log.durable.Sync(); err != nil {
		return err
	}
	s.executor.runEvent(func() { s.restorable = snapshot })
	if !s.executor.waitForSignal(snapshot.restored) {
		return s.executor.getStopCause()
	}
	return s.log.durable.Reset(snapshot.header.Index, snapshot.header.LogTerm)
}

func (s *snapshotReceiver) takeRestorableLocked() *incomingSnapshot {
	snapshot := s.restorable
	s.restorable = nil
	return snapshot
}

// restoreSnapshot is the task that replaces the store's content.
func (s *snapshotReceiver) restoreSnapshot(snapshot *incomingSnapshot) error {
	header := snapshot.header
	s.executor.runEvent(s.scrubber.cancelDigestLocked) // Its view of the store may not survive the ingestion.
	if err := snapshot.ingest(); err != nil {
		return fmt.Errorf("ingest snapshot at index %d: %w", header.Index, err)
	}
	if err := readStore(s.store, s.stateMachine.Restore); err != nil {
		return fmt.Errorf("restore state from snapshot at index %d: %w", header.Index, err)
	}
	s.executor.runEvent(func() {
		s.log.appliedIndex = header.Index
		s.local.descriptor.Store(header.Cell)
		s.role.publishTermStateLocked()
		s.local.counters.SnapshotsInstalled++
	})
	s.local.logger.Info("installed snapshot", "index", header.Index, "sender", header.From)
	close(snapshot.restored)
	return nil
}
