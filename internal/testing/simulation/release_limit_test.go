package simulation

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

const (
	freedFlag      = "--accept-freed-locations"
	unverifiedFlag = "--accept-unverified-locations"
)

// pauseAutomation keeps a repair from replacing a lagging voter.
func (p restoreProbe) pauseAutomation() {
	_, err := cellindexv1.NewAdminServiceClient(p.ConnectToControl()).UpdateAutomation(p.t.Context(),
		&cellindexv1.Automation{Paused: new(true)})
	require.NoError(p.t, err)
}

// recoverWithoutFlag calls the first machine, and returns the result of a recovery that accepts no location.
func (p restoreProbe) recoverWithoutFlag() (err error) {
	recoveries := cellindexv1.NewRecoveryServiceClient(p.Connect(p.Machines[0]))
	p.WaitUntil("the recovery is accepted or names the locations", func(*cellindexv1.RegionStatus) bool {
		request := &cellindexv1.RecoverCellRequest{
			Cell: p.source.String(), DryRun: true,
			StoppedNodes: ListHosts(p.Machines...), UncommittedAction: cellindexv1.UncommittedWrites_KEEP,
		}
		var plan *cellindexv1.CellRecoveryPlan
		if plan, err = recoveries.RecoverCell(p.t.Context(), request); err == nil {
			confirmPlan(request, plan)
			_, err = recoveries.RecoverCell(p.t.Context(), request)
		}
		return err == nil || strings.Contains(err.Error(), "-locations")
	})
	return err
}

func (p restoreProbe) replaceControlCell() {
	for _, machine := range p.ControlMachines() {
		machine.WipeDisk()
	}
	p.StartAll()
	p.pool = p.newPool(p.newEndpoint("operator")) // Its connections have gone silent.
	p.WaitUntil("the control cell is recovered", func(*cellindexv1.RegionStatus) bool {
		_, err := p.recoverControlOn(p.Machines[0])
		return err == nil
	})
}

func wipeDisks(machines ...*Machine) {
	for _, machine := range machines {
		machine.WipeDisk()
	}
}

func hasHeldGarbage(status *cellindexv1.RegionStatus) bool {
	isHeld := func(problem *cellindexv1.Problem) bool { return problem.Code == "garbage_held" }
	return slices.ContainsFunc(status.GetProblems(), isHeld)
}

func TestGarbageWaitsForTheControlCellAndStatusSaysSo(t *testing.T) {
	runWithShortGracePeriod(t, func(p restoreProbe) {
		t := p.t
		PowerOff(p.ControlMachines()...)
		p.putETag("second")
		p.WaitUntil("the status reports the garbage", hasHeldGarbage)
		require.Zero(t, p.countGarbage())

		p.StartAll()
		p.WaitUntil("the garbage is delivered", func(status *cellindexv1.RegionStatus) bool {
			return p.countGarbage() == 1 && !hasHeldGarbage(status)
		})
	})
}

func TestDiscardedMajorityDeliversNoLocationOfItsSuccessor(t *testing.T) {
	for _, reachesControl := range []bool{false, true} {
		t.Run(fmt.Sprint("reachesControl=", reachesControl), func(t *testing.T) {
			Run(t, Config{CellCount: 1, NodeCount: 9}, func(t *testing.T, region *Region) {
				p := newRestoreProbe(newBackupRun(region))
				require.NoError(t, p.updateRetention(
					&cellindexv1.UpdateRetentionRequest{GarbageGracePeriod: durationpb.New(shortGracePeriod)}))
				p.putETag("referenced")
				time.Sleep(5 * time.Second)
				smallSide := p.WaitForVoters(p.source)[:2]
				if reachesControl {
					smallSide = slices.Concat(smallSide, p.ControlMachines())
				}
				isOnSmallSide := func(machine *Machine) bool { return slices.Contains(smallSide, machine) }
				largeSide := slices.DeleteFunc(slices.Clone(p.Machines), isOnSmallSide)
				p.Partition(append(ListHosts(smallSide...), bulkName), append(ListHosts(largeSide...), "successor"))
				time.Sleep(5 * time.Second)

				recoveries := cellindexv1.NewRecoveryServiceClient(p.Connect(largeSide[0]))
				_, err := recoveries.RecoverCell(t.Context(), &cellindexv1.RecoverCellRequest{
					Cell: p.source.String(), AcceptUnverifiedLocations: reachesControl,
					DiscardedNodes: ListHosts(smallSide[:2]...), StoppedNodes: ListHosts(p.Machines...),
				})
				require.NoError(t, err)
				p.putETag("discarded")
				time.Sleep(3 * shortGracePeriod)
				require.Zero(t, p.countGarbage())

				response, err := p.NewClient("successor").GetObject(t.Context(),
					&cellindexv1.GetObjectRequest{Account: bulkName, Bucket: bulkName, Key: key})
				require.NoError(t, err)
				require.Equal(t, "referenced", string(response.Object.Location))
			})
		})
	}
}

