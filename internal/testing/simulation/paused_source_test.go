package simulation

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func TestCopyOfAPausedSourceIsOutdatedOnlyByReleasesBeforeThePause(t *testing.T) {
	const window = 10 * time.Second
	for _, pauseDelay := range []time.Duration{0, 3 * window} {
		t.Run(fmt.Sprint("pauseDelay=", pauseDelay), func(t *testing.T) {
			Run(t, Config{CellCount: 2}, func(t *testing.T, source *Region) {
				p := startRestoreProbe(source, window)
				p.putETag("copied")
				p.waitForBackup()
				drill := source.startEmptyRegion()
				_, err := cellindexv1.NewBootstrapServiceClient(drill.Connect(drill.Machines[0])).InitializeRegion(
					t.Context(),
					drill.newRestoreRegionRequest(p.store))
				require.NoError(t, err)
				time.Sleep(pauseDelay)
				_, err = p.connectToBackups().UpdateRetention(t.Context(),
					&cellindexv1.UpdateRetentionRequest{GarbagePaused: new(true)})
				require.NoError(t, err)
				time.Sleep(3 * window)

				drill.WaitUntilHealthy()
				_, err = cellindexv1.NewBackupServiceClient(drill.ConnectToControl()).UpdateRetention(t.Context(),
					&cellindexv1.UpdateRetentionRequest{GarbagePaused: new(false), SourceRegionRetired: true})
				if pauseDelay == 0 {
					require.NoError(t, err)
				} else {
					require.ErrorContains(t, err, "has released the garbage")
				}
			})
		})
	}
}

func TestRecoveryOfAPausedSourceDoesNotOutdateItsCopy(t *testing.T) {
	const window = 3 * time.Second
	Run(t, separateCells, func(t *testing.T, source *Region) {
		p := startRestoreProbe(source, window)
		p.putETag("copied")
		time.Sleep(2 * window)
		_, err := p.connectToBackups().UpdateRetention(t.Context(),
			&cellindexv1.UpdateRetentionRequest{GarbagePaused: new(true)})
		require.NoError(t, err)
		p.waitForBackup()
		drill := source.startEmptyRegion()
		_, err = cellindexv1.NewBootstrapServiceClient(drill.Connect(drill.Machines[0])).InitializeRegion(t.Context(),
			drill.newRestoreRegionRequest(p.store))
		require.NoError(t, err)
		// The second recovery follows the expiry of the first incarnation's marks.
		for range 2 {
			time.Sleep(3 * window)
			for _, voter := range p.WaitForVoters(p.source)[:2] {
				voter.WipeDisk()
			}
			source.StartAll()
			p.recoverCell(p.source)
			p.WaitUntilHealthy()
			p.waitForBackup()
			time.Sleep(10 * window)
		}
		require.Len(t, p.listBlobs(p.source.String(), "marks", "*"), 1, "the earlier marks have expired")

		drill.WaitUntilHealthy()
		_, err = cellindexv1.NewBackupServiceClient(drill.ConnectToControl()).UpdateRetention(t.Context(),
			&cellindexv1.UpdateRetentionRequest{GarbagePaused: new(false), SourceRegionRetired: true})
		require.NoError(t, err)
	})
}

func TestLeaderThatFailsAfterTheFirstSegmentOfARecoveryDoesNotOutdateACopy(t *testing.T) {
	const window = 3 * time.Second
	Run(t, separateCells, func(t *testing.T, source *Region) {
		p := startRestoreProbe(source, window)
		time.Sleep(2 * window)
		require.NoError(t, p.updateRetention(&cellindexv1.UpdateRetentionRequest{GarbagePaused: new(true)}))
		drill := p.startDrill()
		time.Sleep(3 * window)
		for _, voter := range p.WaitForVoters(p.source)[:2] {
			voter.WipeDisk()
		}
		source.StartAll()
		refuseUploads := func(isRefused bool) {
			for _, machine := range source.DataMachines() {
				machine.isStoreFull.Store(isRefused)
			}
		}
		refuseUploads(true)
		p.recoverCell(p.source)
		p.WaitUntil("the cell has three voters", func(status *cellindexv1.RegionStatus) bool {
			return len(status.Cells[p.source-1].Voters) == 3
		})
		refuseUploads(false)
		pattern, deadline := fmt.Sprintf("%020d-*", 2), time.Now().Add(time.Minute)
		for len(p.listBlobs(p.source.String(), "segments", "*", pattern)) == 0 {
			require.True(t, time.Now().Before(deadline), "the new incarnation has uploaded no segment")
			time.Sleep(time.Millisecond)
		}
		refuseUploads(true)
		for _, machine := range source.DataMachines() {
			machine.Kill()
		}
		refuseUploads(false)
		source.StartAll()
		p.WaitUntilHealthy()
		p.waitForBackup()
		time.Sleep(3 * window)
		require.NoError(t, drill.promoteCopy(false))
	})
}

func TestRestoreBeforeTheReleasedTimeIsRefusedAfterARecoveryWithPausedGarbage(t *testing.T) {
	const window = 30 * time.Second
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, window)
		listFiles := func() []string {
			return slices.Concat(
				p.listBlobs(p.source.String(), "snapshots", "*"), p.listBlobs(p.source.String(), "segments", "*", "*"))
		}
		require.NoError(t, p.updateRetention(
			&cellindexv1.UpdateRetentionRequest{GarbageGracePeriod: durationpb.New(0), Confirmed: true}))
		p.putETag("freed")
		p.waitForBackup()
		intactFiles := listFiles()
		time.Sleep(2 * time.Second)
		p.putETag("current")
		p.WaitUntil("the garbage is delivered", func(*cellindexv1.RegionStatus) bool { return p.countGarbage() == 1 })
		require.NoError(t, p.updateRetention(&cellindexv1.UpdateRetentionRequest{GarbagePaused: new(true)}))
		p.waitForBackup()
		for _, voter := range p.WaitForVoters(p.source)[:2] {
			voter.WipeDisk()
		}
		region.StartAll()
		p.recoverCell(p.source)
		p.waitForBackup()
		p.wipeRegion()
		require.Subset(t, listFiles(), intactFiles)
		for _, path := range listFiles() {
			if !slices.Contains(intactFiles, path) {
				require.NoError(t, os.Remove(path))
			}
		}

		p.pool = p.newPool(p.newEndpoint("operator")) // Its connections have gone silent.
		request := p.newRestoreRegionRequest(p.store)
		bootstraps := cellindexv1.NewBootstrapServiceClient(p.Connect(p.Machines[0]))
		_, err := bootstraps.InitializeRegion(t.Context(), request)
		_, lossNames, _ := strings.Cut(fmt.Sprint(err), "--accept-loss ")
		request.AcceptedLosses = strings.Split(lossNames, ",")
		_, err = bootstraps.InitializeRegion(t.Context(), request)
		require.ErrorContains(t, err, "the cell has released its garbage until")
	})
}
