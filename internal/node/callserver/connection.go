package callserver

import (
	"fmt"
	"slices"
	"sync/atomic"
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
	server   *Server
	stream   *transport.Stream
	caller   caller
	randomID uint32
	// visibility caches the result of getVisibility.
	visibility *routing.Visibility
	// zonePool is nil unless the client has named its zone.
	zonePool atomic.Pointer[proxyPool]
	// frameCallCount is the number of messages in the current Receive.
	frameCallCount int
	// admitted collects the valid calls of one Receive, and batch those of one cell.
	admitted, batch []*ticket
}

func (c *connection) Receive(_ *transport.Stream, messages [][]byte) error {
	now := time.Now()
	c.frameCallCount = len(messages)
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
			if failure := c.admitCall(received, len(message), now); failure != nil {
				received.fail(failure)
			}
		case callpb.Call_TERM_CHECK:
			c.server.describeHostedVoter(received)
			received.sendReply(&received.reply)
		case callpb.Call_PROBE:
			c.answerProbe(received, len(message))
		case callpb.Call_PING:
			if failure := c.server.checkRegion(received.message.RegionId); failure != nil {
				received.fail(failure)
				continue
			}
			c.server.config.Statistics.RecordUnreachableNodes(c.stream.SourceHost(), received.message.UnreachableNodes)
			received.reply.SpareProxyRate = uint32(c.server.getSpareProxyRate(now))
			received.sendReply(&received.reply)
		default:
			received.fail(cellindexv1.Errorf(cellindexv1.Error_NOT_IMPLEMENTED, "call has unknown kind %d", kind))
		}
	}
	c.startCalls()
	return nil
}

// RefuseMessage implements transport.MessageRefuser.
func (c *connection) RefuseMessage(prefix []byte, cause error) error {
	refused := newCall(c.stream)
	if err := requestlimit.DecodeCallPrefix(prefix, &refused.message); err != nil {
		return fmt.Errorf("decode call: %w", err)
	}
	refused.fail(cellindexv1.AsError(cause))
	return nil
}

// Closed leaves the queued calls to run or expire. Their replies are dropped.
func (c *connection) Closed(*transport.Stream, error) {
	c.server.proxies.common.connectionCount.Add(-1)
	if pool := c.zonePool.Load(); pool != nil {
		pool.connectionCount.Add(-1)
	}
}

func (c *connection) admitCall(received *call, size int, now time.Time) *cellindexv1.Error {
	request, cellID := received.completeRequest(), routing.CellID(received.message.Cell)
	if denial := c.caller.authorizeAccount(request.Account()); denial != nil {
		return denial
	}
	if err := index.Validate(request); err != nil {
		return cellindexv1.AsError(err)
	}
	// This precedes forwarding, after which the caller is a node.
	if reported := received.message.OverloadedAccount; reported != "" && c.caller.authorizeAccount(reported) != nil {
		received.message.OverloadedAccount, received.message.Results = "", nil
	}
	executor, routingMap := c.server.getExecutor(cellID), c.server.config.Maps.Current()
	received.visibility = c.getVisibility(routingMap)
	if received.message.ForwardAddress != "" {
		c.server.forwardToNode(received, routingMap, now)
		return nil
	}
	if executor == nil || routingMap == nil {
		return newNotHostedError(cellID)
	}
	hosted := c.server.config.FindCell(cellID)
	if address := findLeaderAddress(received, hosted); address != "" {
		c.server.forwardToLeader(received, hosted, address)
		return nil
	}
	received.executor = executor
	if !received.message.Forwarded && c.frameCallCount < minBatchedCallCount {
		received.proxyCandidate = c
	}
	executor.statistics.Clients.AddReport(&received.message, now)
	refusal, isAccountLimited := c.server.limits.AdmitCall(routingMap, &received.message)
	if refusal != nil {
		received.reply.AccountRateLimited = isAccountLimited
		return refusal
	}
	received.prepare(routingMap.Hasher(), size, now)
	if hosted != nil {
		hosted.RecordArrival(&received.cellCall)
	}
	c.admitted = append(c.admitted, &received.ticket)
	return nil
}

func newNotHostedError(id routing.CellID) *cellindexv1.Error {
	return cellindexv1.Errorf(cellindexv1.Error_NOT_LEADER, "the node has no active replica of %v", id)
}

// startCalls passes the calls that arrived together to their cells, in one batch per cell.
func (c *connection) startCalls() {
	for remaining := c.admitted; len(remaining) > 0; {
		first := remaining[0].Call
		c.batch = c.batch[:0]
		cost := 0
		remaining = slices.DeleteFunc(remaining, func(t *ticket) bool {
			matches := t.Call.executor == first.executor
			if matches {
				c.batch = append(c.batch, t)
				cost += t.Cost + t.Call.cellCall.FollowerReadCount
			}
			return matches
		})
		first.executor.load.recordArrival(cost, first.ticket.ArrivalTime)
		first.executor.queue.Enqueue(c.batch)
	}
	c.admitted = c.admitted[:0]
}

// chooseProxy returns the address of a proxy for the client, or "". It is safe for concurrent use.
func (c *connection) chooseProxy(now time.Time) string {
	pool := c.zonePool.Load()
	if pool == nil || pool.getMaxProxyCount() == 0 {
		pool = c.server.proxies.common
	}
	return pool.chooseProxy(c.server.config.Maps.Current(), c.randomID, now)
}
