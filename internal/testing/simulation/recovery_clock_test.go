package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// recoverThroughControlNode gives that node a clock that is wrong by offset during the command.
func (p restoreProbe) recoverThroughControlNode(offset time.Duration) {
	p.waitForBackup()
	_, others := p.stopFollower()
	p.destroyAndRestart(others)
	_, request := p.planRecovery("")
	coordinator := p.ControlMachines()[0]
	correctClock := coordinator.StepClock(offset)
	_, err := cellindexv1.NewRecoveryServiceClient(p.Connect(coordinator)).RecoverCell(p.t.Context(), request)
	require.NoError(p.t, err)
	correctClock()
	p.WaitUntilHealthy()
	p.waitForBackup()
}

func TestSlowClockOfARecoveryDoesNotEndTheRestoreWindow(t *testing.T) {
	Run(t, Config{}, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, 2*time.Hour)
		instant := p.putETag("expected")
		p.putETag("overwritten")
		p.recoverThroughControlNode(-time.Hour)
		require.NoError(t, p.restoreBucket(instant))
		p.requireETag("expected")
	})
}

func TestSlowClockOfALaterIncarnationDoesNotChangeARestore(t *testing.T) {
	for _, offset := range []time.Duration{-time.Hour, -40 * time.Second} {
		t.Run(offset.String(), func(t *testing.T) {
			Run(t, Config{}, func(t *testing.T, region *Region) {
				p := startRestoreProbe(region, 2*time.Hour)
				time.Sleep(time.Minute)
				instant := p.putETag("expected")
				p.putETag("overwritten")
				p.recoverThroughControlNode(0)
				time.Sleep(time.Until(instant.Add(35 * time.Second)))
				correctClock := region.WaitForVoters(p.source)[0].StepClock(offset)
				time.Sleep(8 * time.Second)
				correctClock()
				p.putETag("latest")
				p.waitForBackup()
				require.NoError(t, p.restoreBucket(instant))
				p.requireETag("expected")
			})
		})
	}
}

func TestFastClockOfTheControlLeaderDoesNotEndTheRestoreWindow(t *testing.T) {
	Run(t, Config{}, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, time.Hour)
		instant := p.putETag("expected")
		p.putETag("overwritten")
		correctClock := region.findControlLeader().StepClock(30 * day)
		p.setWindow(2 * time.Hour)
		correctClock()
		require.NoError(t, p.restoreBucket(instant))
		p.requireETag("expected")
		p.waitForBackup()
		p.requireVerifiedBackup()
	})
}
