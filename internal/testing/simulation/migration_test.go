package simulation

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/peerpb"
)

const (
	multipartObjectCount, partsPerObject = 16, 300
	// slowSyncDuration stretches the migration of those parts to about 20 s.
	slowSyncDuration = 200 * time.Millisecond
)

var upgradedShape = Config{NodeCount: 3, CellCount: 2, StartsAtProtocolV4: true}

// migrationProbe has multipart objects in the bulk bucket, all written at protocol version 4.
type migrationProbe struct {
	restoreProbe
	completions []*cellindexv1.CompleteMultipartUploadRequest
}

func formatPartLocation(objectKey string, number int32) string {
	return fmt.Sprint(objectKey, "/", number)
}

func (p *migrationProbe) writeMultipartObject(objectKey string) {
	ctx, writer := p.t.Context(), p.writer.client
	created, err := writer.CreateMultipartUpload(ctx,
		&cellindexv1.CreateMultipartUploadRequest{Account: bulkName, Bucket: bulkName, Key: objectKey})
	require.NoError(p.t, err)
	completion := &cellindexv1.CompleteMultipartUploadRequest{
		Account: bulkName, Bucket: bulkName, Key: objectKey, UploadId: created.UploadId,
	}
	var pending sync.WaitGroup
	pending.Add(partsPerObject)
	for number := int32(1); number <= partsPerObject; number++ {
		completion.Parts = append(completion.Parts, &cellindexv1.CompletedPart{PartNumber: number, Etag: "etag"})
		part := &cellindexv1.UploadPartRequest{
			Account: bulkName, Bucket: bulkName, Key: objectKey, UploadId: created.UploadId, PartNumber: number,
			Size: 5 << 20, Etag: "etag", Location: []byte(formatPartLocation(objectKey, number)),
		}
		writer.Start(part.Envelope(), client.DefaultCallTimeout, func(*cellindexv1.Response, error) { pending.Done() })
	}
	pending.Wait()
	_, err = writer.CompleteMultipartUpload(ctx, completion.CloneVT())
	require.NoError(p.t, err)
	p.completions = append(p.completions, completion)
}

func (p *migrationProbe) deleteObject(objectKey string) {
	request := &cellindexv1.DeleteObjectRequest{Account: bulkName, Bucket: bulkName, Key: objectKey}
	_, err := p.NewClient("reader").DeleteObject(p.t.Context(), request)
	require.NoError(p.t, err)
}

// requireObjects reads every part of the objects from firstIndex on, and repeats every completion.
func (p *migrationProbe) requireObjects(firstIndex int) {
	reader := p.NewClient("reader")
	for i, completion := range p.completions {
		response, err := reader.GetObject(p.t.Context(), &cellindexv1.GetObjectRequest{
			Account: bulkName, Bucket: bulkName, Key: completion.Key, Range: &cellindexv1.ByteRange{},
		})
		if i < firstIndex {
			require.ErrorIs(p.t, err, cellindexv1.Error_NO_SUCH_KEY)
		} else {
			require.NoError(p.t, err)
			require.Len(p.t, response.Parts, partsPerObject)
		}
		for _, part := range response.GetParts() {
			require.Equal(p.t, formatPartLocation(completion.Key, part.PartNumber), string(part.Location))
		}
		_, err = reader.CompleteMultipartUpload(p.t.Context(), completion.CloneVT())
		require.NoError(p.t, err)
	}
}

// listLeaderReports omits the cells whose leader has not scanned its contents yet.
func (r *Region) listLeaderReports() (reports []*peerpb.ReplicaReport) {
	for _, machine := range r.Machines {
		if !machine.IsRunning() {
			continue
		}
		for _, report := range machine.process.node.Report().Replicas {
			if report.Cell.GetContents() != nil {
				reports = append(reports, report)
			}
		}
	}
	return reports
}

// countUnmigratedBuckets waits for a scan of the contents by each cell's leader.
func (r *Region) countUnmigratedBuckets() (count int64) {
	time.Sleep(3 * time.Second)
	var reports []*peerpb.ReplicaReport
	r.WaitUntil("every leader has scanned its contents", func(status *cellindexv1.RegionStatus) bool {
		reports = r.listLeaderReports()
		return len(reports) == len(status.Cells)
	})
	for _, report := range reports {
		count += report.Cell.Contents.UnmigratedBucketCount
	}
	return count
}

func (r *Region) waitForProtocolV5() {
	r.WaitUntil("every cell has protocol version 5", func(status *cellindexv1.RegionStatus) bool {
		raisedCount := 0
		for _, report := range r.listLeaderReports() {
			if report.Status.Cell.SupportsProtocol(peerpb.ProtocolV5) {
				raisedCount++
			}
		}
		return raisedCount == len(status.Cells)
	})
}

func (p *migrationProbe) reconnectOperator() {
	p.pool = p.newPool(p.newEndpoint("operator")) // Its connections have gone silent.
}

// migrationInterruptions each start while about a third of the parts is migrated.
var migrationInterruptions = map[string]func(*migrationProbe){
	"power loss": func(p *migrationProbe) {
		PowerOff(p.Machines...)
		p.StartAll()
		p.reconnectOperator()
	},
	"leader changes": func(p *migrationProbe) {
		for range 2 {
			leader := p.WaitForVoters(p.source)[0]
			leader.Kill()
			time.Sleep(6 * time.Second)
			leader.Start()
		}
	},
	"move": func(p *migrationProbe) {
		p.startMove()
		p.waitForOperations()
	},
	"cell recovery": func(p *migrationProbe) {
		for _, machine := range p.WaitForVoters(p.source)[1:] {
			machine.WipeDisk()
		}
		p.StartAll()
		p.reconnectOperator()
		p.recoverCell(p.source)
		p.recoverCell(p.destination)
	},
	"cell restore": func(p *migrationProbe) {
		for _, machine := range p.DataMachines() {
			machine.WipeDisk()
		}
		p.StartAll()
		p.reconnectOperator()
		defer p.restoreLostCells()()
		p.WaitUntilHealthy()
	},
	"region restore": func(p *migrationProbe) {
		PowerOff(p.Machines...)
		p.requireVerifiedBackup()
		for _, machine := range p.Machines {
			machine.WipeDisk()
		}
		p.StartAll()
		p.reconnectOperator()
		bootstrapService := cellindexv1.NewBootstrapServiceClient(p.Connect(p.Machines[0]))
		_, err := bootstrapService.InitializeRegion(p.t.Context(), p.newRestoreRegionRequest(p.store))
		require.NoError(p.t, err)
	},
}

