package faults

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
	"github.com/vokara/cellindex/internal/testing/verify/verifytest"
)

func TestRegionRestartsAfterSIGKILLWithoutTheControlCell(t *testing.T) {
	t.Parallel()
	region := devtest.Start(t, devcluster.Config{TLS: true})
	load := verifytest.StartLoad(t, region)

	devcluster.KillAll(region.Processes()...)
	require.NoError(t, devcluster.StartAll(region.ListDataNodes()...))
	load.RequireProgress()
	withEmptyCache := region.NewClient()
	for _, cell := range routing.MustParseMap(withEmptyCache.Map()).DataCells() {
		bucket := createBucket(t, withEmptyCache, cell.ID, "created-later")
		require.NoError(t, bucket.putObject(t.Context(), "key"))
		require.NoError(t, bucket.getObject(t.Context(), "key"))
	}
	require.False(t, region.WaitUntil(devcluster.IsServing).Control.Serving)
	load.RequireValidHistory()
}
