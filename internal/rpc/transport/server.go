package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"

	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/rpc/requestlimit"
	"github.com/vokara/cellindex/internal/rpc/security"
)

// acceptRetryDelay follows a failed accept, whose usual cause is the limit on file descriptors.
const acceptRetryDelay = 50 * time.Millisecond

// ServerConfig configures a Server.
type ServerConfig struct {
	// Network defaults to TCP.
	Network Network
	// Address is the HOST:PORT to listen on.
	Address string
	// TLS is nil for plaintext.
	TLS *tls.Config
	// Loop, unless it is nil, reads and writes the streams. It must outlast them.
	Loop *scheduling.Loop
	// GRPCOptions, such as interceptors, are applied after the package's defaults.
	GRPCOptions []grpc.ServerOption
}

// Acceptor authorizes a new stream and returns its Receiver. An error refuses
// the stream, and its text is sent to the peer.
type Acceptor func(stream *Stream) (Receiver, error)

// Server serves gRPC and streams on one port.
type Server struct {
	listener    net.Listener
	connections *ConnectionLimiter
	tls         *tls.Config
	handshakes  *handshakeLimiter
	// callProtocols holds the protocols of HandleCalls, whose streams count as clients.
	callProtocols map[Protocol]bool
	grpc          *requestlimit.GRPCServer
	grpcListener  *channelListener
	acceptors     map[Protocol]Acceptor
	loop          *scheduling.Loop

	// ctx is canceled by Stop. mutex orders that with additions to goroutines.
	ctx        context.Context
	cancel     context.CancelFunc
	mutex      sync.Mutex
	goroutines sync.WaitGroup
}

// Listen binds the address. Register services and protocols, then call Serve.
func Listen(config ServerConfig) (*Server, error) {
	listener, err := networkOrDefault(config.Network).Listen(config.Address)
	if err != nil {
		return nil, err
	}
	connections := NewConnectionLimiter()
	connections.acceptsPeers = true
	server := &Server{
		listener:      connections.LimitListener(listener),
		connections:   connections,
		tls:           config.TLS,
		grpcListener:  newChannelListener(listener.Addr()),
		acceptors:     make(map[Protocol]Acceptor),
		callProtocols: make(map[Protocol]bool),
		loop:          config.Loop,
	}
	server.ctx, server.cancel = context.WithCancel(context.Background())
	server.handshakes = newHandshakeLimiter(server.ctx)
	server.grpc = newGRPCServer(newServerCredentials(config.TLS, server.handshakes), config.GRPCOptions)
	return server, nil
}

func newGRPCServer(handshake credentials.TransportCredentials, options []grpc.ServerOption) *requestlimit.GRPCServer {
	return requestlimit.NewGRPCServer(handshake, slices.Concat([]grpc.ServerOption{
		grpc.StaticStreamWindowSize(requestlimit.StreamWindowSize),
		grpc.StaticConnWindowSize(grpcWindowSize),
		grpc.ConnectionTimeout(handshakeTimeout),
		grpc.KeepaliveParams(keepalive.ServerParameters{
			Time:    3 * grpcKeepaliveInterval,
			Timeout: grpcKeepaliveTimeout,
		}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{
			MinTime:             grpcKeepaliveInterval / 2,
			PermitWithoutStream: true,
		}),
		grpc.WaitForHandlers(true),
	}, options, []grpc.ServerOption{
		grpc.ChainUnaryInterceptor(trackUnaryCall),
		grpc.ChainStreamInterceptor(trackStreamCall),
	})...)
}

// Address returns the bound address.
func (s *Server) Address() string { return s.listener.Addr().String() }

// GetConnectionLimiter returns the limiter that other listeners of the process must share.
func (s *Server) GetConnectionLimiter() *ConnectionLimiter { return s.connections }

// GRPC returns the server on which to register gRPC services before Serve.
func (s *Server) GRPC() *requestlimit.GRPCServer { return s.grpc }

// Handle registers the acceptor of a protocol. Call it before Serve.
func (s *Server) Handle(protocol Protocol, acceptor Acceptor) {
	s.acceptors[protocol] = acceptor
}

// Serve starts to accept connections in the background.
func (s *Server) Serve() {
	// Serve fails only when the listener closes, which only Stop causes.
	s.startTask(func() { _ = s.grpc.Serve(s.grpcListener) })
	s.startTask(s.acceptConnections)
}

