package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/knownissue"
)

// continueRolledBackStore leaves a lagging survivor, and a store whose marks have passed the lost ones with an
// earlier release. wipedMachines lose their disks before the cell continues.
func (p restoreProbe) continueRolledBackStore(wipedMachines ...*Machine) {
	voters := p.WaitForVoters(p.source)
	p.pauseAutomation()
	p.freeLocationAndRollBack(func() { PowerOff(voters[2]) }, func() {
		require.NoError(p.t, p.updateRetention(&cellindexv1.UpdateRetentionRequest{GarbagePaused: new(true)}))
		time.Sleep(5 * time.Second)
		PowerOff(voters[:2]...)
		p.Partition(ListHosts(voters[2]), ListHosts(voters[:2]...))
		for _, machine := range wipedMachines {
			machine.WipeDisk()
		}
	})
	time.Sleep(time.Minute)
	for _, voter := range voters[:2] {
		voter.WipeDisk()
		voter.Start()
	}
}

func TestRecoveryDetectsARollbackAfterALaterMarkWithoutARelease(t *testing.T) {
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, restoreWindow)
		p.continueRolledBackStore()
		require.Contains(t, p.fetchRecoveryRisk(p.ConnectToControl()), "has released its garbage")
	})
}

func TestKnownIssueRecoveryMissesARollbackThatTheCellHasContinuedWithWipedWitnesses(t *testing.T) {
	Run(t, Config{CellCount: 1, NodeCount: 6}, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, restoreWindow)
		p.continueRolledBackStore(p.listWitnesses()...)
		p.recoverCell(p.source)
		knownissue.ExpectFailure(t, "store-rollback", p.fetchLocation() == "freed")
	})
}

// restoreAfterShorterWindow is restoreAfterRollback with a window that the control cell has not seen.
func (p restoreProbe) restoreAfterShorterWindow(afterDelivery func()) error {
	voters := p.WaitForVoters(p.source)
	return p.restoreAfterRollback(func() {
		p.putETag("current")
		PowerOff(p.ControlMachines()...)
		// The command can report the nodes that it has not reached. The delivery shows its effect.
		_, _ = cellindexv1.NewBackupServiceClient(p.Connect(voters[0])).UpdateRetention(p.t.Context(),
			&cellindexv1.UpdateRetentionRequest{
				BackupUrl: new(p.store.getURL()), RestoreWindow: durationpb.New(4 * time.Second), Confirmed: true,
			})
		time.Sleep(30 * time.Second)
		require.Equal(p.t, 1, p.countGarbage())
		afterDelivery()
	})
}

func TestCellRestoreDetectsARollbackOfAShorterWindow(t *testing.T) {
	Run(t, Config{CellCount: 1, NodeCount: 6}, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, time.Hour)
		require.ErrorContains(t, p.restoreAfterShorterWindow(func() {}), "--accept-freed-locations")
	})
}

func TestKnownIssueCellRestoreMissesAShorterWindowThatOnlySilentWitnessesHaveRecorded(t *testing.T) {
	Run(t, Config{CellCount: 1, NodeCount: 6}, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, time.Hour)
		witnesses := p.listWitnesses()
		require.NoError(t, p.restoreAfterShorterWindow(func() {
			for _, witness := range witnesses {
				p.Isolate(witness)
			}
		}))
		p.WaitForCell(p.source)
		knownissue.ExpectFailure(t, "store-rollback", p.fetchLocation() == "freed")
	})
}

func TestControlCellDetectsARollbackAfterTheWitnessesHaveLostTheirDisks(t *testing.T) {
	Run(t, Config{CellCount: 1, NodeCount: 6}, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, restoreWindow)
		voters, witnesses := p.WaitForVoters(p.source), p.listWitnesses()
		p.pauseAutomation()
		p.freeLocationAndRollBack(func() { PowerOff(voters[2]) }, func() {
			for _, machine := range append(witnesses, voters[:2]...) {
				machine.WipeDisk()
			}
		})
		require.Contains(t, p.fetchRecoveryRisk(p.ConnectToControl()), rollbackRisk)
		_, err := p.connectToBackups().RestoreCell(t.Context(),
			&cellindexv1.RestoreCellRequest{Cell: p.source.String(), DryRun: true})
		require.ErrorContains(t, err, rollbackRisk)
	})
}

func TestGarbageWaitsForAReportThatSilentWitnessesDelay(t *testing.T) {
	Run(t, Config{CellCount: 1, NodeCount: 9}, func(t *testing.T, region *Region) {
		const window = 2 * time.Minute
		p := startRestoreProbe(region, window)
		witnesses := p.listWitnesses()
		err := p.restoreAfterRollback(func() {
			acceptUploads := p.applyToVoters(p.source, (*Machine).RefuseUploads)
			p.putETag("current")
			time.Sleep(window + 3*time.Second)
			// The other nodes get the report only after the calls to the witnesses have timed out.
			PowerOff(append(witnesses, p.ControlMachines()...)...)
			acceptUploads()
			require.Eventually(t, func() bool { return p.countGarbage() == 1 }, time.Minute, 10*time.Millisecond)
		})
		require.ErrorContains(t, err, "--accept-freed-locations")
	})
}

// pauseAutomation keeps a repair from replacing a lagging voter.
func (p restoreProbe) pauseAutomation() {
	_, err := cellindexv1.NewAdminServiceClient(p.ConnectToControl()).UpdateAutomation(p.t.Context(),
		&cellindexv1.Automation{Paused: new(true)})
	require.NoError(p.t, err)
}
