package node

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell/backup"
	"github.com/vokara/cellindex/internal/control/recovery"
	"github.com/vokara/cellindex/internal/testing/knownissue"
)

const shortGracePeriod = time.Minute

// runWithShortGracePeriod initializes one cell. Each machine's wall clock is ahead by its entry in clockOffsets.
func runWithShortGracePeriod(t *testing.T, test func(r *testRegion, clockOffsets map[string]*atomic.Int64)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newTestRegion(t)
		r.spares = append(r.spares, r.newMachine("w2"))
		retention, err := backup.UpdateSettings(&cellindexv1.RetentionSettings{},
			&cellindexv1.UpdateRetentionRequest{GarbageGracePeriod: durationpb.New(shortGracePeriod)}, time.Now())
		require.NoError(t, err)
		r.initialSettings = &peerpb.ControlState{ReplicaCount: 3, Retention: retention}
		clockOffsets := map[string]*atomic.Int64{}
		for _, machine := range r.listMachines() {
			offset := &atomic.Int64{}
			clockOffsets[machine.name] = offset
			machine.config.WallClock = func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
		}
		r.startAll()
		r.initialize(1)
		time.Sleep(5 * time.Second)
		test(r, clockOffsets)
	})
}

func (r *testRegion) findFreedLocationRisk(archive string) string {
	request := &cellindexv1.RecoverCellRequest{Cell: testCell.String(), Archive: archive, DryRun: true}
	plan, err := (&recoveryService{node: r.w.node}).RecoverCell(r.t.Context(), request)
	require.NoError(r.t, err)
	return plan.FreedLocationRisk
}

// discardRunningMajority recovers the cell from c, while a and b run beside it for duration.
func (r *testRegion) discardRunningMajority(duration time.Duration) {
	setBlocked := func(isBlocked bool) {
		for _, other := range []string{"c", "w", "w2"} {
			r.setBlocked("a", other, isBlocked)
			r.setBlocked("b", other, isBlocked)
		}
	}
	setBlocked(true)
	time.Sleep(5 * time.Second)
	_, err := r.recoverCell("a", "b")
	require.NoError(r.t, err)
	time.Sleep(duration)
	setBlocked(false)
	r.a.waitForArchive()
	r.b.waitForArchive()
}

func TestArchiveOfAMajorityThatRanBesideItsSuccessorNeedsTheFlag(t *testing.T) {
	runWithShortGracePeriod(t, func(r *testRegion, _ map[string]*atomic.Int64) {
		r.discardRunningMajority(shortGracePeriod)
		require.Contains(r.t, r.findFreedLocationRisk(recovery.NewestArchive), "incarnation 2 has had other states")
	})
}

func TestArchiveOfAMajorityThatReturnsWithinTheGracePeriodNeedsNoFlag(t *testing.T) {
	runWithShortGracePeriod(t, func(r *testRegion, _ map[string]*atomic.Int64) {
		r.discardRunningMajority(0)
		require.Empty(r.t, r.findFreedLocationRisk(recovery.NewestArchive))
	})
}

// stopFollowerFor also stops otherStopped, and destroys the other replicas after duration.
func (r *testRegion) stopFollowerFor(duration time.Duration, beforeRestart func(), otherStopped ...string) {
	machines := []*testMachine{r.a, r.b, r.c}
	leader := r.getStatus().Cells[0].Leader
	survivor := machines[slices.IndexFunc(machines, func(m *testMachine) bool { return m.name != leader })]
	for range 2 {
		require.NoError(r.t, r.putObject(testCell, "key"))
		time.Sleep(2 * time.Second)
	}
	survivor.powerOff()
	for _, name := range otherStopped {
		r.findMachine(name).powerOff()
	}
	time.Sleep(duration)
	for _, machine := range machines {
		machine.powerOff()
		if machine != survivor {
			machine.wipeDisk()
		}
	}
	beforeRestart()
	for _, machine := range machines {
		machine.start()
	}
	time.Sleep(5 * time.Second)
}