// discardWrite leaves put only in the log of a stopped leader, whose followers elect another.
func (p restoreProbe) discardWrite(put *cellindexv1.PutObjectRequest) (followers []*Machine) {
	leader := p.FindMachine(p.WaitForCell(p.source).Leader)
	followers = slices.DeleteFunc(p.WaitForVoters(p.source), func(m *Machine) bool { return m == leader })
	PowerOff(followers...)
	ctx, cancel := context.WithTimeout(p.t.Context(), 200*time.Millisecond)
	defer cancel()
	_, err := p.writer.client.PutObject(ctx, put)
	require.Error(p.t, err)
	PowerOff(leader)
	followers[0].Start()
	followers[1].Start()
	p.WaitForCell(p.source)
	return followers
}

func TestRecoveryThatWouldCommitAnUnreferencedLocationNeedsTheFlag(t *testing.T) {
	runWithShortGracePeriod(t, func(p restoreProbe) {
		t := p.t
		p.pauseAutomation()
		described, err := p.writer.client.GetBucket(t.Context(),
			&cellindexv1.GetBucketRequest{Account: bulkName, Bucket: bulkName})
		require.NoError(t, err)
		put := &cellindexv1.PutObjectRequest{
			Account: bulkName, Bucket: bulkName, Key: "uncommitted", Etag: "etag", Location: []byte("uncommitted"),
			CommitDeadline: described.SpanTime + int64(5*time.Second),
		}
		followers := p.discardWrite(put)
		p.WaitUntil("the location is unreferenced", func(*cellindexv1.RegionStatus) bool {
			response, _ := p.writer.client.ResolveLocation(t.Context(), &cellindexv1.ResolveLocationRequest{
				Account: bulkName, Bucket: bulkName, BucketId: described.Bucket.BucketId,
				Key: put.Key, Location: put.Location, WriteDeadline: put.CommitDeadline,
			})
			return response.GetState() == cellindexv1.ResolveLocationResponse_UNREFERENCED
		})
		p.destroyAndRestart(followers)
		require.ErrorContains(t, p.recoverWithoutFlag(), freedFlag)
	})
}

func TestUncommittedOfferOfAReleasedLocationIsUnverifiedAfterAnElection(t *testing.T) {
	runWithShortGracePeriod(t, func(p restoreProbe) {
		t := p.t
		p.pauseAutomation()
		p.putETag("second")
		time.Sleep(shortGracePeriod - 5*time.Second)
		followers := p.discardWrite(&cellindexv1.PutObjectRequest{
			Account: bulkName, Bucket: bulkName, Key: key, Etag: "first", Location: []byte("first"),
		})
		p.WaitUntil("the location is delivered", func(*cellindexv1.RegionStatus) bool { return p.countGarbage() == 1 })
		// No record of the election survives.
		PowerOff(p.Machines...)
		wipeDisks(followers...)
		for _, machine := range p.Machines {
			_ = machine.disk.Remove("/data/term-starts") // Only some nodes have the file.
		}
		p.StartAll()
		p.pool = p.newPool(p.newEndpoint("operator")) // Its connections have gone silent.
		require.ErrorContains(t, p.recoverWithoutFlag(), "a later leader can have discarded the uncommitted writes")
	})
}

// The region has no other data node, so only the control cell knows what the lost marks have released.
func TestRollbackOfTheStoreHidesNoRelease(t *testing.T) {
	for name, test := range map[string]struct {
		hasSurvivor  bool
		afterLoss    func(restoreProbe)
		expectedFlag string
	}{
		"recovery": {true, func(restoreProbe) {}, freedFlag},
		"restore":  {false, func(restoreProbe) {}, freedFlag},
		"restore while a control node is down": {
			false, func(p restoreProbe) { PowerOff(p.ControlMachines()[2]) }, freedFlag,
		},
		"recovery after a control recovery": {true, restoreProbe.replaceControlCell, unverifiedFlag},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, Config{CellCount: 1, NodeCount: 3}, func(t *testing.T, region *Region) {
				p := startRestoreProbe(region, restoreWindow)
				if test.hasSurvivor {
					p.rollBackWithLaggingSurvivor()
					test.afterLoss(p)
					require.ErrorContains(t, p.recoverWithoutFlag(), test.expectedFlag)
					return
				}
				voters := p.WaitForVoters(p.source)
				p.freeLocationAndRollBack(func() {}, func() { wipeDisks(voters...) })
				test.afterLoss(p)
				require.ErrorContains(t, p.restoreWithAcceptedLoss(), test.expectedFlag)
			})
		})
	}
}

func TestRollbackOfTheStoreIsUnverifiedWithoutTheRecordOfTheControlCell(t *testing.T) {
	t.Run("recovery", func(t *testing.T) {
		Run(t, separateCells, func(t *testing.T, region *Region) {
			p := startRestoreProbe(region, restoreWindow)
			p.rollBackWithLaggingSurvivor()
			PowerOff(region.ControlMachines()...)
			require.ErrorContains(t, p.recoverWithoutFlag(), unverifiedFlag)
		})
	})
	t.Run("restore", func(t *testing.T) {
		Run(t, separateCells, func(t *testing.T, region *Region) {
			p := startRestoreProbe(region, restoreWindow)
			voters := p.WaitForVoters(p.source)
			p.freeLocationAndRollBack(func() {}, func() { wipeDisks(voters...) })
			p.replaceControlCell()
			require.ErrorContains(t, p.restoreWithAcceptedLoss(), unverifiedFlag)
		})
	})
}

