package replica

import (
	"sort"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/vokara/cellindex/internal/base/kv"
)

// followerApplySize is the size of committed entries at which a follower applies
// them without waiting for the next tick. Nobody waits for a follower's store,
// so it saves a store commit for most entries.
const followerApplySize = 64 << 10

// While nothing waits for the entries, a task applies minApplySliceSize, so that it delays reads
// little, or else the fraction 1/applySliceDivisor of the queue, so that a backlog stays small.
const (
	minApplySliceSize = 4 << 10
	applySliceDivisor = 2
)

// maxUnsyncedSize is the log backlog at which a leader waits for its own disk.
const maxUnsyncedSize = 4 << 20

// applyQueue holds committed entries until the state machine worker takes them.
type applyQueue struct {
	entries []*raftpb.Entry
	size    int
	// responses tell raft that these entries, or earlier ones, are applied.
	responses []*raftpb.Message
	// due is set when a follower should stop accumulating entries.
	due bool
	// isAwaited is set when a read needs the entries.
	isAwaited bool
	// lastQueuedIndex is the last entry that was added, and possibly taken since.
	lastQueuedIndex uint64
}

// addCommitted queues a MsgStorageApply, except for the entries that addUnsyncedCommits has anticipated.
func (q *applyQueue) addCommitted(message *raftpb.Message) {
	for _, entry := range message.Entries {
		if entry.GetIndex() > q.lastQueuedIndex {
			q.addEntry(entry)
		}
	}
	q.responses = append(q.responses, message.Responses...)
}

// addUnsyncedCommits queues the leader's proposals that a majority of
// followers has synced before it. The Raft library would hold them back, and
// every delay of the leader's disk would delay the writes.
//
// If the store is flushed and the node then crashes, the log ends before the
// store. It lacks only applied entries, so Start can reset it.
func (q *applyQueue) addUnsyncedCommits(lead *leadership, commitIndex uint64) {
	for _, proposal := range lead.proposals.proposed {
		isNextCommitted := proposal.index == q.lastQueuedIndex+1 && proposal.index <= commitIndex
		// An ingestion is durable by itself, so a crash must not lose the rest of its entry.
		if isNextCommitted && proposal.system == nil && len(proposal.effects.Tables()) == 0 {
			q.addEntry(&raftpb.Entry{Index: &proposal.index, Term: &lead.term, Data: proposal.effects})
		}
	}
}

func (q *applyQueue) addEntry(entry *raftpb.Entry) {
	q.entries = append(q.entries, entry)
	q.size += len(entry.Data)
	q.due = q.due || q.size >= followerApplySize || isSystemEntry(entry)
	q.lastQueuedIndex = entry.GetIndex()
}

// requestApply makes a follower apply the queued entries before the next tick.
func (q *applyQueue) requestApply() {
	if len(q.entries) > 0 {
		q.due, q.isAwaited = true, true
	}
}

// recordTick makes a follower apply what it has accumulated.
func (q *applyQueue) recordTick() { q.due = q.due || len(q.responses) > 0 }

// takeEntries removes the entries of one task, and the responses that need no later entry.
func (q *applyQueue) takeEntries() (entries []*raftpb.Entry, responses []*raftpb.Message) {
	count, remainingSize := 0, q.size-max(minApplySliceSize, q.size/applySliceDivisor)
	for ; count < len(q.entries) && (q.isAwaited || q.size > remainingSize); count++ {
		if count > 0 && hasTables(q.entries[count]) {
			break // The commands of the earlier entries must not wait for an ingestion.
		}
		q.size -= len(q.entries[count].Data)
	}
	entries, responses = q.entries[:count], q.responses
	if count == len(q.entries) {
		*q = applyQueue{lastQueuedIndex: q.lastQueuedIndex}
		return entries, responses
	}
	q.entries = q.entries[count:]
	count = sort.Search(len(responses), func(i int) bool {
		return getLastIndex(responses[i].Entries) >= q.entries[0].GetIndex()
	})
	q.responses, q.due = responses[count:], true
	return entries, responses[:count]
}

func hasTables(entry *raftpb.Entry) bool {
	return !isSystemEntry(entry) && len(kv.Batch(entry.Data).Tables()) > 0
}

func getLastIndex(entries []*raftpb.Entry) uint64 { return entries[len(entries)-1].GetIndex() }
