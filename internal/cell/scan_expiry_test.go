package cell_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/cell/celltest"
)

func TestLongScanEndsWithItsTimeout(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		leader, release := f.FindLeader(), make(chan struct{})
		leader.BlockScans(&cellindexv1.FetchGarbageRequest{}, release)
		fetch := f.newKeyedCall(&cellindexv1.FetchGarbageRequest{})
		fetch.ExpiryTime = time.Now().Add(time.Second)
		fetched := celltest.Submit(leader, fetch)
		f.requireSuccess(f.newKeyedCall(&cellindexv1.ScanBucketsRequest{})) // It has a turn of its own.
		time.Sleep(2 * time.Second)
		close(release)
		require.Equal(t, cellindexv1.Error_OVERLOADED, (<-fetched).Error.GetReason())
	})
}
