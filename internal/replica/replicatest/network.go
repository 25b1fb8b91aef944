package replicatest

import (
	"context"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/storage/faultfs"
)

// inboxCapacity is the number of undelivered messages beyond which a node loses them.
const inboxCapacity = 4096

// DeliveryRule is what the network does with one message. The zero value delivers it in order.
type DeliveryRule struct {
	Drop bool
	// Delay lets later messages overtake this one.
	Delay time.Duration
	// Duplicate delivers a copy in order, besides the delayed message.
	Duplicate bool
}

// Filter returns the DeliveryRule of a message between two nodes. The message is nil for
// a snapshot or a table. Calls are serialized.
type Filter func(from, to *Node, message *peerpb.RaftMessage) DeliveryRule

// SetFilter replaces the filter. Nil delivers everything.
func (g *Group) SetFilter(filter Filter) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.filter = filter
}

// Isolate sets a filter that drops all traffic of node.
func (g *Group) Isolate(node *Node) {
	g.SetFilter(func(from, to *Node, _ *peerpb.RaftMessage) DeliveryRule {
		return DeliveryRule{Drop: from == node || to == node}
	})
}

// routeMessage returns the recipient at address and the DeliveryRule of message.
func (g *Group) routeMessage(from *Node, address string, message *peerpb.RaftMessage) (*Node, DeliveryRule) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, to := range g.nodes {
		switch {
		case to.address != address:
		case g.filter == nil:
			return to, DeliveryRule{}
		default:
			return to, g.filter(from, to, message)
		}
	}
	return nil, DeliveryRule{Drop: true}
}

type delivery struct {
	senderAddress string
	message       *peerpb.RaftMessage
	due           time.Time
}

// endpoint is the replica.Network of one process.
type endpoint struct {
	node    *Node
	disk    *faultfs.FS
	address string
}

func (e endpoint) Queue(address string, message *peerpb.RaftMessage) {
	group := e.node.group
	to, rule := group.routeMessage(e.node, address, message)
	if rule.Drop {
		return
	}
	enqueueMessage := func(message *peerpb.RaftMessage) {
		select {
		case to.inbox <- delivery{e.address, message, time.Now().Add(group.options.Latency)}:
		default:
		}
	}
	if rule.Delay > 0 {
		delayed := message.CloneVT()
		time.AfterFunc(rule.Delay, func() { enqueueMessage(delayed) })
	}
	if rule.Delay == 0 || rule.Duplicate {
		enqueueMessage(message.CloneVT())
	}
}

func (n *Node) deliverMessages(ctx context.Context) {
	for {
		select {
		case next := <-n.inbox:
			if delay := time.Until(next.due); delay > 0 {
				concurrent.Sleep(ctx, delay)
			}
			if replica := n.Replica(); replica != nil {
				replica.Step(next.senderAddress, next.message)
			}
		case <-ctx.Done():
			return
		}
	}
}
