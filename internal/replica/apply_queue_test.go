package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func TestApplyQueueReportsNoEntryBeforeItIsTaken(t *testing.T) {
	const entryCount, entriesPerMessage = 300, 3
	var queue applyQueue
	var entries []*raftpb.Entry
	for index := uint64(1); index <= entryCount; index++ {
		entries = append(entries, &raftpb.Entry{Index: &index, Data: make([]byte, 500)})
		if len(entries) == entriesPerMessage {
			queue.addCommitted(&raftpb.Message{Entries: entries, Responses: []*raftpb.Message{{Entries: entries}}})
			entries = nil
		}
	}

	var takenIndex, responseCount, taskCount uint64
	for ; queue.due; taskCount++ {
		taken, responses := queue.takeEntries()
		require.Equal(t, takenIndex+1, taken[0].GetIndex())
		takenIndex += uint64(len(taken))
		responseCount += uint64(len(responses))
		require.Equal(t, takenIndex/entriesPerMessage, responseCount)
	}
	require.EqualValues(t, entryCount, takenIndex)
	require.EqualValues(t, 12, taskCount)
}
