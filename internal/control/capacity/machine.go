// Package capacity derives from the nodes' reports how many replicas each node can
// host, and what the calls of a cell cost on it. It performs no I/O.
package capacity

import (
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
