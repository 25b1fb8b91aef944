package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
)

// startEmptyRegion returns three uninitialized machines on the network of r.
func (r *Region) startEmptyRegion() *Region {
	empty := &Region{Network: r.Network, Random: r.Random, t: r.t, config: r.config, logger: r.logger, pool: r.pool}
	for i := range 3 {
		empty.addMachine(&Machine{Name: fmt.Sprint("drill-", i+1), rack: fmt.Sprint("rack-", i+1)})
	}
	empty.StartAll()
	return empty
}

// interruptInitialization kills the last machine once the first is bound to a region, and starts it again.
func (r *Region) interruptInitialization(initializeRegion func() error) {
	result := make(chan error, 1)
	resume := r.Machines[2].SlowDownSyncs(time.Second)
	go func() { result <- initializeRegion() }()
	first := peerpb.NewNodeServiceClient(r.Connect(r.Machines[0]))
	for isBound := false; !isBound; {
		require.Empty(r.t, result)
		report, err := first.GetNodeReport(r.t.Context(), &peerpb.GetNodeReportRequest{})
		isBound = err == nil && report.RegionId != ""
	}
	r.Machines[2].Kill()
	require.Error(r.t, <-result)
	resume()
	r.Machines[2].Start()
}

func TestInterruptedRestoreOfARunningRegionResumes(t *testing.T) {
	for _, isOutdated := range []bool{false, true} {
		t.Run(fmt.Sprint("isOutdated=", isOutdated), func(t *testing.T) {
			Run(t, Config{CellCount: 2}, func(t *testing.T, source *Region) {
				p := startRestoreProbe(source, time.Hour)
				p.putETag("before the first call")
				p.waitForBackup()
				drill := source.startEmptyRegion()
				request := &cellindexv1.InitializeRegionRequest{
					Addresses: drill.listAddresses(), BackupUrl: p.store.getURL(),
				}
				initializeRegion := func() error {
					service := cellindexv1.NewBootstrapServiceClient(drill.Connect(drill.Machines[0]))
					_, err := service.InitializeRegion(t.Context(), request)
					return err
				}
				drill.interruptInitialization(initializeRegion)
				p.putETag("after the first call")
				p.waitForBackup()

				request.ReplicaCount = 5
				require.ErrorContains(t, initializeRegion(), "other nodes or parameters")
				request.ReplicaCount = 0
				if isOutdated {
					_, err := p.connectToBackups().UpdateRetention(t.Context(),
						&cellindexv1.UpdateRetentionRequest{BackupUrl: new(""), Confirmed: true})
					require.NoError(t, err)
					require.ErrorContains(t, initializeRegion(), "--accept-freed-locations")
					request.AcceptFreedLocations = true
				}
				require.NoError(t, initializeRegion())
				drill.WaitUntilHealthy()
				response, err := drill.NewClient("drill-client").GetObject(t.Context(),
					&cellindexv1.GetObjectRequest{Account: bulkName, Bucket: bulkName, Key: key})
				require.NoError(t, err)
				require.Equal(t, "before the first call", response.Object.Etag)
			})
		})
	}
}
