package control

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/status"
)

// extendedRepairDelay applies to a replica that is expected to recover: its node
// is under maintenance or in a lost zone, or is reachable and retries by itself.
const extendedRepairDelay = 30 * time.Minute

const (
	// stuckLearnerTimeout is how long a learner on a reachable node may leave its leader
	// without an answer. One that receives a snapshot answers.
	stuckLearnerTimeout = 30 * time.Second
	// For destinationPenaltyPeriod after it had a stuck learner, a node is the last choice for a copy.
	destinationPenaltyPeriod = 30 * time.Minute
	// After stalledCopyTimeout without progress, a copy holds no slot of the copyBudget.
	stalledCopyTimeout = 2 * time.Minute
	// Beyond maxCopySizeFactor times the size of its cell, the data that a copy receives is repetition and no progress.
	maxCopySizeFactor = 4
)

// failureDetector measures how long each failure has lasted without interruption.
// It is lost with leadership, which only delays a repair.
type failureDetector struct {
	// unreachableSince covers the nodes that hold a replica and are not reserved.
	unreachableSince map[string]time.Time
	// lastZoneLossAt covers the nodes of unreachableSince whose zone has been lost during that time.
	lastZoneLossAt map[string]time.Time
	// hasLostZone and updateTime are of the latest observation.
	hasLostZone bool
	updateTime  time.Time
	// unhealthySince covers the members of serving cells. It restarts whenever a member's snapshot advances.
	unhealthySince map[memberKey]time.Time
	// snapshotBytes has what each member of unhealthySince has received.
	snapshotBytes map[memberKey]uint64
	// lastUnreachableAt covers the nodes that hold a replica.
	lastUnreachableAt map[string]time.Time
	// fullSince covers the nodes that hold a replica and have a full disk.
	fullSince map[string]time.Time
	// silentLearnerSince covers the learners of serving cells on reachable nodes.
	silentLearnerSince map[cellNode]time.Time
	// lastStuckLearnerAt covers the nodes that had one within destinationPenaltyPeriod.
	lastStuckLearnerAt map[string]time.Time
}

type memberKey struct {
	cell      routing.CellID
	replicaID uint64
}

func (d *failureDetector) update(
	routingMap *routing.Map, cells []*status.CellView, reports status.Reports, reserved reservations,
) {
	previous, now := *d, time.Now()
	*d = failureDetector{
		unreachableSince:  map[string]time.Time{},
		unhealthySince:    map[memberKey]time.Time{},
		snapshotBytes:     map[memberKey]uint64{},
		lastUnreachableAt: map[string]time.Time{},
		fullSince:         map[string]time.Time{},
		lastZoneLossAt:    map[string]time.Time{},
		updateTime:        now,
	}
	d.updateLearners(&previous, cells, reports)
	for _, cell := range cells {
		for _, member := range cell.Status.Replicas {
			d.lastUnreachableAt[member.Node] = previous.lastUnreachableAt[member.Node]
			if reports[member.Node] == nil && reserved[member.Node] == nil {
				d.lastUnreachableAt[member.Node] = now
				d.unreachableSince[member.Node] = cmp.Or(previous.unreachableSince[member.Node], now)
			}
			if reports[member.Node].GetDisk().GetFull() {
				d.fullSince[member.Node] = cmp.Or(previous.fullSince[member.Node], now)
			}
			key := memberKey{cell.ID, member.Id}
			if !member.Healthy && cell.Status.Serving && !isReplicating(cell, member) && !sharesSlowness(cell, member) {
				d.unhealthySince[key] = cmp.Or(previous.unhealthySince[key], now)
				received := cell.Replicas[member.Node].GetStatus().GetCounters().GetSnapshotBytesReceived()
				d.snapshotBytes[key] = received
				if received > previous.snapshotBytes[key] && received <= maxCopySizeFactor*cell.Status.DiskBytes {
					d.unhealthySince[key] = now
				}
			}
		}
	}
	d.penalizeStalledDestinations(cells, reports)
	d.updateZones(&previous, routingMap)
}

// penalizeStalledDestinations treats a reachable node on which every copy is stalled like one with a stuck learner.
func (d *failureDetector) penalizeStalledDestinations(cells []*status.CellView, reports status.Reports) {
	hasProgress := map[string]bool{}
	for _, cell := range cells {
		for _, member := range cell.Status.Replicas {
			if !member.Voter && reports[member.Node] != nil {
				isStalled := d.isUnhealthyFor(cell, member, stalledCopyTimeout)
				hasProgress[member.Node] = hasProgress[member.Node] || !isStalled
			}
		}
	}
	for node, isAdvancing := range hasProgress {
		if !isAdvancing {
			d.lastStuckLearnerAt[node] = d.updateTime
		}
	}
}

// updateZones finds the lost zones: those in which several, and most, of the nodes with replicas are unreachable.
func (d *failureDetector) updateZones(previous *failureDetector, routingMap *routing.Map) {
	if len(d.unreachableSince) == 0 {
		return
	}
	topology := routing.NewTopology(routingMap.Nodes(), routing.NodeRoles{})
	if topology.CountDataZones() < 2 {
		return
	}
	hostCounts, unreachableCounts := map[routing.Domain]int{}, map[routing.Domain]int{}
	for node := range d.lastUnreachableAt {
		hostCounts[topology.FindDomain(node, routing.ZoneLevel)]++
	}
	for node := range d.unreachableSince {
		unreachableCounts[topology.FindDomain(node, routing.ZoneLevel)]++
	}
	for node := range d.unreachableSince {
		zone := topology.FindDomain(node, routing.ZoneLevel)
		if unreachableCounts[zone] > max(1, hostCounts[zone]/2) {
			d.lastZoneLossAt[node], d.hasLostZone = d.updateTime, true
		} else if at, found := previous.lastZoneLossAt[node]; found {
			d.lastZoneLossAt[node] = at
		}
	}
}

