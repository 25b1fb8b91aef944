package replica

import (
	"slices"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
)

const (
	// minPipelinedCommandCount is the smallest batch that amortizes the messages and syncs of a second
	// entry in flight.
	minPipelinedCommandCount = 16
	// A batch of minDeepPipelineCommandCount gains little by growing. Proposing it
	// lets evaluation overlap replication, instead of waiting for it.
	minDeepPipelineCommandCount = 128
	maxPipelinedEntryCount      = 8
)

// proposalQueue holds a leader's commands until they are applied.
type proposalQueue struct {
	// A command moves from queued to evaluated to proposed. Each list is in log order.
	queued    []Command
	evaluated []*proposal
	proposed  []*proposal
}

// proposal is one log entry with the commands that wait for it.
type proposal struct {
	// Either system is set, or the entry holds effects, which may be empty.
	system   *peerpb.SystemEntry
	effects  kv.Batch
	commands []Command
	// index is set when raft accepts the proposal.
	index uint64
}

func (p *proposal) isBulk() bool { return len(p.commands) > 0 && isBulkCommand(p.commands[0]) }

func (p *proposal) hasTables() bool { return len(p.effects.Tables()) > 0 }

func (p *proposal) hasServedTables() bool {
	return p.hasTables() && !hasMark[UnservedCommand](p.commands[0])
}

func (q *proposalQueue) hasUnapplied(matches func(*proposal) bool) bool {
	return slices.ContainsFunc(q.evaluated, matches) || slices.ContainsFunc(q.proposed, matches)
}

// hasEvaluableCommand reports whether a queued command need not wait for an entry with tables.
//
// Invariant: a command is evaluated against the writes of all earlier commands. The overlay
// shows every kind of write except a table, so no command that could read one is evaluated before it is applied.
func (q *proposalQueue) hasEvaluableCommand() bool {
	if len(q.queued) == 0 || !q.hasUnapplied((*proposal).hasTables) {
		return len(q.queued) > 0
	}
	return !q.hasUnapplied((*proposal).hasServedTables) && slices.ContainsFunc(q.queued, hasMark[ServingCommand])
}

// promoteServingCommands moves them ahead of the commands that wait for a table, and returns their number.
func (q *proposalQueue) promoteServingCommands() (count int) {
	var waiting []Command
	for _, command := range q.queued {
		if hasMark[ServingCommand](command) {
			q.queued[count], count = command, count+1
		} else {
			waiting = append(waiting, command)
		}
	}
	copy(q.queued[count:], waiting)
	return count
}

func (q *proposalQueue) hasLargeEntry() bool {
	return slices.ContainsFunc(q.proposed, func(p *proposal) bool { return isLargeEntry(p.effects) })
}

func (q *proposalQueue) addCommands(commands ...Command) { q.queued = append(q.queued, commands...) }

// hasBatch limits the entries that are evaluated and not yet applied.
// Commands that arrive meanwhile share the next entry, so batches grow with the
// load and no timer is needed. See journal/replication-messages.md.
func (q *proposalQueue) hasBatch() bool {
	if !q.hasEvaluableCommand() {
		return false
	}
	switch entryCount := len(q.evaluated) + len(q.proposed); {
	case entryCount == 0:
		return true
	case entryCount == 1 && (len(q.queued) >= minPipelinedCommandCount || isFunctionCommand(q.queued[0])):
		// A function shares its entry with no other command, so waiting gains nothing.
		return true
	case entryCount >= maxPipelinedEntryCount:
		return false
	case slices.ContainsFunc(q.proposed, (*proposal).isBulk):
		// The new entry can commit while the leader applies the bulk entry. See journal/storage-cpu.md.
		return true
	default:
		return len(q.queued) >= minDeepPipelineCommandCount || slices.ContainsFunc(q.queued, isBulkCommand)
	}
}

// takeBatch removes the commands of the next entry. A function of Execute is evaluated
// alone, so that its writes can be discarded.
func (q *proposalQueue) takeBatch() []Command {
	count := min(len(q.queued), maxBatchCommandCount)
	if q.hasUnapplied((*proposal).hasTables) {
		count = min(count, q.promoteServingCommands())
	}
	if index := slices.IndexFunc(q.queued[:count], isFunctionCommand); index >= 0 {
		count = max(index, 1)
	}
	if index := slices.IndexFunc(q.queued[1:count], isBulkCommand); index >= 0 {
		count = index + 1
	}
	batch := q.queued[:count:count]
	q.queued = q.queued[count:]
	if len(q.queued) == 0 {
		q.queued = nil
	}
	return batch
}

// requeueCommands returns the rest of a batch to the front of the queue.
func (q *proposalQueue) requeueCommands(commands []Command) {
	q.queued = slices.Insert(q.queued, 0, commands...)
}

func (q *proposalQueue) addEvaluated(proposal *proposal) { q.evaluated = append(q.evaluated, proposal) }

// markProposed records that raft has accepted all evaluated proposals.
func (q *proposalQueue) markProposed() {
	q.proposed = append(q.proposed, q.evaluated...)
	clear(q.evaluated)
	q.evaluated = q.evaluated[:0]
}

// takeApplied removes and returns the proposals up to appliedIndex.
func (q *proposalQueue) takeApplied(appliedIndex uint64) []*proposal {
	count := 0
	for count < len(q.proposed) && q.proposed[count].index <= appliedIndex {
		count++
	}
	applied := slices.Clone(q.proposed[:count])
	q.proposed = slices.Delete(q.proposed, 0, count)
	return applied
}

// failCommands completes the commands that may still commit with proposedErr, and the others with unproposedErr.
func (q *proposalQueue) failCommands(proposedErr, unproposedErr error) {
	for _, proposal := range q.proposed {
		completeCommands(proposal.commands, proposedErr)
	}
	for _, proposal := range q.evaluated {
		completeCommands(proposal.commands, unproposedErr)
	}
	completeCommands(q.queued, unproposedErr)
}
