package client

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/callpb"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

const (
	// On average, a node is redialed every redialIntervalPerNode times the number of nodes that
	// are being redialed, from backoffInterval to refreshInterval.
	redialIntervalPerNode = 50 * time.Millisecond
	// After maxRedialDuration, redialing continues only if a session asks for the node again.
	maxRedialDuration = 15 * time.Second
)

// nodeTable gives sessions their streams, and tells them when a node's stream closes or the node returns.
// It alone redials a node that is down, so the cost of an outage follows the number of nodes, not of cells.
type nodeTable struct {
	client *Client
	// ctx ends the redials. It is canceled under mutex, so that none starts afterwards.
	ctx     context.Context
	cancel  context.CancelFunc
	redials sync.WaitGroup

	mutex       sync.Mutex
	byAddress   map[string]*nodeState
	redialCount int
	// returnSignal is closed and replaced when a redial succeeds, because nodes tend to return together.
	returnSignal chan struct{}
}

type nodeState struct {
	// sessions have asked for a stream to the node.
	sessions map[*session]bool
	// failure is nil unless the node is down: a stream did not connect or stopped
	// answering, and no redial has succeeded since.
	failure     error
	isRedialing bool
}

func newNodeTable(client *Client) *nodeTable {
	ctx, cancel := context.WithCancel(context.Background())
	return &nodeTable{
		client:       client,
		ctx:          ctx,
		cancel:       cancel,
		byAddress:    make(map[string]*nodeState),
		returnSignal: make(chan struct{}),
	}
}

func (t *nodeTable) getNodeLocked(address string) *nodeState {
	if t.byAddress[address] == nil {
		t.byAddress[address] = &nodeState{sessions: make(map[*session]bool)}
	}
	return t.byAddress[address]
}

// getStream fails while the node at address is down. A call of s.handleRedialEnd then follows.
func (t *nodeTable) getStream(address string, s *session) (*transport.Stream, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	node := t.getNodeLocked(address)
	node.sessions[s] = true
	if node.failure == nil {
		return t.client.streams.Stream(address), nil
	}
	if !node.isRedialing && t.ctx.Err() == nil {
		node.isRedialing = true
		t.redialCount++
		t.redials.Go(func() { t.redialNode(address, node) })
	}
	return nil, node.failure
}

func (t *nodeTable) handleClosedStream(stream *transport.Stream, cause error) {
	wasConnected := !errors.Is(cause, transport.ErrNotConnected)
	t.mutex.Lock()
	node := t.getNodeLocked(stream.PeerAddress())
	if !wasConnected || errors.Is(cause, transport.ErrPeerSilent) {
		node.failure = cause
	}
	var sessions []*session
	// No call was sent on any other stream, and the next search discards it.
	if wasConnected {
		sessions = slices.Collect(maps.Keys(node.sessions))
	}
	t.mutex.Unlock()
	for _, s := range sessions {
		s.handleClosedStream(stream, cause)
	}
}

func (t *nodeTable) redialNode(address string, node *nodeState) {
	hasAnswered := t.pingUntilAnswered(address)
	t.mutex.Lock()
	if hasAnswered {
		node.failure = nil
		close(t.returnSignal)
		t.returnSignal = make(chan struct{})
	}
	node.isRedialing = false
	t.redialCount--
	sessions := slices.Collect(maps.Keys(node.sessions))
	t.mutex.Unlock()
	for _, s := range sessions {
		s.handleRedialEnd()
	}
}

// pingUntilAnswered reports false after maxRedialDuration.
func (t *nodeTable) pingUntilAnswered(address string) bool {
	ctx, cancel := context.WithTimeout(t.ctx, maxRedialDuration)
	defer cancel()
	for {
		nextTime, returnSignal := t.planRedial()
		// The mesh does not dial right after another ping's dial. The interval then counts from that one.
		if stream := t.client.streams.Stream(address); stream.Err() != nil {
			nextTime = nextTime.Add(-min(stream.GetReaderIdleDuration(), backoffInterval))
		}
		if err := t.client.sendPing(ctx, routing.Node{Name: address, Address: address}, &callpb.Call{}); err == nil {
			return true
		}
		if !concurrent.Sleep(ctx, backoffInterval) {
			return false
		}
		select {
		case <-ctx.Done():
			return false
		case <-returnSignal:
		case <-time.After(time.Until(nextTime)):
		}
	}
}

// planRedial returns when the redial after the current one starts, unless returnSignal is closed first.
func (t *nodeTable) planRedial() (nextTime time.Time, returnSignal <-chan struct{}) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	interval := min(time.Duration(t.redialCount)*redialIntervalPerNode, refreshInterval)
	return time.Now().Add(addJitter(interval)), t.returnSignal
}

func (t *nodeTable) close() {
	t.mutex.Lock()
	t.cancel()
	t.mutex.Unlock()
	t.redials.Wait()
}
