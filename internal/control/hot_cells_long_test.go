//go:build long

package control

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/control/controltest"
)

// These have the shapes of the layouts in docs/reference/performance.md.
var (
	skewedTopology = topology{
		nodeCount: 51, strongNodeCount: 3, rackCount: 12, cellCount: 224,
		machine: smallMachine, copyDuration: 8 * time.Second,
	}
	deepTopology = topology{nodeCount: 48, rackCount: 12, cellCount: 320, machine: smallMachine}
)

// listZipfRates returns the rates of the 32 most popular buckets of the standard workload.
func listZipfRates(highestRate float64) (rates []float64) {
	for index := range 32 {
		rates = append(rates, highestRate/math.Pow(float64(index+1), 0.9))
	}
	return rates
}

func TestHotCellReachesTheStrongNodesOfADenseRegion(t *testing.T) {
	runInRegion(t, skewedTopology, checkHotCellRelief)
}

func TestHotCellsOfALargeRegionAreRelievedInParallel(t *testing.T) {
	halfTopology := skewedTopology
	halfTopology.nodeCount, halfTopology.strongNodeCount, halfTopology.cellCount = 450, 18, 2048
	runInRegion(t, halfTopology, func(t *testing.T, r *testRegion) {
		startTime, cells := time.Now(), r.listCellsOnWeakNodes()
		r.setCallRates(130_000, cells, listZipfRates(4200)...)
		for _, id := range cells[:4] {
			r.waitUntilStrongNodeLeads(id)
			t.Logf("%s: %v of simulated time, %d copies", id, time.Since(startTime), r.Statistics().CopyCount)
		}
		require.Less(t, time.Since(startTime), time.Minute)
		r.waitUntilOnStrongNodes(cells[0])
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
