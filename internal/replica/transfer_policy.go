package replica

import (
	"time"
)

const (
	// After each attempt, a replica waits minBackoffTicks for the next, doubled up to maxBackoffDoublings
	// times. backoffResetTicks without an attempt end the doubling.
	minBackoffTicks     = 10
	maxBackoffDoublings = 5
	backoffResetTicks   = 2 * minBackoffTicks << maxBackoffDoublings
	// maxSuccessorPenalty bounds what a voter's queue or its being a last resort adds to its call delay,
	// so that neither keeps a leader which makes no progress.
	maxSuccessorPenalty = 900 * time.Millisecond
	// A saturated disk is slow from minSlowDiskDelay, which means 80 reads per second. Any working disk is faster,
	// so a voter whose disk has not been saturated is probably better. A successor's delay must be lower by
	// slowDiskFactor, because the rates of equal disks vary, and its caches are cold.
	minSlowDiskDelay = 400 * time.Millisecond
	slowDiskFactor   = 4
	// slowDiskTickLimit lets the voters report first, to a new leader too, that their disks are as slow.
	slowDiskTickLimit = 3 * heartbeatTicks
)

// transferPolicy decides whether a leader leaves without being asked to. One rule covers every transferCause:
//
//  1. The successor is measurably better. Slowness that the voters share is no cause, because an election
//     adds syncs and messages to it.
//  2. The replica's attempts back off exponentially, and it declines the leadership after each.
//  3. The node has a budget, which shrinks while its peers are slow too.
type transferPolicy struct {
	local     *localState
	speed     *speedMonitor
	transfers *transferrer
	// getLogStall and getMachineStall return how long that part has been stalled, or 0.
	getLogStall, getMachineStall func() time.Duration
	delayAllowance               time.Duration

	// attemptCount counts the attempts that were less than backoffResetTicks apart. The last was at attemptTick.
	attemptCount int
	attemptTick  uint64
}

// transferCause is a fault of the leader.
type transferCause struct {
	description string
	// delay is what the fault adds to a call.
	delay time.Duration
	// isBetter reports whether a voter is known not to share the fault.
	isBetter func(*peer) bool
	// isLocal exempts a fault that cannot stem from congestion from the node's budget.
	isLocal bool
}

// leaveIfAllowedLocked applies the rule, and reports whether it has started a transfer.
func (p *transferPolicy) leaveIfAllowedLocked(lead *leadership, cause transferCause) bool {
	if lead.transferring || p.isBackingOff() {
		return false
	}
	now, successor := time.Now(), p.transfers.chooseSuccessorLocked(lead, cause.isBetter)
	if successor == nil || !cause.isLocal && !p.speed.congestion.AllowTransfer(cause.delay, now) {
		return false
	}
	p.local.logger.Warn("transferring leadership because "+cause.description,
		"delay", cause.delay,
		"process_delay", p.speed.process.Delay(),
		"log_sync", p.speed.logSync.estimateDuration(),
		"successor", successor.id,
		"successor_delay", successor.estimateCallDelay(now))
	p.recordAttempt()
	p.transfers.startTransferLocked(lead, successor.id)
	return true
}

func (p *transferPolicy) isBackingOff() bool {
	return p.attemptCount > 0 &&
		p.local.ticksSince(p.attemptTick) < minBackoffTicks<<min(p.attemptCount-1, maxBackoffDoublings)
}

func (p *transferPolicy) recordAttempt() {
	if p.local.ticksSince(p.attemptTick) >= backoffResetTicks {
		p.attemptCount = 0
	}
	p.attemptCount, p.attemptTick = p.attemptCount+1, p.local.tickCount
	p.speed.declineLeadership()
}

// discountDelay returns the part of a leader's delay that congestion does not explain.
func (p *transferPolicy) discountDelay(delay time.Duration) time.Duration {
	return delay - congestionFactor*p.speed.congestion.GetExcessDelay()
}

// isMuchFasterLocked compares voter with leaderDelay. Its queue counts only where it exceeds the leader's.
func (p *transferPolicy) isMuchFasterLocked(voter *peer, leaderDelay time.Duration) bool {
	penalty := min(max(voter.queueDelay-p.speed.getQueueDelay(), 0), maxSuccessorPenalty)
	if p.transfers.isLastResortLocked(voter) {
		penalty = maxSuccessorPenalty
	}
	return isMuchHigher(leaderDelay, voter.estimateCallDelay(time.Now())+penalty)
}

