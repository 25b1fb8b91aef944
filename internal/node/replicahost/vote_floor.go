package replicahost

import (
	"cmp"
	"math"
	"sync/atomic"
	"time"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

const (
	// startingPeerTimeout bounds the wait for a reachable peer to open its log.
	startingPeerTimeout = 3 * time.Second
	// voteFloorTimeout ends the wait for a peer that answers probes and still
	// cannot win an election, as in an asymmetric partition.
	voteFloorTimeout = 15 * time.Second
)

// logPosition is a log's last entry. Raft prefers the candidate with the higher one.
type logPosition struct {
	term, index uint64
}

var maxLogPosition = logPosition{math.MaxUint64, math.MaxUint64}

func (p logPosition) isBefore(other logPosition) bool {
	return cmp.Or(cmp.Compare(p.term, other.term), cmp.Compare(p.index, other.index)) < 0
}

// voteFloor is the log position below which a restarted replica supports no
// candidate, itself included.
//
// Witnesses cannot reveal a copy of the disk that is less than a generation old.
// Such a replica has forgotten entries that it acknowledged, and would vote for
// a candidate that lacks them. If a peer that has them is reachable, the floor
// is that peer's position, so the entries survive.
type voteFloor struct {
	// position is nil once the floor has been lifted.
	position atomic.Pointer[logPosition]
}

func (f *voteFloor) set(position logPosition) { f.position.Store(&position) }
func (f *voteFloor) lift()                    { f.position.Store(nil) }
func (f *voteFloor) isSet() bool              { return f.position.Load() != nil }

func (f *voteFloor) allowsCandidate(request *peerpb.RaftMessage) bool {
	floor := f.position.Load()
	return floor == nil || !(logPosition{request.LogTerm, request.Index}).isBefore(*floor)
}

// update recomputes the floor of a replica that has run for uptime.
func (f *voteFloor) update(own *peerpb.ReplicaStatus, peers []probeResult, uptime time.Duration) {
	if !f.isSet() {
		return
	}
	floor := findHighestPosition(own.Cell.Incarnation, peers, uptime < startingPeerTimeout)
	f.set(floor)
}

// liftIfCurrent lifts the floor once the replica's log includes an entry of the
// current leader, or the floor has expired.
func (f *voteFloor) liftIfCurrent(own *peerpb.ReplicaStatus, uptime time.Duration) {
	if (own.LeaderReplicaId != 0 && own.LastTerm == own.Term) || uptime >= voteFloorTimeout {
		f.lift()
	}
}

// findHighestPosition returns the highest position among peers that can campaign.
func findHighestPosition(incarnation uint64, peers []probeResult, awaitStarting bool) (highest logPosition) {
	for _, peer := range peers {
		status := peer.report.GetStatus()
		switch {
		case peer.report == nil || peer.report.Incarnation != incarnation:
		case peer.report.State == peerpb.ReplicaReport_STARTING && awaitStarting:
			return maxLogPosition
		case status != nil && !status.Stalled && status.Cell.FindMember(status.ReplicaId).IsVoter():
			if position := (logPosition{status.LastTerm, status.LastIndex}); highest.isBefore(position) {
				highest = position
			}
		}
	}
	return highest
}
