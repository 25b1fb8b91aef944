package callserver

import (
	"errors"
	"fmt"
	"hash/maphash"
	"math"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/rpc/callpb"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

const (
	// maxForwardedSize bounds the calls that await a replica's reply, each of which counts
	// as its encoded size plus forwardedCallOverhead.
	maxForwardedSize      = 32 << 20
	forwardedCallOverhead = 1 << 10
	// proxyRatePerCore is the number of calls per second that a node forwards before it sends clients away.
	proxyRatePerCore = 600
	// toleratedLoadFactor times that rate keeps random variation from moving clients.
	toleratedLoadFactor = 1.25
)

var clientRankSeed = maphash.MakeSeed()

var errProxyFull = cellindexv1.Errorf(cellindexv1.Error_OVERLOADED,
	"the node already forwards %d MiB of calls", maxForwardedSize>>20)

// proxy forwards authorized calls to a replica that is hot, or that their client cannot reach.
// The calls of all clients share frames. The replica still decides everything about each call.
type proxy struct {
	replicas *transport.Mesh
	// maxRate is in calls per second.
	maxRate int

	mutex       sync.Mutex
	lastID      uint64
	pending     map[uint64]forwardedCall
	pendingSize int
	links       map[string]*replicaLink
	// isCheckScheduled is true while a timer for checkReplicas runs.
	isCheckScheduled bool
	// rate is that of the window which ended at windowStartTime, when lastID was windowStartID.
	rate            int
	windowStartID   uint64
	windowStartTime time.Time
}

type forwardedCall struct {
	call        *call
	replica     *transport.Stream
	size        int
	arrivalTime time.Time
}

func newProxy(dialer transport.Dialer, maxRate int) *proxy {
	p := &proxy{maxRate: maxRate, pending: make(map[uint64]forwardedCall)}
	p.links = make(map[string]*replicaLink)
	p.replicas = transport.NewMesh(transport.MeshConfig{Dialer: dialer, Protocol: callpb.Protocol, Receiver: p})
	return p
}

// getSpareRate returns the number of further calls per second that the proxy accepts.
func (p *proxy) getSpareRate(now time.Time) int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.updateRateLocked(now)
	return max(p.maxRate-p.rate, 0)
}

func (p *proxy) getForwardedCount() uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.lastID
}

func (p *proxy) updateRateLocked(now time.Time) {
	if elapsed := now.Sub(p.windowStartTime); elapsed >= pollInterval {
		p.rate = int(float64(p.lastID-p.windowStartID) / elapsed.Seconds())
		p.windowStartID, p.windowStartTime = p.lastID, now
	}
}

func (p *proxy) forwardCall(c *call, replica *transport.Stream, now time.Time) {
	if err := replica.Err(); err != nil {
		c.failForwarding(cellindexv1.Errorf(cellindexv1.Error_NOT_LEADER, "forward call: %v", err))
		return
	}
	// Another goroutine can end c as soon as it is pending.
	forwarded := c.message.CloneVT()
	// Send times of different clients must not meet on one connection.
	forwarded.Forward, forwarded.ForwardAddress, forwarded.Forwarded = false, "", true
	size := forwarded.SizeVT() + forwardedCallOverhead
	replyTime, isAccepted := p.addCall(forwardedCall{c, replica, size, now}, forwarded)
	if !isAccepted {
		c.failForwarding(errProxyFull)
		return
	}
	if err := replica.SendPaced(forwarded, replyTime); err != nil {
		p.Closed(replica, err)
	}
}

// addCall numbers message and makes it pending, unless the proxy is full.
func (p *proxy) addCall(forwarded forwardedCall, message *callpb.Call) (replyTime time.Duration, isAccepted bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.pendingSize >= maxForwardedSize {
		return 0, false
	}
	p.updateRateLocked(forwarded.arrivalTime)
	p.lastID++
	message.Id, p.pending[p.lastID] = p.lastID, forwarded
	p.pendingSize += forwarded.size
	p.scheduleCheckLocked()
	if p.isExcessClientLocked(forwarded.call.stream) {
		forwarded.call.reply.LeaveProxy = true
	}
	return p.getLinkLocked(forwarded.replica).replyTime, true
}

