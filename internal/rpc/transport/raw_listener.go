package transport

import "net"

// LimitRawListener is LimitListener for connections that read and write without the scheduler, as streams do.
// That suits a server of another protocol whose calls arrive one by one.
func (l *ConnectionLimiter) LimitRawListener(source net.Listener) net.Listener {
	limited := l.LimitListener(source).(limitedListener)
	limited.Listener = rawListener{source}
	return limited
}

type rawListener struct{ net.Listener }

func (l rawListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if tcpConn, isTCP := conn.(*net.TCPConn); isTCP {
		if raw, isRaw := wrapRaw(conn).(rawIO); isRaw {
			return acceptedConn{raw, tcpConn}, nil
		}
	}
	return conn, err
}

type rawIO interface {
	net.Conn
	tryWrite([]byte) int
}

// acceptedConn allows one concurrent Read and one concurrent Write.
type acceptedConn struct {
	rawIO
	tcpConn *net.TCPConn
}

func (c acceptedConn) Write(data []byte) (int, error) {
	sentSize := c.tryWrite(data)
	if sentSize == len(data) {
		return sentSize, nil
	}
	size, err := c.tcpConn.Write(data[sentSize:])
	return sentSize + size, err
}

func (c acceptedConn) CloseWrite() error { return c.tcpConn.CloseWrite() }
