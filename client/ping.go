package client

import (
	"context"
	"fmt"
	"sync"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/callpb"
)

// pingCell marks pings. No request is addressed to it.
const pingCell = routing.ControlCell

// Ping exchanges an empty message with the named node, over the connection that
// calls use. Its latency is the lower bound for any call to that node.
func (c *Client) Ping(ctx context.Context, nodeName string) error {
	node, found := c.getMap().Node(nodeName)
	if !found {
		return fmt.Errorf("ping node %q: not in the routing map", nodeName)
	}
	return c.sendPing(ctx, node, &callpb.Call{})
}

func (c *Client) sendPing(ctx context.Context, node routing.Node, ping *callpb.Call) error {
	id, answered := c.pings.add()
	defer c.pings.completePing(id, nil)
	stream := c.streams.Stream(node.Address)
	ping.Kind, ping.Id, ping.Cell = callpb.Call_PING, id, uint32(pingCell)
	err := stream.Send(ping)
	if err == nil {
		select {
		case failure := <-answered:
			if failure == nil {
				return nil
			}
			err = failure
		case <-stream.Done():
			err = stream.Err()
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return fmt.Errorf("ping node %q: %w", node.Name, err)
}

// pingTable holds the pings that await a reply.
type pingTable struct {
	mutex    sync.Mutex
	lastID   uint64
	answered map[uint64]chan *cellindexv1.Error
}

func (t *pingTable) add() (id uint64, answered <-chan *cellindexv1.Error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.answered == nil {
		t.answered = make(map[uint64]chan *cellindexv1.Error)
	}
	t.lastID++
	t.answered[t.lastID] = make(chan *cellindexv1.Error, 1)
	return t.lastID, t.answered[t.lastID]
}

func (t *pingTable) completePing(id uint64, failure *cellindexv1.Error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if answered, found := t.answered[id]; found {
		answered <- failure
		delete(t.answered, id)
	}
}
