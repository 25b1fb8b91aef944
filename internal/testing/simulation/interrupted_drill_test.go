package simulation

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell/backup"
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
					Addresses: drill.listAddresses(), BackupUrl: p.store.getURL(), AcceptUnverifiedLocations: true,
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

func TestResumedRestoreOfAStoppedRegionRepeatsEveryCheck(t *testing.T) {
	Run(t, Config{CellCount: 2}, func(t *testing.T, source *Region) {
		p := startRestoreProbe(source, time.Hour)
		p.putETag("restored")
		p.waitForBackup()
		for _, machine := range source.Machines {
			machine.Kill()
		}
		markPaths := p.listBlobs("cell-001", "marks", "*")
		require.NotEmpty(t, markPaths)
		for _, path := range markPaths {
			require.NoError(t, os.Remove(path))
		}
		drill := source.startEmptyRegion()
		request := drill.newRestoreRegionRequest(p.store)
		initializeRegion := func() error {
			service := cellindexv1.NewBootstrapServiceClient(drill.Connect(drill.Machines[0]))
			_, err := service.InitializeRegion(t.Context(), request)
			return err
		}
		_, lossName, isRefused := strings.Cut(fmt.Sprint(initializeRegion()), "--accept-loss ")
		require.True(t, isRefused)
		request.AcceptedLosses = []string{lossName}
		drill.interruptInitialization(initializeRegion)

		request.AcceptedLosses = nil
		require.ErrorContains(t, initializeRegion(), "--accept-loss "+lossName)
		request.AcceptedLosses = []string{lossName}

		regionDirectory := filepath.Dir(p.listBlobs("cell-001")[0])
		require.NoError(t, os.MkdirAll(filepath.Join(regionDirectory, "forks"), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(regionDirectory, "forks", "cell-002"), nil, 0o600))
		require.ErrorContains(t, initializeRegion(), "--accept-loss fork,"+lossName)
		request.AcceptedLosses = append(request.AcceptedLosses, "fork")

		stored, err := backup.FindRegion(t.Context(), p.store.getURL(), "")
		require.NoError(t, err)
		defer stored.Close()
		settings := &cellindexv1.RetentionSettings{Revision: uint64(time.Now().UnixMicro())}
		require.NoError(t, stored.RecordRetirement(t.Context(), settings, "another copy"))
		require.ErrorContains(t, initializeRegion(), "has retired its backup")
		request.AcceptFreedLocations = true
		require.NoError(t, initializeRegion())
		drill.WaitUntilHealthy()
	})
}
