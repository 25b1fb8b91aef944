package simulation

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/control/recovery"
)

const shortGracePeriod = 20 * time.Second

// runWithShortGracePeriod has one cell without a backup, whose key has the location "first".
func runWithShortGracePeriod(t *testing.T, test func(p restoreProbe)) {
	t.Parallel()
	Run(t, Config{}, func(t *testing.T, region *Region) {
		p := newRestoreProbe(newBackupRun(region))
		require.NoError(t, p.updateRetention(
			&cellindexv1.UpdateRetentionRequest{GarbageGracePeriod: durationpb.New(shortGracePeriod)}))
		p.putETag("first")
		time.Sleep(5 * time.Second)
		test(p)
	})
}

// stopFollower returns a stopped voter, and the others.
func (p restoreProbe) stopFollower() (follower *Machine, others []*Machine) {
	voters, leader := p.WaitForVoters(p.source), p.WaitForCell(p.source).Leader
	index := slices.IndexFunc(voters, func(m *Machine) bool { return m.Name != leader })
	follower = voters[index]
	PowerOff(follower)
	return follower, slices.Delete(voters, index, index+1)
}

// destroyAndRestart starts every machine, those of destroyed with empty disks.
func (p restoreProbe) destroyAndRestart(destroyed []*Machine) {
	PowerOff(destroyed...)
	for _, machine := range destroyed {
		machine.WipeDisk()
	}
	p.StartAll()
	p.pool = p.newPool(p.newEndpoint("operator"))
	time.Sleep(10 * time.Second)
}

// archiveMajority recovers the cell from a follower. The other voters return, archive their replicas and get new ones.
func (p restoreProbe) archiveMajority() {
	survivor, discarded := p.stopFollower()
	PowerOff(discarded...)
	survivor.Start()
	time.Sleep(10 * time.Second)
	p.recoverCell(p.source)
	p.StartAll()
	time.Sleep(20 * time.Second)
	p.WaitUntilHealthy()
}

// planRecovery returns the plan, and the request that confirms all of it but its locations.
func (p restoreProbe) planRecovery(archive string) (*cellindexv1.CellRecoveryPlan, *cellindexv1.RecoverCellRequest) {
	request := &cellindexv1.RecoverCellRequest{
		Cell: p.source.String(), Archive: archive, DryRun: true,
		StoppedNodes: ListHosts(p.Machines...), UncommittedAction: cellindexv1.UncommittedWrites_KEEP,
	}
	plan, err := p.requestRecovery(request)
	require.NoError(p.t, err)
	confirmPlan(request, plan)
	return plan, request
}

func (p restoreProbe) requestRecovery(request *cellindexv1.RecoverCellRequest) (*cellindexv1.CellRecoveryPlan, error) {
	return cellindexv1.NewRecoveryServiceClient(p.Connect(p.Machines[0])).RecoverCell(p.t.Context(), request)
}

func TestOrdinaryRecoveryNeedsNoFlagWhateverTheClocksShow(t *testing.T) {
	for _, step := range []time.Duration{0, time.Hour, -time.Hour} {
		t.Run(step.String(), func(t *testing.T) {
			runWithShortGracePeriod(t, func(p restoreProbe) {
				p.putETag("second")
				time.Sleep(2 * shortGracePeriod)
				require.Equal(p.t, 1, p.countGarbage())
				time.Sleep(5 * time.Second) // The next entry shows that the delivery is committed.
				_, others := p.stopFollower()
				for _, machine := range p.Machines {
					machine.StepClock(step)
				}
				p.destroyAndRestart(others)
				plan, _ := p.planRecovery("")
				_, err := p.requestRecovery(
					&cellindexv1.RecoverCellRequest{Cell: plan.Cell, DiscardedNodes: plan.DiscardedNodes})
				require.NoError(p.t, err)
				p.requireETag("second")
			})
		})
	}
}

func TestNoClockHidesThatASurvivorPrecedesReleasedGarbage(t *testing.T) {
	const missedDuration = 2 * shortGracePeriod
	for name, test := range map[string]struct{ before, after time.Duration }{
		"correct clocks":              {},
		"the leader was fast":         {missedDuration, -missedDuration},
		"set back by the age":         {0, -missedDuration},
		"set back before the entries": {0, -time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			runWithShortGracePeriod(t, func(p restoreProbe) {
				stepClocks := func(step time.Duration) {
					for _, machine := range p.Machines {
						machine.StepClock(step)
					}
				}
				stepClocks(test.before)
				time.Sleep(5 * time.Second)
				_, others := p.stopFollower()
				p.putETag("second")
				time.Sleep(missedDuration)
				require.Equal(p.t, 1, p.countGarbage())
				PowerOff(p.Machines...)
				stepClocks(test.after)
				p.destroyAndRestart(others)

				plan, request := p.planRecovery("")
				require.NotEmpty(p.t, plan.FreedLocationRisk)
				request.AcceptUnverifiedLocations = true
				_, err := p.requestRecovery(request)
				require.ErrorContains(p.t, err, "--accept-freed-locations")
			})
		})
	}
}

