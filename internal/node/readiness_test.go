package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/testing/faultnet"
)

func TestReadinessDoesNotDependOnTheOtherNodesOfACell(t *testing.T) {
	runWithSpares(t, []string{"a2", "b2", "c2"}, func(t *testing.T, r *testRegion) {
		time.Sleep(10 * time.Second)
		r.b.powerOff()
		r.c.powerOff()
		for range 30 {
			time.Sleep(time.Second)
			require.NoError(t, r.a.node.checkReadiness())
		}

		r.a.powerOff()
		r.a.start()
		require.Error(t, r.a.node.checkReadiness())
		r.waitUntil("the restarted node is ready", func() bool { return r.a.node.checkReadiness() == nil })
	})
}

func TestIsolatedNodeIsNotReady(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		time.Sleep(10 * time.Second)
		reconnect := r.a.isolate()
		time.Sleep(15 * time.Second)
		require.ErrorContains(t, r.a.node.checkReadiness(), "the replica of cell-001 knows no leader")
		reconnect()
		r.waitUntil("the node is ready", func() bool { return r.a.node.checkReadiness() == nil })
	})
}

func TestNodeInAPartitionedZoneIsNotReady(t *testing.T) {
	runInZones(t, func(t *testing.T, r *testRegion) {
		time.Sleep(10 * time.Second)
		for _, inside := range []string{"b", "b2"} {
			for _, outside := range r.listMachines() {
				if link := (faultnet.Link{From: inside, To: outside.name}); outside.describe().Zone != "y" {
					r.network.SetConditions(link, faultnet.Conditions{Blocked: true})
					r.network.SetConditions(link.Reverse(), faultnet.Conditions{Blocked: true})
				}
			}
		}
		time.Sleep(15 * time.Second)
		require.ErrorContains(t, r.b.node.checkReadiness(), "the replica of cell-001 knows no leader")
		require.NoError(t, r.a.node.checkReadiness())
		r.network.Heal()
		r.waitUntil("the node is ready", func() bool { return r.b.node.checkReadiness() == nil })
	})
}
