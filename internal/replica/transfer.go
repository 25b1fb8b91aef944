package replica

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/replica/membership"
)

// minTransferTicks is the shortest leadership that a stall ends. It limits
// the rate of elections when every disk is slow.
const minTransferTicks = 10

const (
	// earlyOrderTicks is how long a slow leader waits for its successor to acknowledge its entries.
	earlyOrderTicks = 3
	// Above maxDelayForBacklogReport, the leader's own load can explain a backlog or a silent connection.
	maxDelayForBacklogReport = 200 * time.Millisecond
	// backlogHistoryTimeout exceeds the interval at which a client with a backlog returns to a follower.
	backlogHistoryTimeout = time.Minute
)

// transferrer transfers a leadership on request, or because the leader is stalled, slow or unreachable.
type transferrer struct {
	local     *localState
	raft      *raftNode
	outbox    *outbox
	speed     *speedMonitor
	isStalled func() bool

	delayAllowance time.Duration
	backlogs       backlogHistory
}

// transferLeadership returns nil once lead has ended. With replicaID 0 it chooses the successor.
func (t *transferrer) transferLeadership(ctx context.Context, lead *leadership, replicaID uint64) error {
	// A new leader may not have heard from a healthy voter yet.
	successor := raft.None
	err := lead.waitUntil(ctx, func() bool {
		successor = t.chooseSuccessorLocked(lead, replicaID)
		if successor != raft.None {
			t.startTransferLocked(lead, successor)
		}
		return successor != raft.None || t.local.ticksSince(lead.startTick) > t.local.getSilenceTimeoutTicks()
	})
	if err != nil {
		return err
	}
	if successor == raft.None {
		return newNoSuccessorError(replicaID)
	}
	err = lead.waitUntil(ctx, func() bool { return !lead.transferring })
	switch {
	case lead.ctx.Err() != nil:
		return nil
	case err != nil:
		return err
	default:
		return fmt.Errorf("transfer leadership: replica %d did not become the leader within %d heartbeats",
			successor, quorumCheckHeartbeats)
	}
}

func newNoSuccessorError(replicaID uint64) error {
	if replicaID == raft.None {
		return fmt.Errorf("%w: transfer leadership: no other voter is healthy", ErrRefused)
	}
	return fmt.Errorf("%w: transfer leadership: replica %d is slow or not a healthy voter", ErrRefused, replicaID)
}

// chooseSuccessorLocked returns a healthy voter, or raft.None. If requestedID names one,
// it refuses a slow one. Otherwise it returns the voter with the lowest call and queue delay among
// those that are not about to be stopped or removed and do not decline, or else any.
func (t *transferrer) chooseSuccessorLocked(lead *leadership, requestedID uint64) uint64 {
	now := time.Now()
	var successor *peer
	for _, voter := range lead.peers.otherVoters {
		switch {
		case !lead.peers.isHealthy(voter):
		case requestedID != raft.None:
			isSlow := isMuchHigher(voter.estimateCallDelay(now), t.speed.getLeaderDelay(lead, now))
			if voter.id == requestedID && !voter.declinesLeadership && !isSlow {
				return voter.id
			}
		case successor == nil || t.rankSuccessorLocked(voter, now) < t.rankSuccessorLocked(successor, now):
			successor = voter
		}
	}
	if successor == nil {
		return raft.None
	}
	return successor.id
}

// rankSuccessorLocked returns the voter's call and queue delay, plus lastResortPenalty if it should not lead.
func (t *transferrer) rankSuccessorLocked(voter *peer, now time.Time) time.Duration {
	const lastResortPenalty = time.Hour
	descriptor := t.local.descriptor.Load()
	isLeaving := membership.HasPermit(descriptor, descriptor.FindMember(voter.id).GetNode()) ||
		voter.id == descriptor.Replacement.GetOldReplicaId()
	delay := voter.estimateCallDelay(now) + voter.queueDelay
	if isLeaving || voter.declinesLeadership {
		return delay + lastResortPenalty
	}
	return delay
}

// isMuchFasterLocked compares voter with leaderDelay. Its queue counts only where it exceeds the leader's.
func (t *transferrer) isMuchFasterLocked(voter *peer, leaderDelay time.Duration, now time.Time) bool {
	return isMuchHigher(leaderDelay, t.rankSuccessorLocked(voter, now)-min(voter.queueDelay, t.speed.getQueueDelay()))
}

func (t *transferrer) startTransferLocked(lead *leadership, successor uint64) {
	lead.transferring, lead.hasOrderedTransfer, lead.earlyOrderTick = true, true, 0
	lead.updateLeaseLocked()
	t.raft.TransferLeader(successor)
}

// leaveLeadershipLocked starts the transfer of a leader that is slow or unreachable.
func (t *transferrer) leaveLeadershipLocked(lead *leadership, successor uint64) {
	t.speed.declineLeadership()
	t.startTransferLocked(lead, successor)
	lead.earlyOrderTick = t.local.tickCount + earlyOrderTicks
}

// orderEarlyCampaignLocked orders the successor to campaign before it has acknowledged the entries up to lastIndex.
// Raft waits for that, which over a congested link outlasts every transfer. The order follows those entries
// on their stream. If some were lost, the other voters elect a leader without this one.
func (t *transferrer) orderEarlyCampaignLocked(lead *leadership, lastIndex uint64) {
	if !lead.transferring || lead.earlyOrderTick == 0 || t.local.tickCount < lead.earlyOrderTick {
		return
	}
	successor, hasSentAll := lead.peers.byID[t.raft.BasicStatus().LeadTransferee], false
	if successor == nil || successor.transfer != nil || !lead.peers.hasConnectedMajorityOfOthers() {
		return
	}
	t.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		hasSentAll = hasSentAll || id == successor.id && progress.Next > lastIndex
	})
	if hasSentAll {
		lead.earlyOrderTick = 0
		t.outbox.sendMessage(&peerpb.RaftMessage{
			Type: peerpb.RaftMessage_TIMEOUT_NOW, To: successor.id, Term: lead.term,
		})
	}
}