// Stop closes the listener and all connections, and waits for gRPC handlers
// and Receiver calls to return.
func (s *Server) Stop() {
	s.listener.Close()
	s.mutex.Lock()
	s.cancel()
	s.mutex.Unlock()
	s.grpcListener.Close()
	s.grpc.Stop()
	s.goroutines.Wait()
}

// startTask runs task on a goroutine that Stop waits for. It returns false after Stop.
func (s *Server) startTask(task func()) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ctx.Err() != nil {
		return false
	}
	s.goroutines.Go(task)
	return true
}

func (s *Server) acceptConnections() {
	acceptConnections(s.ctx, s.listener, func(conn net.Conn) {
		if !s.startTask(func() { s.serveConnection(conn.(*limitedConn)) }) {
			conn.Close()
		}
	})
}

// acceptConnections passes each connection to handleConnection, until ctx is done or listener is closed.
func acceptConnections(ctx context.Context, listener net.Listener, handleConnection func(net.Conn)) {
	for ctx.Err() == nil {
		conn, err := listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			time.Sleep(acceptRetryDelay)
		default:
			handleConnection(conn)
		}
	}
}

// serveConnection passes conn to gRPC or serves it as a stream, by its first byte.
func (s *Server) serveConnection(conn *limitedConn) {
	finishHandshake := limitHandshake(s.ctx, conn)
	defer finishHandshake()
	firstByte := make([]byte, 1)
	if _, err := io.ReadFull(conn, firstByte); err != nil {
		conn.Close()
		return
	}
	if firstByte[0] != streamMarker {
		s.grpcListener.deliverConnection(&prefixedConn{Conn: conn, prefix: firstByte})
		return
	}
	defer conn.Close()
	established, tlsState, err := s.secureConnection(conn.Conn)
	if err != nil {
		return
	}
	stream, receiver, err := s.acceptStream(established, tlsState, conn)
	if err != nil {
		sendRefusal(established, err)
		return
	}
	finishHandshake()
	if !stream.carriesCalls {
		conn.isPeerStream.Store(true)
		s.connections.admitPeer(conn)
	}
	conn.stream.Store(stream)
	defer context.AfterFunc(s.ctx, stream.Close)()
	if tlsState != nil {
		watchClient(stream.ctx, s.tls, *tlsState, stream.Close)
	}
	stream.run(established, receiver)
	stream.records.limit.releaseBuffer()
}

// secureConnection performs the TLS handshake, if the server has a TLS configuration.
func (s *Server) secureConnection(conn net.Conn) (*socket, *tls.ConnectionState, error) {
	output := newBufferedConn(conn)
	if s.tls == nil {
		return newSocket(output, nil), nil, nil
	}
	limited, finish := s.handshakes.limitConn(output)
	defer finish()
	secure := tls.Server(limited, s.tls)
	if err := secure.Handshake(); err != nil {
		return nil, nil, err
	}
	return newSocket(output, secure), new(secure.ConnectionState()), nil
}

func (s *Server) acceptStream(
	established *socket, tlsState *tls.ConnectionState, conn *limitedConn,
) (*Stream, Receiver, error) {
	handshake, err := readHello(established)
	if err != nil {
		return nil, nil, err
	}
	acceptor := s.acceptors[handshake.protocol]
	if acceptor == nil {
		return nil, nil, fmt.Errorf("protocol %q is not served at this address", handshake.protocol)
	}
	// The calls of a node are those of many clients, for which it is a proxy.
	if s.callProtocols[handshake.protocol] && security.IdentifyConnection(tlsState).Role == security.RoleNode {
		s.connections.admitPeer(conn)
	} else if s.callProtocols[handshake.protocol] {
		if err := s.connections.admitClient(conn); err != nil {
			return nil, nil, err
		}
	}
	stream := newStream(handshake.address, s.loop)
	stream.tlsState, stream.source = tlsState, conn.RemoteAddr()
	receiver, err := acceptor(stream)
	if err != nil {
		stream.fail(err)
	}
	return stream, receiver, err
}

// sendRefusal tells the peer why its stream was not accepted. It then reads until
// the peer closes or the handshake times out, because closing a connection with
// unread data resets it, which can discard the refusal.
func sendRefusal(established *socket, reason error) {
	if established.write(appendRecord(nil, recordRefusal, reason.Error())) == nil {
		_, _ = io.Copy(io.Discard, established)
	}
}
