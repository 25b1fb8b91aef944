package control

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
		if replacement := cell.Descriptor.Replacement; replacement != nil {
			// The stuck rebuilds of one failed disk would otherwise leave no budget to replace them.
			node := cell.Descriptor.FindMember(replacement.NewReplicaId).GetNode()
			if !r.failures.hasStuckLearner(cell, node) {
				budget.chargeCopy(node)
			}
			continue
		}
		for _, learner := range cell.Status.Learners {
			budget.chargeCopy(learner)
		}
	}
	return budget
}

func (b *copyBudget) isExhausted() bool { return b.runningCount >= b.limit }

func (b *copyBudget) canReceive(node string) bool { return b.receiveCounts[node] < maxCopiesPerNode }

func (b *copyBudget) chargeCopy(destination string) {
	b.runningCount++
	b.receiveCounts[destination]++
}