// The marks of the continued store pass the lost ones with an earlier release.
func TestRecoveryDetectsAReleaseAfterTheCellHasContinuedARolledBackStore(t *testing.T) {
	Run(t, Config{CellCount: 1, NodeCount: 6}, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, restoreWindow)
		voters := p.WaitForVoters(p.source)
		p.pauseAutomation()
		var heal func()
		p.freeLocationAndRollBack(func() { PowerOff(voters[2]) }, func() {
			require.NoError(t, p.updateRetention(&cellindexv1.UpdateRetentionRequest{GarbagePaused: new(true)}))
			time.Sleep(5 * time.Second)
			PowerOff(voters[:2]...)
			heal = p.Partition(ListHosts(voters[2]), ListHosts(voters[:2]...))
			isVoter := func(machine *Machine) bool { return slices.Contains(voters, machine) }
			wipeDisks(slices.DeleteFunc(slices.Clone(p.DataMachines()), isVoter)...)
		})
		time.Sleep(time.Minute)
		wipeDisks(voters[:2]...)
		heal()
		p.StartAll()
		require.ErrorContains(t, p.recoverWithoutFlag(), freedFlag)
	})
}

func TestShorterWindowWithoutTheControlCellReleasesNothing(t *testing.T) {
	Run(t, Config{CellCount: 1, NodeCount: 6}, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, time.Hour)
		voters := p.WaitForVoters(p.source)
		require.NoError(t, p.restoreAfterRollback(func() {
			p.putETag("current")
			PowerOff(p.ControlMachines()...)
			require.ErrorContains(t, p.updateRetentionOn(voters[0], &cellindexv1.UpdateRetentionRequest{
				RestoreWindow: durationpb.New(4 * time.Second), Confirmed: true,
			}), noControlCell)
			time.Sleep(30 * time.Second)
			require.Zero(t, p.countGarbage())
		}))
	})
}

func TestOldStateOfALostCellNeedsNoFlag(t *testing.T) {
	for _, survivorCount := range []int{0, 1} {
		t.Run(fmt.Sprint("survivorCount=", survivorCount), func(t *testing.T) {
			Run(t, Config{CellCount: 1, NodeCount: 6}, func(t *testing.T, region *Region) {
				p := startRestoreProbe(region, restoreWindow)
				p.removeGracePeriod()
				p.putETag("freed")
				p.putETag("current")
				time.Sleep(2 * restoreWindow)
				require.Equal(t, 1, p.countGarbage())
				voters := p.WaitForVoters(p.source)
				PowerOff(voters...)
				time.Sleep(2 * restoreWindow)
				p.destroyAndRestart(voters[survivorCount:])
				if survivorCount > 0 {
					require.NoError(t, p.recoverWithoutFlag())
				} else {
					require.NoError(t, p.restoreWithAcceptedLoss())
				}
				p.WaitForCell(p.source)
				require.Equal(t, "current", p.fetchLocation())
			})
		})
	}
}

func TestStateFromAfterAControlRecoveryNeedsNoFlag(t *testing.T) {
	runWithShortGracePeriod(t, func(p restoreProbe) {
		t := p.t
		p.replaceControlCell()
		time.Sleep(15 * time.Second)
		_, others := p.stopFollower()
		p.destroyAndRestart(others)
		require.NoError(t, p.recoverWithoutFlag())
	})
}

func TestBucketRestoreNeedsAFlagOnlyAcrossAnUnverifiedRecovery(t *testing.T) {
	Run(t, Config{CellCount: 1, NodeCount: 4}, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, time.Hour)
		loseMajority := func(etag string) time.Time {
			instant := p.putETag(etag)
			p.putETag(etag + " replaced")
			time.Sleep(10 * time.Second)
			_, others := p.stopFollower()
			p.destroyAndRestart(others)
			return instant
		}
		waitForRecovery := func() {
			p.StartAll()
			p.WaitUntilHealthy()
			p.waitForBackup()
		}
		first := loseMajority("first")
		require.NoError(t, p.recoverWithoutFlag())
		waitForRecovery()
		require.NoError(t, p.restoreBucket(first))

		second := loseMajority("second")
		PowerOff(p.ControlMachines()...)
		_, recovery := p.planRecovery("")
		recovery.AcceptUnverifiedLocations = true
		_, err := p.requestRecovery(recovery)
		require.NoError(t, err)
		region.pool = p.newPool(p.newEndpoint("operator")) // Its connections have gone silent.
		waitForRecovery()
		require.NoError(t, p.restoreBucket(p.putETag("third")))
		request := p.newRestoreRequest(second)
		_, err = p.connectToBackups().RestoreBucket(t.Context(), request)
		require.ErrorContains(t, err, unverifiedFlag)
		request.AcceptUnverifiedLocations = true
		_, err = p.connectToBackups().RestoreBucket(t.Context(), request)
		require.NoError(t, err)
		p.requireETag("second")
	})
}
