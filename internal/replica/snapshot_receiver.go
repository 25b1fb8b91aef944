package replica

import (
	"context"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/replica/membership"
	"github.com/vokara/cellindex/internal/storage"
)

// snapshotReceiver installs a snapshot on a follower. Raft accepts it, and the log writer
// persists it, which stops the replica. The next Start continues from the snapshot.
type snapshotReceiver struct {
	executor *executor
	local    *localState
	raft     *raftNode
	log      *logView

	// offered is set while raft decides whether to accept it.
	offered *incomingSnapshot
	// acceptedIndex is the index of the last snapshot that raft accepted.
	acceptedIndex uint64
}

// incomingSnapshot is a complete copy of the leader's store.
type incomingSnapshot struct {
	index uint64
	files *storage.IncomingCheckpoint
}

func (s *snapshotReceiver) installSnapshot(
	ctx context.Context,
	header *peerpb.SnapshotHeader,
	files *storage.IncomingCheckpoint,
) error {
	if cell := header.Cell; !s.local.isRecipient(cell.GetCellId(), cell.GetIncarnation(), header.To) {
		return fmt.Errorf("snapshot is for replica %d of cell %d in incarnation %d, not for this one",
			header.To, cell.GetCellId(), cell.GetIncarnation())
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	accepted := false
	s.executor.runEvent(func() {
		s.offered = &incomingSnapshot{header.Index, files}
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
		<-s.executor.ctx.Done()
	}
	if err := s.executor.getStopCause(); !errors.Is(err, storage.ErrReplaced) {
		return err
	}
	return nil
}

func (s *snapshotReceiver) acceptSnapshotLocked() *incomingSnapshot {
	snapshot := s.offered
	s.offered, s.acceptedIndex = nil, snapshot.index
	return snapshot
}

// persistSnapshot runs on the log writer. It syncs the term, replaces the store and returns
// storage.ErrReplaced. The next Start finds that the log lacks the store's last entry, and resets it.
func (s *snapshotReceiver) persistSnapshot(snapshot *incomingSnapshot, hardState *raftpb.HardState) error {
	// The commit index refers to the snapshot, not to the entries that the log still has.
	vote := &raftpb.HardState{Term: hardState.Term, Vote: hardState.Vote, Commit: s.log.durable.HardState().Commit}
	s.log.durable.Append(vote, nil)
	if err := s.log.durable.Sync(); err != nil {
		return err
	}
	return snapshot.files.Install()
}
