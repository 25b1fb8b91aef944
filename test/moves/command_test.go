package moves

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
	"github.com/vokara/cellindex/internal/testing/verify/verifytest"
)

func TestMoveCommandsUnderLoad(t *testing.T) {
	r := region{devtest.Start(t, devcluster.Config{TLS: true}), t}
	load := verifytest.StartLoad(t, r.Region)
	bucket := r.findBucketIn(sourceCell, load.Buckets())

	slow := r.startMove(bucket, "--rate-limit", "1")
	r.waitForState(slow.Id, cellindexv1.Move_COPYING)
	require.Equal(t, slow.Id, r.startMove(bucket).Id, "a repeated command joins the running move")
	require.Contains(t, r.RequireCLI("move", "cancel", slow.Id), "canceled")

	for command, expected := range map[string]string{
		"bucket move acme/absent":                  `has no bucket "absent"`,
		"bucket move " + bucket + " --to cell-009": `no data cell "cell-009"`,
		"bucket move " + bucket + " --to cell-001": "already in cell-001",
		"move cancel move-absent":                  `"move-absent"`,
	} {
		actual := r.RunCLI(strings.Fields(command)...)
		require.Equal(t, 1, actual.ExitCode, command)
		require.Contains(t, actual.Stderr, expected)
	}

	require.Contains(t, r.RequireCLI("bucket", "move", bucket), "succeeded")
	require.Contains(t, r.RequireCLI("bucket", "locate", bucket), destinationCell.String())
	load.RequireProgress()
	r.RequireCLI("bucket", "move", bucket, "--to", sourceCell.String())
	require.Contains(t, r.RequireCLI("bucket", "locate", bucket), sourceCell.String())
	load.RequireProgress()
	require.Zero(t, load.RequireValidHistory().Total.FailedCallCount)
	load.RequireEqualReplicas()
}
