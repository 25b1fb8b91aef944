package moves

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

func TestNodeThatMissedAPreloadFetchesItsTables(t *testing.T) {
	t.Parallel()
	r := devtest.Start(t, devcluster.Config{TLS: true})
	r.WaitUntil(devcluster.IsFullyReplicated)
	r.Nodes[0].Kill()
	for _, index := range []string{"0", "1", "1"} {
		r.RequireCLI("bench", "preload", "--objects", "20000", "--generator-count", "2", "--generator-index", index)
	}
	require.NoError(t, r.Nodes[0].Start())
	r.WaitUntil(devcluster.IsFullyReplicated)
	for _, cell := range []string{"cell-001", "cell-002"} {
		r.RequireCLI("cell", "scrub", cell)
	}
	require.NotContains(t, r.Nodes[0].ReadLogTail(), "snapshot")
	r.RequireCLI("bench", "audit", "--objects", "20000")

	// A larger data set adds to the existing buckets by PUT, and imports the new ones.
	r.RequireCLI("bench", "preload", "--objects", "25000")
	r.RequireCLI("bench", "audit", "--objects", "25000", "--list")
}
