package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// startDrill returns a healthy copy of the region, which keeps running.
func (p restoreProbe) startDrill() *Region {
	p.waitForBackup()
	drill := p.startEmptyRegion()
	_, err := cellindexv1.NewBootstrapServiceClient(drill.Connect(drill.Machines[0])).InitializeRegion(p.t.Context(),
		drill.newRestoreRegionRequest(p.store))
	require.NoError(p.t, err)
	drill.WaitUntilHealthy()
	return drill
}

func (r *Region) updateRetention(request *cellindexv1.UpdateRetentionRequest) error {
	_, err := cellindexv1.NewBackupServiceClient(r.ConnectToControl()).UpdateRetention(r.t.Context(), request)
	return err
}

func (r *Region) promoteCopy(acceptsFreedLocations bool) error {
	return r.updateRetention(&cellindexv1.UpdateRetentionRequest{
		GarbagePaused: new(false), SourceRegionRetired: true, AcceptFreedLocations: acceptsFreedLocations,
	})
}

// runCellOperation returns once the region has cellCount cells.
func (r *Region) runCellOperation(request *cellindexv1.StartOperationRequest, cellCount int) {
	request.Id = request.Kind.String()
	admin := cellindexv1.NewAdminServiceClient(r.ConnectToControl())
	r.WaitUntil("the operation has started", func(*cellindexv1.RegionStatus) bool {
		_, err := admin.StartOperation(r.t.Context(), request)
		return err == nil
	})
	r.WaitUntil("the operation has finished", func(status *cellindexv1.RegionStatus) bool {
		return len(status.Cells) == cellCount
	})
	r.WaitUntilHealthy()
}

// startYoungOwner leaves the bucket in a cell that is younger than window, with a garbage record that is older. The
// returned copy references its location, and the bucket's first cell was removed before it could release that.
func (p restoreProbe) startYoungOwner(window time.Duration) (drill *Region) {
	p.putETag("copied")
	drill = p.startDrill()
	p.putETag("current")
	releaseTime := time.Now().Add(window + 10*time.Second)
	time.Sleep(window - 30*time.Second)
	p.runCellOperation(&cellindexv1.StartOperationRequest{Kind: cellindexv1.Operation_ADD_CELLS, CellCount: 1}, 2)
	p.runCellOperation(
		&cellindexv1.StartOperationRequest{Kind: cellindexv1.Operation_REMOVE_CELLS, Cells: []string{"cell-001"}}, 1)
	time.Sleep(time.Until(releaseTime))
	return drill
}

const youngCellWindow = 150 * time.Second

func TestDeliveryOfAYoungCellOutdatesACopy(t *testing.T) {
	Run(t, Config{CellCount: 1}, func(t *testing.T, source *Region) {
		p := startRestoreProbe(source, youngCellWindow)
		drill := p.startYoungOwner(youngCellWindow)
		require.Equal(t, 1, p.countGarbage())
		require.ErrorContains(t, drill.promoteCopy(false), "has released the garbage")
	})
}

func TestResumedCellDeliversOnlyAfterItsNextMark(t *testing.T) {
	Run(t, Config{CellCount: 1}, func(t *testing.T, source *Region) {
		p := startRestoreProbe(source, youngCellWindow)
		require.NoError(t, p.updateRetention(&cellindexv1.UpdateRetentionRequest{GarbagePaused: new(true)}))
		drill := p.startYoungOwner(youngCellWindow)
		acceptUploads := p.applyToVoters(2, (*Machine).RefuseUploads)
		require.NoError(t, p.updateRetention(&cellindexv1.UpdateRetentionRequest{GarbagePaused: new(false)}))
		require.Zero(t, p.countGarbage())

		acceptUploads()
		p.waitForBackup()
		require.Equal(t, 1, p.countGarbage())
		require.ErrorContains(t, drill.promoteCopy(false), "has released the garbage")
	})
}
