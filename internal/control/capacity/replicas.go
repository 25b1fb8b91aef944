package capacity

import "github.com/vokara/cellindex/internal/base/peerpb"

const (
	// A node with one core and 4 GiB hosts about 40 replicas: the usual 25, and its
	// share of a lost rack or of a large drain.
	memoryBytesPerReplica = 96 << 20
	replicasPerCore       = 48
	// maxReplicasPerNode bounds restart time and open files on a large machine.
	maxReplicasPerNode = 256
	// defaultReplicasPerNode applies to a node that does not report its machine.
	// Sharing a machine lowers no limit below it, since such regions hold little data.
	defaultReplicasPerNode = 96
)

// GetReplicaLimits returns, by data node, the number of replicas that it can host.
func GetReplicaLimits(reports map[string]*peerpb.NodeReport) map[string]int {
	limits := make(map[string]int, len(reports))
	for _, machine := range GroupByMachine(reports) {
		for _, node := range machine {
			limits[node.Name] = getReplicaLimit(node.Machine, len(machine))
		}
	}
	return limits
}

func getReplicaLimit(machine *peerpb.MachineReport, sharingNodeCount int) int {
	if machine == nil {
		return defaultReplicasPerNode
	}
	limit := min(int(machine.MemoryBytes/memoryBytesPerReplica), int(machine.CoreCount*replicasPerCore))
	return max(1, min(limit, max(limit/sharingNodeCount, defaultReplicasPerNode), maxReplicasPerNode))
}
