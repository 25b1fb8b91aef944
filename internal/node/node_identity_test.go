package node

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

func (r *testRegion) isMapped(machine *testMachine) bool {
	mapped, _ := r.w.node.maps.Current().Node(machine.name)
	return mapped.Address == machine.address
}

// waitUntilMapped also waits until the region is healthy with those machines.
func (r *testRegion) waitUntilMapped(machines ...*testMachine) {
	r.t.Helper()
	r.waitUntil("the routing map has the addresses", func() bool {
		return !slices.ContainsFunc(machines, func(machine *testMachine) bool { return !r.isMapped(machine) })
	})
	r.routingMap = r.w.node.maps.Current()
	r.waitUntilHealthy()
	r.connectClient()
}

// newDuplicate returns a stopped machine with the name of m, another address and an empty disk.
func (m *testMachine) newDuplicate() *testMachine {
	duplicate := m.region.newMachine(m.name)
	duplicate.address, duplicate.config = m.name+"-duplicate:1", m.config
	duplicate.config.JoinAddresses = []string{m.region.w.address}
	return duplicate
}

func TestControlCellPublishesNewAddresses(t *testing.T) {
	for name, firstMovedIndex := range map[string]int{"all nodes": 0, "control nodes": 3} {
		t.Run(name, func(t *testing.T) {
			runWithControlCell(t, 1, func(t *testing.T, r *testRegion) {
				require.NoError(t, r.putObject(testCell, "key"))
				r.restartOnly()
				for _, machine := range r.listMachines()[firstMovedIndex:] {
					machine.address = machine.name + "-moved:1"
				}
				for _, machine := range r.listMachines() {
					machine.config.JoinAddresses = r.listAddresses()
				}
				r.startAll()
				r.waitUntilMapped(r.listMachines()...)
				r.requireKeys(testCell, "key")
			})
		})
	}
}

func TestNodeRegainsItsNameFromAnEmptyDuplicate(t *testing.T) {
	runWithControlCell(t, 1, func(t *testing.T, r *testRegion) {
		require.NoError(t, r.putObject(testCell, "key"))
		r.restartOnly("w", "x", "y")
		for _, duplicate := range []*testMachine{r.a.newDuplicate(), r.b.newDuplicate()} {
			duplicate.start()
			r.waitUntil("the duplicate has the name", func() bool { return r.isMapped(duplicate) })
		}
		for _, machine := range []*testMachine{r.c, r.a, r.b} {
			machine.start()
			time.Sleep(100 * time.Millisecond)
		}
		r.waitUntilMapped(r.a, r.b)
		r.requireKeys(testCell, "key")
	})
}

func TestCellsReuniteTheVotersOfTwoProcessesWithOneName(t *testing.T) {
	runWithControlCell(t, 3, func(t *testing.T, r *testRegion) {
		r.b.powerOff()
		successor := r.b.newDuplicate()
		successor.disk.fault.Store(&writeFault{"cell-001", func() error { return syscall.ENOSPC }})
		successor.start()
		time.Sleep(20 * time.Second)
		require.NoError(t, r.putObject(testCell, "key"))
		r.c.powerOff()

		r.b.start()
		time.Sleep(20 * time.Second)
		r.requireKeys(testCell, "key") // Its majority needs the earlier process.
		require.True(t, r.isMapped(successor), "it has the voters of two cells")

		r.c.start()
		successor.disk.fault.Store(nil)
		r.b = successor
		r.waitForRebuild(successor, testCell)
	})
}

func TestRejectedProcessReplacesAStoppedNodeOnlyAfterItsOwnRestart(t *testing.T) {
	runWithControlCell(t, 1, func(t *testing.T, r *testRegion) {
		replaced := r.b
		replaced.powerOff()
		r.b = replaced.newDuplicate()
		r.b.start()
		r.waitUntilMapped(r.b)
		r.waitForRebuild(r.b, testCell)
		time.Sleep(5 * time.Second)
		replaced.config.JoinAddresses = r.b.config.JoinAddresses
		replaced.start()
		time.Sleep(20 * time.Second)

		r.b.powerOff()
		time.Sleep(30 * time.Second)
		require.True(t, r.isMapped(r.b))

		r.b = replaced
		r.b.powerOff()
		r.b.start()
		r.waitUntilMapped(r.b)
	})
}

func TestStartingRegionAcceptsNoCopyOfANodeThatHasNotStarted(t *testing.T) {
	for name, advertisesOriginal := range map[string]bool{"new address": false, "original address": true} {
		t.Run(name, func(t *testing.T) {
			runInRegion(t, 1, func(t *testing.T, r *testRegion) {
				r.restartOnly()
				clone := r.c.newDuplicate()
				clone.disk = r.c.disk.copyFiles()
				if advertisesOriginal {
					clone.config.AdvertiseAddress = r.c.address
				}
				clone.start()
				r.restartOnly("a", "b", "w")
				time.Sleep(30 * time.Second)
				require.Equal(t, peerpb.ReplicaReport_STARTING, clone.findReplica(testCell).State)

				r.c.start()
				r.waitUntilHealthy()
				time.Sleep(10 * time.Second)
				require.EqualValues(t, 3, r.c.findReplica(testCell).GetStatus().GetReplicaId())
			})
		})
	}
}

func TestNodesMoveToNewAddressesOnCopiesOfTheirFiles(t *testing.T) {
	for name, movedCount := range map[string]int{"one node": 1, "all nodes": 6} {
		t.Run(name, func(t *testing.T) {
			runWithControlCell(t, 1, func(t *testing.T, r *testRegion) {
				require.NoError(t, r.putObject(testCell, "key"))
				moved := r.listMachines()[:movedCount]
				for _, machine := range moved {
					machine.powerOff()
					machine.disk, machine.address = machine.disk.copyFiles(), machine.name+"-moved:1"
				}
				for _, machine := range moved {
					machine.config.JoinAddresses = r.listAddresses()
					machine.start()
				}
				r.waitUntilMapped(moved...)
				r.requireKeys(testCell, "key")
				require.LessOrEqual(t, r.a.findReplica(testCell).ReplicaId, uint64(3))
			})
		})
	}
}

func TestCellMovesAnActiveVoterToTheProcessInTheRoutingMap(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		others := r.listMachines()
		r.a = r.a.newDuplicate() // The original keeps leading.
		r.a.start()
		var err error
		r.routingMap, err = r.routingMap.Apply(routing.Change{SetNodes: []routing.Node{r.a.describe()}})
		require.NoError(t, err)
		r.pushMap(append(others, r.a)...)
		r.waitForRebuild(r.a, testCell)
	})
}