// isExcessClientLocked selects, anew in each window, the share of the clients that exceeds maxRate. Every client
// may call during the rest of a window, so selecting all would empty this proxy and overload the next.
func (p *proxy) isExcessClientLocked(client *transport.Stream) bool {
	loadFactor := float64(p.lastID-p.windowStartID) / (float64(p.maxRate) * pollInterval.Seconds())
	if loadFactor <= toleratedLoadFactor {
		return false
	}
	type clientWindow struct {
		client  *transport.Stream
		startID uint64
	}
	rank := float64(maphash.Comparable(clientRankSeed, clientWindow{client, p.windowStartID})) / math.MaxUint64
	return rank > 1/loadFactor
}

// takeCall returns nil if another goroutine has taken the call.
func (p *proxy) takeCall(id uint64) *call {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	forwarded, isPending := p.pending[id]
	if !isPending {
		return nil
	}
	delete(p.pending, id)
	p.pendingSize -= forwarded.size
	if forwarded.replica.Err() == nil {
		link := p.getLinkLocked(forwarded.replica)
		link.replyTime += (time.Since(forwarded.arrivalTime) - link.replyTime) / 32
	}
	return forwarded.call
}

// Receive implements transport.Receiver.
func (p *proxy) Receive(stream *transport.Stream, messages [][]byte) error {
	for _, message := range messages {
		id, fields, err := cutReplyID(message)
		if err != nil {
			return err
		}
		if id == backlogPingID {
			p.recordBacklogAnswer(stream)
		}
		c := p.takeCall(id)
		if c == nil {
			continue
		}
		// The client merges these fields with those of c.reply, so the proxy decodes no listing.
		c.reply.ProtoReflect().SetUnknown(fields)
		c.markProbeAsForwarded()
		c.sendReply(&c.reply)
	}
	return nil
}

// cutReplyID splits an encoded Reply into its first field and the others.
func cutReplyID(reply []byte) (id uint64, otherFields []byte, err error) {
	const idFieldNumber = 1
	number, _, tagSize := protowire.ConsumeTag(reply)
	if number != idFieldNumber {
		return 0, nil, errors.New("decode forwarded reply: the first field is not the ID")
	}
	id, idSize := protowire.ConsumeVarint(reply[tagSize:])
	if idSize < 0 {
		return 0, nil, fmt.Errorf("decode ID of forwarded reply: %w", protowire.ParseError(idSize))
	}
	return id, reply[tagSize+idSize:], nil
}

// Closed implements transport.Receiver.
func (p *proxy) Closed(stream *transport.Stream, cause error) { p.failCalls(stream, cause) }

func (p *proxy) failCalls(stream *transport.Stream, cause error) {
	var ids []uint64
	p.mutex.Lock()
	for id, forwarded := range p.pending {
		if forwarded.replica == stream {
			ids = append(ids, id)
		}
	}
	p.mutex.Unlock()
	for _, id := range ids {
		c := p.takeCall(id)
		if c != nil {
			c.failForwarding(cellindexv1.Errorf(cellindexv1.Error_OUTCOME_UNKNOWN, "forward call: %v", cause))
		}
	}
}

func (c *call) markProbeAsForwarded() {
	if c.message.Kind == callpb.Call_PROBE {
		c.reply.Replica = &callpb.ReplicaState{Forwarded: true}
	}
}

func (c *call) failForwarding(failure *cellindexv1.Error) {
	c.markProbeAsForwarded()
	c.reply.LeaveProxy, c.reply.ProxyFailed = true, true
	c.fail(failure)
}
