package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"
)

// tlsListener returns connections whose handshake has ended.
type tlsListener struct {
	*channelListener
	source net.Listener
	cancel context.CancelFunc
}

// NewTLSListener is tls.NewListener with a handshakeLimiter, for an http.Server. Each handshake ends within
// timeout. Accept also returns a connection whose handshake has failed, and its Handshake repeats the error.
func NewTLSListener(source net.Listener, config *tls.Config, timeout time.Duration) net.Listener {
	ctx, cancel := context.WithCancel(context.Background())
	listener := &tlsListener{newChannelListener(source.Addr()), source, cancel}
	limiter := newHandshakeLimiter(ctx)
	go func() {
		defer listener.channelListener.Close()
		acceptConnections(ctx, source, func(conn net.Conn) {
			go func() {
				limited, finish := limiter.limitConn(conn)
				watched := newCancelableConn(limited)
				secure := tls.Server(watched, config)
				handshakeCtx, cancelHandshake := context.WithTimeout(ctx, timeout)
				_ = secure.HandshakeContext(handshakeCtx) // The http.Server logs the error.
				cancelHandshake()
				finish()
				watchClient(watched.ctx, config, secure.ConnectionState(), watched.abort)
				listener.deliverConnection(secure)
			}()
		})
	}()
	return listener
}

// Close also ends the handshakes in progress.
func (l *tlsListener) Close() error {
	defer l.cancel()
	return errors.Join(l.channelListener.Close(), l.source.Close())
}
