package faults

import "github.com/vokara/cellindex/internal/testing/devcluster"

// SetPartition blocks both directions between two groups of processes, and
// nothing else. Empty groups heal the network.
func SetPartition(ruleFile string, first, second []*devcluster.Process) error {
	var blocked []link
	for _, a := range first {
		for _, b := range second {
			if a != b {
				blocked = append(blocked, link{a.Address, b.Address}, link{b.Address, a.Address})
			}
		}
	}
	return writeRules(ruleFile, blocked)
}
