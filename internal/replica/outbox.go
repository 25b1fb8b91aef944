package replica

import (
	"github.com/vokara/cellindex/internal/base/peerpb"
)

// outbox addresses messages and passes them to the Network.
type outbox struct {
	local   *localState
	network Network

	// addresses holds the address from which each peer last sent a message. It
	// overrides the descriptor, which may be out of date or lack the peer.
	addresses map[uint64]string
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
}
