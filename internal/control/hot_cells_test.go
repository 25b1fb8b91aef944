package control

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/controltest"
)

// These have the shapes of the layouts in docs/performance.md.
var (
	// smallMachine is 60% busy with 330 calls/s.
	smallMachine   = controltest.Machine{CoreCount: 1, CoreSpeed: 1, Concavity: 0.77}
	skewedTopology = topology{
		nodeCount: 51, strongNodeCount: 3, rackCount: 12, cellCount: 224,
		machine: smallMachine, copyDuration: 8 * time.Second,
	}
	deepTopology = topology{nodeCount: 48, rackCount: 12, cellCount: 320, machine: smallMachine}
)

// listCellsOnWeakNodes returns the data cells that have no replica on a strong node.
func (r *testRegion) listCellsOnWeakNodes() (ids []routing.CellID) {
	for _, cell := range r.ListCells()[1:] {
		if len(subtract(listVoterNodes(cell), r.listStrongNodes())) == r.replicaCount {
			ids = append(ids, routing.CellID(cell.CellId))
		}
	}
	return ids
}

// setCallRates spreads regionRate evenly, and adds each of bucketRates to the cell with its index.
func (r *testRegion) setCallRates(regionRate float64, cells []routing.CellID, bucketRates ...float64) {
	cellRate := regionRate / float64(r.cellCount)
	for index := range r.cellCount {
		r.SetCallRate(routing.CellID(index+1), cellRate)
	}
	for index, bucketRate := range bucketRates {
		r.SetCallRate(cells[index], cellRate+bucketRate)
	}
}

// listZipfRates returns the rates of the 32 most popular buckets of the standard workload.
func listZipfRates(highestRate float64) (rates []float64) {
	for index := range 32 {
		rates = append(rates, highestRate/math.Pow(float64(index+1), 0.9))
	}
	return rates
}

func (r *testRegion) listStrongNodes() []string {
	var nodes []string
	for index := r.nodeCount - r.strongNodeCount; index < r.nodeCount; index++ {
		nodes = append(nodes, formatNodeName(index))
	}
	return nodes
}

func (r *testRegion) waitUntilStrongNodeLeads(id routing.CellID) {
	r.t.Helper()
	r.waitUntil("a strong node leads "+id.String(), func() bool {
		return slices.Contains(r.listStrongNodes(), r.ListCells()[id].Leader)
	})
}

// waitUntilOnStrongNodes also checks the overlap limit at every poll.
func (r *testRegion) waitUntilOnStrongNodes(id routing.CellID) {
	r.t.Helper()
	r.waitUntil(id.String()+" is on strong nodes", func() bool {
		require.Equal(r.t, 1, r.getMaxOverlap())
		return len(subtract(listVoterNodes(r.ListCells()[id]), r.listStrongNodes())) == 0
	})
}

func TestHotCellShedsLeadersAndThenMovesToTheStrongNodes(t *testing.T) {
	runInRegion(t, skewedTopology, func(t *testing.T, r *testRegion) {
		cells := r.listCellsOnWeakNodes()
		r.setCallRates(0, nil)
		time.Sleep(minLeadershipAge)
		startTime, hotNodes := time.Now(), listVoterNodes(r.ListCells()[cells[0]])
		r.setCallRates(12_000, cells, append([]float64{5000}, listZipfRates(580)[1:]...)...)
		r.waitUntil("a copy starts", func() bool { return r.Statistics().CopyCount > 0 })
		require.Empty(t, r.listCells(func(cell controltest.CellState) bool {
			return cell.CellId > 0 && cell.CellId != uint32(cells[0]) && slices.Contains(hotNodes, cell.Leader)
		}))

		r.waitUntilStrongNodeLeads(cells[0])
		require.Less(t, time.Since(startTime), 3*r.copyDuration)
		r.waitUntilOnStrongNodes(cells[0])
		require.Less(t, time.Since(startTime), time.Minute)
		r.requireNoOscillation()
	})
}

func TestNewHotCellTakesTheStrongNodesFromOneThatHasCooled(t *testing.T) {
	runInRegion(t, skewedTopology, func(t *testing.T, r *testRegion) {
		cells := r.listCellsOnWeakNodes()
		r.setCallRates(15_000, cells, 5000)
		r.waitUntilOnStrongNodes(cells[0])
		startTime := time.Now()
		r.setCallRates(15_000, cells, 0, 5000)
		r.waitUntilStrongNodeLeads(cells[1])
		require.Less(t, time.Since(startTime), 4*r.copyDuration)
		r.waitUntilOnStrongNodes(cells[1])
	})
}

func TestUnequalMachinesWithoutHotBucketSeeNoCopy(t *testing.T) {
	runInRegion(t, skewedTopology, func(t *testing.T, r *testRegion) {
		r.setCallRates(16_000, r.listCellsOnWeakNodes(), listZipfRates(770)...)
		transferCount, copyCount := r.countActions(time.Minute)
		require.Zero(t, copyCount)
		require.LessOrEqual(t, transferCount, r.cellCount/20)
	})
}

func TestSaturatedRegionSeesNoCopyAndNoLastingTransfers(t *testing.T) {
	runInRegion(t, deepTopology, func(t *testing.T, r *testRegion) {
		random := rand.New(rand.NewPCG(1, 1))
		for _, name := range r.ListNodeNames() {
			r.SetMachine(controltest.Machine{CoreCount: 1, CoreSpeed: 1 - random.Float64()/2, Concavity: 0.96}, name)
		}
		r.setCallRates(21_000, r.listCellsOnWeakNodes(), listZipfRates(670)...)
		r.countActions(minTransferDelay)
		r.requireNoOscillation()
		require.Zero(t, r.Statistics().CopyCount)
	})
}
