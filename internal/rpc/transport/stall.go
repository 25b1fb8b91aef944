package transport

import (
	"context"
	"io"
	"time"
)

// IsStalled reports whether a process listens at address and does not react within timeout, as
// when it is paused. The kernel accepts connections for such a process.
func (p *Pool) IsStalled(ctx context.Context, address string, timeout time.Duration) bool {
	conn, err := p.dialer.dial(ctx, address)
	if err != nil {
		return false
	}
	defer conn.Close()
	timer := time.AfterFunc(timeout, func() { conn.Close() })
	// A server that runs either answers the preface of HTTP/2 or closes the connection.
	_, err = io.WriteString(conn, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
	if err == nil {
		_, _ = conn.Read(make([]byte, 1))
	}
	return !timer.Stop()
}
