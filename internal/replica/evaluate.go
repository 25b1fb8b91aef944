package replica

import (
	"fmt"
	"slices"

	"github.com/vokara/cellindex/internal/base/kv"
)

const (
	// minPipelinedCommandCount is the smallest batch that is worth the messages and
	// syncs of a second entry in flight.
	minPipelinedCommandCount = 16
	// A batch of minDeepPipelineCommandCount gains little by growing. Proposing it
	// lets evaluation overlap replication, instead of waiting for it.
	minDeepPipelineCommandCount = 128
	maxPipelinedEntryCount      = 8
)

// evaluation is the task of turning commands into one log entry.
type evaluation struct {
	lead     *leadership
	commands []Command
}

// canEvaluateLocked limits the entries that are evaluated and not yet applied.
// Commands that arrive meanwhile share the next entry, so batches grow with the
// load and no timer is needed. See journal/replication-messages.md.
func (r *Replica) canEvaluateLocked() bool {
	lead := r.leading
	if lead == nil || !lead.serving || lead.transferring || len(lead.queued) == 0 {
		return false
	}
	switch entryCount := len(lead.evaluated) + len(lead.proposed); {
	case entryCount == 0:
		return true
	case entryCount == 1 && (len(lead.queued) >= minPipelinedCommandCount || isFunctionCommand(lead.queued[0])):
		// A function shares its entry with no other command, so waiting gains nothing.
		return true
	default:
		return entryCount < maxPipelinedEntryCount &&
			(len(lead.queued) >= minDeepPipelineCommandCount || slices.ContainsFunc(lead.queued, isBulkCommand))
	}
}

// beginEvaluationLocked takes the machine lock and the next commands. A function
// of Execute is evaluated alone, so that its writes can be discarded.
func (r *Replica) beginEvaluationLocked() *evaluation {
	r.machine.busy, r.machine.startTick = true, r.tickCount
	lead := r.leading
	count := min(len(lead.queued), maxBatchCommandCount)
	if position := slices.IndexFunc(lead.queued[:count], isFunctionCommand); position >= 0 {
		count = max(position, 1)
	}
	if position := slices.IndexFunc(lead.queued[1:count], isBulkCommand); position >= 0 {
		count = position + 1
	}
	batch := &evaluation{lead: lead, commands: lead.queued[:count:count]}
	if lead.queued = lead.queued[count:]; len(lead.queued) == 0 {
		lead.queued = nil
	}
	return batch
}

// evaluate proposes batch and releases the machine lock. Commands that do not
// fit in the entry return to the front of the queue.
func (r *Replica) evaluate(batch *evaluation) {
	effects, count := r.evaluateCommands(batch.commands)
	accepted := false
	r.update(func() {
		r.machine.busy = false
		if lead := batch.lead; lead == r.leading {
			lead.evaluated = append(lead.evaluated, &proposal{effects: effects, commands: batch.commands[:count]})
			lead.queued = slices.Insert(lead.queued, 0, batch.commands[count:]...)
			accepted = true
		}
	})
	if !accepted {
		completeCommands(batch.commands, r.newNotLeaderError())
	}
}

// evaluateCommands returns the effects of the first count commands, or fails the replica.
func (r *Replica) evaluateCommands(commands []Command) (effects kv.Batch, count int) {
	defer r.ContainPanic()
	transaction := r.machine.overlay.Begin()
	defer transaction.Discard()
	for ; count < len(commands) && transaction.Size()+r.config.StateMachine.DeferredSize() < maxBatchSize; count++ {
		if err := commands[count].Evaluate(transaction); err != nil {
			r.Fail(fmt.Errorf("evaluate command: %w", err))
			return nil, 0
		}
	}
	if function, ok := commands[0].(*functionCommand); ok {
		if size := transaction.Size(); size > maxFunctionEffectsSize {
			function.rejection = fmt.Errorf("effects have %d bytes, expected at most %d", size, maxFunctionEffectsSize)
		}
		if function.rejection != nil {
			return nil, count
		}
	}
	if err := r.config.StateMachine.FinishBatch(transaction); err != nil {
		r.Fail(fmt.Errorf("finish batch of %d commands: %w", count, err))
		return nil, 0
	}
	return transaction.Commit(), count
}

func isBulkCommand(command Command) bool {
	_, ok := command.(BulkCommand)
	return ok
}

func isFunctionCommand(command Command) bool {
	_, ok := command.(*functionCommand)
	return ok
}
