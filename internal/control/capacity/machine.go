// Package capacity derives from the nodes' reports how many replicas each node can
// host, and what the calls of a cell cost on it. It performs no I/O.
package capacity

import (
	"cmp"
	"net"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

// Machine is the data nodes that share a set of cores. In production it has one.
type Machine []*peerpb.NodeReport

// GroupByMachine returns the machines of the data nodes, in any order.
func GroupByMachine(reports map[string]*peerpb.NodeReport) (machines []Machine) {
	type machineID struct{ host, cpuMask string }
	indexByID := map[machineID]int{}
	for _, report := range reports {
		if report.ControlOnly {
			continue
		}
		id := machineID{getHost(report.Address), report.Machine.GetCpuMask()}
		index, found := indexByID[id]
		if !found {
			index, machines = len(machines), append(machines, nil)
			indexByID[id] = index
		}
		machines[index] = append(machines[index], report)
	}
	return machines
}

func getHost(address string) string {
	host, _, _ := net.SplitHostPort(address)
	if net.ParseIP(host).IsLoopback() {
		return "localhost"
	}
	return host
}

// GetCoreCounts returns, by data node, its share of its machine's cores. A node that
// does not report its machine gets the median of the others, or 1.
func GetCoreCounts(reports map[string]*peerpb.NodeReport) map[string]float64 {
	coreCounts := make(map[string]float64, len(reports))
	var reported []float64
	for _, machine := range GroupByMachine(reports) {
		for _, node := range machine {
			coreCounts[node.Name] = node.Machine.GetCoreCount() / float64(len(machine))
			if coreCounts[node.Name] > 0 {
				reported = append(reported, coreCounts[node.Name])
			}
		}
	}
	median := findMedian(reported)
	for name, coreCount := range coreCounts {
		coreCounts[name] = cmp.Or(coreCount, median, 1)
	}
	return coreCounts
}
