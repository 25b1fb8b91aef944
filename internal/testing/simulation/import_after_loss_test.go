package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/cell/bulk"
)

// importVersion imports one version of bucket, which is dated writeTime and has a location.
func (r *Region) importVersion(bucket string, writeTime time.Time, options *cellindexv1.ImportOptions) error {
	version := &cellindexv1.ObjectVersion{Key: key, Location: []byte(bucket), LastModifiedMs: writeTime.UnixMilli()}
	source := bulk.Source{
		Account: bulkName, Bucket: bucket, ID: "input", Options: options,
		Versions: func(yield func(*cellindexv1.ObjectVersion, error) bool) { yield(version, nil) },
	}
	importer := bulk.NewClient(r.NewClient("importer"), r.newPool(r.newEndpoint("import-streams")))
	return importer.Import(r.t.Context(), slices.Values([]bulk.Source{source}),
		func(result *cellindexv1.ImportResult) error {
			require.Nil(r.t, result.Error)
			return nil
		})
}

// requireDeliveryLoss checks that only a version from before the loss needs the confirmation.
func (r *Region) requireDeliveryLoss(earlierTime time.Time) {
	require.ErrorContains(r.t, r.importVersion("earlier", earlierTime, nil), "can have lost its delivery")
	require.NoError(r.t, r.importVersion("earlier", earlierTime, &cellindexv1.ImportOptions{ConfirmBytesExist: true}))
	time.Sleep(time.Second)
	require.NoError(r.t, r.importVersion("later", time.Now(), nil))
}

func TestImportRefusesEarlierVersionsAfterAResumedRestoreHasAcceptedFreedLocations(t *testing.T) {
	Run(t, Config{CellCount: 2}, func(t *testing.T, source *Region) {
		p := startRestoreProbe(source, time.Hour)
		drill := source.startEmptyRegion()
		request := &cellindexv1.InitializeRegionRequest{Addresses: drill.listAddresses(), BackupUrl: p.store.getURL()}
		initializeRegion := func() error {
			service := cellindexv1.NewBootstrapServiceClient(drill.Connect(drill.Machines[0]))
			_, err := service.InitializeRegion(t.Context(), request)
			return err
		}
		drill.interruptInitialization(initializeRegion)
		time.Sleep(time.Second)
		writeTime := p.putETag("after the first call")
		_, err := p.connectToBackups().UpdateRetention(t.Context(),
			&cellindexv1.UpdateRetentionRequest{BackupUrl: new(""), Confirmed: true})
		require.NoError(t, err)
		request.AcceptFreedLocations = true
		require.NoError(t, initializeRegion())
		drill.WaitUntilHealthy()
		drill.requireDeliveryLoss(writeTime)
	})
}

func TestImportRefusesEarlierVersionsAfterACellIsRecreated(t *testing.T) {
	Run(t, Config{CellCount: 1}, func(t *testing.T, region *Region) {
		writeTime := time.Now()
		require.NoError(t, region.importVersion("earlier", writeTime, nil))
		voters := region.WaitForVoters(1)
		for _, voter := range voters {
			voter.WipeDisk()
		}
		region.StartAll()
		admin := cellindexv1.NewAdminServiceClient(region.ConnectToControl())
		region.WaitUntil("the cell is recreated", func(*cellindexv1.RegionStatus) bool {
			request := &cellindexv1.RecreateCellRequest{Cell: "cell-001", DiscardedNodes: ListHosts(voters...)}
			_, err := admin.RecreateCell(t.Context(), request)
			return err == nil
		})
		region.WaitUntilHealthy()
		region.requireDeliveryLoss(writeTime)
	})
}
