package simulation

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/control/recovery"
)

func TestReplicaWithALongerDiscardedLogIsOlderThanTheBackup(t *testing.T) {
	t.Parallel()
	Run(t, Config{}, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, time.Hour)
		p.pauseAutomation()
		p.putETag("first")
		leader := p.FindMachine(p.WaitForCell(p.source).Leader)
		followers := slices.DeleteFunc(p.WaitForVoters(p.source), func(m *Machine) bool { return m == leader })
		PowerOff(followers...)
		// Large batches fill the leader's pipeline.
		var puts sync.WaitGroup
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		defer cancel()
		for batch := range 10 {
			for i := range 150 {
				puts.Go(func() { assert.Error(t, putKey(ctx, p.writer.client, fmt.Sprint("discarded-", batch, i))) })
			}
			time.Sleep(5 * time.Millisecond)
		}
		puts.Wait()
		PowerOff(leader)
		followers[0].Start()
		followers[1].Start()
		p.WaitForCell(p.source)
		p.reconnect()
		p.putETag("second")
		p.waitForBackup()
		// No record of the election survives.
		PowerOff(p.Machines...)
		for _, machine := range p.Machines {
			_ = machine.disk.Remove("/data/term-starts") // Only some nodes have the file.
		}
		p.destroyAndRestart(followers)

		plan, _ := p.planRecovery("")
		require.Contains(t, plan.NewerBackup, "is newer than the replica")
		require.NoError(t, p.restoreWithAcceptedLoss())
		p.requireETag("second")
	})
}

func TestDiscardOfUncommittedWritesKeepsThoseThatTheBackupHas(t *testing.T) {
	t.Parallel()
	Run(t, Config{}, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, time.Hour)
		p.putETag("first")
		p.putETag("acknowledged")
		time.Sleep(1500 * time.Millisecond) // No later entry has made the follower store its commit index.
		_, others := p.stopFollower()
		p.destroyAndRestart(others)

		plan, request := p.planRecovery("")
		require.NotNil(t, plan.UncommittedWrites)
		request.UncommittedAction = cellindexv1.UncommittedWrites_DISCARD
		_, err := p.requestRecovery(request)
		require.NoError(t, err)
		p.requireETag("acknowledged")
	})
}

func TestRecoveryWithoutTheControlCellReadsTheReleasesInTheBackup(t *testing.T) {
	t.Parallel()
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, restoreWindow)
		p.pauseAutomation()
		p.removeGracePeriod()
		p.putETag("freed")
		p.waitForBackup()
		_, others := p.stopFollower()
		p.reconnect()
		p.putETag("current")
		time.Sleep(2 * restoreWindow)
		require.Equal(t, 1, p.countGarbage())
		p.destroyAndRestart(append(others, p.ControlMachines()...))

		_, request := p.planRecovery("")
		request.AcceptUnverifiedLocations = true
		_, err := p.requestRecovery(request)
		require.ErrorContains(t, err, freedFlag)
	})
}

func TestRecoveryOfAnArchiveReadsTheReleasesInTheBackup(t *testing.T) {
	t.Parallel()
	Run(t, Config{}, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, restoreWindow)
		p.removeGracePeriod()
		p.putETag("freed")
		p.waitForBackup()
		p.archiveMajority()
		p.reconnect()
		p.putETag("current")
		p.WaitUntil("the location is delivered", func(*cellindexv1.RegionStatus) bool { return p.countGarbage() == 1 })

		_, request := p.planRecovery(recovery.NewestArchive)
		request.AcceptUnverifiedLocations = true
		_, err := p.requestRecovery(request)
		require.ErrorContains(t, err, freedFlag)
	})
}
