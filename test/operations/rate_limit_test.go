package operations

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

func TestRateLimitHoldsAfterARestartWithoutTheControlCell(t *testing.T) {
	t.Parallel()
	region := devtest.Start(t, devcluster.Config{})
	region.RequireCLI("bucket", "create", "acme/photos")
	caller := region.NewClient()
	isLimited := func() bool {
		_, err := caller.PutObject(t.Context(), newPut("acme"))
		return errors.Is(err, cellindexv1.Error_RATE_LIMITED)
	}
	require.Equal(t, 2, region.RunCLI("limit", "set", "acme", "0").ExitCode)
	require.Contains(t, region.RunCLI("limit", "set", "acme/Photos", "1").Stderr, `bucket "Photos"`)
	region.RequireCLI("limit", "set", "acme/photos", "1")

	devcluster.KillAll(region.Nodes...)
	dataNodes := region.ListDataNodes()
	require.NoError(t, devcluster.StartAll(dataNodes...))
	waitUntil(t, "a call is refused", isLimited)
	require.Regexp(t, `acme/photos +1\n`, region.RequireCLI("limit", "list"))
	require.Regexp(t, `acme/photos +1\n`, region.RequireCLI("account", "locate", "acme"))

	require.NoError(t, devcluster.StartAll(region.Nodes[len(dataNodes):]...))
	region.WaitForCell(routing.ControlCell)
	require.Contains(t, region.RequireCLI("limit", "remove", "acme/photos"), "No account or bucket is limited")
	waitUntil(t, "a call passes", func() bool { return !isLimited() })
	for range 20 {
		require.False(t, isLimited())
	}

	// It is refused until the control leader has the report of every node.
	waitUntil(t, "the default is set", func() bool { return region.RunCLI("limit", "default", "1").ExitCode == 0 })
	waitUntil(t, "the default refuses a call", isLimited)
	require.Regexp(t, `default of each account\) +1\n`, region.RequireCLI("account", "locate", "acme"))
	require.Contains(t, region.RequireCLI("limit", "default", "none"), "No account or bucket is limited")
}
