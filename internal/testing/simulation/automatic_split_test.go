package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// Most samples lie within one prefix, so a boundary divides their calls and none of those with a later prefix.
func TestKeysWithAnAdvancingPrefixAreNotSplitRepeatedly(t *testing.T) {
	t.Parallel()
	Run(t, Config{CellCount: 2}, func(t *testing.T, region *Region) {
		const prefixPeriod = 3700 * time.Millisecond
		b, startTime := newSplitBucket(region), time.Now()
		b.updateAutomation(&cellindexv1.Automation{MaxCellCallsPerSecond: 160})
		defer b.startCalls(func(index int) {
			key := fmt.Sprintf("%04d/%d", time.Since(startTime)/prefixPeriod, index%10)
			_, err := b.writer.client.GetObject(t.Context(),
				&cellindexv1.GetObjectRequest{Account: bulkName, Bucket: bulkName, Key: key})
			assert.Equal(t, cellindexv1.Error_NO_SUCH_KEY, cellindexv1.AsError(err).GetReason())
		})()
		countSplits := func() int { return region.countSucceededOperations(cellindexv1.Operation_SPLIT_BUCKET) }
		region.WaitUntil("a split has ended", func(*cellindexv1.RegionStatus) bool { return countSplits() > 0 })
		time.Sleep(20 * time.Second)
		require.Equal(t, 1, countSplits())
		require.Contains(t, b.waitForProblem(), "no boundary divides it")
	})
}
