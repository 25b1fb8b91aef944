package replica

import (
	"context"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
)

const (
	// maxQueuedCommandCount is a backstop behind the node's admission control.
	maxQueuedCommandCount = 1 << 16
	// An entry takes no further command once it has reached either limit.
	maxBatchCommandCount = 192
	maxBatchSize         = 1 << 20
	// maxFunctionEffectsSize keeps an entry that no message could carry out of the log.
	maxFunctionEffectsSize = 16 << 20

	// systemEntryType marks an entry that holds a peerpb.SystemEntry. As a
	// configuration change, it keeps a replica from campaigning until it is applied.
	systemEntryType = raftpb.EntryConfChangeV2
)

// proposal is one log entry with the commands that wait for it.
type proposal struct {
	// Either system is set, or the entry holds effects, which may be empty.
	system   *peerpb.SystemEntry
	effects  kv.Batch
	commands []Command
	// index is set when raft accepts the proposal.
	index uint64
}

// Propose queues commands for evaluation, in order, without waiting for them to
// commit. It prefetches and may evaluate on the calling goroutine, so it can
// block on this replica's disk.
func (r *Replica) Propose(commands ...Command) {
	if r.TermState().Leader.GetReplicaId() != r.id || !r.proposers.TryRLock() {
		completeCommands(commands, r.newNotLeaderError())
		return
	}
	defer r.proposers.RUnlock()
	defer r.ContainPanic()
	r.prefetch(commands)

	var batch *evaluation
	var err error
	queued := false
	r.update(func() {
		switch lead := r.leading; {
		case lead == nil:
		case len(lead.queued) >= maxQueuedCommandCount:
			err = ErrOverloaded
		default:
			lead.queued, queued = append(lead.queued, commands...), true
			if !r.machine.busy && !r.machine.recalled && r.canEvaluateLocked() {
				batch = r.beginEvaluationLocked()
			}
		}
	})
	switch {
	case batch != nil:
		r.evaluate(batch)
	case err != nil:
		completeCommands(commands, err)
	case !queued:
		completeCommands(commands, r.newNotLeaderError())
	}
}

// Execute evaluates function in a log entry of its own, and waits until that is
// applied. If function fails, its writes are discarded, and Execute returns the
// error once an empty entry has proven that function saw current state.
func (r *Replica) Execute(ctx context.Context, function func(kv.Transaction) error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	command := &functionCommand{function: function, result: make(chan error, 1)}
	queued := false
	r.update(func() {
		if lead := r.leading; lead != nil {
			lead.queued, queued = append(lead.queued, command), true
		}
	})
	if !queued {
		return r.newNotLeaderError()
	}
	return command.wait(ctx)
}

func (r *Replica) prefetch(commands []Command) {
	defer r.ContainPanic()
	view := r.config.Store.NewView()
	defer view.Close()
	for _, command := range commands {
		command.Prefetch(view)
	}
}

// proposeEvaluatedLocked passes the evaluated entries to raft, and reports
// whether there were any. During a leadership transfer it holds them back, since
// a dropped entry would invalidate those evaluated after it.
func (r *Replica) proposeEvaluatedLocked() bool {
	lead := r.leading
	if len(lead.evaluated) == 0 || lead.transferring {
		return false
	}
	for i, proposal := range lead.evaluated {
		proposal.index = r.writer.lastQueuedIndex + 1 + uint64(i)
		if err := r.proposeLocked(proposal); err != nil {
			r.failLocked(fmt.Errorf("propose entry %d in term %d: %w", proposal.index, lead.term, err))
			return false
		}
	}
	r.counters.EntriesProposed += uint64(len(lead.evaluated))
	lead.proposed = append(lead.proposed, lead.evaluated...)
	clear(lead.evaluated)
	lead.evaluated = lead.evaluated[:0]
	return true
}

func (r *Replica) proposeLocked(proposal *proposal) error {
	if proposal.system == nil {
		missing := r.tables.retainTables(proposal.effects, proposal.index)
		if len(missing) > 0 {
			return fmt.Errorf("the reservation of table %s has expired", missing[0].FileName())
		}
		r.counters.CommandsProposed += uint64(len(proposal.commands))
		return r.raft.Propose(proposal.effects)
	}
	encoded, err := proposal.system.MarshalVT()
	if err != nil {
		return err
	}
	return r.raft.ProposeConfChange(&raftpb.ConfChangeV2{Context: encoded})
}

// takeProposals removes and returns the proposals up to appliedIndex.
func (l *leadership) takeProposals(appliedIndex uint64) []*proposal {
	count := 0
	for count < len(l.proposed) && l.proposed[count].index <= appliedIndex {
		count++
	}
	applied := slices.Clone(l.proposed[:count])
	l.proposed = slices.Delete(l.proposed, 0, count)
	return applied
}

func isSystemEntry(entry *raftpb.Entry) bool { return entry.GetType() == systemEntryType }

func completeCommands(commands []Command, err error) {
	for _, command := range commands {
		command.Complete(err)
	}
}

// functionCommand is a Command for which a goroutine waits.
type functionCommand struct {
	function func(kv.Transaction) error
	// rejection is the error that function returned.
	rejection error
	// onComplete may be nil.
	onComplete func()
	result     chan error
}

func (c *functionCommand) Prefetch(kv.Reader) {}

func (c *functionCommand) Evaluate(transaction kv.Transaction) error {
	c.rejection = c.function(transaction)
	return nil
}

func (c *functionCommand) Complete(err error) {
	if c.onComplete != nil {
		c.onComplete()
	}
	if err == nil {
		err = c.rejection
	}
	c.result <- err
}

func (c *functionCommand) wait(ctx context.Context) error {
	select {
	case err := <-c.result:
		return err
	case <-ctx.Done():
		return fmt.Errorf("%w: %w", ErrOutcomeUnknown, ctx.Err())
	}
}
