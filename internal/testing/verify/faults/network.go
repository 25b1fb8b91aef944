package faults

import (
	"bytes"
	"cmp"
	"context"
	"net"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

// maxQueuedWriteCount stands in for the socket buffer of a blocked connection.
const maxQueuedWriteCount = 1024

// Network is TCP with the partitions that a rule file lists. A partition holds
// bytes until it heals, as TCP does. Every process of a region filters both
// directions of the connections that it dials, so no privilege is needed.
type Network struct {
	transport.TCP
	localAddress string
	rules        *atomic.Pointer[Rules]
}

// NewNetwork returns the network of the process at localAddress. It follows ruleFile until ctx ends.
func NewNetwork(ctx context.Context, ruleFile, localAddress string) *Network {
	return &Network{localAddress: localAddress, rules: followRules(ctx, ruleFile)}
}

func (n *Network) waitForLink(ctx context.Context, link Link) error {
	for slices.Contains(n.rules.Load().BlockedLinks, link) {
		if !concurrent.Sleep(ctx, rulePollInterval) {
			return context.Cause(ctx)
		}
	}
	return nil
}

// Dial implements transport.Network.
func (n *Network) Dial(ctx context.Context, address string) (net.Conn, error) {
	c := &filteredConn{network: n, outgoing: Link{n.localAddress, address}, incoming: Link{address, n.localAddress}}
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
	go c.closeOnReset()
	return c, nil
}

type filteredConn struct {
	net.Conn
	network            *Network
	outgoing, incoming Link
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

// closeOnReset ends the connection for both processes once the rules reset it.
func (c *filteredConn) closeOnReset() {
	for {
		rules := c.network.rules.Load()
		if slices.Contains(rules.ResetLinks, c.outgoing) {
			c.Close()
		}
		select {
		case <-c.ctx.Done():
			return
		case <-rules.replaced:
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
