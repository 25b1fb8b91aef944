package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func startSplitBucket(region *Region) splitProbe {
	p := newSplitProbe(newRestoreProbe(newBackupRun(region)))
	p.setRepairDelay(time.Hour)
	p.operator.runOperation(cellindexv1.Operation_SPLIT_BUCKET, "m")
	return p
}

// changeVersioning requires that both partitions accept writes, and returns the result of the change.
func (p splitProbe) changeVersioning() error {
	ctx, cancel := context.WithTimeout(p.t.Context(), 20*time.Second)
	defer cancel()
	require.NoError(p.t, putKey(ctx, p.writer.client, "a"))
	require.NoError(p.t, putKey(ctx, p.writer.client, "z"))
	_, err := p.writer.client.PutBucketVersioning(ctx,
		&cellindexv1.PutBucketVersioningRequest{Account: bulkName, Bucket: bulkName, Enabled: true})
	return err
}

func TestSettingsOfASplitBucketChangeWhileACommitTakesOverASecond(t *testing.T) {
	t.Parallel()
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := startSplitBucket(region)
		defer region.delayLinksBetweenNodes(600 * time.Millisecond)()
		time.Sleep(5 * time.Second)
		require.NoError(t, p.changeVersioning())
	})
}

func TestSettingsOfASplitBucketNeedNoLinkBetweenTwoLeaders(t *testing.T) {
	t.Parallel()
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := startSplitBucket(region)
		defer region.Partition(
			[]string{region.WaitForCell(p.source).Leader}, []string{region.WaitForCell(p.destination).Leader})()
		require.NoError(t, p.changeVersioning())
	})
}

func TestSplitBucketIsChangedAndDeletedWhileAnExchangeTakesOverFiveSeconds(t *testing.T) {
	t.Parallel()
	faults := map[string]func(splitProbe, *Region) (end func()){
		"network": func(_ splitProbe, region *Region) func() { return region.delayLinksBetweenNodes(2 * time.Second) },
		"disks": func(p splitProbe, _ *Region) func() {
			return p.applyToVoters(p.operator.listPartitions()[1].Cell,
				func(m *Machine) func() { return m.SlowDownSyncs(3 * time.Second) })
		},
	}
	for name, startFault := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			Run(t, separateCells, func(t *testing.T, region *Region) {
				p := startSplitBucket(region)
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
				defer cancel()
				client := p.writer.client
				p.deleteAllVersions(ctx)
				defer startFault(p, region)()
				time.Sleep(20 * time.Second)
				_, err := client.PutBucketVersioning(ctx,
					&cellindexv1.PutBucketVersioningRequest{Account: bulkName, Bucket: bulkName, Enabled: true})
				require.NoError(t, err)
				_, err = client.DeleteBucket(ctx, &cellindexv1.DeleteBucketRequest{Account: bulkName, Bucket: bulkName})
				require.NoError(t, err)
			})
		})
	}
}

func (p splitProbe) deleteAllVersions(ctx context.Context) {
	listing := &cellindexv1.ListObjectVersionsRequest{Account: bulkName, Bucket: bulkName}
	for {
		page, err := p.writer.client.ListObjectVersions(ctx, listing)
		require.NoError(p.t, err)
		if len(page.Versions) == 0 {
			return
		}
		for _, version := range page.Versions {
			_, err := p.writer.client.DeleteObject(ctx, &cellindexv1.DeleteObjectRequest{
				Account: bulkName, Bucket: bulkName, Key: version.Key, VersionId: version.VersionId,
			})
			require.NoError(p.t, err)
		}
	}
}

func TestSettingsOfASplitBucketNeedNoFormerCell(t *testing.T) {
	t.Parallel()
	Run(t, Config{CellCount: 3, NodeCount: 9}, func(t *testing.T, region *Region) {
		p := startSplitBucket(region)
		partitions := p.operator.listPartitions()
		former, destination := partitions[1].Cell, 1+2+3-partitions[0].Cell-partitions[1].Cell
		formerVoters := region.WaitForVoters(former)
		speedUp := p.applyToVoters(destination, func(m *Machine) func() { return m.SlowDownSyncs(time.Second) })
		_, err := cellindexv1.NewMoveServiceClient(region.ConnectToControl()).MoveBucket(t.Context(),
			&cellindexv1.MoveBucketRequest{
				Account: bulkName, Bucket: bulkName, Key: new("z"), Destination: destination.String(),
			})
		require.NoError(t, err)
		time.Sleep(2 * time.Second) // The source has its order, and the move needs several more syncs.
		PowerOff(region.ControlMachines()...)
		speedUp()
		time.Sleep(10 * time.Second)
		require.Equal(t, destination, p.operator.listPartitions()[1].MoveDestination)
		PowerOff(formerVoters...)
		require.NoError(t, p.changeVersioning())
	})
}
