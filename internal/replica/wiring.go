package replica

import (
	"cmp"
	"context"
	"log/slog"

	"github.com/vokara/cellindex/internal/base/scheduling"
)

// connectParts gives each part its dependencies. No part refers to the Replica.
func (r *Replica) connectParts() {
	r.connectBase()
	r.connectRoles()
	r.connectLog()
	r.connectMembership()
	r.connectStateMachine()
}

func (r *Replica) connectBase() {
	config := &r.config
	if config.Node.Loop == nil {
		config.Node.Loop = scheduling.NewLoop()
	}
	if config.Node.Ticker == nil {
		config.Node.Ticker = NewTicker(config.Node.Loop)
	}
	r.local = localState{id: config.ReplicaID, logger: cmp.Or(config.Logger, slog.New(slog.DiscardHandler))}
	r.local.descriptor.Store(config.Descriptor)
	r.outbox = outbox{local: &r.local, network: config.Network, addresses: make(map[uint64]string)}
	r.executor = executor{
		logger:       r.local.logger,
		loop:         config.Node.Loop,
		afterEvent:   r.advanceLocked,
		afterFailure: r.failCallsLocked,
	}
	r.executor.ctx, r.executor.cancel = context.WithCancelCause(context.Background())
	r.raft = raftNode{isRunning: r.executor.isRunning, handleReady: r.handleReadyLocked}
	r.log = logView{durable: config.Log}
	r.quorum = newReadQuorum(&r.local, &r.outbox)
}

func (r *Replica) connectRoles() {
	r.role = role{executor: &r.executor, local: &r.local, raft: &r.raft, quorum: &r.quorum}
	r.follower = follower{raft: &r.raft, outbox: &r.outbox}
	r.roundTrips = roundTripMonitor{
		local: &r.local, outbox: &r.outbox, quorum: &r.quorum, samples: make(map[uint64]*roundTripSamples),
	}
	r.election = election{
		roundTrips:   &r.roundTrips,
		outbox:       &r.outbox,
		local:        &r.local,
		raft:         &r.raft,
		log:          &r.log,
		speed:        &r.speed,
		isWritingLog: r.writer.isBusyLocked,
		isStalled:    r.isStalledLocked,
		timer:        scheduling.NewStoppedTimer(func() { r.executor.runEvent(r.election.startCampaign) }),
	}
	r.speed = speedMonitor{
		local: &r.local, outbox: &r.outbox, process: r.config.Node.ProcessDelay, congestion: r.config.Node.Congestion,
		hasOtherHotReplica: r.config.Node.HasOtherHotReplica, getCellQueueDelay: r.config.Node.GetQueueDelay,
		disk: r.config.Node.Disk,
	}
	r.transfers = transferrer{local: &r.local, raft: &r.raft, outbox: &r.outbox, speed: &r.speed}
	r.policy = transferPolicy{
		local:           &r.local,
		speed:           &r.speed,
		transfers:       &r.transfers,
		getLogStall:     r.writer.getStallLocked,
		getMachineStall: r.machine.getStallLocked,
		delayAllowance:  r.config.LeaderDelayAllowance,
	}
	r.reports = leaderReports{
		local:     &r.local,
		raft:      &r.raft,
		outbox:    &r.outbox,
		speed:     &r.speed,
		transfers: &r.transfers,
		policy:    &r.policy,

		followersProbeLeader: r.config.FollowersProbeLeader,
	}
}

func (r *Replica) connectLog() {
	config := &r.config
	r.scrubber = scrubber{
		executor:     &r.executor,
		local:        &r.local,
		outbox:       &r.outbox,
		log:          &r.log,
		store:        config.Store,
		limiter:      config.ScrubLimiter,
		finishScrub:  config.FinishScrub,
		reportDamage: config.ReportDamage,
	}
	r.tables = tableReplicator{
		executor: &r.executor,
		local:    &r.local,
		outbox:   &r.outbox,
		network:  config.Network,
		store:    config.Store,
		files:    config.Store.Tables(),
	}
	r.partSender = entryPartSender{local: &r.local, outbox: &r.outbox, sendAppend: r.sendAppendLocked}
	r.assembler = entryAssembler{local: &r.local, outbox: &r.outbox, raft: &r.raft, log: &r.log}
	r.catchUp = catchUpReader{executor: &r.executor, raft: &r.raft, log: &r.log, tables: config.Store.Tables()}
	r.snapshotSender = snapshotSender{
		executor: &r.executor,
		local:    &r.local,
		raft:     &r.raft,
		outbox:   &r.outbox,
		log:      &r.log,
		store:    config.Store,
		network:  config.Network,
	}
	r.snapshots = snapshotReceiver{executor: &r.executor, local: &r.local, raft: &r.raft, log: &r.log}
	r.truncator = logTruncator{
		executor: &r.executor,
		local:    &r.local,
		role:     &r.role,
		follower: &r.follower,
		log:      &r.log,
		store:    config.Store,
	}
	r.writer = logWriter{
		executor:         &r.executor,
		local:            &r.local,
		role:             &r.role,
		log:              &r.log,
		snapshots:        &r.snapshots,
		truncator:        &r.truncator,
		disk:             config.Node.LogWrites,
		deliverResponses: r.deliverResponsesLocked,
		observeSync:      r.observeLogSyncLocked,
	}
	r.marks = markReporter{
		executor: &r.executor,
		local:    &r.local,
		raft:     &r.raft,
		log:      &r.log,
		role:     &r.role,
		report:   r.config.ReportMarks,
	}
	r.history = historyChecker{raft: &r.raft, role: &r.role, log: &r.log, writer: &r.writer}
}

func (r *Replica) connectMembership() {
	r.descriptors = descriptorChanger{
		executor:  &r.executor,
		local:     &r.local,
		raft:      &r.raft,
		role:      &r.role,
		outbox:    &r.outbox,
		log:       &r.log,
		snapshots: &r.snapshots,

		confirmLeadership: r.ConfirmLeadership,
	}
	r.reconciler = reconciler{
		executor:    &r.executor,
		local:       &r.local,
		outbox:      &r.outbox,
		descriptors: &r.descriptors,
		transfers:   &r.transfers,
		isStalled:   r.isStalledLocked,
	}
}

func (r *Replica) connectStateMachine() {
	config := &r.config
	r.reads = readQueue{
		executor:  &r.executor,
		local:     &r.local,
		raft:      &r.raft,
		log:       &r.log,
		quorum:    &r.quorum,
		role:      &r.role,
		follower:  &r.follower,
		writer:    &r.writer,
		committed: &r.committed,
		writeSets: make(writeSetCache),
	}
	timer := &stallTimer{executor: &r.executor, local: &r.local}
	r.machineTerm = machineTerm{store: config.Store, stateMachine: config.StateMachine, timer: timer}
	r.proposer = proposer{
		executor: &r.executor,
		local:    &r.local,
		raft:     &r.raft,
		role:     &r.role,
		term:     &r.machineTerm,
		store:    config.Store,
	}
	r.applier = applier{
		timer:        timer,
		executor:     &r.executor,
		raft:         &r.raft,
		role:         &r.role,
		log:          &r.log,
		election:     &r.election,
		term:         &r.machineTerm,
		scrubber:     &r.scrubber,
		descriptors:  &r.descriptors,
		store:        config.Store,
		stateMachine: config.StateMachine,
	}
	r.machine = machineWorker{
		executor:  &r.executor,
		timer:     timer,
		role:      &r.role,
		term:      &r.machineTerm,
		committed: &r.committed,
		applier:   &r.applier,
		proposer:  &r.proposer,
	}
}
