package simulation

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// leaderDrain moves the leading replica of a region's only cell to its only spare node.
type leaderDrain struct {
	*Region
	source, follower, destination, controlLeader *Machine
}

var drainConfig = Config{NodeCount: 4}

func startLeaderDrain(region *Region) leaderDrain {
	voters := region.WaitForVoters(faultedCell)
	spareIndex := slices.IndexFunc(region.Machines, func(machine *Machine) bool {
		return !slices.Contains(voters, machine)
	})
	controlLeader := region.requireOperation(cellindexv1.Operation_DRAIN, voters[0])
	return leaderDrain{region, voters[0], voters[1], region.Machines[spareIndex], controlLeader}
}

// requireOperation returns the control cell's leader once it has accepted the operation.
func (r *Region) requireOperation(kind cellindexv1.Operation_Kind, machines ...*Machine) *Machine {
	request := &cellindexv1.StartOperationRequest{
		Id:       fmt.Sprintf("%x", r.Random.Uint64()),
		Kind:     kind,
		Selector: &cellindexv1.NodeSelector{Nodes: ListHosts(machines...)},
	}
	return r.FindMachine(r.WaitUntil("the operation is accepted", func(status *cellindexv1.RegionStatus) bool {
		if !status.Control.Serving {
			return false
		}
		adminService := cellindexv1.NewAdminServiceClient(r.Connect(r.FindMachine(status.Control.Leader)))
		_, err := adminService.StartOperation(r.t.Context(), request)
		return err == nil
	}).Control.Leader)
}

// waitUntilDrained requires that every cell keeps its voter count meanwhile.
func (r *Region) waitUntilDrained(machines ...*Machine) {
	isOnMachines := func(replica *cellindexv1.CellReplicaStatus) bool {
		return slices.Contains(ListHosts(machines...), replica.Node)
	}
	r.WaitUntil("the nodes have no replica", func(status *cellindexv1.RegionStatus) bool {
		isDrained := true
		for _, cell := range append(status.Cells, status.Control) {
			require.GreaterOrEqual(r.t, len(cell.Voters), r.config.ReplicaCount)
			isDrained = isDrained && cell.Serving && !slices.ContainsFunc(cell.Replicas, isOnMachines)
		}
		return isDrained
	})
}

// TestDrainResumesAfterPowerLossAtEachStep uses the storage operations of a voter
// and of the destination as steps: each change of the membership is one.
func TestDrainResumesAfterPowerLossAtEachStep(t *testing.T) {
	for name, chooseMachines := range map[string]func(leaderDrain) (trigger *Machine, victims []*Machine){
		"region at a voter's step": func(d leaderDrain) (*Machine, []*Machine) {
			return d.follower, d.Machines
		},
		"region at a learner's step": func(d leaderDrain) (*Machine, []*Machine) {
			return d.destination, d.Machines
		},
		"control leader at a voter's step": func(d leaderDrain) (*Machine, []*Machine) {
			return d.follower, []*Machine{d.controlLeader}
		},
	} {
		var operationCount atomic.Int64
		Run(t, drainConfig, func(_ *testing.T, region *Region) {
			drain := startLeaderDrain(region)
			trigger, _ := chooseMachines(drain)
			trigger.Disk().SetHook(func() error {
				operationCount.Add(1)
				return nil
			})
			region.waitUntilDrained(drain.source)
			trigger.Disk().SetHook(nil)
		})
		require.Positive(t, operationCount.Load())
		stride := max(1, int(operationCount.Load()) / *crashPointCount)
		for number := 1 + stride/2; number <= int(operationCount.Load()); number += stride {
			t.Run(fmt.Sprint(name, "/operation=", number), func(t *testing.T) {
				t.Parallel()
				config := Config{NodeCount: drainConfig.NodeCount, Seed: uint64(number)}
				Run(t, config, func(_ *testing.T, region *Region) {
					drain := startLeaderDrain(region)
					trigger, victims := chooseMachines(drain)
					<-trigger.SchedulePowerLoss(number, victims...)
					PowerOff(victims...)
					time.Sleep(3 * time.Second)
					region.StartAll()
					load := region.StartLoad()
					region.waitUntilDrained(drain.source)
					PowerOff(drain.source)
					load.RequireProgress()
					load.RequireValidHistory()
				})
			})
		}
	}
}

func TestControlCellDrainsItself(t *testing.T) {
	t.Parallel()
	Run(t, Config{}, func(_ *testing.T, region *Region) {
		region.requireOperation(cellindexv1.Operation_DRAIN, region.ControlMachines()...)
		region.waitUntilDrained(region.ControlMachines()...)
		region.requireOperation(cellindexv1.Operation_REMOVE, region.ControlMachines()...)
		PowerOff(region.Machines...)
		for _, machine := range region.DataMachines() {
			machine.Start()
		}
		region.WaitUntil("it is healthy without control-only nodes", func(status *cellindexv1.RegionStatus) bool {
			return len(status.Nodes) == len(region.DataMachines()) && status.Health == cellindexv1.Health_HEALTH_HEALTHY
		})
	})
}