// isAwaitingZone reports whether node, which is unreachable, is expected to return with its zone. The nodes
// of a zone do not return at the same moment, so repairDelay starts again when most of them have.
func (d *failureDetector) isAwaitingZone(node string, repairDelay time.Duration) bool {
	lastLossAt, found := d.lastZoneLossAt[node]
	return found && d.updateTime.Sub(lastLossAt) <= repairDelay &&
		time.Since(d.unreachableSince[node]) < extendedRepairDelay
}

func (d *failureDetector) updateLearners(previous *failureDetector, cells []*status.CellView, reports status.Reports) {
	d.silentLearnerSince, d.lastStuckLearnerAt = map[cellNode]time.Time{}, map[string]time.Time{}
	for node, at := range previous.lastStuckLearnerAt {
		if time.Since(at) < destinationPenaltyPeriod {
			d.lastStuckLearnerAt[node] = at
		}
	}
	for _, cell := range cells {
		for _, member := range cell.Status.Replicas {
			if member.Voter || !cell.Status.Serving || reports[member.Node] == nil ||
				cell.FindProgress(member.Id).GetActive() {
				continue
			}
			key := cellNode{cell.ID, member.Node}
			d.silentLearnerSince[key] = cmp.Or(previous.silentLearnerSince[key], time.Now())
			if d.hasStuckLearner(cell, member.Node) {
				d.lastStuckLearnerAt[member.Node] = time.Now()
			}
		}
	}
}

// hasStuckLearner reports whether node runs but cannot host its learner of cell, as with a failed disk.
func (d *failureDetector) hasStuckLearner(cell *status.CellView, node string) bool {
	silentSince, isSilent := d.silentLearnerSince[cellNode{cell.ID, node}]
	return isSilent && time.Since(silentSince) >= stuckLearnerTimeout
}

// explainStalledCopy returns why the learner of a serving cell makes no progress, or "".
func (d *failureDetector) explainStalledCopy(cell *status.CellView, learner *cellindexv1.CellReplicaStatus) string {
	switch {
	case cell.IsUnreachable(learner):
		return "the node is unreachable"
	case d.hasStuckLearner(cell, learner.Node):
		return "the replica does not answer its leader"
	case d.isUnhealthyFor(cell, learner, stalledCopyTimeout):
		return fmt.Sprintf("the replica has neither received new data nor caught up for over %v", stalledCopyTimeout)
	}
	return ""
}

// listPenalizedNodes returns the sorted nodes that are the last choice for a copy.
func (d *failureDetector) listPenalizedNodes() []string {
	return slices.Sorted(maps.Keys(d.lastStuckLearnerAt))
}

// isReplicating reports whether the cell's leader is satisfied with member. That
// overrules the control cell, which may be the only one that cannot reach it.
func isReplicating(cell *status.CellView, member *cellindexv1.CellReplicaStatus) bool {
	return cell.FindProgress(member.Id).GetHealthy()
}

// sharesSlowness reports whether member is one of a majority of voters that answer their leader but do not keep up.
// Their disks are then slow, and a copy would add to that.
func sharesSlowness(cell *status.CellView, member *cellindexv1.CellReplicaStatus) bool {
	isSlow := func(member *cellindexv1.CellReplicaStatus) bool {
		return member.Voter && cell.FindProgress(member.Id).GetActive() && !isReplicating(cell, member)
	}
	slowCount := 0
	for _, other := range cell.Status.Replicas {
		if isSlow(other) {
			slowCount++
		}
	}
	return isSlow(member) && 2*slowCount > len(cell.Status.Voters)
}

// hasFailed reports whether member should be replaced. A replica of a cell that
// does not serve never should, because it may be needed for a majority.
func (d *failureDetector) hasFailed(
	cell *status.CellView, member *cellindexv1.CellReplicaStatus, repairDelay time.Duration,
) bool {
	if fullSince, isFull := d.fullSince[member.Node]; isFull {
		return cell.Status.Serving && time.Since(fullSince) >= repairDelay
	}
	if unreachableSince, isUnreachable := d.unreachableSince[member.Node]; isUnreachable {
		// A learner has nothing that is worth the wait.
		return d.isUnhealthyFor(cell, member, 0) && time.Since(unreachableSince) >= repairDelay &&
			(!member.Voter || !d.isAwaitingZone(member.Node, repairDelay))
	}
	return (!member.Voter && d.hasStuckLearner(cell, member.Node)) ||
		d.isUnhealthyFor(cell, member, max(repairDelay, extendedRepairDelay))
}

func (d *failureDetector) isUnhealthyFor(
	cell *status.CellView, member *cellindexv1.CellReplicaStatus, duration time.Duration,
) bool {
	unhealthySince, isUnhealthy := d.unhealthySince[memberKey{cell.ID, member.Id}]
	return isUnhealthy && time.Since(unhealthySince) >= duration
}
