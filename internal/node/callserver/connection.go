package callserver

import (
	"fmt"
	"sync"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/rpc/callpb"
	"github.com/vokara/cellindex/internal/rpc/requestlimit"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

// connection is the transport.Receiver of one client.
type connection struct {
	server *Server
	stream *transport.Stream
	caller caller
	clock  clientClock
	// frame is reused by each Receive, and replaced when one stalls.
	frame *frame
	// followerReads holds the calls of the current Receive that bypass frame.
	followerReads []*call
}

func (c *connection) Receive(_ *transport.Stream, messages [][]byte) error {
	if c.frame == nil {
		c.frame = &frame{connection: c}
	}
	now := time.Now()
	for _, message := range messages {
		received := newCall(c.stream)
		rejection, err := requestlimit.DecodeCall(message, &received.message)
		if err != nil {
			return fmt.Errorf("decode call: %w", err)
		}
		if rejection != nil {
			received.fail(rejection)
			continue
		}
		switch kind := received.message.Kind; kind {
		case callpb.Call_EXECUTE:
			if failure := c.addToFrame(received, len(message), now); failure != nil {
				received.fail(failure)
			}
		case callpb.Call_PROBE:
			c.answerProbe(received)
		case callpb.Call_PING:
			c.server.config.Statistics.RecordUnreachableNodes(received.message.UnreachableNodes)
			received.sendReply(&received.reply)
		default:
			received.fail(cellindexv1.Errorf(cellindexv1.Error_NOT_IMPLEMENTED, "call has unknown kind %d", kind))
		}
	}
	startFollowerReads(c.followerReads)
	c.followerReads = c.followerReads[:0]
	c.frame.run()
	return nil
}

// Closed has nothing to release: queued calls run or expire, and their replies are dropped.
func (c *connection) Closed(*transport.Stream, error) {}

func (c *connection) addToFrame(received *call, size int, now time.Time) *cellindexv1.Error {
	request, cellID := received.completeRequest(), routing.CellID(received.message.Cell)
	if denial := c.caller.authorize(request.Account()); denial != nil {
		return denial
	}
	if err := index.Validate(request); err != nil {
		return cellindexv1.AsError(err)
	}
	executor, routingMap := c.server.getExecutor(cellID), c.server.config.Maps.Current()
	if executor == nil || routingMap == nil {
		return newNotHostedError(cellID)
	}
	if received.message.Relay && c.server.relay.forwardCall(received, c.server.config.FindCell(cellID)) {
		return nil
	}
	executor.statistics.Clients.AddReport(&received.message, now)
	refusal := c.server.limits.AdmitCall(routingMap, &received.message)
	if refusal != nil {
		return refusal
	}
	received.prepare(executor, routingMap.Hasher(), size, now)
	if c.server.config.UseLeases {
		received.cellCall.EarliestLeaseStart = c.clock.recordCall(time.Duration(received.message.SendTime), now)
	}
	executor.demand.arrivedCost.Add(int64(received.ticket.Cost))
	if received.message.AllowFollower {
		c.followerReads = append(c.followerReads, received)
	} else {
		c.frame.add(received)
	}
	return nil
}

func (c *connection) answerProbe(probe *call) {
	cellID, regionID := routing.CellID(probe.message.Cell), probe.message.RegionId
	hosted, routingMap := c.server.config.FindCell(cellID), c.server.config.Maps.Current()
	answer := &callpb.ReplicaState{CanRelay: true}
	probe.reply.Replica = answer
	switch {
	case routingMap != nil && regionID != "" && regionID != routingMap.RegionID():
		probe.fail(cellindexv1.Errorf(cellindexv1.Error_UNAVAILABLE,
			"the node at %s belongs to region %q, expected %q", c.server.config.Address, routingMap.RegionID(), regionID))
	case hosted == nil || routingMap == nil:
		probe.fail(newNotHostedError(cellID))
	case probe.message.Relay && c.server.relay.forwardCall(probe, hosted):
	default:
		state := hosted.TermState()
		answer.Incarnation, answer.Term, answer.ReplicaId, answer.IsLeader = state.Incarnation, state.Term, state.ReplicaID, state.Serving
		if regionID != "" && !state.Serving {
			answer.LeaderAddress = state.Leader.GetAddress()
		}
		answer.Relayed = probe.message.Relay && !state.Serving
		probe.sendReply(&probe.reply)
	}
}

func newNotHostedError(id routing.CellID) *cellindexv1.Error {
	return cellindexv1.Errorf(cellindexv1.Error_NOT_LEADER, "the node has no active replica of %v", id)
}

// frame holds the calls that arrived together, grouped by cell.
type frame struct {
	connection *connection

	// mutex guards the fields below while run is in progress.
	mutex sync.Mutex
	// groups[nextIndex:groupCount] have not been passed to admission. Entries
	// beyond groupCount are kept for their capacity.
	groups                []callGroup
	nextIndex, groupCount int
	// ownsReader is true while run is in progress on the stream's reader.
	ownsReader bool
}

type callGroup struct {
	executor *executor
	tickets  []*ticket
}

func (f *frame) add(c *call) {
	index := 0
	for index < f.groupCount && f.groups[index].executor != c.executor {
		index++
	}
	if index == len(f.groups) {
		f.groups = append(f.groups, callGroup{})
	}
	group := &f.groups[index]
	if index == f.groupCount {
		group.executor, group.tickets = c.executor, group.tickets[:0]
		f.groupCount++
	}
	group.tickets = append(group.tickets, &c.ticket)
}

func (f *frame) run() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for f.ownsReader = true; f.nextIndex < f.groupCount; {
		group := f.groups[f.nextIndex]
		f.nextIndex++
		f.mutex.Unlock()
		group.executor.queue.Run(group.tickets, f)
		f.mutex.Lock()
	}
	f.ownsReader, f.nextIndex, f.groupCount = false, 0, 0
}

// HandleStall frees the connection from a cell that blocks its reader. The
// mutex keeps Receive from returning meanwhile, as ReplaceReader requires.
func (f *frame) HandleStall() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !f.ownsReader {
		return
	}
	for ; f.nextIndex < f.groupCount; f.nextIndex++ {
		group := f.groups[f.nextIndex]
		group.executor.queue.Enqueue(group.tickets)
	}
	f.ownsReader, f.connection.frame = false, nil
	f.connection.stream.ReplaceReader()
}
