package simulation

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// startMove returns after the handoff. The move need not have finished.
func (p restoreProbe) startMove() {
	var err error
	// A new leader of the control cell serves shortly before it accepts commands.
	p.WaitUntil("the control leader answers", func(*cellindexv1.RegionStatus) bool {
		_, err = cellindexv1.NewMoveServiceClient(p.ConnectToControl()).MoveBucket(p.t.Context(),
			&cellindexv1.MoveBucketRequest{Account: bulkName, Bucket: bulkName})
		return cellindexv1.AsError(err).GetReason() != cellindexv1.Error_NOT_LEADER
	})
	require.NoError(p.t, err)
	time.Sleep(5 * time.Second)
}

func (p restoreProbe) wipeRegion() {
	for _, machine := range p.Machines {
		machine.WipeDisk()
	}
	p.StartAll()
}

func (p restoreProbe) restoreRegion() *cellindexv1.InitializeRegionResponse {
	p.pool = p.newPool(p.newEndpoint("operator")) // Its connections have gone silent.
	request := p.newRestoreRegionRequest(p.store)
	bootstraps := cellindexv1.NewBootstrapServiceClient(p.Connect(p.Machines[0]))
	response, err := bootstraps.InitializeRegion(p.t.Context(), request)
	if _, names, found := strings.Cut(fmt.Sprint(err), "--accept-loss "); found {
		request.AcceptedLosses = strings.Split(names, ",")
		response, err = bootstraps.InitializeRegion(p.t.Context(), request)
	}
	require.NoError(p.t, err)
	return response
}

func (p restoreProbe) recoverSourceOfStalledMove() (acceptUploads func()) {
	p.putETag("moved")
	acceptUploads = p.applyToVoters(p.destination, (*Machine).RefuseUploads)
	p.startMove()
	for _, machine := range p.WaitForVoters(p.source)[1:] {
		machine.WipeDisk()
	}
	p.recoverCell(p.source)
	return acceptUploads
}

func TestRegionIsRestoredFromTheDisputedCopyOfARecoveredSource(t *testing.T) {
	Run(t, separateCells, func(_ *testing.T, region *Region) {
		p := startRestoreProbe(region, time.Hour)
		acceptUploads := p.recoverSourceOfStalledMove()
		time.Sleep(15 * time.Second)
		p.wipeRegion()
		acceptUploads()
		p.restoreRegion()
		p.requireETag("moved")
	})
}

func TestRecoveredSourceKeepsItsCopyUntilTheBackupOfTheDestinationHasOne(t *testing.T) {
	Run(t, separateCells, func(_ *testing.T, region *Region) {
		p := startRestoreProbe(region, time.Hour)
		acceptUploads := p.recoverSourceOfStalledMove()
		time.Sleep(30 * time.Second)
		p.requireETag("moved")
		// Only the lag of the destination is a loss.
		require.ErrorContains(p.t, p.verifyBackup(), p.destination.String()+" loses any writes after")

		acceptUploads()
		region.StartAll()
		region.WaitUntil("the dispute has ended", func(status *cellindexv1.RegionStatus) bool {
			return len(status.Problems) == 0
		})
		p.waitForBackup()
		p.requireVerifiedBackup()
	})
}

func TestRemovalOfACellWaitsForItsBackup(t *testing.T) {
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, time.Hour)
		acceptUploads := p.applyToVoters(p.source, (*Machine).RefuseUploads)
		instant := p.putETag("earlier")
		p.putETag("later")
		stopRequesting := p.startOperation(&cellindexv1.StartOperationRequest{
			Kind: cellindexv1.Operation_REMOVE_CELLS, Cells: []string{p.source.String()},
		})
		time.Sleep(40 * time.Second)
		stopRequesting()
		acceptUploads()
		p.waitForOperations()
		region.WaitUntil("one cell remains", func(status *cellindexv1.RegionStatus) bool {
			return len(status.Cells) == 1
		})

		require.NoError(t, p.restoreBucket(instant))
		p.requireETag("earlier")
	})
}

func TestShorterWindowMakesRoomInAFullStore(t *testing.T) {
	Run(t, Config{}, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, restoreWindow)
		time.Sleep(4 * restoreWindow)
		p.applyToVoters(p.source, (*Machine).RefuseUploads)
		time.Sleep(10 * time.Second)
		segmentCount := len(p.listBlobs("cell-001", "segments", "*", "*"))
		p.setWindow(time.Second)
		time.Sleep(10 * time.Second)
		require.Less(t, len(p.listBlobs("cell-001", "segments", "*", "*")), segmentCount)
		p.requireVerifiedBackup()
	})
}

func TestDeletedLastSegmentIsALoss(t *testing.T) {
	Run(t, Config{}, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, time.Hour)
		p.putETag("last")
		p.waitForBackup()
		// No upload is in flight between two ticks of an idle cell.
		region.WaitUntil("the last segment is 1 s old", func(*cellindexv1.RegionStatus) bool {
			earlier := p.listBlobs("cell-001", "segments", "*", "*")
			time.Sleep(time.Second)
			return len(p.listBlobs("cell-001", "segments", "*", "*")) == len(earlier)
		})
		segments := p.listBlobs("cell-001", "segments", "*", "*")
		PowerOff(region.Machines...)
		require.NoError(t, os.Remove(segments[len(segments)-1]))
		require.ErrorContains(t, p.verifyBackup(), "lacks the segment after")
	})
}

func TestRegionRestoreFollowsAMoveThatEndsBetweenTwoListings(t *testing.T) {
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, time.Hour)
		p.putETag("moved")
		current, saved := p.listBlobs(p.destination.String())[0], t.TempDir()
		earlier, later := filepath.Join(saved, "earlier"), filepath.Join(saved, "later")
		synctest.Wait()
		require.NoError(t, os.CopyFS(earlier, os.DirFS(current)))
		p.startMove()
		p.waitForOperations()
		p.waitForBackup()
		p.wipeRegion()

		// The backup of the destination advances while the nodes stage their stores.
		require.NoError(t, errors.Join(os.Rename(current, later), os.Rename(earlier, current)))
		for _, machine := range region.Machines {
			time.AfterFunc(time.Second, machine.StallDisk())
		}
		time.AfterFunc(time.Second, func() {
			assert.NoError(t, errors.Join(os.Rename(current, earlier), os.Rename(later, current)))
		})
		p.restoreRegion()
		p.requireETag("moved")
	})
}

// countGarbage first lets the control cell grant a limit for the garbage that is due.
func (p restoreProbe) countGarbage() (recordCount int) {
	time.Sleep(time.Second)
	for request := (&cellindexv1.FetchGarbageRequest{}); ; {
		page, err := p.writer.client.FetchGarbage(p.t.Context(), request)
		require.NoError(p.t, err)
		if recordCount, request.Cursor = recordCount+len(page.Records), page.NextCursor; len(request.Cursor) == 0 {
			return recordCount
		}
	}
}

// A restore of the region would take the bucket from the old backup of the source.
func TestDestinationWithholdsGarbageUntilItsBackupHasTheSpan(t *testing.T) {
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, restoreWindow)
		p.putETag("backed up")
		p.waitForBackup()
		p.applyToVoters(p.source, (*Machine).RefuseUploads)
		p.putETag("not backed up")
		time.Sleep(3 * restoreWindow)
		speedUp := p.applyToVoters(p.destination, func(m *Machine) func() { return m.SlowDownUploads(9 * time.Second) })
		p.startMove()
		require.Zero(t, p.countGarbage())

		speedUp()
		time.Sleep(restoreWindow)
		require.Equal(t, 1, p.countGarbage())
	})
}
