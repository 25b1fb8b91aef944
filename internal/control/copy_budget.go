package control

import (
	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/control/status"
	"github.com/vokara/cellindex/internal/replica/membership"
)

const (
	// maxCopiesPerNode limits the replicas that a node receives. The cell chooses the sender.
	maxCopiesPerNode = 2
	// The region copies one replica per nodesPerCopy nodes, and at least minCopyLimit.
	nodesPerCopy = 2
	minCopyLimit = 4
	// If more than massFailureFraction of the nodes or a zone have failed, the
	// likely cause is the network or the power, and their data is intact. Copying it
	// all would only load the survivors, so the limit drops.
	massFailureFraction  = 0.25
	massFailureCopyLimit = 2
)

// copyBudget counts the running copies, which drains, repairs and moves share.
type copyBudget struct {
	runningCount, limit int
	receiveCounts       map[string]int
}

func (r *region) newCopyBudget() *copyBudget {
	nodeCount := r.routingMap.NodeCount()
	budget := &copyBudget{
		limit:         max(minCopyLimit, nodeCount/nodesPerCopy),
		receiveCounts: map[string]int{},
	}
	failedCount := len(r.failures.unreachableSince) + len(r.failures.fullSince)
	if r.failures.hasLostZone || float64(failedCount) > massFailureFraction*float64(nodeCount) {
		budget.limit = massFailureCopyLimit
	}
	for _, cell := range r.cells {
		if !cell.Status.Serving {
			continue
		}
		for _, member := range cell.Status.Replicas {
			if r.isCopying(cell, member) {
				budget.chargeCopy(member.Node)
			}
		}
	}
	return budget
}

// isCopying reports whether member is a new replica that advances. One that is stalled, or that
// has caught up and awaits the end of a reservation, would otherwise keep every other copy waiting.
func (r *region) isCopying(cell *status.CellView, member *cellindexv1.CellReplicaStatus) bool {
	isNew := !member.Voter
	if replacement := cell.Descriptor.Replacement; replacement != nil {
		isNew = member.Id == replacement.NewReplicaId
	}
	awaitsRelease := member.Healthy && membership.HasPermit(cell.Descriptor, member.Node)
	return isNew && !awaitsRelease && r.failures.explainStalledCopy(cell, member) == ""
}

func (b *copyBudget) isExhausted() bool { return b.runningCount >= b.limit }

func (b *copyBudget) canReceive(node string) bool { return b.receiveCounts[node] < maxCopiesPerNode }

// chargeCopy counts only what destination can receive at once. Its cells can begin any number of rebuilds.
func (b *copyBudget) chargeCopy(destination string) {
	if b.canReceive(destination) {
		b.runningCount++
	}
	b.receiveCounts[destination]++
}
