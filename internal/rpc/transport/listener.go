package transport

import (
	"net"
	"sync"
)

// channelListener is a net.Listener for connections that were accepted elsewhere.
type channelListener struct {
	address     net.Addr
	connections chan net.Conn
	closed      chan struct{}
	closeOnce   sync.Once
}

func newChannelListener(address net.Addr) *channelListener {
	return &channelListener{address: address, connections: make(chan net.Conn), closed: make(chan struct{})}
}

// deliverConnection passes conn to Accept, or closes it if the listener is closed.
func (l *channelListener) deliverConnection(conn net.Conn) {
	select {
	case l.connections <- conn:
	case <-l.closed:
		conn.Close()
	}
}

func (l *channelListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.connections:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *channelListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

func (l *channelListener) Addr() net.Addr { return l.address }

// prefixedConn returns bytes that were already read from a connection before its remaining ones.
type prefixedConn struct {
	net.Conn
	prefix []byte
}

func (c *prefixedConn) Read(buffer []byte) (int, error) {
	if len(c.prefix) == 0 {
		return c.Conn.Read(buffer)
	}
	count := copy(buffer, c.prefix)
	c.prefix = c.prefix[count:]
	return count, nil
}