func TestWrongClockDoesNotMakeASurvivorRecent(t *testing.T) {
	const clockError = 2 * shortGracePeriod
	voters, allNodes := []string{"a", "b", "c"}, []string{"a", "b", "c", "w", "w2"}
	for name, test := range map[string]struct{ fastNodes, slowNodes []string }{
		"the command's node is slow": {nil, []string{"w"}},
		"every clock is set back":    {nil, allNodes},
		"the leader was fast":        {voters, nil},
	} {
		t.Run(name, func(t *testing.T) {
			runWithShortGracePeriod(t, func(r *testRegion, clockOffsets map[string]*atomic.Int64) {
				setOffsets := func(nodes []string, offset time.Duration) {
					for _, node := range nodes {
						clockOffsets[node].Store(int64(offset))
					}
				}
				setOffsets(test.fastNodes, clockError)
				r.stopFollowerFor(clockError, func() {
					setOffsets(test.fastNodes, 0)
					setOffsets(test.slowNodes, -clockError)
				})
				require.Contains(r.t, r.findFreedLocationRisk(""), "withheld only for 1m0s")
			})
		})
	}
}

func TestCorrectedClockDoesNotMakeASurvivorOld(t *testing.T) {
	runWithShortGracePeriod(t, func(r *testRegion, clockOffsets map[string]*atomic.Int64) {
		for _, offset := range []time.Duration{time.Hour, 0} {
			clockOffsets["a"].Store(int64(offset))
			time.Sleep(5 * time.Second)
		}
		r.stopFollowerFor(0, func() {})
		require.Empty(r.t, r.findFreedLocationRisk(""))
	})
}

// restartAllWithClockStep lets a survivor miss duration, and then restarts every node.
func (r *testRegion) restartAllWithClockStep(
	clockOffsets map[string]*atomic.Int64, duration, step time.Duration, otherStopped ...string,
) {
	r.stopFollowerFor(duration, func() {
		r.restartOnly()
		for _, offset := range clockOffsets {
			offset.Store(int64(step))
		}
		r.restartOnly("w", "w2")
	}, otherStopped...)
}

func TestEntryAfterEveryKnownClockHasAnUnknownAge(t *testing.T) {
	runWithShortGracePeriod(t, func(r *testRegion, clockOffsets map[string]*atomic.Int64) {
		r.restartAllWithClockStep(clockOffsets, shortGracePeriod, -time.Hour)
		require.Contains(r.t, r.findFreedLocationRisk(""), "every known clock is earlier")
	})
}

func TestStoredClockPeriodsDateASurvivorAfterEveryNodeRestarts(t *testing.T) {
	runWithShortGracePeriod(t, func(r *testRegion, clockOffsets map[string]*atomic.Int64) {
		r.restartAllWithClockStep(clockOffsets, 2*shortGracePeriod, -2*shortGracePeriod)
		require.Contains(r.t, r.findFreedLocationRisk(""), "withheld only for 1m0s")
	})
}

func TestStoredClockPeriodsDoNotMakeASurvivorOld(t *testing.T) {
	runWithShortGracePeriod(t, func(r *testRegion, clockOffsets map[string]*atomic.Int64) {
		time.Sleep(2 * shortGracePeriod)
		r.restartAllWithClockStep(clockOffsets, 0, 0)
		require.Empty(r.t, r.findFreedLocationRisk(""))
	})
}

// Only the destroyed nodes run while the survivor is off.
func TestKnownIssueEveryNodeRestartsWithAClockThatHidesTheAgeOfASurvivor(t *testing.T) {
	runWithShortGracePeriod(t, func(r *testRegion, clockOffsets map[string]*atomic.Int64) {
		r.restartAllWithClockStep(clockOffsets, shortGracePeriod, -shortGracePeriod, "w", "w2")
		knownissue.ExpectFailure(r.t, "survivor-age-wrong-clock", r.findFreedLocationRisk("") == "")
	})
}
