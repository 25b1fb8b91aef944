package simulation

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/control/recovery"
)

// These tests recover a cell from a state that precedes a change of the retention settings.

// startGarbagePolling returns a function that ends the polling, and returns the locations that were delivered.
// The interval is far shorter than a round of the control cell, which corrects outdated settings.
func (p restoreProbe) startGarbagePolling() (stopPolling func() map[string]bool) {
	const pollInterval = 10 * time.Millisecond
	collector, stopped, delivered := p.NewClient("collector"), make(chan struct{}), map[string]bool{}
	var polling sync.WaitGroup
	polling.Go(func() {
		for {
			page, _ := collector.FetchGarbage(p.t.Context(), &cellindexv1.FetchGarbageRequest{})
			for _, record := range page.GetRecords() {
				delivered[string(record.Location)] = true
			}
			select {
			case <-stopped:
				return
			case <-p.t.Context().Done():
				return
			case <-time.After(pollInterval):
			}
		}
	})
	return func() map[string]bool {
		close(stopped)
		polling.Wait()
		return delivered
	}
}

// recoverAcceptingLocations starts from the survivor if archive is empty.
func (p restoreProbe) recoverAcceptingLocations(archive string) {
	_, request := p.planRecovery(archive)
	request.AcceptFreedLocations = true
	_, err := p.requestRecovery(request)
	require.NoError(p.t, err)
}

func (p restoreProbe) pauseGarbageThrough(machine *Machine) {
	response, err := cellindexv1.NewBackupServiceClient(p.Connect(machine)).UpdateRetention(p.t.Context(),
		&cellindexv1.UpdateRetentionRequest{GarbagePaused: new(true)})
	require.NoError(p.t, err)
	require.False(p.t, response.PauseLacksQuorum)
}

// requirePauseOutlastsRecovery expects one due garbage record, which only a resumption may release.
func (p restoreProbe) requirePauseOutlastsRecovery(archive string) {
	stopPolling := p.startGarbagePolling()
	p.recoverAcceptingLocations(archive)
	time.Sleep(2 * shortGracePeriod)
	p.StartAll()
	time.Sleep(2 * shortGracePeriod)
	require.Empty(p.t, stopPolling())

	require.NoError(p.t, p.updateRetention(&cellindexv1.UpdateRetentionRequest{GarbagePaused: new(false)}))
	time.Sleep(2 * shortGracePeriod)
	require.Equal(p.t, 1, p.countGarbage())
}

// runWithDueGarbage runs test with and without an outage of the control cell, which injectFault starts.
func runWithDueGarbage(t *testing.T, test func(p restoreProbe, injectFault func())) {
	for name, stoppedCount := range map[string]int{"with the control cell": 0, "without the control cell": 2} {
		t.Run(name, func(t *testing.T) {
			runWithShortGracePeriod(t, func(p restoreProbe) {
				p.putETag("second")
				time.Sleep(2 * shortGracePeriod)
				require.Equal(p.t, 1, p.countGarbage())
				test(p, func() { PowerOff(p.ControlMachines()[:stoppedCount]...) })
			})
		})
	}
}

func TestRecoveryKeepsAPauseThatItsSurvivorMissed(t *testing.T) {
	runWithDueGarbage(t, func(p restoreProbe, injectFault func()) {
		_, others := p.stopFollower()
		p.pauseGarbageThrough(others[0])
		p.destroyAndRestart(others)
		injectFault()
		p.requirePauseOutlastsRecovery("")
	})
}

func TestPauseOutlastsItsOnlyReplicasAndAnOutageOfTheControlCell(t *testing.T) {
	runWithShortGracePeriod(t, func(p restoreProbe) {
		p.putETag("second")
		time.Sleep(2 * shortGracePeriod)
		_, others := p.stopFollower()
		PowerOff(p.ControlMachines()[1:]...)
		p.pauseGarbageThrough(others[0])
		p.destroyAndRestart(others)
		p.requirePauseOutlastsRecovery("")
	})
}

func TestPauseReportsThatFewerThanHalfOfTheNodesStoreIt(t *testing.T) {
	runWithShortGracePeriod(t, func(p restoreProbe) {
		_, others := p.stopFollower()
		PowerOff(p.ControlMachines()...)
		response, err := cellindexv1.NewBackupServiceClient(p.Connect(others[0])).UpdateRetention(p.t.Context(),
			&cellindexv1.UpdateRetentionRequest{GarbagePaused: new(true)})
		require.NoError(p.t, err)
		require.True(p.t, response.PauseLacksQuorum)
	})
}

// Without the control cell, only the replicas that the recovery discards have stored the pause.
func TestRecoveryKeepsAPauseThatItsArchiveMissed(t *testing.T) {
	runWithDueGarbage(t, func(p restoreProbe, injectFault func()) {
		p.archiveMajority()
		injectFault()
		time.Sleep(5 * time.Second)
		p.pauseGarbageThrough(p.Machines[0])
		p.requirePauseOutlastsRecovery(recovery.NewestArchive)
	})
}

func TestRecoveryKeepsTheRestoreWindowOfABackupThatItsSurvivorMissed(t *testing.T) {
	runWithShortGracePeriod(t, func(p restoreProbe) {
		_, others := p.stopFollower()
		p.setWindow(time.Hour)
		p.waitForBackup()
		p.destroyAndRestart(others)
		PowerOff(p.ControlMachines()[1:]...)
		p.recoverAcceptingLocations("")
		p.reconnect()

		stopPolling := p.startGarbagePolling()
		p.putETag("second")
		p.waitForBackup()
		time.Sleep(2 * shortGracePeriod)
		p.StartAll()
		time.Sleep(2 * shortGracePeriod)
		require.Empty(p.t, stopPolling())

		p.wipeRegion()
		p.restoreRegion()
		require.Equal(p.t, "second", p.fetchLocation())
	})
}
