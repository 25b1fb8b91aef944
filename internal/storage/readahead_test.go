package storage

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/kv"
)

func TestOnlyALongScanReadsAhead(t *testing.T) {
	written, directories := writeColdStores(t, 1)
	measureMeanReadSize := func(scanSize int) (meanSize int64) {
		synctest.Test(t, func(t *testing.T) {
			disk := newThrottledFS(written, 50<<20, 500)
			store := openColdStores(t, disk, directories, int64(*coldStoreMiB<<20)/2)[0]
			keys := kv.Range{Start: makeKey(0), End: makeKey(scanSize * coldKeysPerMiB >> 20)}
			before := disk.getUsage()
			require.NoError(t, kv.Scan(openView(t, store), keys, func(_, _ []byte) error { return nil }))
			after := disk.getUsage()
			meanSize = (after.byteCount - before.byteCount) / (after.operationCount - before.operationCount)
		})
		return meanSize
	}
	require.LessOrEqual(t, measureMeanReadSize(128<<10), int64(3*pageSize))
	require.Greater(t, measureMeanReadSize(1<<20), int64(4*pageSize))
}
