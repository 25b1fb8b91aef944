package gossip

import (
	"sync"
	"time"

	"github.com/vokara/cellindex/internal/peerpb"
)

// diskFullValidity is how long a report of a full disk counts. A node with a full
// disk repeats it to every peer in every round, so a dead one stops blocking its
// cells' writes after this time.
const diskFullValidity = 5 * roundInterval

// PeerTable holds the latest gossip about each node. It is safe for concurrent use.
type PeerTable struct {
	mutex sync.Mutex
	peers map[string]peerState
}

type peerState struct {
	address        string
	diskFullExpiry time.Time
}

// NewPeerTable returns an empty table.
func NewPeerTable() *PeerTable { return &PeerTable{peers: map[string]peerState{}} }

// Address returns the address that node has reported, or "".
func (t *PeerTable) Address(node string) string { return t.getState(node).address }

// IsDiskFull reports whether node has recently reported a full disk.
func (t *PeerTable) IsDiskFull(node string) bool {
	return time.Now().Before(t.getState(node).diskFullExpiry)
}

func (t *PeerTable) getState(node string) peerState {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.peers[node]
}

func (t *PeerTable) record(reported *peerpb.GossipState) {
	state := peerState{address: reported.GetAddress()}
	if reported.GetDiskFull() {
		state.diskFullExpiry = time.Now().Add(diskFullValidity)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.peers[reported.GetNode()] = state
}
