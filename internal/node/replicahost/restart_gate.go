package replicahost

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

const (
	peerPollInterval = 100 * time.Millisecond
	// silentPeerTimeout covers the delay with which a connection to a restarted peer is retried.
	silentPeerTimeout = 500 * time.Millisecond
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

func (p logPosition) isBefore(other logPosition) bool {
	return cmp.Or(cmp.Compare(p.term, other.term), cmp.Compare(p.index, other.index)) < 0
}

// restartGate keeps a restarted replica from acting on state that it may have forgotten.
//
// Witnesses cannot reveal a copy of the disk that is less than a generation old. Such a
// replica would confirm a deposed leader, vote twice in a term, or elect a candidate that
// lacks acknowledged entries. While the gate is closed, the replica sends and receives no
// message and its application is not served. The gate opens once the replica has adopted
// the highest term of its reachable peers, and then enforces a voteFloor.
type restartGate struct {
	isClosed atomic.Bool
	// hasDroppedMessage shows that a peer runs, even if no probe reaches it.
	hasDroppedMessage atomic.Bool
	// floor is nil once it has been lifted.
	floor atomic.Pointer[voteFloor]
}

// voteFloor is what a restarted replica requires of a candidate, itself included.
type voteFloor struct {
	// term is the highest in which the replica may have voted.
	term uint64
	// commitIndex is the highest that any peer has reported. Every rightful leader has that entry.
	commitIndex uint64
	// position is the highest among the peers that can campaign now.
	position logPosition
	// isStrict is set for copied files. position then includes stalled voters, and the replica must reach it.
	isStrict bool
}

func (g *restartGate) allowsMessage(message *peerpb.RaftMessage) bool {
	if g.isClosed.Load() {
		return false
	}
	floor := g.floor.Load()
	return floor == nil || !isVoteRequest(message) || floor.allowsCandidate(message)
}

func (f voteFloor) allowsCandidate(request *peerpb.RaftMessage) bool {
	isNewTerm := request.Type == peerpb.RaftMessage_PRE_VOTE || request.Term > f.term
	position := logPosition{request.LogTerm, request.Index}
	return isNewTerm && request.Index >= f.commitIndex && !position.isBefore(f.position)
}

// withPeers returns the floor after a probe that found the given replicas running.
func (f voteFloor) withPeers(peers []*peerpb.ReplicaStatus) *voteFloor {
	f.position = logPosition{}
	for _, peer := range peers {
		f.commitIndex = max(f.commitIndex, peer.CommitIndex)
		position := logPosition{peer.LastTerm, peer.LastIndex}
		isCounted := (f.isStrict || !peer.Stalled) && peer.Cell.FindMember(peer.ReplicaId).IsVoter()
		if isCounted && f.position.isBefore(position) {
			f.position = position
		}
	}
	return &f
}

// clearFloorIfCurrent clears floor once the replica's log includes an entry of the current leader.
func (g *restartGate) clearFloorIfCurrent(getStatus func() *peerpb.ReplicaStatus) {
	floor := g.floor.Load()
	if floor == nil {
		return
	}
	own := getStatus()
	if floor.isStrict && (logPosition{own.LastTerm, own.LastIndex}).isBefore(floor.position) {
		return
	}
	if own.LeaderReplicaId != 0 && own.LastTerm == own.Term && own.LastIndex >= floor.commitIndex {
		g.floor.Store(nil)
	}
}

// peerProbeResult is the result of probing every other node of a cell.
type peerProbeResult struct {
	running []*peerpb.ReplicaStatus
	// intactReplicas lists the IDs of those that do not run on an unverified copy.
	intactReplicas []uint64
	// settledNodes lists the nodes that have no further log to report: their replica runs, is suspect or is missing.
	settledNodes []string
	// timeout is how long the replica waits for the state of the other peers.
	timeout time.Duration
}

func (i *instance) probePeers() (probed peerProbeResult) {
	nodes, hasAnswered := i.listPeers(), map[string]bool{}
	// Any other member on this node is a superseded replica.
	probed.settledNodes = []string{i.host.config.Self.Name}
	for _, peer := range i.probeNodes(nodes) {
		hasAnswered[peer.node.Name] = true
		switch incarnation := i.replica.Descriptor().Incarnation; {
		case peer.report.GetIncarnation() < incarnation:
			probed.settledNodes = append(probed.settledNodes, peer.node.Name)
		case peer.report.Incarnation > incarnation, peer.report.State == peerpb.ReplicaReport_STARTING:
			probed.timeout = startingPeerTimeout // The monitor archives an earlier incarnation meanwhile.
		case peer.report.Status != nil:
			probed.running = append(probed.running, peer.report.Status)
			if !peer.report.IsUnverifiedCopy {
				probed.intactReplicas = append(probed.intactReplicas, peer.report.ReplicaId)
			}
			fallthrough
		case peer.report.State == peerpb.ReplicaReport_SUSPECT:
			probed.settledNodes = append(probed.settledNodes, peer.node.Name)
		}
	}
	if slices.ContainsFunc(nodes, func(node routing.Node) bool { return !hasAnswered[node.Name] }) {
		probed.timeout = max(probed.timeout, silentPeerTimeout)
	}
	return probed
}

// waitForPeers returns the peers that run, or nothing if the run ends first. Its timeouts start when
// the first peer runs. Otherwise a replica that starts alone would later trust the first that returns.
func (i *instance) waitForPeers() []*peerpb.ReplicaStatus {
	if voters := i.replica.Descriptor().ListVoters(); len(voters) == 1 && voters[0].Node == i.host.config.Self.Name {
		return nil
	}
	if i.isUnverifiedCopy.Load() {
		return i.waitForCoveringPeers()
	}
	for contactTime := time.Now(); i.ctx.Err() == nil; concurrent.SleepUntilTick(i.ctx, peerPollInterval) {
		probed := i.probePeers()
		if len(probed.running) == 0 && !i.gate.hasDroppedMessage.Load() {
			contactTime = time.Now()
		} else if time.Since(contactTime) >= probed.timeout {
			return probed.running
		}
	}
	return nil
}

// openGate returns false if the run ends first.
func (i *instance) openGate() bool {
	if !i.gate.isClosed.Load() {
		return true
	}
	// This follows admission, which has synced the log mark that ExpectLogMarks imports only without a StorageId.
	if i.getManifest().StorageId == nil && !i.isUnverifiedCopy.Load() {
		i.recordStorageID()
	}
	peers := i.waitForPeers()
	if err := i.markWitnesses.CheckMarks(i.ctx, i.replica.Status(), len(peers)); err != nil {
		i.replica.Fail(err)
		return false
	}
	if i.ctx.Err() != nil {
		return false
	}
	floor := voteFloor{isStrict: i.isUnverifiedCopy.Load()}
	for _, peer := range peers {
		floor.term = max(floor.term, peer.Term)
	}
	i.replica.AdoptTerm(floor.term)
	i.gate.floor.Store(floor.withPeers(peers))
	i.gate.hasDroppedMessage.Store(false)
	i.gate.isClosed.Store(false)
	return true
}

// maintainVoteFloor follows the peers until the floor is lifted or its position expires.
func (i *instance) maintainVoteFloor() {
	if i.isUnverifiedCopy.Load() {
		i.verifyCopy()
		return
	}
	deadline := time.Now().Add(voteFloorTimeout)
	for isExpired := false; !isExpired && concurrent.SleepUntilTick(i.ctx, peerPollInterval); {
		i.gate.clearFloorIfCurrent(i.replica.Status)
		floor := i.gate.floor.Load()
		if floor == nil {
			return
		}
		var probed peerProbeResult
		isExpired = time.Now().After(deadline)
		if !isExpired {
			probed = i.probePeers()
		}
		i.gate.floor.CompareAndSwap(floor, floor.withPeers(probed.running))
	}
}
