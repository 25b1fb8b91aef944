package simulation

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/filedamage"
)

var singleCellWithSpareNodes = Config{CellCount: 1, NodeCount: 6}

// refuseUploadsOf fails the uploads of the machines for which isSelected is true, until accept is called.
func (p restoreProbe) refuseUploadsOf(isSelected func(*Machine) bool) (accept func()) {
	for _, machine := range p.Machines {
		machine.isStoreFull.Store(isSelected(machine))
	}
	return func() { p.refuseUploadsOf(func(*Machine) bool { return false }) }
}

func (p restoreProbe) addDestination() {
	_, err := cellindexv1.NewAdminServiceClient(p.ConnectToControl()).StartOperation(p.t.Context(),
		&cellindexv1.StartOperationRequest{Id: "add-cell", Kind: cellindexv1.Operation_ADD_CELLS, CellCount: 1})
	require.NoError(p.t, err)
	p.WaitUntil("the cell exists", func(status *cellindexv1.RegionStatus) bool { return len(status.Cells) == 2 })
	p.WaitForCell(p.destination)
}

// loseUnmappedDestination moves the bucket to a new cell, which delivers the location "replaced". It then destroys
// the region, the routing maps that list that cell, and the named directories of its backup.
func (p restoreProbe) loseUnmappedDestination(
	isSourceStalled bool, directories ...string,
) *cellindexv1.InitializeRegionRequest {
	p.putETag("replaced")
	p.waitForBackup()
	mapsPath, earlierMapsPath := p.listBlobs("routing-maps")[0], p.t.TempDir()
	require.NoError(p.t, os.CopyFS(earlierMapsPath, os.DirFS(mapsPath)))
	if isSourceStalled {
		p.applyToVoters(p.source, (*Machine).RefuseUploads)
	}
	p.addDestination()
	p.reconnect()
	if p.writer.client.Locate(bulkName, bulkName) == p.source {
		p.startMove()
	}
	p.putETag("current")
	time.Sleep(3 * restoreWindow)
	require.Equal(p.t, 1, p.countGarbage())
	p.wipeRegion()
	p.refuseUploadsOf(func(*Machine) bool { return false })
	require.NoError(p.t, errors.Join(os.RemoveAll(mapsPath), os.RemoveAll(p.listBlobs("map-versions")[0])))
	require.NoError(p.t, os.CopyFS(mapsPath, os.DirFS(earlierMapsPath)))
	for _, directory := range directories {
		require.NoError(p.t, os.RemoveAll(p.listBlobs(p.destination.String(), directory)[0]))
	}
	p.pool = p.newPool(p.newEndpoint("operator"))
	return p.newRestoreRegionRequest(p.store)
}

// damageEarlierCopies leaves only the last snapshot of the source, which follows the move.
func (p restoreProbe) damageEarlierCopies() {
	snapshots := p.listBlobs(p.source.String(), "snapshots", "*")
	for _, earlier := range snapshots[:len(snapshots)-1] {
		require.NoError(p.t, filedamage.FlipBit(earlier))
	}
}

// initializeWithNamedLosses accepts in request the losses that the refusals name.
func (p restoreProbe) initializeWithNamedLosses(request *cellindexv1.InitializeRegionRequest) error {
	for {
		err := p.initializeFromBackup(request)
		_, names, hasLoss := strings.Cut(fmt.Sprint(err), "--accept-loss ")
		if !hasLoss || names == strings.Join(request.AcceptedLosses, ",") {
			return err
		}
		request.AcceptedLosses = strings.Split(names, ",")
	}
}

func TestRegionRestoreConsidersWhatAnUnmappedCellHasReleased(t *testing.T) {
	Run(t, singleCellWithSpareNodes, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, restoreWindow)
		request := p.loseUnmappedDestination(true, "snapshots")
		require.ErrorContains(t, p.initializeWithNamedLosses(request), "--accept-freed-locations")
		require.Contains(t, request.AcceptedLosses, "cell-002:0")

		request.AcceptFreedLocations = true
		require.NoError(t, p.initializeFromBackup(request))
		p.requireETag("replaced")
	})
}

func TestRegionRestoreAcceptsTheLossOfTheOnlyCopyInAnUnmappedCell(t *testing.T) {
	Run(t, singleCellWithSpareNodes, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, restoreWindow)
		request := p.loseUnmappedDestination(false, "snapshots")
		p.damageEarlierCopies()
		require.NoError(t, p.initializeWithNamedLosses(request))
		require.Contains(t, request.AcceptedLosses, "cell-002:0")
	})
}

func TestNewCellWithoutASnapshotIsNoLoss(t *testing.T) {
	Run(t, singleCellWithSpareNodes, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, restoreWindow)
		p.putETag("current")
		p.refuseUploadsOf(func(machine *Machine) bool { return !machine.isControlOnly })
		p.applyToVoters(p.source, (*Machine).RefuseUploads)()
		p.addDestination()
		time.Sleep(3 * restoreWindow)
		require.Empty(t, p.listBlobs(p.destination.String(), "snapshots", "*"))
		p.wipeRegion()
		p.refuseUploadsOf(func(*Machine) bool { return false })
		// A leader can store marks before its first snapshot. They release nothing.
		marks := p.listBlobs()[0] + "/" + p.destination.String() + "/marks"
		require.NoError(t, os.MkdirAll(marks, 0o750))
		name := fmt.Sprintf("%020d-%020d-%d-0-0-0.0", 1, 1, time.Now().UnixNano())
		require.NoError(t, os.WriteFile(marks+"/"+name, nil, 0o600))
		p.pool = p.newPool(p.newEndpoint("operator"))
		require.NoError(t, p.initializeFromBackup(
			p.newRestoreRegionRequest(p.store)))
		p.requireETag("current")
	})
}

func TestMoveWaitsUntilAStoredMapListsItsDestination(t *testing.T) {
	Run(t, singleCellWithSpareNodes, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, restoreWindow)
		acceptUploads := p.refuseUploadsOf(func(machine *Machine) bool { return machine.isControlOnly })
		p.addDestination()
		time.Sleep(time.Minute)
		listMoves := func() []*cellindexv1.Move {
			response, err := cellindexv1.NewMoveServiceClient(p.ConnectToControl()).ListMoves(
				t.Context(), &cellindexv1.ListMovesRequest{})
			require.NoError(t, err)
			require.NotEmpty(t, response.Moves)
			return response.Moves
		}
		for _, move := range listMoves() {
			require.Equal(t, cellindexv1.Move_ANNOUNCING, move.State)
			require.Contains(t, move.WaitReason, "routing map that lists cell-002")
		}
		acceptUploads()
		p.WaitUntil("the move has finished", func(*cellindexv1.RegionStatus) bool {
			return listMoves()[0].State == cellindexv1.Move_SUCCEEDED
		})
	})
}

func TestRegionRestoreNamesTheLossOfAnOwnerOfWhichTheStoreHasNothing(t *testing.T) {
	Run(t, singleCellWithSpareNodes, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, restoreWindow)
		request := p.loseUnmappedDestination(false, "snapshots", "marks")
		p.damageEarlierCopies()
		require.NoError(t, p.initializeWithNamedLosses(request))
		require.Contains(t, request.AcceptedLosses, "cell-002:0")
		p.reconnect()
		_, err := p.writer.client.CreateBucket(t.Context(),
			&cellindexv1.CreateBucketRequest{Account: bulkName, Bucket: bulkName})
		require.NoError(t, err, "the span of the lost bucket is served empty")
	})
}
