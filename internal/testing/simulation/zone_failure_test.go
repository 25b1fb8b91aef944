package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/vokara/cellindex/internal/base/routing"
)

// zoneFaults inject a fault into the zone of a machine, and return the function that ends it.
var zoneFaults = map[string]func(*Region, *Machine) (end func()){
	"zone power loss": func(region *Region, machine *Machine) func() {
		zone, _ := region.splitByZone(machine)
		PowerOff(zone...)
		return func() { startMachines(zone) }
	},
	"zone isolation": func(region *Region, machine *Machine) func() {
		zone, others := region.splitByZone(machine)
		return region.Partition(ListHosts(zone...), ListHosts(others...))
	},
	"silent zone": func(region *Region, machine *Machine) func() {
		zone, _ := region.splitByZone(machine)
		return region.Partition(ListHosts(zone...), append(ListHosts(region.Machines...), ClientHosts...))
	},
}

// splitByZone returns the machines in the zone of member, and the others.
func (r *Region) splitByZone(member *Machine) (inside, outside []*Machine) {
	inside = slices.DeleteFunc(slices.Clone(r.Machines), func(other *Machine) bool { return other.zone != member.zone })
	return inside, slices.DeleteFunc(slices.Clone(r.Machines), func(other *Machine) bool {
		return other.zone == member.zone
	})
}

func startMachines(machines []*Machine) {
	for _, machine := range machines {
		machine.Start()
	}
}

func TestZoneFailureFailsNoCall(t *testing.T) {
	for name, inject := range zoneFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			Run(t, Config{NodeCount: 7, ZoneCount: 3, CellCount: 3}, func(t *testing.T, region *Region) {
				load := region.StartLoad()
				end := inject(region, region.WaitForVoters(faultedCell)[0])
				time.Sleep(faultDuration)
				end()
				region.WaitUntilHealthy()
				requireNoFailedCall(t, load)
			})
		})
	}
}

// The first zone has two of the five voters of the data cells, and three of the seven racks.
func TestEveryCellRestartsWithoutOneZone(t *testing.T) {
	t.Parallel()
	Run(t, Config{NodeCount: 7, ZoneCount: 3, CellCount: 2, ReplicaCount: 5}, func(_ *testing.T, region *Region) {
		load := region.StartLoad()
		_, others := region.splitByZone(region.Machines[0])
		PowerOff(region.Machines...)
		startMachines(others)
		region.WaitForCell(routing.CellID(1))
		region.WaitForCell(routing.CellID(2))
		region.ConnectToControl()
		load.RequireProgress()
		load.RequireValidHistory()
	})
}

func TestRandomFaultsWithZones(t *testing.T) {
	runSeeds(t, []Config{
		{NodeCount: 6, ZoneCount: 3, CellCount: 2},
		{NodeCount: 5, ZoneCount: 4, CellCount: 2},
		{NodeCount: 7, ZoneCount: 3, CellCount: 2, ReplicaCount: 5},
	}, runRandomFaults)
}
