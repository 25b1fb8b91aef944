package tlsrecord

import (
	"crypto/tls"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
)

// handshakeReadSize holds a typical flight of handshake messages.
const handshakeReadSize = 4 << 10

// Session is both directions of a connection. One goroutine may use Opener while another uses Sealer.
type Session struct {
	Opener Opener
	Sealer Sealer
}

// HandshakeClient is the handshake of tls.Client. Only the result may read or write conn afterwards.
func HandshakeClient(conn net.Conn, config *tls.Config) (*Session, error) {
	h := &handshake{conn: recordConn{Conn: conn}}
	secure := tls.Client(&h.conn, h.adaptConfig(config))
	if err := secure.Handshake(); err != nil {
		return nil, err
	}
	return h.newSession(secure.ConnectionState().CipherSuite, h.serverSecret, h.clientSecret)
}

// HandshakeServer is the handshake of tls.Server. Only the result may read or write conn afterwards.
func HandshakeServer(conn net.Conn, config *tls.Config) (*Session, *tls.ConnectionState, error) {
	h := &handshake{conn: recordConn{Conn: conn}}
	secure := tls.Server(&h.conn, h.adaptConfig(config))
	if err := secure.Handshake(); err != nil {
		return nil, nil, err
	}
	state := secure.ConnectionState()
	session, err := h.newSession(state.CipherSuite, h.clientSecret, h.serverSecret)
	return session, &state, err
}

// handshake collects what a Session needs. It is the tls.Config.KeyLogWriter of one connection.
type handshake struct {
	conn                       recordConn
	clientSecret, serverSecret []byte
}

func (h *handshake) newSession(suiteID uint16, incomingSecret, outgoingSecret []byte) (*Session, error) {
	suite := cipherSuites[suiteID]
	if suite == nil {
		return nil, fmt.Errorf("tls: cipher suite %s is not supported", tls.CipherSuiteName(suiteID))
	}
	if size := suite.newHash().Size(); len(incomingSecret) != size || len(outgoingSecret) != size {
		return nil, fmt.Errorf("tls: the traffic secrets have %d and %d bytes, expected %d",
			len(incomingSecret), len(outgoingSecret), size)
	}
	s := &Session{}
	s.Opener.buffer, s.Opener.end = slices.Clone(h.conn.unread), len(h.conn.unread)
	s.Opener.key.suite, s.Sealer.key.suite, s.Opener.isUpdateRequested = suite, suite, &s.Sealer.isUpdateRequested
	if err := errors.Join(s.Opener.key.setSecret(incomingSecret), s.Sealer.key.setSecret(outgoingSecret)); err != nil {
		return nil, err
	}
	return s, nil
}

// adaptConfig returns a copy of config that reports to h.
//
// Invariant: crypto/tls encrypts nothing with those secrets, because the Sealer would repeat its nonces.
// During a successful handshake of TLS 1.3 it uses them only for session tickets.
func (h *handshake) adaptConfig(config *tls.Config) *tls.Config {
	adapted := config.Clone()
	adapted.MinVersion, adapted.SessionTicketsDisabled, adapted.KeyLogWriter = tls.VersionTLS13, true, h
	if config.GetConfigForClient != nil {
		adapted.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			chosen, err := config.GetConfigForClient(hello)
			if chosen == nil || err != nil {
				return nil, err
			}
			return h.adaptConfig(chosen), nil
		}
	}
	return adapted
}

// Write takes one line of the format of RFC 9850: a label, the client's random value and the secret.
func (h *handshake) Write(line []byte) (_ int, err error) {
	switch fields := strings.Fields(string(line)); {
	case len(fields) != 3:
	case fields[0] == "CLIENT_TRAFFIC_SECRET_0":
		h.clientSecret, err = hex.DecodeString(fields[2])
	case fields[0] == "SERVER_TRAFFIC_SECRET_0":
		h.serverSecret, err = hex.DecodeString(fields[2])
	}
	return len(line), err
}

// recordConn ends each Read at the end of a record, so that crypto/tls buffers nothing beyond the handshake.
type recordConn struct {
	net.Conn
	// unread has left Conn. remainingSize is the rest of the current record, or 0 before a header.
	unread        []byte
	remainingSize int
}

func (c *recordConn) Read(buffer []byte) (int, error) {
	for len(c.unread) == 0 || (c.remainingSize == 0 && len(c.unread) < headerSize) {
		c.unread = slices.Grow(c.unread, handshakeReadSize)
		count, err := c.Conn.Read(c.unread[len(c.unread):cap(c.unread)])
		if count == 0 && err != nil {
			return 0, err
		}
		c.unread = c.unread[:len(c.unread)+count]
	}
	if c.remainingSize == 0 {
		c.remainingSize = headerSize + getCiphertextSize(c.unread)
	}
	count := copy(buffer, c.unread[:min(len(c.unread), c.remainingSize)])
	c.unread, c.remainingSize = c.unread[count:], c.remainingSize-count
	return count, nil
}
