//go:build !unix

package transport

import "net"

// wrapRaw returns conn, so the writer goroutine performs every write.
func wrapRaw(conn net.Conn) net.Conn { return conn }
