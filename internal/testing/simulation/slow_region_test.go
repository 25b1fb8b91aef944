package simulation

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
)

// sumTerms rises with each election of any cell.
func (r *Region) sumTerms() uint64 {
	r.WaitUntilHealthy()
	status, err := r.fetchStatus()
	require.NoError(r.t, err)
	sum := status.Control.Term
	for _, cell := range status.Cells {
		sum += cell.Term
	}
	return sum
}

// The bulk writes fill several segments of the log.
func TestSlowDisksOnAllNodesFailNoCallAndCauseNoElection(t *testing.T) {
	t.Parallel()
	Run(t, Config{CellCount: 3}, func(t *testing.T, region *Region) {
		const putCount, interval = 600, 50 * time.Millisecond
		// A transfer also raises a term, and the first leaders can be unbalanced.
		region.WaitUntil("each node leads one cell", func(status *cellindexv1.RegionStatus) bool {
			leaders := map[string]bool{}
			for _, cell := range status.Cells {
				leaders[cell.Leader] = true
			}
			return len(leaders) == len(status.Cells) && !leaders[""]
		})
		load, writer, termSum := region.StartLoad(), newBulkWriter(region), region.sumTerms()
		retryCount := writer.client.Stats().Retries
		restore := region.SlowDownAllSyncs(time.Second)
		require.Zero(t, writer.countFailedPuts(putCount, interval, client.DefaultCallTimeout))
		restore()

		require.Equal(t, retryCount, writer.client.Stats().Retries)
		requireNoFailedCall(t, load)
		require.Equal(t, termSum, region.sumTerms())
	})
}

// The merge changes the clock of one partition. A write has no time to commit both a refusal and its retry.
func TestMergeOnSlowDisksFailsNoWrite(t *testing.T) {
	t.Parallel()
	Run(t, Config{CellCount: 2}, func(t *testing.T, region *Region) {
		const callsPerPut = 5
		b := newSplitBucket(region)
		b.runOperation(cellindexv1.Operation_SPLIT_BUCKET, "m")
		_, err := cellindexv1.NewMoveServiceClient(b.ConnectToControl()).MoveBucket(t.Context(),
			&cellindexv1.MoveBucketRequest{
				Account: bulkName, Bucket: bulkName, Key: new("z"), Destination: b.listPartitions()[0].Cell.String(),
			})
		require.NoError(t, err)
		b.waitForOperations()
		var failedCount atomic.Int64
		stop := b.startCalls(func(index int) {
			if index%callsPerPut == 0 && putKey(t.Context(), b.writer.client, []string{"a", "z"}[index%2]) != nil {
				failedCount.Add(1)
			}
		})
		time.Sleep(time.Second)
		for _, machine := range region.DataMachines() {
			machine.SlowDownSyncs(time.Second)
		}
		time.Sleep(client.DefaultCallTimeout + time.Second)
		require.Zero(t, failedCount.Load())

		b.runOperation(cellindexv1.Operation_MERGE_BUCKET, "m")
		stop()
		region.SlowDownAllSyncs(0)
		require.Len(t, b.listPartitions(), 1)
		require.Zero(t, failedCount.Load())
	})
}

func TestPauseOfAllProcessesFailsNoCallAndCausesNoElection(t *testing.T) {
	for _, syncDuration := range []time.Duration{0, 600 * time.Millisecond} {
		t.Run(syncDuration.String(), func(t *testing.T) {
			t.Parallel()
			Run(t, Config{CellCount: 3}, func(t *testing.T, region *Region) {
				load, termSum := region.StartLoad(), region.sumTerms()
				resume := region.PauseAll()
				time.Sleep(2 * time.Second)
				// The calls that have waited keep the disks busy.
				restore := region.SlowDownAllSyncs(syncDuration)
				resume()
				time.Sleep(5 * time.Second)
				restore()

				requireNoFailedCall(t, load)
				require.Equal(t, termSum, region.sumTerms())
			})
		})
	}
}