// detectAbortLocked resumes proposals once raft has given up a transfer.
func (t *transferrer) detectAbortLocked(lead *leadership) {
	if lead.transferring {
		lead.transferring = t.raft.BasicStatus().LeadTransferee != raft.None
	}
}

// transferIfStalledLocked replaces a leader that sends heartbeats but cannot
// complete writes. A transfer needs no disk write on the old leader.
func (t *transferrer) transferIfStalledLocked(lead *leadership) {
	if !t.isStalled() || lead.transferring || t.local.ticksSince(lead.startTick) < minTransferTicks {
		return
	}
	if successor := t.chooseSuccessorLocked(lead, raft.None); successor != raft.None {
		t.local.logger.Warn("transferring leadership because the disk is stalled", "successor", successor)
		t.local.counters.StallTransfers++
		t.startTransferLocked(lead, successor)
	}
}

func (t *transferrer) transferIfSlowLocked(lead *leadership) {
	// The parts of a large entry lengthen the round trips of any leader.
	if lead.proposals.hasLargeEntry() {
		return
	}
	now := time.Now()
	delay, sharesNode := t.speed.publishLeaderDelay(lead, now), t.speed.sharesNodeWithHotReplica()
	delay -= t.delayAllowance
	// Congestion explains a delay, unless the cause is known to be local.
	if !sharesNode {
		delay -= congestionFactor * t.speed.congestion.GetExcessDelay()
	}
	lead.mayBeSlow = delay > slowMargin
	successor := raft.None
	if lead.mayBeSlow && !lead.transferring {
		successor = t.chooseSuccessorLocked(lead, raft.None)
	}
	isSlow := successor != raft.None && t.isMuchFasterLocked(lead.peers.byID[successor], delay, now)
	// Parts for a lagging voter can lengthen the round trips but not the local delay, and can continue for
	// minutes. If only the round trips make the leader slow, every second tick therefore counts.
	if isSlow && t.local.tickCount%2 == 0 && lead.peers.hasEntryTransfer() &&
		!t.isMuchFasterLocked(lead.peers.byID[successor], t.speed.getLocalDelay(), now) {
		return
	}
	isPersistentlySlow := t.speed.recordTick(isSlow)
	mustTransfer := isPersistentlySlow && (sharesNode || t.speed.congestion.AllowTransfer(now))
	if mustTransfer {
		t.local.logger.Warn("transferring leadership because the node is slow",
			"delay", delay,
			"process_delay", t.speed.process.Delay(),
			"log_sync", t.speed.logSync.Median(),
			"successor", successor,
			"successor_delay", lead.peers.byID[successor].estimateCallDelay(now))
		t.local.counters.SlowTransfers++
		t.leaveLeadershipLocked(lead, successor)
	}
}

// transferToReporterLocked chooses the follower that has sent a LEADER_UNREACHABLE.
func (t *transferrer) transferToReporterLocked(lead *leadership, reporterID uint64) {
	if successor := t.chooseSuccessorLocked(lead, reporterID); successor != raft.None && !lead.transferring {
		t.local.logger.Warn("transferring leadership because the advertised address is unreachable",
			"successor", successor)
		t.leaveLeadershipLocked(lead, successor)
	}
}

// transferIfSilentLocked handles a LEADER_SILENT. Overload or a slow network would silence a successor too.
func (t *transferrer) transferIfSilentLocked(lead *leadership, reporter *peer) {
	now := time.Now()
	if max(t.speed.getLeaderDelay(lead, now), reporter.estimateRoundTrip(now)) <= maxDelayForBacklogReport {
		t.transferToReporterLocked(lead, reporter.id)
	}
}

// transferIfBackloggedLocked handles a LEADER_BACKLOGGED. The reporter is never
// the successor, because it cannot tell the leader's link from its own.
func (t *transferrer) transferIfBackloggedLocked(lead *leadership, reporterID uint64) {
	now := time.Now()
	if lead.transferring || t.speed.getLeaderDelay(lead, now) > maxDelayForBacklogReport {
		return
	}
	compareRanks := func(a, b *peer) int {
		return cmp.Compare(t.rankSuccessorLocked(a, now), t.rankSuccessorLocked(b, now))
	}
	for _, voter := range slices.SortedStableFunc(slices.Values(lead.peers.otherVoters), compareRanks) {
		if voter.id != reporterID && t.chooseSuccessorLocked(lead, voter.id) != raft.None {
			t.local.logger.Warn("transferring leadership because calls exceed the bandwidth of the node",
				"successor", voter.id, "reporter", reporterID)
			t.leaveLeadershipLocked(lead, voter.id)
			return
		}
	}
}

// backlogHistory is a follower's record of backlogs that are less than backlogHistoryTimeout apart.
type backlogHistory struct {
	lastTime      time.Time
	firstLeaderID uint64
	// hasSecondLeader means that the backlog has outlasted a leader, so the follower's own link explains it.
	hasSecondLeader bool
}

// recordBacklog reports whether the link of leaderID can be the cause of a backlog at now.
func (h *backlogHistory) recordBacklog(leaderID uint64, now time.Time) bool {
	if now.Sub(h.lastTime) >= backlogHistoryTimeout {
		*h = backlogHistory{firstLeaderID: leaderID}
	}
	h.lastTime, h.hasSecondLeader = now, h.hasSecondLeader || leaderID != h.firstLeaderID
	return !h.hasSecondLeader
}
