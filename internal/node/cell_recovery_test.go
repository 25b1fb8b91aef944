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
	"github.com/vokara/cellindex/internal/control/recovery"
	"github.com/vokara/cellindex/internal/replica"
)

// newRecoveryRequest confirms that discardedNodes are stopped, and keeps uncommitted writes.
// No control cell runs, so the locations are unverified.
func newRecoveryRequest(id routing.CellID, discardedNodes ...string) *cellindexv1.RecoverCellRequest {
	return &cellindexv1.RecoverCellRequest{
		Cell: id.String(), DiscardedNodes: discardedNodes, StoppedNodes: discardedNodes,
		UncommittedAction: cellindexv1.UncommittedWrites_KEEP, AcceptUnverifiedLocations: true,
	}
}

func (r *testRegion) requestRecovery(request *cellindexv1.RecoverCellRequest) (*cellindexv1.CellRecoveryPlan, error) {
	return (&recoveryService{node: r.w.node}).RecoverCell(r.t.Context(), request)
}

func (r *testRegion) recoverCell(discardedNodes ...string) (*cellindexv1.CellRecoveryPlan, error) {
	return r.requestRecovery(newRecoveryRequest(testCell, discardedNodes...))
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
	for _, clockError := range []time.Duration{0, time.Hour} {
		t.Run(clockError.String(), func(t *testing.T) { testVersionIDsAfterRecovery(t, clockError) })
	}
}

// testVersionIDsAfterRecovery sets the clocks of the lost majority ahead by clockError.
func testVersionIDsAfterRecovery(t *testing.T, clockError time.Duration) {
	runInLargeRegion(t, func(t *testing.T, r *testRegion) {
		r.restartOnly()
		r.a.config.WallClock = func() time.Time { return time.Now().Add(clockError) }
		r.b.config.WallClock = r.a.config.WallClock
		r.startAll()
		bucket := r.findBucket(testCell)
		_, err := r.client.PutBucketVersioning(t.Context(), &cellindexv1.PutBucketVersioningRequest{
			Account: testAccount,
			Bucket:  bucket,
			Enabled: true,
		})
		require.NoError(t, err)
		putVersion := func() string {
			require.NoError(t, r.putObject(testCell, "key"))
			response, err := r.client.GetObject(t.Context(), &cellindexv1.GetObjectRequest{
				Account: testAccount,
				Bucket:  bucket,
				Key:     "key",
			})
			require.NoError(t, err)
			return response.Object.VersionId
		}
		keptID := putVersion()
		time.Sleep(time.Second)
		reconnect := r.c.isolate()
		lostID := putVersion()
		r.a.powerOff()
		r.b.powerOff()
		reconnect()

		_, err = r.recoverCell("a", "b")
		require.NoError(t, err)
		newID := putVersion()
		require.NotEqual(t, lostID, newID)
		require.Greater(t, newID, keptID)
		if clockError == 0 {
			require.Greater(t, newID, lostID)
		}
	})
}

func TestDiscardedMajorityIsArchivedWhenItReturns(t *testing.T) {
	runInLargeRegion(t, func(t *testing.T, r *testRegion) {
		time.Sleep(time.Second)
		r.writeOnlyToAAndB("lost")
		_, err := r.recoverCell("a", "b")
		require.NoError(t, err)
		require.NoError(t, r.putObject(testCell, "new"))
		require.Equal(t, cellindexv1.Health_HEALTH_DEGRADED, r.getStatus().Cells[0].Health, "the cell has one voter")
		require.Contains(t, r.listProblemCodes(), "cell_under_replicated")

		r.a.start()
		r.b.start()
		for _, machine := range []*testMachine{r.a, r.b} {
			r.waitUntil("the old replica is archived", func() bool {
				require.False(t, machine.findReplica(testCell).GetStatus().GetServing())
				return slices.Equal([]string{"cell-001.1"}, machine.listDirectory("/data/archive"))
			})
		}
		r.requireKeys(testCell, "new")

		for _, expected := range []string{"lost", "new"} {
			r.recoverNewestArchive(testCell)
			r.requireKeys(testCell, expected)
		}
	})
}

func (r *testRegion) recoverNewestArchive(id routing.CellID) {
	plan, err := r.requestRecovery(
		&cellindexv1.RecoverCellRequest{Cell: id.String(), Archive: recovery.NewestArchive, DryRun: true})
	require.NoError(r.t, err)
	request := newRecoveryRequest(id, plan.DiscardedNodes...)
	request.Archive = recovery.NewestArchive
	_, err = r.requestRecovery(request)
	require.NoError(r.t, err)
}

func TestRecoveryIsRefusedWhileTheMajorityIsOnlyCutOff(t *testing.T) {
	runInLargeRegion(t, func(t *testing.T, r *testRegion) {
		request := &cellindexv1.RecoverCellRequest{Cell: testCell.String(), DiscardedNodes: []string{"a", "b"}}
		r.setBlocked("c", "a", true)
		r.setBlocked("c", "b", true)
		_, err := (&recoveryService{node: r.c.node}).RecoverCell(t.Context(), request)
		require.ErrorContains(t, err, "a answers at a:1, so it is cut off and not destroyed")

		for _, other := range r.listMachines() {
			r.setBlocked("c", other.name, other != r.c)
		}
		_, err = (&recoveryService{node: r.c.node}).RecoverCell(t.Context(), request)
		require.ErrorContains(t, err, "1 of 10 nodes are reachable")
	})
}

func TestRecoveryPlanNamesTheAffectedBucketsAndTheTime(t *testing.T) {
	runInLargeRegion(t, func(t *testing.T, r *testRegion) {
		time.Sleep(10 * time.Second)
		// With the second write, c stores that the first one is committed.
		for range 2 {
			require.NoError(t, r.putObject(testCell, "replicated"))
			time.Sleep(10 * time.Millisecond)
		}
		r.c.isolate()
		isolationTime := time.Now()
		time.Sleep(10 * time.Second)
		r.writeOnlyToAAndB("lost")

		// Too few witnesses of c start, so its replica is read while it waits for them.
		r.restartOnly("c", "c2", "c3", "a2", "b2", "w")
		time.Sleep(5 * time.Second)
		require.Equal(t, "waiting for witnesses", r.c.findReplica(testCell).Detail)
		plan, err := r.recoverCell("a", "b")
		require.NoError(t, err)
		affected := plan.AffectedBuckets
		require.WithinRange(t, affected.Since.AsTime(), isolationTime.Add(-2*time.Second), isolationTime)
		require.Len(t, affected.Accounts, 1)
		require.Equal(t, []string{r.findBucket(testCell)}, affected.Accounts[0].Buckets)
		r.requireKeys(testCell, "replicated")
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
		descriptor.Incarnation, descriptor.ProtocolVersion = 2, peerpb.CurrentProtocol
		require.NoError(t, r.w.node.host.BootstrapReplica(t.Context(), descriptor, effects))
		recreated, err := r.routingMap.Apply(routing.Change{
			SetCells: []routing.Cell{{ID: testCell, Nodes: []string{r.w.name}}},
		})
		require.NoError(t, err)
		require.NoError(t, r.w.node.maps.Set(recreated))

		for _, machine := range []*testMachine{r.a, r.b, r.c} {
			r.waitUntil("the old replica is archived", func() bool {
				return len(machine.listDirectory("/data/archive")) == 1
			})
		}
	})
}
