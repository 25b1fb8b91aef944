package transport

import (
	"errors"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// The time between two connection attempts to one peer is 1/redialDivisor of its outage, within these bounds. That
// lengthens no outage by more than that fraction, and a peer that restarts dials by itself.
const (
	redialInterval    = 100 * time.Millisecond
	maxRedialInterval = 5 * time.Second
	redialDivisor     = 20
)

// maxRedialRate bounds the attempts per second to all peers that are down, however many those are.
const maxRedialRate = 200

// MeshConfig configures a Mesh.
type MeshConfig struct {
	Dialer   Dialer
	Protocol Protocol
	// LocalAddress is the address at which peers reach this process.
	LocalAddress string
	// Receiver is called concurrently for all streams, dialed and accepted.
	Receiver Receiver
	// FrameWindow limits each busy stream that the mesh dials to one frame in flight. That saves
	// system calls and packets at both ends, and delays a message by up to a round trip.
	FrameWindow bool
}

// Mesh keeps a stream to each peer of a symmetric protocol, and replaces
// streams that fail. Messages can be lost or reordered when it does.
//
// Two peers send on the same connection, so that a response carries the TCP
// acknowledgement of its request instead of following it in another packet.
// If both have dialed, they use the connection dialed by the lower address.
type Mesh struct {
	config MeshConfig
	// redials limits the attempts that follow a failed one.
	redials *rate.Limiter

	mutex  sync.Mutex
	peers  map[string]*meshPeer
	closed bool
	// dialedStreams counts the dialed streams that are not done.
	dialedStreams sync.WaitGroup
}

type meshPeer struct {
	dialed, accepted *Stream
	dialTime         time.Time
	// outageStartTime is that of the first of the attempts that have failed since the last connection.
	outageStartTime time.Time
}

func (p *meshPeer) hasFailedToConnect() bool {
	return p.dialed != nil && errors.Is(p.dialed.Err(), ErrNotConnected)
}

// isBackingOff lengthens the interval only if isDialable, because no peer that returns can dial a client.
func (p *meshPeer) isBackingOff(isDialable bool) bool {
	interval := redialInterval
	if isDialable && p.hasFailedToConnect() && p.accepted == nil {
		interval = min(max(p.dialTime.Sub(p.outageStartTime)/redialDivisor, redialInterval), maxRedialInterval)
	}
	return time.Since(p.dialTime) < interval
}

// NewMesh returns a mesh without streams. Register Accept with a Server.
func NewMesh(config MeshConfig) *Mesh {
	return &Mesh{
		config:  config,
		redials: rate.NewLimiter(maxRedialRate, maxRedialRate),
		peers:   make(map[string]*meshPeer),
	}
}

// Accept is an Acceptor that adds a stream to the mesh. The mesh trusts the
// address that the peer advertises, so the caller must authorize the peer first.
func (m *Mesh) Accept(stream *Stream) (Receiver, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.closed {
		return nil, ErrClosed
	}
	m.getPeerLocked(stream.PeerAddress()).accepted = stream
	return m.config.Receiver, nil
}

// Stream returns the stream to address, and dials if there is none. It does
// not block. Between attempts to reach a peer it returns the stream that
// failed, on which Send returns the cause.
func (m *Mesh) Stream(address string) *Stream {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	peer := m.getPeerLocked(address)
	preferred, alternative := peer.accepted, peer.dialed
	if m.config.LocalAddress < address {
		preferred, alternative = alternative, preferred
	}
	switch {
	case preferred != nil && preferred.Err() == nil:
		return preferred
	case alternative != nil && alternative.Err() == nil:
		return alternative
	case m.closed:
		closed := newStream(address, m.config.Dialer.Loop)
		closed.Close()
		return closed
	case peer.isBackingOff(m.config.LocalAddress != ""):
	case peer.hasFailedToConnect() && !m.redials.Allow():
	default:
		if !peer.hasFailedToConnect() || peer.accepted != nil {
			peer.outageStartTime, peer.accepted = time.Now(), nil
		}
		m.dialLocked(peer, address)
	}
	return peer.dialed
}

func (m *Mesh) dialLocked(peer *meshPeer, address string) {
	handshake := hello{protocol: m.config.Protocol, address: m.config.LocalAddress}
	stream := newStream(address, m.config.Dialer.Loop)
	stream.window.enabled = m.config.FrameWindow
	m.config.Dialer.startStream(stream, handshake, m.config.Receiver)
	m.dialedStreams.Go(func() { <-stream.Done() })
	peer.dialed, peer.dialTime = stream, time.Now()
}

func (m *Mesh) getPeerLocked(address string) *meshPeer {
	peer := m.peers[address]
	if peer == nil {
		peer = &meshPeer{}
		m.peers[address] = peer
	}
	return peer
}

// Close closes the streams that the mesh dialed and waits for their Receiver
// calls. Server.Stop does the same for accepted streams.
func (m *Mesh) Close() {
	m.mutex.Lock()
	m.closed = true
	for _, peer := range m.peers {
		if peer.dialed != nil {
			peer.dialed.Close()
		}
	}
	m.mutex.Unlock()
	m.dialedStreams.Wait()
}
