package simulation

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
)

// recordRecoveryOfCopy stores what a first recovery of the source writes in a copy of the region.
func (p restoreProbe) recordRecoveryOfCopy(startTime time.Time) {
	directory := filepath.Join(filepath.Dir(p.listBlobs(p.source.String())[0]), "incarnations", p.source.String())
	start := filepath.Join(directory, fmt.Sprintf("%020d-%d", 2, startTime.UnixNano()))
	require.NoError(p.t, errors.Join(os.MkdirAll(directory, 0o750), os.WriteFile(start, nil, 0o600)))
}

func TestRecoveryInACopyIsReportedUntilItIsRepaired(t *testing.T) {
	Run(t, Config{CellCount: 1}, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, time.Hour)
		p.recordRecoveryOfCopy(time.Now())
		time.Sleep(75 * time.Second)
		status, err := region.fetchStatus()
		require.NoError(t, err)
		require.True(t, isBackupFailing(status))

		require.NoError(t, region.updateRetention(
			&cellindexv1.UpdateRetentionRequest{BackupUrl: new(p.store.getURL()), Confirmed: true}))
		p.waitForBackup()
		p.requireVerifiedBackup()
	})
}

func TestRecoveryInACopyDoesNotDateALaterRecoveryOfItsOriginal(t *testing.T) {
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, time.Hour)
		drillTime := time.Now()
		p.recordRecoveryOfCopy(drillTime)
		instant := p.putETag("after the drill")
		p.putETag("latest")
		time.Sleep(backupDelay)
		for _, machine := range region.WaitForVoters(p.source)[1:] {
			machine.WipeDisk()
		}
		region.StartAll()
		p.recoverCell(p.source)
		region.WaitUntilHealthy()
		p.waitForBackup()
		p.reconnect()
		p.recordRecoveryOfCopy(drillTime) // A running copy repeats it.
		require.NoError(t, p.restoreBucket(instant))
		p.requireETag("after the drill")

		// Another cell knows only the starts in the store.
		p.reconnect()
		p.putETag("latest again")
		time.Sleep(45 * time.Second)
		p.startMove()
		p.waitForOperations()
		require.NoError(t, p.restoreBucket(instant))
		p.requireETag("after the drill")
	})
}

func TestRecoveryInACopyDoesNotDateASkippedIncarnation(t *testing.T) {
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, time.Hour)
		p.recordRecoveryOfCopy(time.Now())
		instant := p.putETag("after the drill")
		p.putETag("latest")
		time.Sleep(backupDelay)
		voters := region.WaitForVoters(p.source)
		for _, machine := range voters[1:] {
			machine.WipeDisk()
		}
		region.StartAll()
		// A failed attempt leaves its fence.
		service := peerpb.NewNodeServiceClient(region.Connect(voters[0]))
		report, err := service.GetNodeReport(t.Context(), &peerpb.GetNodeReportRequest{})
		require.NoError(t, err)
		_, err = service.ExchangeFences(t.Context(), &peerpb.ExchangeFencesRequest{
			RegionId: report.RegionId, Node: report.Name,
			Fences: []*peerpb.Fence{{
				CellId: uint32(p.source), Incarnation: 2,
				Proposals: []*peerpb.FenceProposal{
					{PreviousIncarnation: 1, Incarnation: 2, Time: time.Now().UnixNano()},
				},
			}},
		})
		require.NoError(t, err)
		p.acceptsFreedLocations = true
		p.recoverCell(p.source)
		region.WaitUntilHealthy()
		p.waitForBackup()
		p.reconnect()
		request := p.newRestoreRequest(instant)
		request.AcceptUnverifiedLocations = true // The incarnation of that fence can have run.
		_, err = p.connectToBackups().RestoreBucket(t.Context(), request)
		require.NoError(t, err)
		p.requireETag("after the drill")
	})
}

// A restore never continues with the next incarnation number.
func TestRecoveryInACopyDoesNotDateALaterRestoreOfItsOriginal(t *testing.T) {
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, time.Hour)
		p.recordRecoveryOfCopy(time.Now())
		instant := p.putETag("after the drill")
		p.putETag("latest")
		time.Sleep(backupDelay)
		for _, machine := range region.WaitForVoters(p.source) {
			machine.WipeDisk()
		}
		region.StartAll()
		p.pool = p.newPool(p.newEndpoint("operator")) // Its connections have gone silent.
		require.NoError(t, p.restoreWithAcceptedLoss())
		region.WaitUntilHealthy()
		p.waitForBackup()
		p.reconnect()
		require.NoError(t, p.restoreBucket(instant))
		p.requireETag("after the drill")

		// Another cell knows only the starts in the store.
		p.reconnect()
		p.putETag("latest again")
		time.Sleep(45 * time.Second)
		p.startMove()
		p.waitForOperations()
		require.NoError(t, p.restoreBucket(instant))
		p.requireETag("after the drill")
	})
}
