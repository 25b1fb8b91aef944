package faultnet

import (
	"context"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
)

// synRetransmissionInterval is Linux's initial retransmission timeout.
const synRetransmissionInterval = time.Second

// Endpoint is the network as one process sees it. It implements transport.Network.
type Endpoint struct {
	network *Network
	host    string

	isClosed    bool
	pauseCount  int
	portFault   PortFault
	listeners   map[string]*listener
	connections map[*connection]struct{}
}

// PortFault is a fault of an endpoint's listeners. The connections that the endpoint dials are unaffected.
type PortFault int

// Each value includes the effects of the previous one.
const (
	// AcceptStalled lets dials succeed, but accepts no connection.
	AcceptStalled PortFault = iota + 1
	// PortStalled holds all bytes of accepted connections.
	PortStalled
	// PortBlocked answers no dial.
	PortBlocked
)

// InjectPortFault applies fault until the endpoint is closed.
func (e *Endpoint) InjectPortFault(fault PortFault) {
	e.network.mutex.Lock()
	defer e.network.mutex.Unlock()
	e.portFault = fault
}

// Pause holds the bytes that the process sends and receives until resume is called. Dials still succeed.
func (e *Endpoint) Pause() (resume func()) {
	e.network.mutex.Lock()
	defer e.network.mutex.Unlock()
	e.pauseCount++
	return func() {
		e.network.mutex.Lock()
		defer e.network.mutex.Unlock()
		e.pauseCount--
		for connection := range e.connections {
			connection.changed.Broadcast()
			connection.peer.changed.Broadcast()
		}
	}
}

// NewEndpoint returns the endpoint of a new process on host, and powers the host
// on. A host runs one process at a time, so its previous endpoint is closed.
func (n *Network) NewEndpoint(host string) *Endpoint {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if previous := n.endpoints[host]; previous != nil {
		previous.closeLocked()
	}
	n.endpoints[host] = &Endpoint{
		network: n, host: host, listeners: map[string]*listener{}, connections: map[*connection]struct{}{},
	}
	return n.endpoints[host]
}

// Close is the exit of the process: its peers read what it wrote and then EOF,
// and new connections are refused.
func (e *Endpoint) Close() {
	e.network.mutex.Lock()
	defer e.network.mutex.Unlock()
	e.closeLocked()
}

// PowerOff is like Close, but peers are not notified and dials get no answer.
func (e *Endpoint) PowerOff() {
	e.network.mutex.Lock()
	defer e.network.mutex.Unlock()
	if e.hasPowerLocked() {
		delete(e.network.endpoints, e.host)
	}
	e.closeLocked()
}

func (e *Endpoint) isPausedLocked() bool { return e.pauseCount > 0 && !e.isClosed }

func (e *Endpoint) hasPowerLocked() bool { return e.network.endpoints[e.host] == e }

func (e *Endpoint) closeLocked() {
	e.isClosed = true
	for _, listener := range e.listeners {
		listener.closeLocked()
	}
	for connection := range e.connections {
		connection.closeLocked()
	}
}

// Listen implements transport.Network. address has the form HOST:PORT.
func (e *Endpoint) Listen(address string) (net.Listener, error) {
	e.network.mutex.Lock()
	defer e.network.mutex.Unlock()
	switch {
	case e.isClosed:
		return nil, newOperationError("listen", address, net.ErrClosed)
	case e.listeners[address] != nil:
		return nil, newOperationError("listen", address, syscall.EADDRINUSE)
	}
	e.listeners[address] = &listener{endpoint: e, address: address, changed: sync.NewCond(&e.network.mutex)}
	return e.listeners[address], nil
}

// Dial implements transport.Network. It waits for as long as either direction is
// blocked or the host has no power.
func (e *Endpoint) Dial(ctx context.Context, address string) (net.Conn, error) {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	for delay := 2 * e.network.latency; concurrent.Sleep(ctx, delay); delay = synRetransmissionInterval {
		if established, err := e.tryConnect(host, address); established != nil || err != nil {
			return established, err
		}
	}
	return nil, newOperationError("dial", address, ctx.Err())
}

// tryConnect returns nil and no error if host does not answer.
func (e *Endpoint) tryConnect(host, address string) (net.Conn, error) {
	e.network.mutex.Lock()
	defer e.network.mutex.Unlock()
	if e.isClosed {
		return nil, newOperationError("dial", address, net.ErrClosed)
	}
	if !e.network.canRoundTripLocked(Link{From: e.host, To: host}) ||
		e.network.conditions[Link{From: e.host, To: host}].DialsBlocked ||
		e.network.endpoints[host].portFault == PortBlocked {
		return nil, nil
	}
	listener := e.network.endpoints[host].listeners[address]
	if listener == nil {
		return nil, newOperationError("dial", address, syscall.ECONNREFUSED)
	}
	dialed, accepted := e.addConnectionLocked(), listener.endpoint.addConnectionLocked()
	dialed.peer, accepted.peer = accepted, dialed
	dialed.server, accepted.server = listener.endpoint, listener.endpoint
	listener.backlog = append(listener.backlog, accepted)
	listener.changed.Broadcast()
	return dialed, nil
}

func (e *Endpoint) addConnectionLocked() *connection {
	added := &connection{endpoint: e, changed: sync.NewCond(&e.network.mutex)}
	e.connections[added] = struct{}{}
	return added
}

type listener struct {
	endpoint *Endpoint
	address  string

	changed  *sync.Cond
	backlog  []*connection
	isClosed bool
}

func (l *listener) Accept() (net.Conn, error) {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	for len(l.backlog) == 0 || l.endpoint.portFault >= AcceptStalled {
		if l.isClosed {
			return nil, newOperationError("accept", l.address, net.ErrClosed)
		}
		l.changed.Wait()
	}
	accepted := l.backlog[0]
	l.backlog = l.backlog[1:]
	return accepted, nil
}

func (l *listener) Close() error {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	l.closeLocked()
	return nil
}

func (l *listener) closeLocked() {
	if l.isClosed {
		return
	}
	for _, pending := range l.backlog {
		pending.closeLocked()
	}
	l.isClosed, l.backlog = true, nil
	delete(l.endpoint.listeners, l.address)
	l.changed.Broadcast()
}

func (l *listener) Addr() net.Addr { return networkAddress(l.address) }

type networkAddress string

func (networkAddress) Network() string  { return "faultnet" }
func (a networkAddress) String() string { return string(a) }

func newOperationError(operation, address string, cause error) error {
	return &net.OpError{Op: operation, Addr: networkAddress(address), Err: cause}
}
