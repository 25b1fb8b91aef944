package replica

import (
	"cmp"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/replica/membership"
)

// Flow control limits for the appends that one member has not acknowledged.
const (
	maxUnacknowledgedCount = 256
	maxUnacknowledgedSize  = 8 << 20
)

// Start replays the committed entries that the store lacks, and starts the
// replica. An empty log and store make it a learner that waits for a snapshot.
func Start(config Config) (*Replica, error) {
	r := &Replica{config: config}
	r.connectParts()
	config.Store.Tables().RetainAll(config.Log.LastIndex())
	loadErr := r.loadState()
	if err := cmp.Or(loadErr, r.Err()); err != nil {
		r.executor.cancel(err)
		return nil, fmt.Errorf("start replica %d: %w", config.ReplicaID, err)
	}
	r.executor.runEvent(func() {
		if r.log.appliedIndex > 0 && r.Descriptor().FindMember(config.ReplicaID) == nil {
			r.executor.failLocked(ErrRemoved)
			return
		}
		r.role.publishTermStateLocked()
		r.election.scheduleFirstCampaign()
		r.config.Node.Ticker.addReplica(r)
	})
	return r, nil
}

// loadState builds the in-memory state. After a panic it returns nil and r.Err does not.
func (r *Replica) loadState() error {
	defer r.executor.containPanic()
	log, store := r.Files()
	hardState, err := alignLogWithStore(log, store)
	if err != nil {
		return err
	}
	r.raft.hardState, r.writer.lastQueuedIndex = hardState, log.LastIndex()
	r.log.initialHardState, r.log.initialConfState = hardState, &raftpb.ConfState{AutoLeave: new(false)}
	if err := replayLog(log, store, hardState.GetCommit()); err != nil {
		return err
	}
	if err := r.log.loadEntries(store.Applied()); err != nil {
		return err
	}
	if r.log.appliedIndex > 0 {
		if err := readStore(store, r.loadStoreState); err != nil {
			return err
		}
	}
	if r.Descriptor() == nil {
		return errors.New("the store is empty and Config.Descriptor is nil")
	}
	r.raft.RawNode, err = raft.NewRawNode(newRaftConfig(&r.local, &r.log))
	return err
}

func (r *Replica) loadStoreState(reader kv.Reader) error {
	descriptor, err := ReadDescriptor(reader)
	if err != nil {
		return err
	}
	r.local.descriptor.Store(descriptor)
	r.log.initialConfState = membership.NewConfState(descriptor)
	return r.config.StateMachine.Restore(reader)
}

func newRaftConfig(local *localState, log *logView) *raft.Config {
	return &raft.Config{
		ID:                        local.id,
		Storage:                   log,
		Applied:                   log.appliedIndex,
		ElectionTick:              quorumCheckHeartbeats,
		HeartbeatTick:             1,
		MaxSizePerMsg:             maxAppendSize,
		MaxInflightMsgs:           maxUnacknowledgedCount,
		MaxInflightBytes:          maxUnacknowledgedSize,
		AsyncStorageWrites:        true,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		// The entries are in memory already, and maxBacklogSize bounds them.
		MaxCommittedSizePerReady: 2 * maxBacklogSize,
		// leadership.descriptorSlot allows one membership change at a time. The
		// library's check would also drop system entries that change nothing.
		DisableConfChangeValidation: true,
		Logger:                      newRaftLogger(local.logger),
	}
}
