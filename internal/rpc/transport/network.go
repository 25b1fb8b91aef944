package transport

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"time"

	"golang.org/x/time/rate"

	"github.com/vokara/cellindex/internal/base/scheduling"
)

// acceptLogInterval is the minimum time between two log records of a listener's failed accepts.
const acceptLogInterval = 10 * time.Second

// Network creates listeners and connections. Tests replace it to inject faults.
// Connections need not implement deadlines, but Close must interrupt Read and Write.
type Network interface {
	Listen(address string) (net.Listener, error)
	Dial(ctx context.Context, address string) (net.Conn, error)
}

// TCP is the Network of the operating system.
type TCP struct {
	// Logger, unless it is nil, receives the failed accepts of listeners.
	Logger *slog.Logger
}

// Listen implements Network.
func (t TCP) Listen(address string) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil || t.Logger == nil {
		return listener, err
	}
	return newLoggingListener(listener, t.Logger), nil
}

// Dial implements Network.
func (TCP) Dial(ctx context.Context, address string) (net.Conn, error) {
	var dialer net.Dialer
	return dialer.DialContext(ctx, "tcp", address)
}

// loggingListener logs failed accepts, which its callers only retry.
type loggingListener struct {
	net.Listener
	logger     *slog.Logger
	failureLog rate.Sometimes
}

func newLoggingListener(source net.Listener, logger *slog.Logger) net.Listener {
	return &loggingListener{source, logger, rate.Sometimes{Interval: acceptLogInterval}}
}

func (l *loggingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil && !errors.Is(err, net.ErrClosed) {
		l.logFailure(err)
	}
	return conn, err
}

func (l *loggingListener) logFailure(err error) {
	l.failureLog.Do(func() { l.logger.Warn("failed to accept a connection", "error", err) })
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

// AcquireReadLoop sets d.ReadLoop to the loop that all clients of the process share, if d uses TCP and the system
// can provide one. The caller calls release after the last stream of d is done.
func (d *Dialer) AcquireReadLoop() (release func()) {
	if _, isTCP := d.Network.(TCP); isTCP || d.Network == nil {
		if loop, release, err := scheduling.AcquireSharedLoop(); err == nil {
			d.ReadLoop = loop
			return release
		}
	}
	return func() {} // Each stream has a goroutine that reads.
}
