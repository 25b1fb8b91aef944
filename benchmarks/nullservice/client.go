package main

import (
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/bench"
	"github.com/vokara/cellindex/internal/testing/bench/workload"
)

// Both are indexed by messageKind. PUT also stands for the standard workload's DELETE.
var (
	cumulativeMix = []float64{kindGet: 0.70, kindPut: 0.95, kindList: 1}
	operations    = []workload.Operation{kindGet: workload.Get, kindPut: workload.Put, kindList: workload.List}
)

// client has its own connections and its own Poisson arrivals.
type client struct {
	// id is the upper half of the client's call IDs.
	id                  uint64
	cells               placement
	writeMode, readMode uint8
	callTimeout         time.Duration
	streams             []*stream
	record              func(bench.Completion)

	mutex   sync.Mutex
	pending map[uint64]pendingCall
}

type pendingCall struct {
	bench.Completion
	missingReplyCount int
}

func dialClient(o options, cells placement, record func(bench.Completion)) (*client, error) {
	c := &client{
		id:          rand.Uint64() &^ callIndexMask,
		cells:       cells,
		writeMode:   uint8(o.writeMode),
		readMode:    uint8(o.readMode),
		callTimeout: o.callTimeout,
		record:      record,
		pending:     map[uint64]pendingCall{},
	}
	// A node drops the reply to a relayed call if it has not yet handled the client's hello.
	registered := make(chan message, len(o.addresses))
	streams, err := dialStreams(o.addresses, func(m message) {
		if m.kind == kindHello {
			registered <- m
		} else {
			c.handleReply(m)
		}
	})
	if err != nil {
		return nil, err
	}
	c.streams = streams
	_, err = coordinator{streams, registered}.queryNodes(message{kind: kindHello, id: c.id}, len(streams))
	return c, err
}

// run sends calls until end, and fails those that are still unanswered one call timeout later.
func (c *client) run(rate float64, end time.Time) {
	drawInterval := func() time.Duration { return time.Duration(rand.ExpFloat64() / rate * float64(time.Second)) }
	scheduledAt := time.Now().Add(drawInterval())
	for callID := c.id; scheduledAt.Before(end); callID++ {
		time.Sleep(time.Until(scheduledAt))
		c.sendCall(callID, scheduledAt)
		scheduledAt = scheduledAt.Add(drawInterval())
	}
	for c.hasPendingCalls() && time.Since(end) < c.callTimeout {
		time.Sleep(10 * time.Millisecond)
	}
	c.failPendingCalls()
}

func (c *client) sendCall(callID uint64, scheduledAt time.Time) {
	kind, cell := messageKind(drawIndex(cumulativeMix)), uint16(drawIndex(c.cells.cumulativeWeights))
	nodes := c.cells.cellNodes[cell]
	replyCount, destination, mode := 1, nodes[0], c.readMode
	switch {
	case kind == kindPut:
		mode = c.writeMode
	case mode == readTermCheck:
		replyCount = 2
	case mode == readRelay:
		destination = nodes[1]
	}
	call := bench.Completion{
		Cell:        routing.CellID(cell) + 1, // Cell 0 of a region is its control cell.
		Operation:   operations[kind],
		ScheduledAt: scheduledAt,
		SendLag:     time.Since(scheduledAt),
	}
	c.mutex.Lock()
	c.pending[callID] = pendingCall{call, replyCount}
	c.mutex.Unlock()
	c.streams[destination].send(message{kind, mode, cell, callID}, requestSize)
	if replyCount == 2 {
		c.streams[nodes[1+callID%2]].send(message{kindTerm, readUnconfirmed, cell, callID}, termRequestSize)
	}
}

func (c *client) handleReply(m message) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	call, found := c.pending[m.id]
	if !found {
		return
	}
	call.missingReplyCount--
	if call.missingReplyCount > 0 {
		c.pending[m.id] = call
		return
	}
	delete(c.pending, m.id)
	call.Latency = time.Since(call.ScheduledAt)
	c.record(call.Completion)
}

func (c *client) hasPendingCalls() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.pending) > 0
}

func (c *client) failPendingCalls() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, call := range c.pending {
		call.Err = os.ErrDeadlineExceeded
		c.record(call.Completion)
	}
	clear(c.pending)
}
