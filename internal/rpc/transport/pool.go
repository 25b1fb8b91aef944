package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
)

const (
	// UserAgent begins the user agent of each call of a Pool. Releases before protocol version 5 send none.
	UserAgent = "cellindex/5"
	// grpcWindowSize fixes the flow-control windows, which turns off the pings
	// with which gRPC otherwise estimates bandwidth.
	grpcWindowSize = 4 << 20
	// grpcKeepaliveInterval is the smallest value that gRPC accepts from a client.
	grpcKeepaliveInterval = 10 * time.Second
	grpcKeepaliveTimeout  = 5 * time.Second
	// grpcIdleTimeout closes an unused connection, and ends the attempts to
	// reconnect to an address that nobody calls any more.
	grpcIdleTimeout = time.Minute
)

// Pool holds one gRPC connection per address. A connection detects a silent
// peer by keepalive, and reconnects within about half a second of the peer's
// return. Calls fail at once while the peer is known to be unreachable.
type Pool struct {
	dialer        Dialer
	options       []grpc.DialOption
	redialsSlowly bool

	mutex sync.Mutex
	// connections is nil after Close.
	connections map[string]*grpc.ClientConn
}

// NewPool returns an empty pool.
func NewPool(dialer Dialer) *Pool {
	return &Pool{
		dialer:      dialer,
		connections: make(map[string]*grpc.ClientConn),
		options: append([]grpc.DialOption{
			grpc.WithContextDialer(dialer.dial),
			grpc.WithTransportCredentials(statefulCredentials{newDialCredentials(dialer)}),
			grpc.WithUserAgent(UserAgent),
			grpc.WithStaticStreamWindowSize(grpcWindowSize),
			grpc.WithStaticConnWindowSize(grpcWindowSize),
			grpc.WithIdleTimeout(grpcIdleTimeout),
			grpc.WithKeepaliveParams(keepalive.ClientParameters{
				Time:    grpcKeepaliveInterval,
				Timeout: grpcKeepaliveTimeout,
			}),
			grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(MaxMessageSize)),
			grpc.WithConnectParams(grpc.ConnectParams{
				Backoff: backoff.Config{
					BaseDelay:  25 * time.Millisecond,
					Multiplier: 1.6,
					Jitter:     0.2,
					MaxDelay:   500 * time.Millisecond,
				},
				MinConnectTimeout: handshakeTimeout,
			}),
		}, dialer.GRPCOptions...),
	}
}

// NewSlowRedialPool returns a pool that redials every handshakeTimeout, or at GetAndRedial. It suits a caller that
// can use any of many addresses, each of which is redialed until grpcIdleTimeout. That caller must get the
// connection anew for each call.
func NewSlowRedialPool(dialer Dialer) *Pool {
	pool := NewPool(dialer)
	pool.redialsSlowly = true
	pool.options = append(pool.options, grpc.WithConnectParams(grpc.ConnectParams{
		Backoff:           backoff.Config{BaseDelay: handshakeTimeout, Multiplier: 1, MaxDelay: handshakeTimeout},
		MinConnectTimeout: 3 * max(MaxRoundTrip, dialer.DialTimeout), // TCP, TLS and HTTP/2 each take a round trip.
	}))
	return pool
}

// NewSlowLinkPool returns an empty NewSlowRedialPool with the dialer of p, which can connect over longer round trips.
// p itself gives up sooner, so that it finds a healed network sooner.
func (p *Pool) NewSlowLinkPool(maxRoundTrip time.Duration) *Pool {
	dialer := p.dialer
	dialer.DialTimeout = maxRoundTrip
	return NewSlowRedialPool(dialer)
}

// Get returns the connection to address. It performs no I/O. The caller must
// not close the connection.
func (p *Pool) Get(address string) (*grpc.ClientConn, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.connections == nil {
		return nil, fmt.Errorf("connect to %s: %w", address, ErrClosed)
	}
	if connection, ok := p.connections[address]; ok {
		return connection, nil
	}
	options, checker := p.options, &connectionChecker{ConnectionCheck: p.dialer.ConnectionCheck}
	if checker.ConnectionCheck != nil {
		options = append(slices.Clip(options), grpc.WithPerRPCCredentials(checker))
	}
	// The passthrough scheme leaves name resolution to the Network.
	connection, err := grpc.NewClient("passthrough:///"+address, options...)
	if err != nil {
		return nil, fmt.Errorf("connect to %s: %w", address, err)
	}
	p.connections[address], checker.connection = connection, connection
	return connection, nil
}

// GetAndRedial is like Get. In a pool of NewSlowRedialPool, it replaces a connection whose last attempt has failed.
// In gRPC 1.85, ResetConnectBackoff instead iterates over a map without its lock, which can end the process.
func (p *Pool) GetAndRedial(address string) (*grpc.ClientConn, error) {
	p.mutex.Lock()
	failed := p.connections[address]
	if p.redialsSlowly && failed != nil && failed.GetState() == connectivity.TransientFailure {
		delete(p.connections, address)
		defer failed.Close()
	}
	p.mutex.Unlock()
	return p.Get(address)
}

// CloseOthers closes all connections but the one to keptAddress, and fails their calls.
func (p *Pool) CloseOthers(keptAddress string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for address, connection := range p.connections {
		if address != keptAddress {
			connection.Close()
			delete(p.connections, address)
		}
	}
}

// Close closes all connections and fails their calls.
func (p *Pool) Close() {
	p.mutex.Lock()
	connections := p.connections
	p.connections = nil
	p.mutex.Unlock()
	for _, connection := range connections {
		connection.Close()
	}
}

// dialCredentials gets a new TLS configuration for each connection.
type dialCredentials struct {
	credentials.TransportCredentials
	getConfig func() *tls.Config
}

func newDialCredentials(dialer Dialer) credentials.TransportCredentials {
	if !dialer.usesTLS() {
		return insecure.NewCredentials()
	}
	return dialCredentials{credentials.NewTLS(dialer.TLS()), dialer.newTLSConfig}
}

func (c dialCredentials) ClientHandshake(
	ctx context.Context,
	authority string,
	conn net.Conn,
) (net.Conn, credentials.AuthInfo, error) {
	watched := newCancelableConn(conn)
	secure, info, err := credentials.NewTLS(c.getConfig()).ClientHandshake(ctx, authority, watched)
	watchServer(watched.ctx, c.getConfig, getTLSState(info), watched.abort)
	return secure, info, err
}

func (c dialCredentials) Clone() credentials.TransportCredentials { return c }

func newServerCredentials(config *tls.Config, limiter *handshakeLimiter) credentials.TransportCredentials {
	if config == nil {
		return insecure.NewCredentials()
	}
	return limitedCredentials{credentials.NewTLS(config), limiter, config}
}