func TestInterruptedMigrationKeepsEveryPart(t *testing.T) {
	for name, interrupt := range migrationInterruptions {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			Run(t, upgradedShape, func(t *testing.T, region *Region) {
				p, _, _ := startMigration(region)
				interrupt(p)
				p.requireObjects(2)
				p.finishMigration()
				p.requireObjects(2)
				region.ScrubCells()
				region.RequireEqualReplicas()
			})
		})
	}
}

func TestBucketIsRestoredToATimeBeforeAndDuringItsMigration(t *testing.T) {
	Run(t, upgradedShape, func(t *testing.T, region *Region) {
		p, before, during := startMigration(region)
		restoreBothStates := func() {
			for firstIndex, instant := range []time.Time{before, during} {
				p.deleteObject(p.completions[multipartObjectCount-1].Key)
				require.NoError(t, p.restoreBucket(instant))
				p.requireObjects(2 * firstIndex)
			}
		}
		restoreBothStates()
		p.finishMigration()
		restoreBothStates()
		require.Zero(t, p.countUnmigratedBuckets())
		p.waitForBackup()
		PowerOff(region.Machines...)
		p.requireVerifiedBackup()
	})
}

// startMigration returns during the migration. The first two objects exist at before, and not at during.
func startMigration(region *Region) (p *migrationProbe, before, during time.Time) {
	p = &migrationProbe{restoreProbe: newRestoreProbe(enableBackup(region))}
	p.setWindow(time.Hour)
	for i := range multipartObjectCount {
		p.writeMultipartObject(fmt.Sprintf("object-%02d", i))
	}
	before = p.putETag("before")
	p.deleteObject(p.completions[0].Key)
	time.Sleep(10 * time.Second)
	require.EqualValues(p.t, 1, p.countUnmigratedBuckets(), "the migration must wait for protocol version 5")
	for _, machine := range region.DataMachines() {
		machine.SlowDownSyncs(slowSyncDuration)
	}
	region.FinishUpgrade()
	region.waitForProtocolV5()
	time.Sleep(4 * time.Second)
	p.deleteObject(p.completions[1].Key)
	during = p.putETag("during")
	p.waitForBackup()
	require.EqualValues(p.t, 1, p.countUnmigratedBuckets(), "the migration must still run")
	return p, before, during
}

func (p *migrationProbe) finishMigration() {
	for _, machine := range p.DataMachines() {
		machine.SlowDownSyncs(0)
	}
	p.WaitUntilHealthy()
	for attemptCount := 0; p.countUnmigratedBuckets() > 0; attemptCount++ {
		require.Less(p.t, attemptCount, 10, "the migration does not end")
	}
}

// The tenants write at protocol version 4, so their restores and deliveries meet rows of both encodings.
func TestBucketRestoresAreExactAcrossAnUpgradeUnderRandomFaults(t *testing.T) {
	runSeeds(t, []Config{upgradedShape}, func(_ *testing.T, region *Region) {
		run := startBackupRun(region, true)
		time.Sleep(restoreWindow)
		require.Positive(region.t, region.countUnmigratedBuckets())
		region.FinishUpgrade()
		run.omitFaultKinds("clock jump")
		run.injectFaultsAndStopTenants((*backupRun).moveRandomBucket)
		run.waitForBackup()
		run.requireLatestStates()
		PowerOff(region.Machines...)
		run.requireVerifiedBackup()
	})
}

func TestGarbageIDsOfBothFormsAreAcknowledgedAfterAnUpgrade(t *testing.T) {
	Run(t, upgradedShape, func(t *testing.T, region *Region) {
		p := restoreProbe{backupRun: newBackupRun(region)}
		p.writer = bulkWriter{region.NewClient(bulkName)}
		fetchRecordIDs := func() (ids [][]byte) {
			time.Sleep(5 * time.Second)
			for request := (&cellindexv1.FetchGarbageRequest{}); ; {
				page, err := p.writer.client.FetchGarbage(t.Context(), request)
				require.NoError(t, err)
				for _, record := range page.Records {
					ids = append(ids, record.RecordId)
				}
				if request.Cursor = page.NextCursor; len(request.Cursor) == 0 {
					return ids
				}
			}
		}
		p.putETag("A")
		p.putETag("B")
		earlier := fetchRecordIDs()
		region.FinishUpgrade()
		region.waitForProtocolV5()
		require.Equal(t, earlier, fetchRecordIDs())
		require.Zero(t, region.countUnmigratedBuckets())
		p.putETag("C")

		ids := fetchRecordIDs()
		require.Len(t, ids, 2)
		require.Equal(t, earlier[0], ids[0])
		require.Equal(t, key, string(ids[1][len(ids[0]):]))
		request := &cellindexv1.AcknowledgeGarbageRequest{RecordIds: ids}
		_, err := p.writer.client.AcknowledgeGarbage(t.Context(), request)
		require.NoError(t, err)
		require.Empty(t, fetchRecordIDs())
	})
}
