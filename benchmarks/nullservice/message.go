package main

import "encoding/binary"

type messageKind uint8

const (
	kindGet messageKind = iota
	kindPut
	kindList
	kindTerm
	kindAppend
	kindReply
	kindHello
	kindConfirm
	kindConfirmReply
	// The remaining kinds coordinate a run, on connections that carry no calls.
	kindStartTime
	kindCPUTime
)

// Write modes. The floor uses writeReplicaLog.
const (
	writeEcho        = iota // No replication.
	writeUnsynced           // Replication without syncs.
	writeReplicaLog         // One log per replica.
	writeNodeLog            // One log per node.
	writeOneFollower        // One log per node, and only one follower.
)

// Read modes. The floor uses readUnconfirmed.
const (
	readUnconfirmed = iota // As under a lease.
	readTermCheck          // The client asks a follower in parallel.
	readRelay              // From the client to a follower, the leader and the client.
	readLeaderRound        // The leader asks one follower, without waiting for earlier rounds.
)

// Sizes in bytes. A payload consists of zeros.
const (
	headerSize      = 16
	requestSize     = 150
	termRequestSize = 10
	entrySize       = 300
	appendReplySize = 20
)

var replySizes = [...]int{kindGet: 200, kindPut: 60, kindList: 10_000, kindTerm: 10}

// callIndexMask selects the lower half of a call ID. The upper half identifies the client.
const callIndexMask = 1<<32 - 1

type message struct {
	kind messageKind
	// mode is a write mode or a read mode. In a confirmation, it is the kind of the read.
	mode uint8
	cell uint16
	// id is a call ID, the number of a replication round, or the value of a coordination message.
	id uint64
}

func appendMessage(buffer []byte, m message, payloadSize int) []byte {
	buffer = append(buffer, byte(m.kind), m.mode)
	buffer = binary.LittleEndian.AppendUint16(buffer, m.cell)
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(payloadSize))
	buffer = binary.LittleEndian.AppendUint64(buffer, m.id)
	return append(buffer, make([]byte, payloadSize)...)
}

func decodeHeader(header *[headerSize]byte) (m message, payloadSize int) {
	return message{
		kind: messageKind(header[0]),
		mode: header[1],
		cell: binary.LittleEndian.Uint16(header[2:]),
		id:   binary.LittleEndian.Uint64(header[8:]),
	}, int(binary.LittleEndian.Uint32(header[4:]))
}