// leaveIfStalledLocked replaces a leader that sends heartbeats but cannot complete writes.
// A transfer needs no disk write on the old leader.
func (p *transferPolicy) leaveIfStalledLocked(lead *leadership) {
	logStall := p.getLogStall()
	stall := max(logStall, p.getMachineStall())
	if stall == 0 {
		return
	}
	// A voter's reported delay can predate the stall. Its acknowledgements cover the same entries and time.
	delay := p.discountDelay(stall)
	syncsMuchFaster := func(voter *peer) bool {
		return lead.peers.isActive(voter) && isMuchHigher(delay, voter.acknowledgements.estimateDelay())
	}
	// The election and every later write wait for the syncs of a majority, whoever leads.
	if !lead.peers.hasMajority(isMuchHigher(delay, logStall), syncsMuchFaster) {
		return
	}
	isBetter := func(voter *peer) bool { return syncsMuchFaster(voter) && p.isMuchFasterLocked(voter, delay) }
	cause := transferCause{description: "the disk is stalled", delay: stall, isBetter: isBetter}
	if p.leaveIfAllowedLocked(lead, cause) {
		p.local.counters.StallTransfers++
	}
}

// leaveIfSlowLocked replaces a leader whose call delay has been much higher than a voter's for slowTickLimit ticks.
func (p *transferPolicy) leaveIfSlowLocked(lead *leadership) {
	// The parts of a large entry lengthen the round trips of any leader.
	if lead.proposals.hasLargeEntry() {
		return
	}
	cause := transferCause{
		description: "the node is slow",
		delay:       p.speed.publishLeaderDelay(lead, time.Now()),
		isLocal:     p.speed.sharesNodeWithHotReplica(),
	}
	delay := cause.delay - p.delayAllowance - p.getSharedSyncDelayLocked(lead)
	// If every majority includes this replica, a successor's writes would cross its link too.
	if !lead.peers.hasConnectedMajorityOfOthers() {
		delay -= cause.delay - p.speed.getLocalDelay()
	}
	if !cause.isLocal {
		delay = p.discountDelay(delay)
	}
	cause.isBetter = func(voter *peer) bool { return p.isMuchFasterLocked(voter, delay) }
	lead.mayBeSlow = delay > slowMargin
	var successor *peer
	if lead.mayBeSlow && !lead.transferring {
		successor = p.transfers.chooseSuccessorLocked(lead, cause.isBetter)
	}
	// Parts for a lagging voter can lengthen the round trips but not the local delay, and can continue for
	// minutes. If only the round trips make the leader slow, every second tick therefore counts.
	if successor != nil && p.local.tickCount%2 == 0 && lead.peers.hasEntryTransfer() &&
		!p.isMuchFasterLocked(successor, p.speed.getLocalDelay()) {
		return
	}
	isPersistentlySlow := p.speed.recordTick(successor != nil)
	if isPersistentlySlow && p.leaveIfAllowedLocked(lead, cause) {
		p.local.counters.SlowTransfers++
	}
}

// leaveIfDiskReadsSlowlyLocked replaces a leader whose disk cannot keep up with its reads. Followers can
// answer the clients' reads, but each write needs the leader's.
func (p *transferPolicy) leaveIfDiskReadsSlowlyLocked(lead *leadership) {
	delay := p.speed.disk.GetCurrentDelay()
	if delay < minSlowDiskDelay+p.delayAllowance {
		lead.slowDiskTickCount = 0
		return
	}
	if lead.slowDiskTickCount++; lead.slowDiskTickCount < slowDiskTickLimit {
		return
	}
	isBetter := func(voter *peer) bool {
		return !p.transfers.isLastResortLocked(voter) &&
			delay > slowDiskFactor*(voter.estimateCallDelay(time.Now())+voter.queueDelay)
	}
	cause := transferCause{description: "the disk reads slowly", delay: delay, isBetter: isBetter}
	if p.leaveIfAllowedLocked(lead, cause) {
		p.speed.hasLeftSlowDisk = true
		p.local.counters.SlowTransfers++
	}
}

// getSharedSyncDelayLocked returns the leader's log sync if it is long and every majority includes
// a voter whose sync is similar, and otherwise 0. Writes would wait for it under any leader.
func (p *transferPolicy) getSharedSyncDelayLocked(lead *leadership) time.Duration {
	logSync := p.speed.logSync.estimateDuration()
	if logSync < tickInterval || lead.peers.hasMajority(false, func(voter *peer) bool {
		syncDelay := max(voter.localDelay, voter.acknowledgements.estimateDelay()-voter.estimateRoundTrip(time.Now()))
		return !lead.peers.isActive(voter) || isMuchHigher(logSync, syncDelay)
	}) {
		return 0
	}
	return logSync
}
