package node

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/replica"
)

func (r *testRegion) recoverCell(discardedNodes ...string) (*cellindexv1.CellRecoveryPlan, error) {
	request := &cellindexv1.RecoverCellRequest{Cell: testCell.String(), DiscardedNodes: discardedNodes}
	return (&recoveryService{node: r.w.node}).RecoverCell(r.t.Context(), request)
}

func TestRecoverCellAfterItsMajorityIsWiped(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		require.NoError(t, r.putObject(testCell, "replicated"))
		time.Sleep(time.Second)
		_, err := r.recoverCell("a", "b")
		require.ErrorContains(t, err, "needs no recovery")

		r.writeOnlyToAAndB("lost")
		for _, machine := range []*testMachine{r.a, r.b} {
			machine.wipeDisk()
			machine.start()
		}
		r.requireNoLeaderFor(5 * time.Second)
		_, err = r.recoverCell("a")
		require.Equal(t, codes.FailedPrecondition, status.Code(err), "the operator must name every discarded voter")

		plan, err := r.recoverCell("a", "b")
		require.NoError(t, err)
		require.Equal(t, "c", plan.Source.Node)
		r.waitForRebuild(r.a, testCell)
		require.NoError(t, r.putObject(testCell, "new"))
		r.requireKeys(testCell, "replicated", "new")
	})
}

func TestRecoveredCellDoesNotReuseTheVersionIDOfALostWrite(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		bucket := r.findBucket(testCell)
		_, err := r.client.PutBucketVersioning(t.Context(), &cellindexv1.PutBucketVersioningRequest{Account: testAccount, Bucket: bucket, Enabled: true})
		require.NoError(t, err)
		putVersion := func() string {
			require.NoError(t, r.putObject(testCell, "key"))
			response, err := r.client.GetObject(t.Context(), &cellindexv1.GetObjectRequest{Account: testAccount, Bucket: bucket, Key: "key"})
			require.NoError(t, err)
			return response.Object.VersionId
		}
		time.Sleep(time.Second)
		reconnect := r.c.isolate()
		lostID := putVersion()
		r.a.powerOff()
		r.b.powerOff()
		reconnect()

		_, err = r.recoverCell("a", "b")
		require.NoError(t, err)
		require.Greater(t, putVersion(), lostID)
	})
}

func TestDiscardedMajorityIsArchivedWhenItReturns(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		time.Sleep(time.Second)
		r.writeOnlyToAAndB("lost")
		_, err := r.recoverCell("a", "b")
		require.NoError(t, err)
		require.NoError(t, r.putObject(testCell, "new"))

		r.a.start()
		r.b.start()
		for _, machine := range []*testMachine{r.a, r.b} {
			r.waitUntil("the old replica is archived", func() bool {
				require.False(t, machine.findReplica(testCell).GetStatus().GetServing())
				return slices.Equal([]string{"cell-001.1"}, machine.listDirectory("/data/archive"))
			})
		}
		r.requireKeys(testCell, "new")
	})
}

func TestRecoverCellFromASuspectReplica(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		machines, oldCopies := []*testMachine{r.a, r.b, r.c}, map[*testMachine]*testDisk{}
		for _, machine := range machines {
			require.NoError(t, r.putObject(testCell, "before-copy-"+machine.name))
			time.Sleep(time.Second)
			oldCopies[machine] = machine.disk.copySyncedData()
		}
		time.Sleep(3 * time.Second)
		for _, machine := range machines {
			machine.powerOff()
		}
		for _, machine := range machines {
			machine.disk = oldCopies[machine]
			machine.start()
			machine.waitForState(testCell, peerpb.ReplicaReport_SUSPECT)
		}

		plan, err := r.recoverCell("a", "b")
		require.NoError(t, err)
		require.Equal(t, "outdated", plan.Source.Condition)
		r.waitForRebuild(r.a, testCell)
		r.requireKeys(testCell, "before-copy-a", "before-copy-b", "before-copy-c")
	})
}

func TestServingCellStopsWhenTheMapLeadsToALaterIncarnation(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		effects, err := cell.InitialEffects(testCell, time.Hour, routing.FullSpan)
		require.NoError(t, err)
		descriptor := replica.NewDescriptor(testCell, &peerpb.Member{Node: r.w.name, Address: r.w.address})
		descriptor.Incarnation++
		require.NoError(t, r.w.node.host.BootstrapReplica(t.Context(), descriptor, effects))
		recreated, err := r.routingMap.Apply(routing.Change{SetCells: []routing.Cell{{ID: testCell, Nodes: []string{r.w.name}}}})
		require.NoError(t, err)
		require.NoError(t, r.w.node.maps.Set(recreated))

		for _, machine := range []*testMachine{r.a, r.b, r.c} {
			r.waitUntil("the old replica is archived", func() bool { return len(machine.listDirectory("/data/archive")) == 1 })
		}
	})
}
