package replica

import (
	"context"
	"fmt"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/storage"
)

const (
	// maxQueuedCommandCount is a backstop behind the node's admission control.
	maxQueuedCommandCount = 1 << 16
	// An entry takes no further command once it has reached one of these limits. maxBatchDuration
	// keeps many slow commands from counting as one stalled task, which every leader would repeat.
	maxBatchCommandCount = 192
	maxBatchSize         = 1 << 20
	maxBatchDuration     = 250 * time.Millisecond
	// maxFunctionEffectsSize rejects a function before its effects reach the leader-only state.
	maxFunctionEffectsSize = 16 << 20
)

// proposer turns a leader's commands into log entries.
type proposer struct {
	executor *executor
	local    *localState
	raft     *raftNode
	role     *role
	term     *machineTerm
	store    *storage.Store

	// callers is read-locked while submitCommands uses the store.
	callers sync.RWMutex
}

// submitCommands implements Replica.Propose.
func (p *proposer) submitCommands(commands []Command) {
	isAdmitted := p.local.termState.Load().Leader.GetReplicaId() == p.local.id && p.callers.TryRLock()
	if !isAdmitted {
		completeCommands(commands, p.local.newNotLeaderError())
		return
	}
	defer p.callers.RUnlock()
	defer p.executor.containPanic()
	p.prefetchCommands(commands)

	var err error
	queued := false
	p.executor.runEvent(func() {
		switch lead := p.role.leading; {
		case lead == nil:
		case len(lead.proposals.queued) >= maxQueuedCommandCount:
			err = ErrOverloaded
		default:
			lead.proposals.addCommands(commands...)
			queued = true
		}
	})
	switch {
	case err != nil:
		completeCommands(commands, err)
	case !queued:
		completeCommands(commands, p.local.newNotLeaderError())
	}
}

// excludeCallers waits until no call of submitCommands uses the store, and makes all later ones fail.
func (p *proposer) excludeCallers() { p.callers.Lock() }

// executeFunction implements Replica.Execute.
func (p *proposer) executeFunction(ctx context.Context, function func(kv.Transaction) error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	command := &functionCommand{function: function, result: make(chan error, 1)}
	queued := false
	p.executor.runEvent(func() {
		if lead := p.role.leading; lead != nil {
			lead.proposals.addCommands(command)
			queued = true
		}
	})
	if !queued {
		return p.local.newNotLeaderError()
	}
	return command.waitForResult(ctx)
}

func (p *proposer) prefetchCommands(commands []Command) {
	defer p.executor.containPanic()
	view := p.store.NewView()
	defer view.Close()
	for i, command := range commands {
		prefetchGroupAt(PrefetchStep, commands, i, view)
		command.Prefetch(view)
	}
}

func (p *proposer) canEvaluateLocked() bool {
	return p.role.leading != nil && p.role.leading.canEvaluateLocked()
}

// evaluateBatch is the task that turns commands into one log entry. Commands that do not
// fit in the entry return to the front of the queue.
func (p *proposer) evaluateBatch(lead *leadership, commands []Command) {
	effects, count := p.evaluateOrFail(commands)
	if len(effects) > maxEntrySize {
		p.discardEntry(lead, commands, count-1, fmt.Errorf(
			"%w: the effects have %d bytes, expected at most %d", ErrEntryTooLarge, len(effects), maxEntrySize))
		return
	}
	accepted := false
	p.executor.runEvent(func() {
		if !lead.ended {
			lead.proposals.addEvaluated(&proposal{effects: effects, commands: commands[:count]})
			lead.proposals.requeueCommands(commands[count:])
			accepted = true
		}
	})
	if !accepted {
		completeCommands(commands, p.local.newNotLeaderError())
	}
}

// discardEntry fails the command at causeIndex with cause. It ends the term, because the leader-only
// state reflects the discarded effects.
func (p *proposer) discardEntry(lead *leadership, commands []Command, causeIndex int, cause error) {
	p.local.logger.Error("ending the term", "term", lead.term, "error", cause)
	lead.runEvent(func() { p.raft.adoptTerm(lead.term + 1) })
	for i, command := range commands {
		if i == causeIndex {
			command.Complete(cause)
		} else {
			command.Complete(p.local.newNotLeaderError())
		}
	}
}

// evaluateOrFail returns the effects of the first count commands, or fails the replica.
func (p *proposer) evaluateOrFail(commands []Command) (effects kv.Batch, count int) {
	defer p.executor.containPanic()
	effects, count, err := p.term.evaluateCommands(commands)
	if err != nil {
		p.executor.fail(err)
	}
	return effects, count
}

// proposeEvaluatedLocked passes the evaluated entries to raft, whose log ends at lastIndex, and
// reports whether there were any. During a leadership transfer it holds them back, since
// a dropped entry would invalidate those evaluated after it.
func (p *proposer) proposeEvaluatedLocked(lead *leadership, lastIndex uint64) bool {
	if len(lead.proposals.evaluated) == 0 || lead.transferring {
		return false
	}
	for i, proposal := range lead.proposals.evaluated {
		proposal.index = lastIndex + 1 + uint64(i)
		if err := p.proposeEntryLocked(proposal); err != nil {
			p.executor.failLocked(fmt.Errorf("propose entry %d in term %d: %w", proposal.index, lead.term, err))
			return false
		}
	}
	p.local.counters.EntriesProposed += uint64(len(lead.proposals.evaluated))
	lead.proposals.markProposed()
	return true
}

func (p *proposer) proposeEntryLocked(proposal *proposal) error {
	if proposal.system == nil {
		missing := retainTables(p.store.Tables(), proposal.effects, proposal.index)
		if len(missing) > 0 {
			return fmt.Errorf("the reservation of table %s has expired", missing[0].FileName())
		}
		p.local.counters.CommandsProposed += uint64(len(proposal.commands))
		return p.raft.Propose(proposal.effects)
	}
	encoded, err := proposal.system.MarshalVT()
	if err != nil {
		return err
	}
	return p.raft.ProposeConfChange(&raftpb.ConfChangeV2{Context: encoded})
}
