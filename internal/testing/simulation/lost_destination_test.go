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
// It returns the request of a restore that accepts only the loss of writes, and its result.
func (p restoreProbe) restoreWithoutDestination(
	endFault func(), directories ...string,
) (*cellindexv1.InitializeRegionRequest, error) {
	p.wipeRegion()
	endFault()
	for _, directory := range directories {
		require.NoError(p.t, os.RemoveAll(p.listBlobs(p.destination.String(), directory)[0]))
	}
	p.pool = p.newPool(p.newEndpoint("operator"))
	request := &cellindexv1.InitializeRegionRequest{Addresses: p.listAddresses(), BackupUrl: p.store.getURL()}
	_, names, hasLoss := strings.Cut(fmt.Sprint(p.initializeFromBackup(request)), "--accept-loss ")
	require.True(p.t, hasLoss)
	request.AcceptedLosses = strings.Split(names, ",")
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
	for name, variant := range map[string]struct {
		laterWindow     time.Duration
		lostDirectories []string
	}{
		"constant window":          {restoreWindow, []string{"files"}},
		"longer window":            {time.Hour, []string{"files"}},
		"no mark":                  {restoreWindow, []string{"snapshots", "marks"}},
		"no mark, a longer window": {time.Hour, []string{"snapshots", "marks"}},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, separateCells, func(t *testing.T, region *Region) {
				p := startRestoreProbe(region, restoreWindow)
				acceptUploads := p.moveFromStalledSource()
				require.Equal(t, 1, p.countGarbage())
				p.setWindow(variant.laterWindow)
				time.Sleep(5 * time.Second)
				request, err := p.restoreWithoutDestination(acceptUploads, variant.lostDirectories...)
				require.ErrorContains(t, err, "--accept-freed-locations")

				request.AcceptFreedLocations = true
				require.NoError(t, p.initializeFromBackup(request))
				p.requireETag("replaced")
			})
		})
	}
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
