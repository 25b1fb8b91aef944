// Package faultnet is an in-memory transport.Network with latency, one-way
// partitions, connection resets and hosts that lose power. It blocks only in ways
// that testing/synctest recognizes, so it runs on a simulated clock.
//
// Connections behave like TCP: bytes arrive in order and at most once, a
// partition delays them until it heals, and a writer blocks when its peer does
// not read. All methods are safe for concurrent use.
package faultnet

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// Link is one direction of the path between two hosts.
type Link struct {
	From, To string
}

// Reverse returns the opposite direction.
func (l Link) Reverse() Link { return Link{From: l.To, To: l.From} }

// Conditions are the faults of a Link. The zero value has none.
type Conditions struct {
	// Blocked holds all bytes, including those already in flight.
	Blocked bool
	// DialsBlocked answers no dial, and leaves open connections alone.
	DialsBlocked bool
	// Delay is a fixed addition to each write's latency.
	Delay time.Duration
	// Jitter is the upper bound of a random addition to each write's latency.
	Jitter time.Duration
}

// Network connects the endpoints of named hosts.
type Network struct {
	latency time.Duration

	// mutex also guards every endpoint, listener and connection of the network.
	mutex      sync.Mutex
	random     *rand.Rand
	conditions map[Link]Conditions
	interfaces map[interfaceID]*limitedInterface
	// endpoints holds the latest endpoint of each host that has power.
	endpoints map[string]*Endpoint
}

// New returns a network in which a write arrives after one to two times latency.
func New(seed uint64, latency time.Duration) *Network {
	return &Network{
		latency:    latency,
		random:     rand.New(rand.NewPCG(seed, 0)),
		conditions: map[Link]Conditions{},
		interfaces: map[interfaceID]*limitedInterface{},
		endpoints:  map[string]*Endpoint{},
	}
}

// SetConditions replaces the conditions of link.
func (n *Network) SetConditions(link Link, conditions Conditions) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.conditions[link] = conditions
	n.wakeReadersLocked(link.To)
}

// Heal removes the conditions of every link, and all bandwidth limits.
func (n *Network) Heal() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	clear(n.conditions)
	clear(n.interfaces)
	for host := range n.endpoints {
		n.wakeReadersLocked(host)
	}
}

// ResetConnections aborts the connections between host and peers at both ends, and
// discards their bytes in flight.
func (n *Network) ResetConnections(host string, peers []string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for connection := range n.getConnectionsLocked(host) {
		if slices.Contains(peers, connection.peer.endpoint.host) {
			connection.resetLocked()
			connection.peer.resetLocked()
		}
	}
}

func (n *Network) wakeReadersLocked(host string) {
	for connection := range n.getConnectionsLocked(host) {
		connection.changed.Broadcast()
	}
}

func (n *Network) getConnectionsLocked(host string) map[*connection]struct{} {
	if endpoint := n.endpoints[host]; endpoint != nil {
		return endpoint.connections
	}
	return nil
}

func (n *Network) drawLatencyLocked(link Link) time.Duration {
	conditions := n.conditions[link]
	return n.latency + conditions.Delay + time.Duration(n.random.Int64N(int64(n.latency+conditions.Jitter)+1))
}

// canRoundTripLocked reports whether the kernel of link.To would answer a packet.
func (n *Network) canRoundTripLocked(link Link) bool {
	return n.endpoints[link.To] != nil && !n.conditions[link].Blocked && !n.conditions[link.Reverse()].Blocked
}
