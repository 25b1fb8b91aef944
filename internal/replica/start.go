package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/vokara/cellindex/internal/base/kv"
)

// Flow control limits for the appends that one member has not acknowledged.
const (
	maxUnacknowledgedCount = 256
	maxUnacknowledgedSize  = 8 << 20
)

// Start replays the committed entries that the store lacks, and starts the
// replica. An empty log and store make it a learner that waits for a snapshot.
func Start(config Config) (*Replica, error) {
	r := &Replica{
		config:        config,
		id:            config.ReplicaID,
		logger:        cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		log:           logView{log: config.Log},
		writer:        logWriter{wake: make(chan struct{}, 1)},
		machine:       machine{wake: make(chan struct{}, 1)},
		election:      election{timer: time.NewTimer(electionTimeout)},
		addresses:     make(map[uint64]string),
		followerReads: newFollowerReads(),
		speed:         speedMonitor{process: config.Node.ProcessDelay},
	}
	// An earlier run may have promised a lease, also with another configuration.
	if config.Node.GrantLeases {
		r.lease.renewPromise(time.Now())
	} else {
		r.lease.renewPromise(config.Node.StartTime)
	}
	r.ctx, r.cancel = context.WithCancelCause(context.Background())
	r.descriptor.Store(config.Descriptor)
	r.tables = tableReplicator{replica: r, files: config.Store.Tables()}
	r.tables.files.RetainAll(config.Log.LastIndex())
	if err := cmp.Or(r.load(), r.Err()); err != nil {
		r.cancel(err)
		return nil, fmt.Errorf("start replica %d: %w", r.id, err)
	}
	r.update(func() {
		if r.log.appliedIndex > 0 && r.Descriptor().FindMember(r.id) == nil {
			r.failLocked(ErrRemoved)
			return
		}
		r.publishTermStateLocked()
		r.scheduleFirstCampaignLocked()
		r.startWorker(r.runLogWriter)
		r.startWorker(r.runMachine)
		r.startWorker(r.runTicker)
	})
	return r, nil
}

// load builds the in-memory state. After a panic it returns nil and r.Err does not.
func (r *Replica) load() (err error) {
	defer r.ContainPanic()
	log, store := r.config.Log, r.config.Store
	if r.hardState, err = alignLogWithStore(log, store); err != nil {
		return err
	}
	if err := replayLog(log, store, r.hardState.GetCommit()); err != nil {
		return err
	}
	if err := r.loadLogView(); err != nil {
		return err
	}
	if r.log.appliedIndex > 0 {
		if err := r.readStore(r.loadStoreState); err != nil {
			return err
		}
	}
	if r.Descriptor() == nil {
		return errors.New("the store is empty and Config.Descriptor is nil")
	}
	r.raft, err = raft.NewRawNode(r.newRaftConfig())
	return err
}

func (r *Replica) loadLogView() error {
	view, log := &r.log, r.config.Log
	appliedIndex, appliedTerm := r.config.Store.Applied()
	view.reset(appliedIndex, appliedTerm)
	view.appliedIndex = appliedIndex
	view.initialHardState, view.initialConfState = r.hardState, &raftpb.ConfState{AutoLeave: new(false)}
	view.firstIndex, r.writer.lastQueuedIndex = log.FirstIndex(), log.LastIndex()
	return scanLog(log, appliedIndex+1, log.LastIndex(), func(entries []*raftpb.Entry) error {
		view.appendEntries(entries)
		return nil
	})
}

func (r *Replica) loadStoreState(reader kv.Reader) error {
	descriptor, err := ReadDescriptor(reader)
	if err != nil {
		return err
	}
	r.descriptor.Store(descriptor)
	r.log.initialConfState = newConfState(descriptor)
	return r.config.StateMachine.Restore(reader)
}

func (r *Replica) newRaftConfig() *raft.Config {
	return &raft.Config{
		ID:                        r.id,
		Storage:                   &r.log,
		Applied:                   r.log.appliedIndex,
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
		Logger:                      newRaftLogger(r.logger),
	}
}
