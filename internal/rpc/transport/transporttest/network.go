// Package transporttest provides a fault-free, in-memory transport.Network that
// works with testing/synctest.
package transporttest

import (
	"context"
	"fmt"
	"net"
	"sync"

	"google.golang.org/grpc/test/bufconn"
)

const socketBufferSize = 64 << 10

// Network connects dialers to listeners. Any string is an address.
type Network struct {
	mutex     sync.Mutex
	listeners map[string]*bufconn.Listener
}

// NewNetwork returns a network without listeners.
func NewNetwork() *Network {
	return &Network{listeners: make(map[string]*bufconn.Listener)}
}

// Listen implements transport.Network. It replaces any earlier listener at address.
func (n *Network) Listen(address string) (net.Listener, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.listeners[address] = bufconn.Listen(socketBufferSize)
	return namedListener{n.listeners[address], address}, nil
}

type namedListener struct {
	net.Listener
	address string
}

func (l namedListener) Addr() net.Addr { return &net.UnixAddr{Name: l.address} }

// Dial implements transport.Network.
func (n *Network) Dial(ctx context.Context, address string) (net.Conn, error) {
	n.mutex.Lock()
	listener := n.listeners[address]
	n.mutex.Unlock()
	if listener == nil {
		return nil, fmt.Errorf("dial %s: no listener", address)
	}
	return listener.DialContext(ctx)
}
