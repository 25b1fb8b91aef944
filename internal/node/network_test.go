package node

import (
	"context"
	"fmt"
	"net"
	"sync"

	"github.com/vokara/cellindex/internal/transport/transporttest"
)

// testNetwork is an in-memory network from which addresses can be cut off.
type testNetwork struct {
	*transporttest.Network

	mutex      sync.Mutex
	isIsolated map[string]bool
	// connections lists each connection under the addresses of both ends.
	connections map[string][]net.Conn
}

func newTestNetwork() *testNetwork {
	return &testNetwork{Network: transporttest.NewNetwork(), isIsolated: map[string]bool{}, connections: map[string][]net.Conn{}}
}

func (n *testNetwork) isolate(address string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isIsolated[address] = true
	for _, connection := range n.connections[address] {
		connection.Close()
	}
	delete(n.connections, address)
}

func (n *testNetwork) reconnect(address string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	delete(n.isIsolated, address)
}

// networkEndpoint is a testNetwork as seen from one address.
type networkEndpoint struct {
	*testNetwork
	localAddress string
}

func (e networkEndpoint) Dial(ctx context.Context, address string) (net.Conn, error) {
	connection, err := e.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, end := range []string{e.localAddress, address} {
		if e.isIsolated[end] {
			connection.Close()
			return nil, fmt.Errorf("dial %s: %s is isolated", address, end)
		}
		e.connections[end] = append(e.connections[end], connection)
	}
	return connection, nil
}
