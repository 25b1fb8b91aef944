package replica

import "github.com/vokara/cellindex/internal/base/peerpb"

// assemblyTimeoutTicks lets a leader resume a transfer that it has abandoned.
const assemblyTimeoutTicks = 5 * partTimeoutTicks

// entryAssembler joins the parts that an entryPartSender sends, for one entry at a time.
type entryAssembler struct {
	local  *localState
	outbox *outbox
	raft   *raftNode
	log    *logView

	// data holds the first bytes of the entry that id names. It stays until that entry is
	// applied, so that a repeated append needs no second transfer.
	id           assemblyID
	data         []byte
	lastPartTick uint64
}

// assemblyID includes the checksum, because a reverted leader can send two entries for one term and index.
type assemblyID struct {
	leaderTerm, index, size uint64
	checksum                uint32
}

// receivePart answers an APPEND_PART. It returns the append once that is complete, and otherwise nil.
func (a *entryAssembler) receivePart(message *peerpb.RaftMessage) *peerpb.RaftMessage {
	id := assemblyID{message.Term, message.Index + 1, message.Part.GetEntrySize(), message.Part.GetEntryChecksum()}
	if message.Term < a.raft.term() || len(message.Entries) != 1 || id.size == 0 || id.size > maxEntrySize {
		return nil
	}
	entry, offset := message.Entries[0], message.Part.Offset
	if id != a.id && offset == 0 {
		a.id, a.data = id, make([]byte, 0, id.size)
	}
	response := &peerpb.RaftMessage{
		Type: peerpb.RaftMessage_APPEND_PART_RESPONSE, To: message.From, Term: message.Term, Index: message.Index,
	}
	if id != a.id || offset > uint64(len(a.data)) || offset+uint64(len(entry.Data)) > id.size {
		response.Reject = true
		a.outbox.sendMessage(response)
		return nil
	}
	knownSize := min(len(a.data)-int(offset), len(entry.Data))
	a.data, a.lastPartTick = append(a.data, entry.Data[knownSize:]...), a.local.tickCount
	response.Part = &peerpb.EntryPart{Offset: uint64(len(a.data))}
	a.outbox.sendMessage(response)
	if uint64(len(a.data)) < id.size {
		return nil
	}
	return &peerpb.RaftMessage{
		Type: peerpb.RaftMessage_APPEND, From: message.From, To: message.To, Term: message.Term,
		LogTerm: message.LogTerm, Index: message.Index,
		Entries: []*peerpb.RaftEntry{{Term: entry.Term, System: entry.System, Data: a.data}},
	}
}

// recordTick releases a buffer that is no longer needed.
func (a *entryAssembler) recordTick() {
	isApplied := uint64(len(a.data)) == a.id.size && a.id.index <= a.log.appliedIndex
	if isApplied || a.local.ticksSince(a.lastPartTick) > assemblyTimeoutTicks {
		a.id, a.data = assemblyID{}, nil
	}
}
