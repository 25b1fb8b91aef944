package main

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"time"

	"github.com/gofiber/fiber/v3"
)

const (
	// Connections are kept alive while at most 1/keepAliveDivisor of the limit is open. The idle ones, including
	// those of clients that back off, thus leave room beside the half of the limit that a lost cell holds.
	keepAliveDivisor = 4
	idleTimeout      = 5 * time.Minute
	// writeRetryInterval detects slow progress. Linux wakes a blocked write only once a third of the send buffer
	// is free, but accepts a new write as soon as any of it is.
	writeRetryInterval = 5 * time.Second
)

// newKeepAliveLimiter returns the middleware that bounds the number of idle connections.
func newKeepAliveLimiter(connectionLimit int) fiber.Handler {
	return func(ctx fiber.Ctx) error {
		err := ctx.Next()
		if int(ctx.App().Server().GetOpenConnectionsCount()) > connectionLimit/keepAliveDivisor {
			ctx.Response().SetConnectionClose()
		}
		return err
	}
}

// timeoutListener applies idleTimeout to each read and write, because versitygw has no option for timeouts.
type timeoutListener struct{ net.Listener }

func newTimeoutListener(source net.Listener) net.Listener { return timeoutListener{source} }

func (l timeoutListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &timeoutConn{Conn: conn}, nil
}

type timeoutConn struct {
	net.Conn
	// hasReadDeadline is true while versitygw drains a request body, with a deadline of its own.
	hasReadDeadline bool
	// isInRequest is true from a read until the next write.
	isInRequest bool
}

// errTruncatedRequest has the only text that versitygw answers with 400, and not 500, if fasthttp
// fails to read a request. That includes the first 8 KiB of its body.
var errTruncatedRequest = fmt.Errorf("error when reading request headers or body: %w", io.ErrUnexpectedEOF)

func (c *timeoutConn) SetReadDeadline(deadline time.Time) error {
	c.hasReadDeadline = !deadline.IsZero()
	return c.Conn.SetReadDeadline(deadline)
}

func (c *timeoutConn) Read(buffer []byte) (int, error) {
	if !c.hasReadDeadline {
		_ = c.Conn.SetReadDeadline(time.Now().Add(idleTimeout)) // Read reports a closed connection.
	}
	size, err := c.Conn.Read(buffer)
	if c.isInRequest = c.isInRequest || size > 0; c.isInRequest && errors.Is(err, io.EOF) {
		err = errTruncatedRequest
	}
	return size, err
}

func (c *timeoutConn) Write(data []byte) (size int, _ error) {
	c.isInRequest = false
	for progressTime := time.Now(); ; {
		_ = c.SetWriteDeadline(time.Now().Add(writeRetryInterval)) // Write reports a closed connection.
		count, err := c.Conn.Write(data[size:])
		if size += count; count > 0 {
			progressTime = time.Now()
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) || time.Since(progressTime) >= idleTimeout {
			return size, err
		}
	}
}
