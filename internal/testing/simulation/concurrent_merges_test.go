package simulation

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
)

func TestConcurrentMergesOnSlowDisksFailNoWrite(t *testing.T) {
	t.Parallel()
	Run(t, Config{CellCount: 2}, func(t *testing.T, region *Region) {
		const callsPerPut = 5
		b, keys := newSplitBucket(region), []string{"a", "f", "m", "t"}
		for _, key := range keys[1:] {
			b.runOperation(cellindexv1.Operation_SPLIT_BUCKET, key)
		}
		for index, partition := range b.listPartitions() {
			if firstCell := b.listPartitions()[0].Cell; partition.Cell != firstCell {
				_, err := cellindexv1.NewMoveServiceClient(b.ConnectToControl()).MoveBucket(t.Context(),
					&cellindexv1.MoveBucketRequest{
						Account: bulkName, Bucket: bulkName, Key: &keys[index], Destination: firstCell.String(),
					})
				require.NoError(t, err)
				b.waitForOperations()
			}
		}
		time.Sleep(30 * time.Second) // A transfer of the balancer on slow disks would fail writes by itself.
		require.Len(t, b.listPartitions(), len(keys))
		var failedCount atomic.Int64
		stop := b.startCalls(func(index int) {
			if index%callsPerPut == 0 && putKey(t.Context(), b.writer.client, keys[index%len(keys)]) != nil {
				failedCount.Add(1)
			}
		})
		time.Sleep(time.Second)
		for _, machine := range region.DataMachines() {
			machine.SlowDownSyncs(time.Second)
		}
		time.Sleep(client.DefaultCallTimeout + time.Second)
		require.Zero(t, failedCount.Load())

		require.NoError(t, b.startOperation(cellindexv1.Operation_MERGE_BUCKET, "f"))
		b.runOperation(cellindexv1.Operation_MERGE_BUCKET, "t")
		stop()
		region.SlowDownAllSyncs(0)
		require.Len(t, b.listPartitions(), 2)
		require.Zero(t, failedCount.Load())
	})
}
