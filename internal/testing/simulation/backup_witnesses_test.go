package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/knownissue"
)

const rollbackRisk = "the backup store has lost its record"

// fetchRecoveryRisk returns the FreedLocationRisk of the plan to recover the source.
func (p restoreProbe) fetchRecoveryRisk(connection *grpc.ClientConn) (risk string) {
	p.WaitUntil("the recovery has a plan", func(*cellindexv1.RegionStatus) bool {
		plan, err := cellindexv1.NewRecoveryServiceClient(connection).RecoverCell(p.t.Context(),
			&cellindexv1.RecoverCellRequest{Cell: p.source.String(), DryRun: true})
		risk = plan.GetFreedLocationRisk()
		return err == nil
	})
	return risk
}

func (p restoreProbe) listWitnesses() (machines []*Machine) {
	routingMap, err := p.openBackup(p.store).ReadNewestMap(p.t.Context())
	require.NoError(p.t, err)
	selector := routingMap.NewWitnessSelector(routingMap.CellNodes(routing.ControlCell))
	for _, witness := range selector.SelectWitnesses(p.source) {
		machines = append(machines, p.FindMachine(witness.Name))
	}
	return machines
}

// rollBackWithoutSurvivor is freeLocationAndRollBack with the loss of every voter.
func (p restoreProbe) rollBackWithoutSurvivor(stoppedMachines ...*Machine) {
	voters := p.WaitForVoters(p.source)
	p.freeLocationAndRollBack(func() { PowerOff(stoppedMachines...) }, func() {
		for _, voter := range voters {
			voter.WipeDisk()
		}
	})
}

func TestCellRestoreDetectsARollbackDirectlyAfterACatchUp(t *testing.T) {
	Run(t, separateCells, func(t *testing.T, region *Region) {
		const window = 2 * time.Minute
		p := startRestoreProbe(region, window)
		err := p.restoreAfterRollback(func() {
			acceptUploads := p.applyToVoters(p.source, (*Machine).RefuseUploads)
			p.putETag("current")
			time.Sleep(window + 3*time.Second)
			// Only the report of the leader can reach the witnesses.
			defer p.applyToVoters(p.destination, (*Machine).DisconnectFromStore)()
			PowerOff(p.ControlMachines()...)
			acceptUploads()
			p.WaitUntil("the garbage is delivered", func(*cellindexv1.RegionStatus) bool {
				return p.countGarbage() == 1
			})
		})
		require.ErrorContains(t, err, "--accept-freed-locations")
	})
}

func TestRecoveryDetectsARollbackAfterAnOutageOfTheControlCell(t *testing.T) {
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, restoreWindow)
		p.rollBackWithLaggingSurvivor(region.ControlMachines()...)
		require.Contains(t, p.fetchRecoveryRisk(p.ConnectToControl()), rollbackRisk)
	})
}

func TestRecoveryDetectsARollbackWithoutTheControlCell(t *testing.T) {
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, restoreWindow)
		p.rollBackWithLaggingSurvivor()
		PowerOff(region.ControlMachines()...)
		require.Contains(t, p.fetchRecoveryRisk(p.Connect(p.Machines[0])), rollbackRisk)
	})
}

func TestCellRestoreDetectsARollbackAfterAnOutageOfTheControlCell(t *testing.T) {
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, restoreWindow)
		p.rollBackWithoutSurvivor(region.ControlMachines()...)
		require.ErrorContains(t, p.restoreWithAcceptedLoss(), "--accept-freed-locations")
	})
}

func TestCellRestoreDetectsARollbackAfterAPowerLossAndAControlRecovery(t *testing.T) {
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, restoreWindow)
		p.rollBackWithoutSurvivor()
		PowerOff(region.Machines...)
		for _, machine := range region.ControlMachines() {
			machine.WipeDisk()
		}
		region.StartAll()
		region.pool = region.newPool(region.newEndpoint("operator")) // Its connections have gone silent.
		region.WaitUntil("the control cell is recovered", func(*cellindexv1.RegionStatus) bool {
			_, err := region.recoverControlOn(region.Machines[0])
			return err == nil
		})
		require.ErrorContains(t, p.restoreWithAcceptedLoss(), "--accept-freed-locations")
	})
}

func TestOtherNodesRecordTheEndOfABackupWhileItsWitnessesAreDown(t *testing.T) {
	Run(t, Config{CellCount: 1, NodeCount: 9}, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, restoreWindow)
		p.rollBackWithoutSurvivor(append(p.listWitnesses(), region.ControlMachines()...)...)
		require.ErrorContains(t, p.restoreWithAcceptedLoss(), "--accept-freed-locations")
	})
}

