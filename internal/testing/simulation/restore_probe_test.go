package simulation

import (
	"slices"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

// restoreProbe writes one key of the bulk bucket, and restores that bucket.
type restoreProbe struct {
	*backupRun
	writer bulkWriter
	// source is the first cell of the bucket, and destination the other one of two.
	source, destination routing.CellID
	// acceptsFreedLocations is the flag of recoverCell.
	acceptsFreedLocations bool
}

// separateCells is a region whose two cells share no machine.
var separateCells = Config{CellCount: 2, NodeCount: 6}

func newRestoreProbe(run *backupRun) restoreProbe {
	p := restoreProbe{backupRun: run, writer: bulkWriter{run.NewClient(bulkName)}}
	p.source = p.writer.client.Locate(bulkName, bulkName)
	p.destination = 3 - p.source
	return p
}

func startRestoreProbe(region *Region, window time.Duration) restoreProbe {
	p := newRestoreProbe(enableBackup(region))
	p.setWindow(window)
	p.waitForBackup()
	return p
}

func (p restoreProbe) connectToBackups() cellindexv1.BackupServiceClient {
	return cellindexv1.NewBackupServiceClient(p.ConnectToControl())
}

func (p restoreProbe) setWindow(window time.Duration) {
	_, err := p.connectToBackups().UpdateRetention(p.t.Context(), &cellindexv1.UpdateRetentionRequest{
		BackupUrl: new(p.store.getURL()), RestoreWindow: durationpb.New(window), Confirmed: true,
	})
	require.NoError(p.t, err)
}

// putETag returns a time at which the key has etag, which is also its location.
func (p restoreProbe) putETag(etag string) time.Time {
	_, err := p.writer.client.PutObject(p.t.Context(), &cellindexv1.PutObjectRequest{
		Account: bulkName, Bucket: bulkName, Key: key, Etag: etag, Location: []byte(etag),
	})
	require.NoError(p.t, err)
	defer time.Sleep(time.Millisecond)
	return time.Now()
}

func (p restoreProbe) requireETag(expected string) {
	p.t.Helper()
	request := &cellindexv1.GetObjectRequest{Account: bulkName, Bucket: bulkName, Key: key}
	response, err := p.NewClient(bulkName).GetObject(p.t.Context(), request)
	require.NoError(p.t, err)
	require.Equal(p.t, expected, response.Object.Etag)
}

func (p restoreProbe) newRestoreRequest(instant time.Time) *cellindexv1.RestoreBucketRequest {
	allocated, err := p.connectToBackups().AllocateRestoreID(p.t.Context(),
		&cellindexv1.AllocateRestoreIDRequest{Account: bulkName, Bucket: bulkName})
	require.NoError(p.t, err)
	return &cellindexv1.RestoreBucketRequest{
		Account: bulkName, Bucket: bulkName, Time: timestamppb.New(instant), RestoreId: allocated.RestoreId,
	}
}

func (p restoreProbe) restoreBucket(instant time.Time) error {
	_, err := p.connectToBackups().RestoreBucket(p.t.Context(), p.newRestoreRequest(instant))
	return err
}

// newRestoreRegionRequest accepts the unverified locations, which every restore of a region has.
func (r *Region) newRestoreRegionRequest(store *backupStore) *cellindexv1.InitializeRegionRequest {
	return &cellindexv1.InitializeRegionRequest{
		Addresses: r.listAddresses(), BackupUrl: store.getURL(), AcceptUnverifiedLocations: true,
	}
}

// applyToVoters starts a fault on each voter of a cell.
func (p restoreProbe) applyToVoters(id routing.CellID, startFault func(*Machine) (end func())) (end func()) {
	var ends []func()
	for _, machine := range p.WaitForVoters(id) {
		ends = append(ends, startFault(machine))
	}
	return func() {
		for _, end := range ends {
			end()
		}
	}
}

// recoverCell runs "cell recover" until it is accepted.
func (p restoreProbe) recoverCell(id routing.CellID) { p.recoverCellFrom(id, "") }

// recoverCellFrom takes the node of the replica, which a newer backup requires, or "".
func (p restoreProbe) recoverCellFrom(id routing.CellID, sourceNode string) {
	recoveries := cellindexv1.NewRecoveryServiceClient(p.ConnectToControl())
	p.WaitUntil("the recovery is accepted", func(*cellindexv1.RegionStatus) bool {
		request := &cellindexv1.RecoverCellRequest{
			Cell: id.String(), DryRun: true, AcceptFreedLocations: p.acceptsFreedLocations, SourceNode: sourceNode,
			StoppedNodes: ListHosts(p.Machines...), UncommittedAction: cellindexv1.UncommittedWrites_KEEP,
		}
		plan, err := recoveries.RecoverCell(p.t.Context(), request)
		if err == nil {
			confirmPlan(request, plan)
			_, err = recoveries.RecoverCell(p.t.Context(), request)
		}
		p.logger.Info("requested the recovery of a cell", "cell", id, "error", err)
		return err == nil
	})
	p.WaitForCell(id)
}

// isolateMachines leaves machines only each other and the backup store.
func (p restoreProbe) isolateMachines(machines ...*Machine) (heal func()) {
	others := slices.DeleteFunc(slices.Clone(p.Machines), func(m *Machine) bool { return slices.Contains(machines, m) })
	return p.Partition(ListHosts(machines...), append(ListHosts(others...), bulkName, "operator"))
}
