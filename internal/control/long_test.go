//go:build long

package control

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGuardUnderManyRandomFailuresAndCommands(t *testing.T) { checkGuardProperty(t, 1000) }

// denseTopology has cells of 1.6 million objects, which took at most 22 s to copy
// while two copies shared a node's default bandwidth.
var denseTopology = topology{nodeCount: 48, rackCount: 8, cellCount: 128, copyDuration: 22 * time.Second}

func TestCopyLimitsAllowDrainOfThirtyPercentInFiveMinutes(t *testing.T) {
	for seed := range uint64(10) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runInRegion(t, denseTopology, func(t *testing.T, r *testRegion) {
				nodes, startTime := r.ListNodeNames(), time.Now()
				random := rand.New(rand.NewPCG(seed, 0))
				random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
				r.waitForSuccess(r.requireAccepted(drain, nodes[:15]...))
				t.Logf("%v of simulated time, %d copies, overlap %d",
					time.Since(startTime), r.Statistics().CopyCount, r.getMaxOverlap())
				require.Less(t, time.Since(startTime), 5*time.Minute)
				require.Zero(t, r.Statistics().RepeatedCopyCount)
			})
		})
	}
}

func TestCopyLimitsAllowRepairOfRackInTwoMinutes(t *testing.T) {
	for rackIndex := range denseTopology.rackCount {
		rack := fmt.Sprint("rack-", rackIndex+1)
		t.Run(rack, func(t *testing.T) {
			runInRegion(t, denseTopology, func(t *testing.T, r *testRegion) {
				startTime := time.Now().Add(testRepairDelay)
				r.measureRepair(r.ListNodeNames(rack)...)
				t.Logf("%v of simulated time, %d copies", time.Since(startTime), r.Statistics().CopyCount)
				require.Less(t, time.Since(startTime), 2*time.Minute)
				require.Equal(t, 1, r.getMaxOverlap())
			})
		})
	}
}

func TestReservationOutlastsTheRepairOfItsNode(t *testing.T) {
	runInRegion(t, smallTopology, func(t *testing.T, r *testRegion) {
		operation := r.requireAccepted(maintenance, "node-05")
		r.StopNodes("node-05")
		time.Sleep(extendedRepairDelay - time.Second)
		require.Zero(t, r.Statistics().CopyCount)
		r.waitUntilEmpty("node-05")

		r.startNodes("node-05")
		time.Sleep(settleDuration)
		require.Zero(t, r.countReplicas("node-05"))
		require.True(t, isRunning(r.findOperation(operation.Id)))
	})
}
