package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

func encodeMessage(message *peerpb.RaftMessage, source *raftpb.Message) {
	*message = peerpb.RaftMessage{
		Type:       peerpb.RaftMessage_Type(source.GetType()),
		To:         source.GetTo(),
		Term:       source.GetTerm(),
		LogTerm:    source.GetLogTerm(),
		Index:      source.GetIndex(),
		Commit:     source.GetCommit(),
		Reject:     source.GetReject(),
		RejectHint: source.GetRejectHint(),
		Context:    source.Context,
		Entries:    make([]*peerpb.RaftEntry, len(source.Entries)),
	}
	for i, entry := range source.Entries {
		message.Entries[i] = &peerpb.RaftEntry{Term: entry.GetTerm(), System: isSystemEntry(entry), Data: entry.Data}
	}
}

// decodeMessage returns a message whose fields point into message.
func decodeMessage(message *peerpb.RaftMessage) *raftpb.Message {
	decoded := &raftpb.Message{
		Type:       raftpb.MessageType(message.Type).Enum(),
		From:       &message.From,
		To:         &message.To,
		Term:       &message.Term,
		LogTerm:    &message.LogTerm,
		Index:      &message.Index,
		Commit:     &message.Commit,
		Reject:     &message.Reject,
		RejectHint: &message.RejectHint,
		Context:    message.Context,
		Entries:    make([]*raftpb.Entry, len(message.Entries)),
	}
	for i, entry := range message.Entries {
		index := message.Index + 1 + uint64(i)
		decoded.Entries[i] = &raftpb.Entry{Term: &entry.Term, Index: &index, Data: entry.Data}
		if entry.System {
			decoded.Entries[i].Type = systemEntryType.Enum()
		}
	}
	return decoded
}
