package main

import "sync"

const majoritySize = replicaCount/2 + 1

type pendingWrite struct {
	client *stream
	callID uint64
}

// replicationGroup keeps one replication round in flight. Writes that arrive meanwhile share the next.
type replicationGroup struct {
	nodes [replicaCount]int
	log   commitLog

	mutex                sync.Mutex
	queued, inFlight     []pendingWrite
	round                uint64
	acknowledgementCount int
}

func (c *replicationGroup) queueWrite(write pendingWrite) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queued = append(c.queued, write)
}

// beginRound returns a writeCount of 0 if a round is in flight or no write is queued.
func (c *replicationGroup) beginRound() (round uint64, writeCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.inFlight) > 0 || len(c.queued) == 0 {
		return 0, 0
	}
	c.inFlight, c.queued = c.queued, nil
	c.acknowledgementCount = 0
	c.round++
	return c.round, len(c.inFlight)
}

// acknowledgeRound returns the writes of round when a majority has acknowledged it.
func (c *replicationGroup) acknowledgeRound(round uint64) (committed []pendingWrite) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if round != c.round {
		return nil
	}
	c.acknowledgementCount++
	if c.acknowledgementCount == majoritySize {
		committed, c.inFlight = c.inFlight, nil
	}
	return committed
}

func (n *node) handleWrite(client *stream, m message) {
	if m.mode == writeEcho {
		n.sendReply(kindPut, m.id)
		return
	}
	n.cells[m.cell].queueWrite(pendingWrite{client, m.id})
	n.replicateQueuedWrites(m.cell, m.mode)
}

func (n *node) replicateQueuedWrites(cell uint16, writeMode uint8) {
	round, writeCount := n.cells[cell].beginRound()
	if writeCount == 0 {
		return
	}
	entry := message{kindAppend, writeMode, cell, round}
	n.getPeer(cell, 1).send(entry, entrySize*writeCount)
	if writeMode != writeOneFollower {
		n.getPeer(cell, 2).send(entry, entrySize*writeCount)
	}
	n.syncEntry(entry, func() { n.acknowledgeEntry(entry) })
}

func (n *node) syncEntry(entry message, done func()) {
	switch entry.mode {
	case writeUnsynced:
		done()
	case writeReplicaLog:
		n.cells[entry.cell].log <- done
	case writeNodeLog, writeOneFollower:
		n.nodeLog <- done
	}
}

func (n *node) acknowledgeEntry(entry message) {
	committed := n.cells[entry.cell].acknowledgeRound(entry.id)
	n.replicateQueuedWrites(entry.cell, entry.mode)
	for _, write := range committed {
		write.client.send(message{kind: kindReply, id: write.callID}, replySizes[kindPut])
	}
}
