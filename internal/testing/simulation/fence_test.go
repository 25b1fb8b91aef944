package simulation

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// recoverControlOn confirms that every unreachable voter is stopped, even if it is not.
func (r *Region) recoverControlOn(machine *Machine) (*cellindexv1.ControlRecovery, error) {
	adminService := cellindexv1.NewAdminServiceClient(r.Connect(machine))
	return adminService.RecoverControl(r.t.Context(),
		&cellindexv1.RecoverControlRequest{StoppedNodes: ListHosts(r.Machines...)})
}

// partitionSpareNodes separates the data nodes without replicas, which must be most nodes, from the rest.
func (r *Region) partitionSpareNodes() (heal func()) {
	var hosts []*Machine
	for id := range routing.CellID(r.config.CellCount) {
		hosts = append(hosts, r.WaitForVoters(id+1)...)
	}
	_, heal = r.partitionSmallSide(hosts...)
	return heal
}

func (r *Region) countReplicasOf(id routing.CellID) (replicaCount int) {
	for _, machine := range r.Machines {
		nodeService := peerpb.NewNodeServiceClient(r.Connect(machine))
		report, err := nodeService.GetNodeReport(r.t.Context(), &peerpb.GetNodeReportRequest{})
		require.NoError(r.t, err)
		for _, replica := range report.Replicas {
			if routing.CellID(replica.CellId) == id {
				replicaCount++
			}
		}
	}
	return replicaCount
}

func TestCellIsCreatedOnlyAfterAQuorumHasStoredItsID(t *testing.T) {
	t.Parallel()
	Run(t, Config{NodeCount: 10}, func(t *testing.T, region *Region) {
		heal := region.partitionSpareNodes()
		_, err := cellindexv1.NewAdminServiceClient(region.ConnectToControl()).StartOperation(t.Context(),
			&cellindexv1.StartOperationRequest{Id: "addition", Kind: cellindexv1.Operation_ADD_CELLS, CellCount: 1})
		require.NoError(t, err)
		time.Sleep(15 * time.Second)
		require.Zero(t, region.countReplicasOf(2))

		heal()
		region.WaitForCell(2)
	})
}

func TestMoveStartsOnlyAfterAQuorumHasStoredItsAnnouncement(t *testing.T) {
	t.Parallel()
	Run(t, Config{NodeCount: 16, CellCount: 2}, func(t *testing.T, region *Region) {
		newBulkWriter(region)
		heal := region.partitionSpareNodes()
		moveService := cellindexv1.NewMoveServiceClient(region.ConnectToControl())
		started, err := moveService.MoveBucket(
			t.Context(), &cellindexv1.MoveBucketRequest{Account: bulkName, Bucket: bulkName},
		)
		require.NoError(t, err)
		getMove := func() *cellindexv1.Move {
			move, err := moveService.GetMove(t.Context(), &cellindexv1.GetMoveRequest{Id: started.Id})
			require.NoError(t, err)
			return move
		}
		time.Sleep(20 * time.Second)
		require.Equal(t, cellindexv1.Move_ANNOUNCING, getMove().State)
		require.Contains(t, getMove().WaitReason, "10 of 19 nodes have not stored routing map")

		heal()
		region.WaitUntil("the move has succeeded", func(*cellindexv1.RegionStatus) bool {
			return getMove().State == cellindexv1.Move_SUCCEEDED
		})
	})
}

func TestControlRecoveryIsRefusedWhileOtherNodesReachTheControlCell(t *testing.T) {
	t.Parallel()
	Run(t, drainConfig, func(t *testing.T, region *Region) {
		endpoint := region.Machines[0]
		region.Partition(ListHosts(endpoint), ListHosts(region.ControlMachines()...))
		_, err := region.recoverControlOn(endpoint)
		require.ErrorContains(t, err, "3 of the control cell's 3 voters are intact")
	})
}

func TestConcurrentControlRecoveriesDoNotShareAnEpoch(t *testing.T) {
	t.Parallel()
	Run(t, Config{NodeCount: 5}, func(t *testing.T, region *Region) {
		PowerOff(region.ControlMachines()...)
		time.Sleep(30 * time.Second)
		// The epoch of a failed command is 0.
		var epochs [2]uint64
		var commands sync.WaitGroup
		for i := range epochs {
			commands.Go(func() {
				recovery, _ := region.recoverControlOn(region.Machines[i])
				epochs[i] = recovery.GetControlEpoch()
			})
		}
		commands.Wait()
		require.NotEqual(t, epochs[0], epochs[1])
		region.ConnectToControl()
	})
}
