package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
