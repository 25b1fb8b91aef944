package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
