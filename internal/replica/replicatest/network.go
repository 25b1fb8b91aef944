package replicatest

import (
	"context"
	"fmt"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/storage"
	"github.com/vokara/cellindex/internal/storage/faultfs"
)

// inboxCapacity is the number of undelivered messages beyond which a node loses them.
const inboxCapacity = 4096

// Fate is what the network does with one message. The zero value delivers it in order.
type Fate struct {
	Drop bool
	// Delay lets later messages overtake this one.
	Delay time.Duration
	// Duplicate delivers a copy in order, besides the delayed message.
	Duplicate bool
}

// Filter decides the fate of a message between two nodes. The message is nil for
// a snapshot. Calls are serialized.
type Filter func(from, to *Node, message *peerpb.RaftMessage) Fate

// SetFilter replaces the filter. Nil delivers everything.
func (g *Group) SetFilter(filter Filter) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.filter = filter
}

// Isolate sets a filter that drops all traffic of node.
func (g *Group) Isolate(node *Node) {
	g.SetFilter(func(from, to *Node, _ *peerpb.RaftMessage) Fate { return Fate{Drop: from == node || to == node} })
}

// route returns the recipient at address and the fate of message.
func (g *Group) route(from *Node, address string, message *peerpb.RaftMessage) (*Node, Fate) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, to := range g.nodes {
		switch {
		case to.address != address:
		case g.filter == nil:
			return to, Fate{}
		default:
			return to, g.filter(from, to, message)
		}
	}
	return nil, Fate{Drop: true}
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
	to, fate := group.route(e.node, address, message)
	if fate.Drop {
		return
	}
	enqueue := func(message *peerpb.RaftMessage) {
		select {
		case to.inbox <- delivery{e.address, message, time.Now().Add(group.options.Latency)}:
		default:
		}
	}
	if fate.Delay > 0 {
		delayed := message.CloneVT()
		time.AfterFunc(fate.Delay, func() { enqueue(delayed) })
	}
	if fate.Delay == 0 || fate.Duplicate {
		enqueue(message.CloneVT())
	}
}

func (endpoint) Flush(string) {}

func (e endpoint) SendSnapshot(ctx context.Context, address string, header *peerpb.SnapshotHeader, snapshot *storage.Checkpoint) error {
	to, fate := e.node.group.route(e.node, address, nil)
	if fate.Drop || !concurrent.Sleep(ctx, fate.Delay) {
		return fmt.Errorf("%s is unreachable", address)
	}
	return to.receiveSnapshot(ctx, header.CloneVT(), snapshot)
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
