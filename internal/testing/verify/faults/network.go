package faults

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vokara/cellindex/internal/base/atomicfile"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

const (
	rulePollInterval = 5 * time.Millisecond
	// maxQueuedWriteCount stands in for the socket buffer of a blocked connection.
	maxQueuedWriteCount = 1024
)

// link is one direction between two processes, which are named by their addresses.
type link struct {
	from, to string
}

// Network is TCP with the partitions that a rule file lists. A partition holds
// bytes until it heals, as TCP does. Every process of a region filters both
// directions of the connections that it dials, so no privilege is needed.
type Network struct {
	transport.TCP
	localAddress string
	blocked      atomic.Pointer[map[link]bool]
}

// NewNetwork returns the network of the process at localAddress. It follows ruleFile until ctx ends.
func NewNetwork(ctx context.Context, ruleFile, localAddress string) *Network {
	n := &Network{localAddress: localAddress}
	n.loadRules(ruleFile)
	go func() {
		for concurrent.Sleep(ctx, rulePollInterval) {
			n.loadRules(ruleFile)
		}
	}()
	return n
}

func (n *Network) loadRules(ruleFile string) {
	content, _ := os.ReadFile(ruleFile) // A missing file blocks nothing.
	blocked := map[link]bool{}
	for line := range strings.Lines(string(content)) {
		from, to, _ := strings.Cut(strings.TrimSpace(line), " ")
		blocked[link{from, to}] = true
	}
	n.blocked.Store(&blocked)
}

func writeRules(ruleFile string, blocked []link) error {
	var content []byte
	for _, l := range blocked {
		content = fmt.Appendln(content, l.from, l.to)
	}
	return atomicfile.Write(vfs.Default, ruleFile, content)
}

func (n *Network) waitForLink(ctx context.Context, l link) error {
	for (*n.blocked.Load())[l] {
		if !concurrent.Sleep(ctx, rulePollInterval) {
			return context.Cause(ctx)
		}
	}
	return nil
}

// Dial implements transport.Network.
func (n *Network) Dial(ctx context.Context, address string) (net.Conn, error) {
	c := &filteredConn{network: n, outgoing: link{n.localAddress, address}, incoming: link{address, n.localAddress}}
	err := cmp.Or(n.waitForLink(ctx, c.outgoing), n.waitForLink(ctx, c.incoming))
	if err == nil {
		c.Conn, err = n.TCP.Dial(ctx, address)
	}
	if err != nil {
		return nil, err
	}
	c.ctx, c.cancel = context.WithCancelCause(context.Background())
	c.writes = make(chan []byte, maxQueuedWriteCount)
	go c.forwardWrites()
	return c, nil
}

type filteredConn struct {
	net.Conn
	network            *Network
	outgoing, incoming link
	writes             chan []byte
	// ctx ends with Close.
	ctx    context.Context
	cancel context.CancelCauseFunc
}

func (c *filteredConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if err := c.network.waitForLink(c.ctx, c.incoming); err != nil {
		return 0, err
	}
	return count, err
}

func (c *filteredConn) Write(data []byte) (int, error) {
	select {
	case c.writes <- bytes.Clone(data):
		return len(data), context.Cause(c.ctx)
	case <-c.ctx.Done():
		return 0, context.Cause(c.ctx)
	}
}

func (c *filteredConn) forwardWrites() {
	for {
		select {
		case <-c.ctx.Done():
			return
		case data := <-c.writes:
			if c.network.waitForLink(c.ctx, c.outgoing) == nil {
				_, _ = c.Conn.Write(data) // Read reports a broken connection.
			}
		}
	}
}

func (c *filteredConn) Close() error {
	defer c.cancel(net.ErrClosed)
	return c.Conn.Close()
}

// SingleNodeNetwork is TCP that reaches only Address.
type SingleNodeNetwork struct {
	transport.TCP
	Address string
}

// Dial implements transport.Network.
func (n SingleNodeNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	if address != n.Address {
		return nil, syscall.EHOSTUNREACH
	}
	return n.TCP.Dial(ctx, address)
}
