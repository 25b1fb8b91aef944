package transport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"net"
	"time"

	"google.golang.org/grpc/credentials"
)

const (
	clientCheckInterval = time.Second
	// serverCheckInterval is longer, because a caller's Dialer.TLS can read files.
	serverCheckInterval = 10 * time.Second
)

// trustWatch ends a connection once a new handshake would refuse its peer's certificate.
type trustWatch struct {
	// ctx ends with the connection.
	ctx             context.Context
	closeConnection func()
	interval        time.Duration
	usage           x509.ExtKeyUsage
	getAuthorities  func() *x509.CertPool

	presented []*x509.Certificate
	// authorities have verified presented, and will until expiryTime.
	authorities *x509.CertPool
	expiryTime  time.Time
}

// watchClient starts a trustWatch for a connection that was accepted with config.
func watchClient(ctx context.Context, config *tls.Config, state tls.ConnectionState, closeConnection func()) {
	getAuthorities := func() *x509.CertPool {
		if config.GetConfigForClient != nil {
			if current, _ := config.GetConfigForClient(&tls.ClientHelloInfo{}); current != nil {
				return current.ClientCAs
			}
		}
		return config.ClientCAs
	}
	watch := &trustWatch{
		ctx: ctx, closeConnection: closeConnection, interval: clientCheckInterval,
		usage: x509.ExtKeyUsageClientAuth, getAuthorities: getAuthorities,
	}
	watch.start(state)
}

// watchServer starts a trustWatch for a connection that was dialed with a result of getConfig.
func watchServer(ctx context.Context, getConfig func() *tls.Config, state tls.ConnectionState, closeConnection func()) {
	watch := &trustWatch{
		ctx: ctx, closeConnection: closeConnection, interval: serverCheckInterval,
		usage: x509.ExtKeyUsageServerAuth, getAuthorities: func() *x509.CertPool { return getConfig().RootCAs },
	}
	watch.start(state)
}

// start leaves expiryTime zero, so the first check detects a change of the authorities during the handshake.
func (w *trustWatch) start(state tls.ConnectionState) {
	if len(state.VerifiedChains) > 0 {
		w.presented = state.PeerCertificates
		time.AfterFunc(w.interval, w.checkConnection)
	}
}

func (w *trustWatch) checkConnection() {
	if w.ctx.Err() != nil {
		return
	}
	if err := w.verifyCertificate(); err != nil {
		slog.Warn("closing a connection whose certificate is no longer valid",
			"certificate", w.presented[0].Subject.CommonName, "error", err)
		w.closeConnection()
		return
	}
	time.AfterFunc(w.interval, w.checkConnection)
}

// verifyCertificate checks signatures only after a change.
func (w *trustWatch) verifyCertificate() error {
	authorities := w.getAuthorities()
	if authorities.Equal(w.authorities) && time.Now().Before(w.expiryTime) {
		return nil
	}
	options := x509.VerifyOptions{
		Roots: authorities, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{w.usage},
	}
	for _, intermediate := range w.presented[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	chains, err := w.presented[0].Verify(options)
	if err != nil {
		return err
	}
	w.authorities, w.expiryTime = authorities, w.presented[0].NotAfter
	for _, certificate := range chains[0] {
		if certificate.NotAfter.Before(w.expiryTime) {
			w.expiryTime = certificate.NotAfter
		}
	}
	return nil
}

// cancelableConn has a context that Close ends.
type cancelableConn struct {
	net.Conn
	ctx    context.Context
	cancel context.CancelFunc
}

func newCancelableConn(conn net.Conn) *cancelableConn {
	ctx, cancel := context.WithCancel(context.Background())
	return &cancelableConn{conn, ctx, cancel}
}

func (c *cancelableConn) Close() error {
	c.cancel()
	return c.Conn.Close()
}

func (c *cancelableConn) abort() { _ = c.Close() }

// getTLSState returns the zero state after a failed handshake.
func getTLSState(info credentials.AuthInfo) tls.ConnectionState {
	tlsInfo, _ := info.(credentials.TLSInfo)
	return tlsInfo.State
}
