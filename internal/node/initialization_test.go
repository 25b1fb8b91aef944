package node

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/control/bootstrap"
	"github.com/vokara/cellindex/internal/replica"
)

// runOnEmptyNodes starts the data nodes a, b and c, and the control-only nodes w, x and y.
func runOnEmptyNodes(t *testing.T, test func(*testing.T, *testRegion)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newTestRegion(t)
		r.spares = []*testMachine{r.newMachine("x"), r.newMachine("y")}
		for _, machine := range r.listMachines()[3:] {
			machine.config.ControlOnly = true
		}
		r.startAll()
		test(t, r)
	})
}

// runWithControlCell is runInRegion for a region whose control cell runs.
func runWithControlCell(t *testing.T, cellCount uint32, test func(*testing.T, *testRegion)) {
	runOnEmptyNodes(t, func(t *testing.T, r *testRegion) {
		require.NoError(t, r.callInitialize(cellCount))
		r.adoptStoredMap()
		request := &cellindexv1.CreateBucketRequest{Account: testAccount, Bucket: r.findBucket(testCell)}
		_, err := r.client.CreateBucket(t.Context(), request)
		require.NoError(t, err)
		time.Sleep(5 * time.Second)
		test(t, r)
	})
}

func (r *testRegion) listAddresses() (addresses []string) {
	for _, machine := range r.listMachines() {
		addresses = append(addresses, machine.address)
	}
	return addresses
}

func (r *testRegion) callInitialize(cellCount uint32) error {
	request := &cellindexv1.InitializeRegionRequest{
		Addresses: r.listAddresses(), CellCount: cellCount, ReplicaCount: 3, ShardsPerAccount: 64,
	}
	_, err := (&bootstrap.Service{Pool: r.w.node.pool}).InitializeRegion(r.t.Context(), request)
	return err
}

func TestInitResumesAfterTwoDataNodesHaveFailed(t *testing.T) {
	runOnEmptyNodes(t, func(t *testing.T, r *testRegion) {
		fault := &writeFault{"cell-002", func() error {
			time.Sleep(time.Second) // The other nodes finish meanwhile.
			return syscall.EIO
		}}
		r.b.disk.fault.Store(fault)
		r.c.disk.fault.Store(fault)
		require.ErrorContains(t, r.callInitialize(2), "create cell-002")
		time.Sleep(10 * time.Second)
		r.restartOnly("a", "b", "c", "w", "x", "y")

		require.NoError(t, r.callInitialize(2))
		r.adoptStoredMap()
		request := &peerpb.GetNodeReportRequest{IncludeInitialPlacement: true}
		report, err := (&nodeService{node: r.a.node}).GetNodeReport(t.Context(), request)
		require.NoError(t, err)
		require.Len(t, report.InitialPlacement.GetCells(), 3)
	})
}

func TestBootstrapRefusesAnExistingReplicaWithOtherMembers(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		members := r.a.findReplica(testCell).Status.Cell.Members
		bootstrapReplica := func(members ...*peerpb.Member) error {
			return r.a.node.host.BootstrapReplica(t.Context(), replica.NewDescriptor(testCell, members...), nil)
		}
		require.NoError(t, bootstrapReplica(members...))
		require.ErrorContains(t, bootstrapReplica(members[1], members[0], members[2]), "a has a replica of cell-001")
	})
}
