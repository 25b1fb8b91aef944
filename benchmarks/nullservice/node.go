package main

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
)

// node answers calls, and replicates the writes of the cells that it leads.
type node struct {
	cells   []replicationGroup
	peers   []*stream
	nodeLog commitLog
	// clients maps the upper half of a call ID to its *stream.
	clients   sync.Map
	startTime startTimeRegister
}

// serveNode returns when listener fails.
func serveNode(listener net.Listener, o options) error {
	n, err := newNode(o)
	if err != nil {
		return err
	}
	for {
		connection, err := listener.Accept()
		if err != nil {
			return err
		}
		sender := &stream{connection: connection}
		go sender.receiveMessages(func(m message) { n.handleMessage(sender, m) })
	}
}

func newNode(o options) (*node, error) {
	if err := os.MkdirAll(o.dataDirectory, 0o755); err != nil {
		return nil, err
	}
	nodeLog, err := startLog(filepath.Join(o.dataDirectory, "null-node.log"))
	if err != nil {
		return nil, err
	}
	n := &node{cells: make([]replicationGroup, o.cellCount), nodeLog: nodeLog}
	for i, nodes := range placeCells(len(o.addresses), o.cellCount).cellNodes {
		n.cells[i].nodes = nodes
		if !slices.Contains(nodes[:], o.nodeIndex) {
			continue
		}
		n.cells[i].log, err = startLog(filepath.Join(o.dataDirectory, fmt.Sprintf("null-%d.log", i)))
		if err != nil {
			return nil, err
		}
	}
	n.peers, err = dialStreams(o.addresses, n.handlePeerReply)
	return n, err
}

// getPeer returns the stream to a replica of a cell. Replica 0 is the leader.
func (n *node) getPeer(cell uint16, replicaIndex int) *stream {
	return n.peers[n.cells[cell].nodes[replicaIndex]]
}

func (n *node) handleMessage(sender *stream, m message) {
	switch m.kind {
	case kindHello:
		n.clients.Store(m.id, sender)
		sender.send(m, 0)
	case kindPut:
		n.handleWrite(sender, m)
	case kindAppend:
		n.syncEntry(m, func() { sender.send(message{kindReply, m.mode, m.cell, m.id}, appendReplySize) })
	case kindConfirm:
		sender.queueConfirmReply(message{kindConfirmReply, m.mode, m.cell, m.id})
	case kindStartTime:
		sender.send(message{kind: kindReply, cell: uint16(len(n.cells)), id: n.startTime.proposeStartTime(m.id)}, 0)
	case kindCPUTime:
		sender.send(message{kind: kindReply, id: getCPUMicroseconds()}, 0)
	default:
		n.handleRead(m)
	}
}

func (n *node) handleRead(m message) {
	switch m.mode {
	case readRelay:
		n.getPeer(m.cell, 0).sendSpaced(message{m.kind, readUnconfirmed, m.cell, m.id}, requestSize)
	case readLeaderRound:
		n.getPeer(m.cell, 1).sendSpaced(message{kindConfirm, uint8(m.kind), m.cell, m.id}, 0)
	default:
		n.sendReply(m.kind, m.id)
	}
}

func (n *node) handlePeerReply(m message) {
	if m.kind == kindConfirmReply {
		n.sendReply(messageKind(m.mode), m.id)
	} else {
		n.acknowledgeEntry(m)
	}
}

func (n *node) sendReply(callKind messageKind, callID uint64) {
	if client, found := n.clients.Load(callID &^ callIndexMask); found {
		client.(*stream).send(message{kind: kindReply, id: callID}, replySizes[callKind])
	}
}
