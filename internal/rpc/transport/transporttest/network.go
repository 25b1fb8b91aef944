// Package transporttest provides a fault-free, in-memory transport.Network that
// works with testing/synctest.
package transporttest

import (
	"context"
	"fmt"
	"net"
	"sync"
)

// Network connects dialers to listeners. Any string is an address.
type Network struct {
	mutex     sync.Mutex
	listeners map[string]*listener
}

// NewNetwork returns a network without listeners.
func NewNetwork() *Network {
	return &Network{listeners: make(map[string]*listener)}
}

// Listen implements transport.Network. It replaces any earlier listener at address.
func (n *Network) Listen(address string) (net.Listener, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.listeners[address] = &listener{
		address: &net.UnixAddr{Name: address}, accepted: make(chan net.Conn), closed: make(chan struct{}),
	}
	return n.listeners[address], nil
}

// Dial implements transport.Network. It waits for the listener's Accept.
func (n *Network) Dial(ctx context.Context, address string) (net.Conn, error) {
	n.mutex.Lock()
	target := n.listeners[address]
	n.mutex.Unlock()
	if target == nil {
		return nil, fmt.Errorf("dial %s: no listener", address)
	}
	dialed, accepted := newConnPair(target.address)
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-target.closed:
		return nil, fmt.Errorf("dial %s: the listener is closed", address)
	case target.accepted <- accepted:
		return dialed, nil
	}
}

type listener struct {
	address   net.Addr
	accepted  chan net.Conn
	closed    chan struct{}
	closeOnce sync.Once
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case <-l.closed:
		return nil, net.ErrClosed
	case accepted := <-l.accepted:
		return accepted, nil
	}
}

func (l *listener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

func (l *listener) Addr() net.Addr { return l.address }
