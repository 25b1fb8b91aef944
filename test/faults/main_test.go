// Package faults tests and measures regions of real processes under directed faults.
package faults

import (
	"syscall"
	"testing"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

// faultedCell is the cell at which faults are aimed.
const faultedCell routing.CellID = 1

// failureModes are a process that is killed, which closes its connections, and one that goes silent.
var failureModes = []struct {
	name   string
	signal syscall.Signal
}{{"dead", syscall.SIGKILL}, {"hung", syscall.SIGSTOP}}

func TestMain(m *testing.M) { devtest.Main(m) }

// findVoters returns the nodes of a cell's voters, the leader's first.
func findVoters(region *devtest.Region, id routing.CellID) []*devcluster.Process {
	cell := region.WaitForCell(id)
	voters := []*devcluster.Process{region.FindNode(cell.Leader)}
	for _, name := range cell.Voters {
		if name != cell.Leader {
			voters = append(voters, region.FindNode(name))
		}
	}
	return voters
}
