package controltest

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// The true cost of a call. It differs from the estimates of package capacity, as it does on real machines.
const (
	leaderCallSeconds   = 250e-6
	followerCallSeconds = 40e-6
	writeFraction       = 0.25
	// measurementNoise is the largest relative error of a reported rate, speed or utilization.
	measurementNoise = 0.1
)

// Machine is the hardware of a node. Without a CoreCount, the node reports no machine.
type Machine struct {
	CoreCount, CoreSpeed float64
	// ExternalUtilization is caused by other processes.
	ExternalUtilization float64
	// Concavity is between 0 and 1, and lowers the exponent of the demand: calls get cheaper
	// with their rate where packets share interrupts.
	Concavity  float64
	IsDiskFull bool
	// HasFailedDisk stops the node's replicas, although the node answers.
	HasFailedDisk bool
	// StallsCopies keeps the learners on the node from receiving data, although they answer.
	StallsCopies bool
	// HasDamage makes the replicas on the node report that a scrub has found damage.
	HasDamage bool
	// UnreachablePeers are the nodes that do not answer the node's probes.
	UnreachablePeers []string
	IsControlOnly    bool
	// RegionID is the region to which the data directory is bound, or "".
	RegionID string
	// IsLagging makes the followers on the node unhealthy.
	IsLagging bool
	// CallDelay is what leaders measure for the replicas on the node.
	CallDelay time.Duration
	// ExcessDelay is what the node reports for its own calls.
	ExcessDelay time.Duration
	// IsRefusedAsLeader makes every cell refuse a transfer to the node.
	IsRefusedAsLeader bool
	// DeclinesLeadership applies to the replicas that the node has had since their cell was created.
	DeclinesLeadership bool
}

// SetMachine changes the hardware of the named nodes.
func (f *Fleet) SetMachine(machine Machine, names ...string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, name := range names {
		f.nodes[name].machine = machine
	}
}

// SetCallRate changes the calls per second of a cell.
func (f *Fleet) SetCallRate(id routing.CellID, callsPerSecond float64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.cells[id].callsPerSecond = callsPerSecond
}

// GetDemand returns the true CPU demand on a node as a share of its cores, which can exceed 1.
func (f *Fleet) GetDemand(name string) float64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.nodes[name].getDemandLocked()
}

func (n *node) getDemandLocked() float64 {
	var cores float64
	for _, hosted := range n.cells {
		callSeconds := followerCallSeconds
		if hosted.findLeaderLocked().GetNode() == n.self.Name {
			callSeconds = leaderCallSeconds
		}
		cores += hosted.callsPerSecond * callSeconds
	}
	return n.machine.ExternalUtilization + math.Pow(
		cores/(n.machine.CoreCount*n.machine.CoreSpeed), 1-n.machine.Concavity,
	)
}

func (n *node) reportMachineLocked() *peerpb.MachineReport {
	if n.machine.CoreCount == 0 {
		return nil
	}
	return &peerpb.MachineReport{
		CoreCount:   n.machine.CoreCount,
		CoreSpeed:   n.addNoiseLocked(n.machine.CoreSpeed),
		Utilization: min(1, n.addNoiseLocked(n.getDemandLocked())),
		MemoryBytes: uint64(n.machine.CoreCount * (4 << 30)),
	}
}

func (n *node) addNoiseLocked(value float64) float64 {
	return value * (1 + measurementNoise*(2*n.random.Float64()-1))
}

// newRandom gives each node its own sequence, so that the order of reports does not matter.
func newRandom(nodeIndex int) *rand.Rand { return rand.New(rand.NewPCG(uint64(nodeIndex), 0)) }
