package transport

import (
	"context"
	"net"

	"github.com/vokara/cellindex/internal/base/scheduling"
)

// Network creates listeners and connections. Tests replace it to inject faults.
// Connections need not implement deadlines, but Close must interrupt Read and Write.
type Network interface {
	Listen(address string) (net.Listener, error)
	Dial(ctx context.Context, address string) (net.Conn, error)
}

// TCP is the Network of the operating system.
type TCP struct{}

// Listen implements Network.
func (TCP) Listen(address string) (net.Listener, error) {
	return net.Listen("tcp", address)
}

// Dial implements Network.
func (TCP) Dial(ctx context.Context, address string) (net.Conn, error) {
	var dialer net.Dialer
	return dialer.DialContext(ctx, "tcp", address)
}

func networkOrDefault(network Network) Network {
	if network == nil {
		return TCP{}
	}
	return network
}

// NewLoop returns a loop for the streams of network, which defaults to TCP.
func NewLoop(network Network) (*scheduling.Loop, error) {
	if _, hasDescriptors := networkOrDefault(network).(TCP); hasDescriptors {
		return scheduling.NewPollingLoop()
	}
	return scheduling.NewLoop(), nil
}
