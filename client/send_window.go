package client

import (
	"cmp"
	"math"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/rpc/callpb"
)

// This file keeps mutations in the session while the link to the leader is full. In a stream or a socket,
// a call cannot expire, be overtaken by a read, or yield to another account.
// See journal/bugs/saturated-link-collapse.md.

const (
	// markerIDFlag marks the Call.id of a marker, whose other bits are its number.
	markerIDFlag = 1 << 61
	// minSendWindowSize is the window of a route that has carried nothing recently. It grows with each answer.
	minSendWindowSize = 32 << 10
	markersPerWindow  = 4
	// A mutation is sent once the bytes before it should arrive within 1/linkDelayDivisor of its timeout, and within
	// maxLinkDelay. That leaves checkBacklogLocked the time to find a better route.
	linkDelayDivisor = 4
	maxLinkDelay     = 2 * forwardTimeout
)

var errLinkFull = cellindexv1.NewError(cellindexv1.Error_OVERLOADED,
	"the client's calls exceed the bandwidth of its connection, and this one would arrive after its timeout")

// sendWindow counts the bytes of a session's mutations that have not reached the node of its route. A marker is a
// ping behind them. The node answers it on arrival, so a slow disk or a cell's long queue does not fill the window.
type sendWindow struct {
	// pendingSize includes unmarkedSize, which follows the last of markers.
	pendingSize, unmarkedSize int
	markers                   []marker
	// arrivalRate is in bytes per second, as of arrivalTime. It decays with a time constant of a second.
	arrivalRate float64
	arrivalTime time.Duration
	// minRoundTrip is 0 until a marker has been answered.
	minRoundTrip time.Duration
}

type marker struct {
	id       uint64
	size     int
	sendTime time.Duration
}

func (w *sendWindow) getArrivalRate(now time.Duration) float64 {
	return w.arrivalRate * math.Exp((w.arrivalTime - now).Seconds())
}

// isExceededBy reports whether size bytes fill the window of c.
func (w *sendWindow) isExceededBy(size int, c *call, now time.Duration) bool {
	if size < minSendWindowSize {
		return false
	}
	delay := min((c.expiryTime-c.startTime)/linkDelayDivisor, maxLinkDelay) + 2*w.minRoundTrip
	return float64(size) >= w.getArrivalRate(now)*delay.Seconds()
}

// getDelay returns how long the oldest marker has been on its way, or 0.
func (w *sendWindow) getDelay(now time.Duration) time.Duration {
	if len(w.markers) == 0 {
		return 0
	}
	return now - w.markers[0].sendTime
}

// recordArrival takes the answer to a marker, which also answers the earlier ones.
func (w *sendWindow) recordArrival(id uint64, now time.Duration) {
	index := slices.IndexFunc(w.markers, func(sent marker) bool { return sent.id == id })
	if index < 0 {
		return
	}
	roundTrip := max(now-w.markers[index].sendTime, 1)
	w.minRoundTrip = min(cmp.Or(w.minRoundTrip, roundTrip), roundTrip)
	w.arrivalRate, w.arrivalTime = w.getArrivalRate(now), now
	for _, arrived := range w.markers[:index+1] {
		w.pendingSize -= arrived.size
		w.arrivalRate += float64(arrived.size)
	}
	w.markers = slices.Delete(w.markers, 0, index+1)
}

// countMutationLocked follows the message of c, which has size bytes, on the stream of the leader's route.
func (s *session) countMutationLocked(c *call, size int) {
	window := &s.search.leader.window
	window.pendingSize += size
	window.unmarkedSize += size
	if window.isExceededBy(markersPerWindow*window.unmarkedSize, c, s.now) {
		s.sendMarkerLocked()
	}
}

func (s *session) sendMarkerLocked() {
	route := s.search.leader
	s.lastID++
	ping := &callpb.Call{Kind: callpb.Call_PING, Id: markerIDFlag | s.lastID, Cell: uint32(s.cell)}
	// After an error, the route ends or isLinkFullLocked tries again.
	if err := s.sendMessageLocked(route.member, ping); err == nil {
		route.window.markers = append(route.window.markers, marker{ping.Id, route.window.unmarkedSize, s.now})
		route.window.unmarkedSize = 0
	}
}

// isLinkFullLocked reports whether c must wait for the answer to a marker. The session must have a leader.
func (s *session) isLinkFullLocked(c *call) bool {
	window := &s.search.leader.window
	isFull := c.isMutation && window.isExceededBy(window.pendingSize, c, s.now)
	if isFull && len(window.markers) == 0 {
		s.sendMarkerLocked()
	}
	return isFull
}

// wouldArriveLateLocked reports whether c, which has waited for the link, would only take its bandwidth.
func (s *session) wouldArriveLateLocked(c *call) bool {
	return c.hasWaitedForLink && c.expiryTime-s.now < 2*s.search.leader.window.getDelay(s.now)
}

// resumeDeferredLocked returns one deferred mutation to the queue if the link has room, and reports whether it did.
func (s *session) resumeDeferredLocked() bool {
	if !s.deferred.Ready() {
		return false
	}
	if next := s.deferred.PeekNext(); s.isLinkFullLocked(next) {
		return false
	}
	c, flow := s.deferred.Pop()
	s.deferred.Release(flow)
	s.pushLocked(s.queued, c)
	return true
}
