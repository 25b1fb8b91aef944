package client

import (
	"errors"
	"fmt"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/rpc/callpb"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

// maxDeliveryCount allows two hedges, and so reaches a live replica after any minority failure of five.
const maxDeliveryCount = 3

// attempt is the state of a call that is in flight, and zero otherwise.
type attempt struct {
	id uint64
	// flow is nil for a read that has bypassed the queue.
	flow *accountFlow
	// The deliveries after the first are hedges. Any result ends the attempt, but only a failure of the first.
	deliveries    [maxDeliveryCount]delivery
	deliveryCount int
}

// delivery is one copy of an attempt on its way to a replica.
type delivery struct {
	member *member
	// stream leads to member, or to its proxy.
	stream              *transport.Stream
	sendTime            time.Duration
	isLeader, isProxied bool
	// isInDebt marks a hedge that has added to readRouting.hedgeDebt.
	isInDebt bool
}

// getDeliveryID returns the Call.id of a delivery.
func (a *attempt) getDeliveryID(deliveryIndex int) uint64 {
	return a.id*maxDeliveryCount + uint64(deliveryIndex)
}

func (a *attempt) wasSentTo(m *member) bool {
	return slices.ContainsFunc(a.deliveries[:a.deliveryCount], func(d delivery) bool { return d.member == m })
}

// findDeliveryLocked returns nil if the attempt that reply answers has ended.
func (s *session) findDeliveryLocked(reply *callpb.Reply) (_ *call, deliveryIndex int) {
	c, deliveryIndex := s.inFlight[reply.Id/maxDeliveryCount], int(reply.Id%maxDeliveryCount)
	if c == nil || deliveryIndex >= c.deliveryCount {
		return nil, 0
	}
	return c, deliveryIndex
}

func (s *session) startAttemptLocked(c *call, flow *accountFlow, recipient *member) {
	s.lastID++
	c.attempt = attempt{id: s.lastID, flow: flow}
	s.inFlight[c.id] = c
	c.stateTime = s.now
	c.attemptCount++
	if c.attemptCount > 1 {
		s.client.counters.retries.Add(1)
	}
	err := s.deliverLocked(c, recipient)
	if err == nil {
		s.scheduleFirstCheckLocked(c)
		return
	}
	s.endAttemptLocked(c)
	switch {
	case errors.Is(err, transport.ErrMessageTooLarge):
		s.failLocked(c, cellindexv1.NewError(cellindexv1.Error_INVALID_ARGUMENT, err.Error()))
	case errors.Is(err, transport.ErrQueueFull):
		s.backOffLocked(c)
	default:
		s.handleClosedStreamLocked(recipient.stream, err)
		s.enqueueLocked(c)
	}
}

// deliverLocked sends the attempt of c to recipient, through its proxy if it has one that works.
func (s *session) deliverLocked(c *call, recipient *member) error {
	sent := delivery{member: recipient, sendTime: s.now, isLeader: s.search.isLeader(recipient)}
	message := s.buildMessageLocked(c, sent.isLeader)
	defer func() { message.Request = nil }()
	// The node would close the stream.
	size := message.SizeVT()
	if size > callpb.MaxCallSize {
		return fmt.Errorf("%w: %d bytes, expected at most %d", transport.ErrMessageTooLarge, size, callpb.MaxCallSize)
	}
	if c.mayUseProxy() {
		sent.stream = s.sendThroughProxyLocked(recipient, message)
	}
	sent.isProxied = sent.stream != nil
	if !sent.isProxied {
		sent.stream = recipient.stream
		message.ChecksTerm = sent.isLeader && s.requestCheckLocked(c)
		if err := s.sendMessageLocked(recipient, message); err != nil {
			return err
		}
		if c.isMutation {
			s.countMutationLocked(c, size)
		}
	}
	recipient.load.pendingCost += c.getCost()
	if c.isObjectRead {
		recipient.load.startTiming(c.getDeliveryID(c.deliveryCount), s.now)
	}
	c.deliveries[c.deliveryCount] = sent
	c.deliveryCount++
	return nil
}

func (s *session) sendMessageLocked(recipient *member, message *callpb.Call) error {
	switch {
	case recipient.load.isHot(s.now):
		return recipient.stream.SendPaced(message, recipient.load.getLatency(s.client.latency.getMean(), s.now))
	case len(s.inFlight) > hotCallCount:
		// The session's other calls and replies would wait for a socket write. See journal/etcd-comparison.md.
		return recipient.stream.SendAsync(message)
	}
	return recipient.stream.Send(message)
}

func (s *session) buildMessageLocked(c *call, isForLeader bool) *callpb.Call {
	message := &s.message
	*message = callpb.Call{
		Id:                  c.getDeliveryID(c.deliveryCount),
		Cell:                uint32(s.cell),
		Request:             c.request,
		TimeoutMilliseconds: uint32((c.expiryTime - s.now).Milliseconds()) + 1,
		SupportsPartitions:  true,
		AllowFollower:       !isForLeader,
	}
	c.trace.describeCall(message)
	if !isForLeader {
		return message
	}
	message.AttemptDeadline, message.ClockId = c.updateDeadline(s.client.routes, s.now)
	message.RequestId, message.CommitDeadline, message.HandoffProof = c.generatedID, c.commitDeadline, c.handoffProof
	message.DeletionKeys = c.deletionKeys
	message.ReportSpan = c.owner == nil || c.owner.cell != s.cell || c.attemptCount > 1 || c.owner.mayBeSplit.Load()
	message.Forward = s.search.leader.state.Forwarded
	if c.isObjectRead {
		message.FollowerReadCount = s.reads.takeUnreportedCount()
	}
	s.describeChargeLocked(c, message)
	s.report.moveTo(message, s.now)
	return message
}

// endAttemptLocked removes c from inFlight. The caller must finish, queue or forward it.
func (s *session) endAttemptLocked(c *call) {
	delete(s.inFlight, c.id)
	if c.flow != nil {
		s.queued.Release(c.flow)
	}
	for i, sent := range c.deliveries[:c.deliveryCount] {
		sent.member.load.pendingCost -= c.getCost()
		if sent.isProxied {
			sent.member.load.endTiming(c.getDeliveryID(i), s.now) // The proxy may have lost it.
		}
	}
	c.attempt = attempt{}
}

// repeatAttemptLocked queues c again, without an answer to its attempt.
func (s *session) repeatAttemptLocked(c *call) {
	s.withdrawLocked(c)
	s.enqueueLocked(c)
}

// repeatAttemptsLocked queues the calls in flight whose first delivery matches.
func (s *session) repeatAttemptsLocked(matches func(delivery) bool) {
	for _, c := range s.inFlight {
		if matches(c.deliveries[0]) {
			s.repeatAttemptLocked(c)
		}
	}
}