func TestOldSurvivorOfAnIntactBackupNeedsMostWitnessesAndNoControlCell(t *testing.T) {
	Run(t, Config{CellCount: 1, NodeCount: 12}, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, restoreWindow)
		p.removeGracePeriod()
		p.waitForBackup()
		voters, witnesses := p.WaitForVoters(p.source), p.listWitnesses()
		PowerOff(slices.Concat(voters[:2], region.ControlMachines(), witnesses[:2])...)
		time.Sleep(2 * restoreWindow)
		require.Contains(t, p.fetchRecoveryRisk(p.Connect(voters[2])), witnesses[0].Name)

		witnesses[0].Start()
		time.Sleep(time.Minute) // The connections to it had gone silent.
		require.Empty(t, p.fetchRecoveryRisk(p.Connect(voters[2])))
	})
}

func TestCellRestoreOfAnOldIntactBackupNeedsMostWitnesses(t *testing.T) {
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, restoreWindow)
		voters, witnesses := p.WaitForVoters(p.source), p.WaitForVoters(p.destination)
		PowerOff(slices.Concat(voters, witnesses[:2])...)
		time.Sleep(2 * restoreWindow)
		for _, voter := range voters {
			voter.WipeDisk()
			voter.Start()
		}
		require.ErrorContains(t, p.restoreWithAcceptedLoss(), witnesses[0].Name)

		witnesses[0].Start()
		p.WaitForCell(p.destination)
		require.NoError(t, p.restoreWithAcceptedLoss())
	})
}

func TestKnownIssueRecoveryMissesARollbackThatNoOtherNodeHasWitnessed(t *testing.T) {
	Run(t, Config{CellCount: 1, NodeCount: 3}, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, restoreWindow)
		p.rollBackWithLaggingSurvivor(region.ControlMachines()...)
		p.recoverCell(p.source)
		knownissue.ExpectFailure(t, "store-rollback", p.fetchLocation() == "freed")
	})
}

func TestKnownIssueCellRestoreMissesARollbackThatNoOtherNodeHasWitnessed(t *testing.T) {
	Run(t, Config{CellCount: 1, NodeCount: 3}, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, restoreWindow)
		p.rollBackWithoutSurvivor(region.ControlMachines()...)
		require.NoError(t, p.restoreWithAcceptedLoss())
		p.WaitForCell(p.source)
		knownissue.ExpectFailure(t, "store-rollback", p.fetchLocation() == "freed")
	})
}

func TestCellRestoreDoesNotCountWitnessesThatHaveLostTheirDisks(t *testing.T) {
	Run(t, Config{CellCount: 1, NodeCount: 9}, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, restoreWindow)
		wiped := append(p.listWitnesses(), p.WaitForVoters(p.source)...)
		p.freeLocationAndRollBack(func() { PowerOff(region.ControlMachines()...) }, func() {
			for _, machine := range wiped {
				machine.WipeDisk()
			}
		})
		p.ConnectToControl()
		time.Sleep(10 * time.Second) // The witnesses list the marks of the rolled-back store.
		require.ErrorContains(t, p.restoreWithAcceptedLoss(), "--accept-freed-locations")
	})
}

func TestKnownIssueCellRestoreMissesARollbackThatOnlyOneSilentWitnessHasRecorded(t *testing.T) {
	Run(t, Config{CellCount: 1, NodeCount: 3}, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, restoreWindow)
		witnesses := p.listWitnesses()
		p.rollBackWithoutSurvivor(witnesses[:2]...)
		PowerOff(witnesses[2])
		require.NoError(t, p.restoreWithAcceptedLoss())
		p.WaitForCell(p.source)
		knownissue.ExpectFailure(t, "store-rollback", p.fetchLocation() == "freed")
	})
}

func TestRecordOfAPausedCellNamesItsCurrentWitnesses(t *testing.T) {
	Run(t, Config{CellCount: 1, NodeCount: 9}, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, restoreWindow)
		require.NoError(t, region.updateRetention(&cellindexv1.UpdateRetentionRequest{GarbagePaused: new(true)}))
		time.Sleep(10 * time.Second)
		witnesses := p.listWitnesses()
		region.requireOperation(cellindexv1.Operation_REMOVE, witnesses[0])
		p.waitForOperations()
		time.Sleep(5 * time.Second)
		p.putETag("later")
		time.Sleep(5 * time.Second)

		routingMap, err := p.openBackup(p.store).ReadNewestMap(t.Context())
		require.NoError(t, err)
		response, err := peerpb.NewCellBackupServiceClient(region.Connect(witnesses[1])).ExchangeBackupEnd(t.Context(),
			&peerpb.ExchangeBackupEndRequest{RegionId: routingMap.RegionID(), CellId: uint32(p.source)})
		require.NoError(t, err)
		require.Len(t, response.End.Witnesses, len(witnesses))
		require.NotContains(t, response.End.Witnesses, witnesses[0].Name)
	})
}
