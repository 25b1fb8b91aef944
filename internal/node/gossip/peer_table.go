package gossip

import (
	"sync"
	"time"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// diskFullValidity is how long a report of a full disk counts. A node with a full
// disk repeats it to every peer in every round, so a dead one stops blocking its
// cells' writes after this time.
const diskFullValidity = 5 * roundInterval

// PeerTable holds the latest gossip about each node. It is safe for concurrent use.
type PeerTable struct {
	Clocks PeerClocks

	mutex sync.Mutex
	peers map[string]peerState
}

type peerState struct {
	address         string
	diskFullExpiry  time.Time
	mapVersion      routing.Version
	protocolVersion uint32
}

// NewPeerTable returns an empty table.
func NewPeerTable() *PeerTable { return &PeerTable{peers: map[string]peerState{}} }

// Address returns the address that node has reported, or "".
func (t *PeerTable) Address(node string) string { return t.getState(node).address }

// GetProtocolVersion returns the version that node last reported to this process, or 0.
func (t *PeerTable) GetProtocolVersion(node string) uint32 {
	return t.getState(node).protocolVersion
}

// IsDiskFull reports whether node has recently reported a full disk.
func (t *PeerTable) IsDiskFull(node string) bool {
	return time.Now().Before(t.getState(node).diskFullExpiry)
}

func (t *PeerTable) hasAddress(address string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, state := range t.peers {
		if state.address == address {
			return true
		}
	}
	return false
}

func (t *PeerTable) getState(node string) peerState {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.peers[node]
}

func (t *PeerTable) recordState(reported *peerpb.GossipState) {
	state := peerState{
		address:         reported.GetAddress(),
		mapVersion:      routing.ParseVersion(reported.GetRoutingMapVersion()),
		protocolVersion: reported.GetProtocolVersion(),
	}
	if reported.GetDiskFull() {
		state.diskFullExpiry = time.Now().Add(diskFullValidity)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.peers[reported.GetNode()] = state
}

// findNewestMap returns the highest announced version of the routing map, and a node that holds it.
func (t *PeerTable) findNewestMap() (holder string, newest routing.Version) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for node, state := range t.peers {
		if state.mapVersion.Compare(newest) > 0 {
			holder, newest = node, state.mapVersion
		}
	}
	return holder, newest
}

// forgetMap discards the map version of node until node announces one again.
func (t *PeerTable) forgetMap(node string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	state := t.peers[node]
	state.mapVersion = routing.Version{}
	t.peers[node] = state
}
