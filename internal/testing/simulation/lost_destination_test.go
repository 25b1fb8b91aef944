package simulation

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// restoreWithoutDestination destroys the region and the named directories of the destination's backup.
// It checks that a restore needs a flag for its locations, and returns the request that accepts only unverified
// ones and the loss of writes, with its result.
func (p restoreProbe) restoreWithoutDestination(
	endFault func(), directories ...string,
) (*cellindexv1.InitializeRegionRequest, error) {
	p.wipeRegion()
	endFault()
	for _, directory := range directories {
		require.NoError(p.t, os.RemoveAll(p.listBlobs(p.destination.String(), directory)[0]))
	}
	p.pool = p.newPool(p.newEndpoint("operator"))
	request := p.newRestoreRegionRequest(p.store)
	_, names, hasLoss := strings.Cut(fmt.Sprint(p.initializeFromBackup(request)), "--accept-loss ")
	require.True(p.t, hasLoss)
	request.AcceptedLosses = strings.Split(names, ",")
	request.AcceptUnverifiedLocations = false
	require.ErrorContains(p.t, p.initializeFromBackup(request), "--accept-unverified-locations")
	request.AcceptUnverifiedLocations = true
	return request, p.initializeFromBackup(request)
}

func (p restoreProbe) initializeFromBackup(request *cellindexv1.InitializeRegionRequest) error {
	_, err := cellindexv1.NewBootstrapServiceClient(p.Connect(p.Machines[0])).InitializeRegion(p.t.Context(), request)
	return err
}

// moveFromStalledSource moves the bucket after the backup of its source has stopped, and replaces its key.
func (p restoreProbe) moveFromStalledSource() (acceptUploads func()) {
	p.putETag("replaced")
	p.waitForBackup()
	acceptUploads = p.applyToVoters(p.source, (*Machine).RefuseUploads)
	p.startMove()
	p.putETag("current")
	time.Sleep(3 * restoreWindow)
	return acceptUploads
}

func TestRegionRestoreConsidersWhatALostCellHasReleased(t *testing.T) {
	for name, laterWindow := range map[string]time.Duration{"constant": restoreWindow, "longer": time.Hour} {
		t.Run(name, func(t *testing.T) {
			Run(t, separateCells, func(t *testing.T, region *Region) {
				p := startRestoreProbe(region, restoreWindow)
				acceptUploads := p.moveFromStalledSource()
				require.Equal(t, 1, p.countGarbage())
				p.setWindow(laterWindow)
				time.Sleep(5 * time.Second)
				request, err := p.restoreWithoutDestination(acceptUploads, "files")
				require.ErrorContains(t, err, "--accept-freed-locations")

				request.AcceptFreedLocations = true
				require.NoError(t, p.initializeFromBackup(request))
				p.requireETag("replaced")
			})
		})
	}
}

// Without its marks, nothing shows what the lost cell has released.
func TestRegionRestoreWithoutTheMarksOfALostCellIsUnverified(t *testing.T) {
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, restoreWindow)
		request, err := p.restoreWithoutDestination(p.moveFromStalledSource(), "snapshots", "marks")
		require.NoError(t, err)
		require.Contains(t, request.AcceptedLosses, p.destination.String()+":0")
	})
}

func TestOldCopyWithinTheWindowOfALostCellIsOnlyALoss(t *testing.T) {
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, time.Hour)
		request, err := p.restoreWithoutDestination(p.moveFromStalledSource(), "files")
		require.NoError(t, err)
		require.Len(t, request.AcceptedLosses, 2, "the source ends before the mark of the destination")
		p.requireETag("replaced")
	})
}

// The source's backup is current, but its copy of the span is as old as the handoff.
func TestRegionRestoreRefusesTheHandedOffCopyOfALostCell(t *testing.T) {
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, restoreWindow)
		p.putETag("replaced")
		sources, destinations := p.WaitForVoters(p.source), p.WaitForVoters(p.destination)
		acceptUploads := p.applyToVoters(p.destination, (*Machine).RefuseUploads)
		p.startMove()
		p.putETag("current")
		heal := p.Partition(ListHosts(sources...), ListHosts(destinations...))
		acceptUploads()
		time.Sleep(3 * restoreWindow)
		require.Equal(t, 1, p.countGarbage())
		_, err := p.restoreWithoutDestination(heal, "files")
		require.ErrorContains(t, err, "--accept-freed-locations")
	})
}
