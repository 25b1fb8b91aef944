package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"google.golang.org/grpc"

	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/rpc/security"
)

const (
	// dialTimeout covers one retransmission of the TCP SYN. Later ones back off
	// exponentially, so a new attempt finds a healed network sooner.
	dialTimeout = 2 * time.Second
	// MaxRoundTrip is the longest silence that an established stream tolerates.
	MaxRoundTrip = maxSilentIntervals * livenessInterval
	// handshakeTimeout allows for a node whose cores are saturated by the
	// handshakes of all its clients.
	handshakeTimeout = 5 * time.Second
)

// Dialer describes how to reach servers. The zero value uses plaintext TCP.
type Dialer struct {
	// Network defaults to TCP.
	Network interface {
		Dial(ctx context.Context, address string) (net.Conn, error)
	}
	// TLS is called for each connection, so that authorities can rotate. It is nil,
	// or returns nil, for plaintext. An empty ServerName defaults to the dialed host.
	TLS func() *tls.Config
	// DialTimeout limits one attempt to connect, and so the round trip. It defaults to dialTimeout.
	DialTimeout time.Duration
	// Loop, unless it is nil, reads and writes the streams. It must outlast them.
	Loop *scheduling.Loop
	// ReadLoop is like Loop, except that it leaves each write to the goroutine that sends.
	ReadLoop *scheduling.Loop
	// GRPCOptions apply to the connections of a Pool.
	GRPCOptions []grpc.DialOption
	// ConnectionCheck, unless it is nil, applies to the connections of a Pool.
	ConnectionCheck *ConnectionCheck
}

// OpenStream returns a stream to the server at address without waiting for the
// connection. If connecting fails, receiver.Closed gets an error that wraps
// ErrNotConnected.
func (d Dialer) OpenStream(address string, protocol Protocol, receiver Receiver) *Stream {
	stream := newStream(address, d.Loop)
	d.startStream(stream, hello{protocol: protocol}, receiver)
	return stream
}

func (d Dialer) startStream(stream *Stream, handshake hello, receiver Receiver) {
	stream.queue, stream.readLoop = handshake.encode(), cmp.Or(d.Loop, d.ReadLoop)
	stream.isDialing.Store(true)
	go func() {
		established, err := d.connect(stream)
		if err != nil {
			stream.fail(fmt.Errorf("%w: %w", ErrNotConnected, err))
			stream.finish(receiver)
			return
		}
		stream.run(established, receiver)
	}()
}

func (d Dialer) dial(ctx context.Context, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(d.DialTimeout, dialTimeout))
	defer cancel()
	if d.Network == nil {
		d.Network = TCP{}
	}
	return d.Network.Dial(ctx, address)
}

func (d Dialer) connect(stream *Stream) (*socket, error) {
	ctx, address := stream.ctx, stream.peerAddress
	conn, err := d.dial(ctx, address)
	if err != nil {
		return nil, err
	}
	stream.isDialing.Store(false)
	defer limitHandshake(ctx, conn)()
	output := newBufferedConn(conn)
	var secure *tls.Conn
	if _, err = conn.Write([]byte{streamMarker}); err == nil && d.usesTLS() {
		secure = tls.Client(output, d.configureTLS(address))
		err = secure.Handshake()
	}
	if err != nil {
		conn.Close()
		return nil, fmt.Errorf("handshake: %w", err)
	}
	if secure != nil {
		watchServer(ctx, d.TLS, secure.ConnectionState(), stream.Close)
	}
	return newSocket(output, secure), nil
}

func (d Dialer) usesTLS() bool { return d.TLS != nil && d.TLS() != nil }

// newTLSConfig returns a configuration that accepts only nodes as servers.
func (d Dialer) newTLSConfig() *tls.Config {
	config := d.TLS().Clone()
	security.RequireNodeServer(config)
	return config
}

func (d Dialer) configureTLS(address string) *tls.Config {
	config := d.newTLSConfig()
	config.DynamicRecordSizingDisabled = true
	if config.ServerName == "" {
		// A malformed address leaves the name empty, which the handshake rejects.
		config.ServerName, _, _ = net.SplitHostPort(address)
	}
	return config
}

// limitHandshake closes conn when ctx ends or handshakeTimeout has passed,
// unless the returned function has been called.
func limitHandshake(ctx context.Context, conn net.Conn) (finish func()) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	stop := context.AfterFunc(ctx, func() { conn.Close() })
	return func() {
		stop()
		cancel()
	}
}

// IsUnreachable reports whether the peer's address has rejected the stream, or accepted no
// connection within timeout. A slow handshake does not count, nor the limit of connections, because overload
// causes those.
func (s *Stream) IsUnreachable(timeout time.Duration) bool {
	if err := s.Err(); err != nil {
		return errors.Is(err, ErrNotConnected) && !errors.Is(err, net.ErrClosed) && !isConnectionLimitRefusal(err)
	}
	return s.isDialing.Load() && s.SilentDuration() >= timeout
}
