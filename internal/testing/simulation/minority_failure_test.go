package simulation

import (
	"testing"
	"time"
)

// minorityFaults inject a fault into one machine and return the function that ends it.
var minorityFaults = map[string]func(*Region, *Machine) (end func()){
	"killed":        func(_ *Region, m *Machine) func() { m.Kill(); return m.Start },
	"shut down":     func(_ *Region, m *Machine) func() { m.Shutdown(); return m.Start },
	"powered off":   func(_ *Region, m *Machine) func() { PowerOff(m); return m.Start },
	"wiped":         func(_ *Region, m *Machine) func() { m.WipeDisk(); return m.Start },
	"isolated":      (*Region).Isolate,
	"stalled disk":  func(_ *Region, m *Machine) func() { return m.StallDisk() },
	"clock forward": func(_ *Region, m *Machine) func() { return m.StepClock(time.Hour) },
	"clock back":    func(_ *Region, m *Machine) func() { return m.StepClock(-time.Hour) },
}

// TestMinorityFailureFailsNoCall applies each fault to the leader, and then to a follower.
func TestMinorityFailureFailsNoCall(t *testing.T) {
	for name, inject := range minorityFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			Run(t, Config{}, func(t *testing.T, region *Region) {
				load := region.StartLoad()
				for voterIndex := range 2 {
					end := inject(region, region.WaitForVoters(faultedCell)[voterIndex])
					time.Sleep(faultDuration)
					end()
					region.WaitUntilHealthy()
				}
				requireNoFailedCall(t, load)
				region.RequireEqualReplicas()
			})
		})
	}
}

// The receiver needs more snapshots than it accepts at a time, and stalls for longer
// than the timeout of a transfer.
func TestRebuildOfManyReplicasConvergesAfterTheReceiverStalls(t *testing.T) {
	t.Parallel()
	Run(t, Config{CellCount: 5}, func(t *testing.T, region *Region) {
		load := region.StartLoad()
		receiver := region.DataMachines()[0]
		receiver.WipeDisk()
		receiver.Start()
		for len(receiver.listNonemptyFiles(dataDirectory+"/replicas")) == 0 {
			time.Sleep(time.Millisecond)
		}
		resume := receiver.StallDisk()
		time.Sleep(20 * time.Second)
		resume()

		region.RequireEqualReplicas()
		requireNoFailedCall(t, load)
	})
}
