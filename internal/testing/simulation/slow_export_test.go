package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client/replication"
	"github.com/vokara/cellindex/internal/testing/faultnet"
)

// The export of many partitions takes longer than one chunk of a copy.
func TestCopyOfManyPartitionsReadsItsExportOnce(t *testing.T) {
	const partitionCount, keyCount = 16, 32
	t.Parallel()
	Run(t, Config{CellCount: 2}, func(t *testing.T, source *Region) {
		b := newSplitBucket(source)
		for i := range keyCount {
			require.NoError(t, putKey(t.Context(), b.writer.client, fmt.Sprintf("%02d", i)))
		}
		for i := 1; i < partitionCount; i++ {
			b.runOperation(cellindexv1.Operation_SPLIT_BUCKET, fmt.Sprintf("%02d", i*keyCount/partitionCount))
		}
		p := newRegionPair(source, startRegion(t, Config{Seed: 1}), bulkName, bulkName)
		links := ListLinks(ListHosts(source.Machines...), ClientHosts[1:2])
		source.DegradeLinks(links, faultnet.Conditions{Delay: 200 * time.Millisecond})
		partialReportCount := 0
		p.ReportProgress = func(progress replication.Progress) {
			if progress.ComparedCount > 0 && progress.ComparedCount < keyCount {
				partialReportCount++
			}
		}
		p.catchUp()
		require.Zero(t, partialReportCount)
	})
}
