package requestpath

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/bench"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

func TestBenchWithManyClientsCollectsOnlyItsOwnGarbage(t *testing.T) {
	region := devtest.Start(t, devcluster.Config{Layout: devcluster.Layout{CellCount: 1}})
	region.RequireCLI("bench", "preload", "--objects", "1000")
	runBench := func(flags ...string) (summary bench.Summary) {
		// The exit code is 1 if a busy machine makes the run void.
		result := region.RunCLI(append([]string{
			"bench", "--skip-preload", "--objects", "1000", "--rate", "200", "--warmup", "0s", "--duration", "1s",
			"--call-timeout", "1m", "--output", "json",
		}, flags...)...)
		require.NoError(t, json.Unmarshal([]byte(result.Stdout), &summary), result.Stderr)
		require.NoError(t, summary.CheckCalls(), summary.ErrorSamples)
		return summary
	}
	require.Equal(t, 12, runBench("--clients", "12").ClientCount)

	const foreignLocation = "foreign-location"
	region.RequireCLI("bucket", "create", "customer/photos")
	region.RequireCLI("object", "put", "customer/photos/a", "--size", "1", "--etag", "e", "--location", foreignLocation)
	region.RequireCLI("object", "delete", "customer/photos/a")
	connected := region.NewClient()
	hasForeignRecord := func() bool {
		page, _ := connected.FetchGarbage(t.Context(), &cellindexv1.FetchGarbageRequest{})
		return slices.ContainsFunc(page.GetRecords(), func(record *cellindexv1.GarbageRecord) bool {
			return string(record.Location) == foreignLocation
		})
	}
	require.Eventually(t, hasForeignRecord, devtest.Timeout, 10*time.Millisecond)

	require.Positive(t, runBench("--collect-garbage").Garbage.AcknowledgedCount)
	require.True(t, hasForeignRecord())
}
