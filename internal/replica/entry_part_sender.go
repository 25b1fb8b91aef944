package replica

import (
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/storage/raftlog"
)

// One stream carries the messages of all cells between two nodes, in order. An entry above
// maxWholeEntrySize therefore travels in parts, between which heartbeats and other cells' appends pass.
const (
	maxWholeEntrySize = 2 * maxBatchSize
	entryPartSize     = 128 << 10
	// maxUnacknowledgedPartsSize bounds the bytes of one entry that can precede a heartbeat.
	maxUnacknowledgedPartsSize = 1 << 20
	// partTimeoutTicks is how long a leader waits for the next response to a part.
	partTimeoutTicks = 20

	// maxEntrySize bounds the buffer of a recipient. The largest entry of a valid request has about 62 MiB.
	maxEntrySize = 256 << 20
)

func isLargeEntry(data []byte) bool { return len(data) > maxWholeEntrySize }

// entryPartSender sends a leader's large entries in parts. To raft, it is a network that delays appends, and
// loses them if a transfer is abandoned.
type entryPartSender struct {
	local  *localState
	outbox *outbox
	// sendAppend sends an append that has waited for a transfer.
	sendAppend func(*peerpb.RaftMessage)
}

// entryTransfer is an append with one large entry, on its way to one member.
type entryTransfer struct {
	// appends holds that append, and then the consecutive ones that wait for it.
	appends  []*peerpb.RaftMessage
	checksum uint32
	sentSize int
	// progressTick is the tick of the start or of the last response.
	progressTick uint64
}

func (t *entryTransfer) getEntry() *peerpb.RaftEntry { return t.appends[0].Entries[0] }

// interceptAppend reports whether a transfer to recipient takes care of message. It does not retain message.
func (s *entryPartSender) interceptAppend(recipient *peer, message *peerpb.RaftMessage) bool {
	if transfer := recipient.transfer; transfer != nil && message.Index >= transfer.appends[0].Index {
		// Any other append repeats one of the transfer, or is a probe that the recipient would reject.
		last := transfer.appends[len(transfer.appends)-1]
		if len(message.Entries) > 0 && message.Index == last.Index+uint64(len(last.Entries)) {
			transfer.appends = append(transfer.appends, copyAppend(message))
		}
		return true
	}
	recipient.transfer = nil
	// Raft adds no other entry to the append of one that exceeds maxAppendSize.
	if len(message.Entries) != 1 || !isLargeEntry(message.Entries[0].Data) {
		return false
	}
	recipient.transfer = &entryTransfer{
		appends:      []*peerpb.RaftMessage{copyAppend(message)},
		checksum:     raftlog.ComputeChecksum(message.Entries[0].Data),
		progressTick: s.local.tickCount,
	}
	// The response to an empty part says how much the recipient has from an earlier transfer.
	s.sendPart(recipient.transfer, 0)
	return true
}

// copyAppend shares the entries of message, which are immutable.
func copyAppend(message *peerpb.RaftMessage) *peerpb.RaftMessage {
	return &peerpb.RaftMessage{
		Type: peerpb.RaftMessage_APPEND, To: message.To, Term: message.Term,
		LogTerm: message.LogTerm, Index: message.Index, Commit: message.Commit, Entries: message.Entries,
	}
}

// sendPart sends the next size bytes of the entry.
func (s *entryPartSender) sendPart(transfer *entryTransfer, size int) {
	first, entry, offset := transfer.appends[0], transfer.getEntry(), transfer.sentSize
	transfer.sentSize += size
	s.outbox.sendMessage(&peerpb.RaftMessage{
		Type: peerpb.RaftMessage_APPEND_PART, To: first.To, Term: first.Term,
		LogTerm: first.LogTerm, Index: first.Index,
		Entries: []*peerpb.RaftEntry{{Term: entry.Term, System: entry.System, Data: entry.Data[offset:][:size]}},
		Part: &peerpb.EntryPart{
			Offset: uint64(offset), EntrySize: uint64(len(entry.Data)), EntryChecksum: transfer.checksum,
		},
	})
}

// receiveResponse takes an APPEND_PART_RESPONSE of the current term.
func (s *entryPartSender) receiveResponse(sender *peer, response *peerpb.RaftMessage) {
	transfer := sender.transfer
	if transfer == nil || response.Index != transfer.appends[0].Index {
		return
	}
	entrySize := len(transfer.getEntry().Data)
	receivedSize := int(min(response.Part.GetOffset(), uint64(entrySize)))
	switch {
	case response.Reject:
		sender.transfer = nil
	case receivedSize == entrySize:
		sender.transfer = nil
		for _, message := range transfer.appends[1:] {
			s.sendAppend(message)
		}
	default:
		transfer.sentSize, transfer.progressTick = max(transfer.sentSize, receivedSize), s.local.tickCount
		for transfer.sentSize < min(receivedSize+maxUnacknowledgedPartsSize, entrySize) {
			s.sendPart(transfer, min(entryPartSize, entrySize-transfer.sentSize))
		}
	}
}

// recordTick abandons the transfers whose messages may have been lost. Raft then repeats their appends.
func (s *entryPartSender) recordTick(peers *peerSet) {
	timeoutTicks := partTimeoutTicks + s.local.slowRoundTripTicks
	for _, peer := range peers.byID {
		if peer.transfer != nil && s.local.ticksSince(peer.transfer.progressTick) > timeoutTicks {
			peer.transfer = nil
		}
	}
}
