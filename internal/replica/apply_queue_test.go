package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

const committedEntryCount, entriesPerMessage = 300, 3

func newFilledApplyQueue() *applyQueue {
	queue := &applyQueue{}
	var entries []*raftpb.Entry
	for index := uint64(1); index <= committedEntryCount; index++ {
		entries = append(entries, &raftpb.Entry{Index: &index, Data: make([]byte, 500)})
		if len(entries) == entriesPerMessage {
			queue.addCommitted(&raftpb.Message{Entries: entries, Responses: []*raftpb.Message{{Entries: entries}}})
			entries = nil
		}
	}
	return queue
}

func TestApplyQueueReportsNoEntryBeforeItIsTaken(t *testing.T) {
	queue := newFilledApplyQueue()
	var takenIndex, responseCount, taskCount uint64
	for ; queue.due; taskCount++ {
		taken, responses := queue.takeEntries()
		require.Equal(t, takenIndex+1, taken[0].GetIndex())
		takenIndex += uint64(len(taken))
		responseCount += uint64(len(responses))
		require.Equal(t, takenIndex/entriesPerMessage, responseCount)
	}
	require.EqualValues(t, committedEntryCount, takenIndex)
	require.EqualValues(t, 6, taskCount)
}

func TestApplyQueueReturnsAllEntriesThatAReadAwaits(t *testing.T) {
	queue := newFilledApplyQueue()
	queue.requestApply()
	entries, responses := queue.takeEntries()
	require.Len(t, entries, committedEntryCount)
	require.Len(t, responses, committedEntryCount/entriesPerMessage)
}