func TestRecoveryWithoutTheControlCellIsUnverified(t *testing.T) {
	runWithShortGracePeriod(t, func(p restoreProbe) {
		_, others := p.stopFollower()
		p.destroyAndRestart(append(others, p.ControlMachines()...))
		_, request := p.planRecovery("")
		_, err := p.requestRecovery(request)
		require.ErrorContains(p.t, err, "--accept-unverified-locations")
		request.AcceptUnverifiedLocations = true
		_, err = p.requestRecovery(request)
		require.NoError(p.t, err)
		p.requireETag("first")
	})
}

func TestArchiveNeedsAFlagOnceItsSuccessorHasReleasedGarbage(t *testing.T) {
	runWithShortGracePeriod(t, func(p restoreProbe) {
		p.archiveMajority()
		p.putETag("second")
		time.Sleep(2 * shortGracePeriod)
		require.Equal(p.t, 1, p.countGarbage())
		_, request := p.planRecovery(recovery.NewestArchive)
		_, err := p.requestRecovery(request)
		require.ErrorContains(p.t, err, "has replaced the state's incarnation 1")
	})
}

func TestRegionRestoreAlwaysNeedsAFlag(t *testing.T) {
	Run(t, Config{}, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, restoreWindow)
		p.putETag("current")
		p.waitForBackup()
		p.wipeRegion()
		p.pool = p.newPool(p.newEndpoint("operator"))
		request := &cellindexv1.InitializeRegionRequest{Addresses: p.listAddresses(), BackupUrl: p.store.getURL()}
		require.Regexp(t, "would lose the writes after .* Check that .*--accept-unverified-locations",
			p.initializeFromBackup(request))
		request.AcceptUnverifiedLocations = true
		require.NoError(t, p.initializeFromBackup(request))
		p.requireETag("current")
	})
}

// A fence without its incarnation would leave the survivor outdated, and its locations unverified.
func TestRecoveryThatItsCallerAbandonsLeavesNoFenceWithoutAnIncarnation(t *testing.T) {
	runWithShortGracePeriod(t, func(p restoreProbe) {
		_, others := p.stopFollower()
		p.destroyAndRestart(others)
		recoveries := cellindexv1.NewRecoveryServiceClient(p.Connect(p.Machines[0]))
		isServing := func() bool {
			status, err := p.fetchStatus()
			require.NoError(p.t, err)
			return status.Cells[p.source-1].Serving
		}
		for timeout := time.Millisecond; !isServing(); timeout += timeout / 8 {
			plan, request := p.planRecovery("")
			require.Empty(p.t, plan.UnverifiedLocationRisk, "timeout %v", timeout)
			ctx, cancel := context.WithTimeout(p.t.Context(), timeout)
			_, _ = recoveries.RecoverCell(ctx, request)
			cancel()
			time.Sleep(3 * time.Second)
		}
		p.requireETag("first")
	})
}

func TestRecoveryNeedsNoFlagIfAMoveEndsDuringItsPlan(t *testing.T) {
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := newRestoreProbe(newBackupRun(region))
		require.NoError(t, p.updateRetention(
			&cellindexv1.UpdateRetentionRequest{GarbageGracePeriod: durationpb.New(time.Hour)}))
		p.pauseAutomation()
		p.putETag("first")
		moves := cellindexv1.NewMoveServiceClient(p.ConnectToControl())
		move, err := moves.MoveBucket(t.Context(),
			&cellindexv1.MoveBucketRequest{Account: bulkName, Bucket: bulkName, BytesPerSecond: 1})
		require.NoError(t, err)
		time.Sleep(2 * time.Second)
		p.source = p.destination
		PowerOff(p.WaitForVoters(p.source)[1:]...)
		time.Sleep(5 * time.Second)

		recoveries := cellindexv1.NewRecoveryServiceClient(p.ConnectToControl())
		request := &cellindexv1.RecoverCellRequest{
			Cell: p.source.String(), DryRun: true, StoppedNodes: ListHosts(p.Machines...),
		}
		plan, err := recoveries.RecoverCell(t.Context(), request)
		require.NoError(t, err)
		confirmPlan(request, plan)
		// That changes the routes while the recovery waits for the stopped nodes.
		time.AfterFunc(time.Second, func() {
			_, _ = moves.CancelMove(t.Context(), &cellindexv1.CancelMoveRequest{Id: move.Id})
		})
		applied, err := recoveries.RecoverCell(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, plan.Incarnation+1, applied.Incarnation, "the command has planned only once")
		p.WaitForCell(p.source)
		p.requireETag("first")
	})
}
