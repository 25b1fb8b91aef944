package capacity

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/vokara/cellindex/internal/control/status"
)

const (
	// maxPlannedUtilization leaves room for background work and for cold caches.
	maxPlannedUtilization = 0.9
	// idleWorkPerCore represents the utilization that no call causes.
	idleWorkPerCore = 0.05
)

// Absence is a set of nodes that stop serving.
type Absence struct {
	Nodes []string
	// MovesReplicas means that the other nodes also take their replicas, and not only their leaders.
	MovesReplicas bool
}

// DescribeMissingHeadroom returns "" unless the absence would overload a remaining node.
//
// It scales work by the region's present cores per unit of it. That overestimates, because calls share more packets
// and log entries as their rate grows, so the result justifies a warning but no refusal.
func (m *Model) DescribeMissingHeadroom(cells []*status.CellView, reports status.Reports, absence Absence) string {
	if !m.HasSeveralMachines() {
		return "" // The remaining nodes get the cores of the absent ones.
	}
	var usedCores, totalWork float64
	for name, coreCount := range m.coreCounts {
		usedCores += reports[name].GetMachine().GetUtilization() * coreCount
		totalWork += idleWorkPerCore * coreCount
	}
	for _, cell := range cells {
		work := m.GetCellWork(cell.ID)
		totalWork += work.Leader + work.Voter*float64(len(cell.Status.Voters))
	}
	predicted := map[string]float64{}
	for name, work := range m.distributeWork(cells, absence) {
		added := work * usedCores / totalWork / m.GetCoreCount(name)
		if utilization := reports[name].GetMachine().GetUtilization() + added; utilization > maxPlannedUtilization {
			predicted[name] = utilization
		}
	}
	if len(predicted) == 0 {
		return ""
	}
	worst := slices.MaxFunc(slices.Sorted(maps.Keys(predicted)), func(a, b string) int {
		return cmp.Compare(predicted[a], predicted[b])
	})
	return fmt.Sprintf("%d of the remaining nodes would need over %.0f%% of their cores, and %s %.0f%%, "+
		"so calls would slow down or fail",
		len(predicted), 100*maxPlannedUtilization, worst, 100*predicted[worst])
}

// distributeWork returns the work that the absence adds to each node that gets any.
func (m *Model) distributeWork(cells []*status.CellView, absence Absence) map[string]float64 {
	isAbsent, added := map[string]bool{}, map[string]float64{}
	for _, name := range absence.Nodes {
		isAbsent[name] = true
	}
	spreadWork := func(work float64, nodes []string) {
		nodes = slices.DeleteFunc(slices.Clone(nodes), func(name string) bool {
			return work == 0 || isAbsent[name] || m.coreCounts[name] == 0
		})
		for _, name := range nodes {
			added[name] += work / float64(len(nodes))
		}
	}
	var movedWork float64
	for _, cell := range cells {
		work := m.GetCellWork(cell.ID)
		if isAbsent[cell.Status.Leader] {
			spreadWork(work.Leader, cell.Status.Voters)
		}
		for _, voter := range cell.Status.Voters {
			if absence.MovesReplicas && isAbsent[voter] {
				movedWork += work.Voter
			}
		}
	}
	spreadWork(movedWork, slices.Collect(maps.Keys(m.coreCounts)))
	return added
}
