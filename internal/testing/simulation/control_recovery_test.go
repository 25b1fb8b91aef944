package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// In every case the old control nodes return after the recovery.
func TestRecoveredControlCellSupersedesTheOldOne(t *testing.T) {
	for name, damage := range map[string]func(controlMachines []*Machine){
		"all are off":       func(machines []*Machine) { PowerOff(machines...) },
		"a majority is off": func(machines []*Machine) { PowerOff(machines[1:]...) },
		"a majority runs on empty disks": func(machines []*Machine) {
			PowerOff(machines[1:]...)
			for _, machine := range machines[1:] {
				machine.WipeDisk()
				machine.Start()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			Run(t, drainConfig, func(t *testing.T, region *Region) {
				damage(region.ControlMachines())
				time.Sleep(3 * time.Second)
				recovery, err := region.recoverControlOn(region.Machines[0])
				require.NoError(t, err)

				region.StartAll()
				for _, machine := range region.Machines {
					region.waitForControlEpoch(machine, recovery.ControlEpoch)
				}
				region.waitUntilDrained(startLeaderDrain(region).source)
				region.WaitUntil("only the control-only nodes vote", func(status *cellindexv1.RegionStatus) bool {
					voters := slices.Sorted(slices.Values(status.Control.Voters))
					return slices.Equal(ListHosts(region.ControlMachines()...), voters)
				})
			})
		})
	}
}

func (r *Region) waitForControlEpoch(machine *Machine, epoch uint64) {
	description := machine.Name + " has neither a map nor a control replica of an older epoch"
	r.WaitUntil(description, func(*cellindexv1.RegionStatus) bool {
		nodeService := peerpb.NewNodeServiceClient(r.Connect(machine))
		report, _ := nodeService.GetNodeReport(r.t.Context(), &peerpb.GetNodeReportRequest{})
		isOutdated := func(replica *peerpb.ReplicaReport) bool {
			return routing.CellID(replica.CellId) == routing.ControlCell && replica.Incarnation < epoch &&
				replica.State == peerpb.ReplicaReport_RUNNING
		}
		return report.GetRoutingMapVersion().GetControlEpoch() == epoch &&
			!slices.ContainsFunc(report.Replicas, isOutdated)
	})
}

// The old control cell keeps its leader, whose state lacks the added cells.
func TestReplacedControlCellDeletesNoCellThatItsSuccessorAdds(t *testing.T) {
	t.Parallel()
	Run(t, Config{NodeCount: 6}, func(t *testing.T, region *Region) {
		const addedCellCount, replicaCount = 2, 3
		writer := newKeyWriter(region, 8)
		writer.putKey("before-recovery")
		heal := region.Partition(ListHosts(region.ControlMachines()...), ListHosts(region.DataMachines()...))
		time.Sleep(10 * time.Second)
		recovery, err := region.recoverControlOn(region.Machines[0])
		require.NoError(t, err)
		request := &cellindexv1.StartOperationRequest{
			Id: "addition", Kind: cellindexv1.Operation_ADD_CELLS, CellCount: addedCellCount,
		}
		region.WaitUntil("a new voter accepts the operation", func(*cellindexv1.RegionStatus) bool {
			return slices.ContainsFunc(recovery.Voters, func(name string) bool {
				adminService := cellindexv1.NewAdminServiceClient(region.Connect(region.FindMachine(name)))
				_, err := adminService.StartOperation(t.Context(), request)
				return err == nil
			})
		})
		region.WaitUntil("cell-002 has its replicas", func(*cellindexv1.RegionStatus) bool {
			return region.countReplicasOf(2) == replicaCount
		})
		heal()

		for range 200 {
			time.Sleep(100 * time.Millisecond)
			require.GreaterOrEqual(t, region.countReplicasOf(2), replicaCount)
		}
		region.WaitForCell(1 + addedCellCount)
		region.WaitUntilHealthy()
		writer.requireEveryKey()
	})
}
