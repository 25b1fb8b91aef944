package replica

import (
	"slices"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

// outbox addresses messages, and holds the state of sending between Network.Queue and Network.Flush.
type outbox struct {
	local   *localState
	network Network

	// addresses holds the address from which each peer last sent a message. It
	// overrides the descriptor, which may be out of date or lack the peer.
	addresses map[uint64]string
	// unflushed lists the addresses that have queued messages.
	unflushed []string
	// message is reused by frequent senders, since Network.Queue does not retain it.
	message peerpb.RaftMessage
}

func (o *outbox) setAddress(replicaID uint64, address string) { o.addresses[replicaID] = address }

// getAddress returns "" for an unknown replica.
func (o *outbox) getAddress(replicaID uint64) string {
	if address := o.addresses[replicaID]; address != "" {
		return address
	}
	return o.local.descriptor.Load().FindMember(replicaID).GetAddress()
}

// sendMessage fills in the sender of message and queues it.
func (o *outbox) sendMessage(message *peerpb.RaftMessage) {
	address := o.getAddress(message.To)
	if address == "" {
		return
	}
	descriptor := o.local.descriptor.Load()
	message.CellId, message.Incarnation, message.From = descriptor.CellId, descriptor.Incarnation, o.local.id
	o.network.Queue(address, message)
	o.local.counters.MessagesSent++
	if !slices.Contains(o.unflushed, address) {
		o.unflushed = append(o.unflushed, address)
	}
}

// takeUnflushed appends to buffer the addresses that the caller must pass to flushMessages.
func (o *outbox) takeUnflushed(buffer []string) []string {
	buffer = append(buffer, o.unflushed...)
	o.unflushed = o.unflushed[:0]
	return buffer
}

// flushMessages runs without executor.mu.
func (o *outbox) flushMessages(addresses []string) {
	for _, address := range addresses {
		o.network.Flush(address)
	}
}
