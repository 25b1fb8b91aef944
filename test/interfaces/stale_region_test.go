package interfaces

import (
	"errors"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

// The control nodes of a stopped region run at their former addresses, which a new region has taken over.
// replaceRegion stops a region with the bucket acme/earlier, and starts another one at its addresses.
func replaceRegion(
	t *testing.T, layout devcluster.Layout,
) (earlier *devcluster.Region, earlierID string, current *devtest.Region) {
	earlier, err := devcluster.Start(t.Context(), devcluster.Config{
		Layout: layout, Binary: devtest.GetBinary(t), DataDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	t.Cleanup(func() { devcluster.KillAll(earlier.Nodes...) })
	status := &cellindexv1.RegionStatus{}
	_, err = earlier.RunCommand(t.Context(), "bucket", "create", "acme/earlier")
	err = errors.Join(err, earlier.RunJSONCommand(t.Context(), status, "status"))
	earlier.Stop()
	require.NoError(t, err)
	layout.BasePort = int(netip.MustParseAddrPort(earlier.Router.Address).Port())
	return earlier, status.RegionId, devtest.Start(t, devcluster.Config{Layout: layout})
}

func TestCommandsIgnoreNodesOfAnEarlierRegion(t *testing.T) {
	t.Parallel()
	layout := devcluster.Layout{NodeCount: 4, RackCount: 3, CellCount: 1, GarbageGracePeriod: time.Hour}
	earlier, earlierID, current := replaceRegion(t, layout)
	currentID := current.NewClient().Map().RegionId
	current.RequireCLI("bucket", "create", "acme/photos")

	var staleAddresses []string
	for i := layout.NodeCount; i < len(current.Nodes); i++ {
		current.Nodes[i].Kill()
		require.NoError(t, earlier.Nodes[i].Start())
		staleAddresses = append(staleAddresses, earlier.Nodes[i].Address)
	}
	staleEndpoints := "--endpoints=" + strings.Join(staleAddresses, ",")
	require.Eventually(t, func() bool { return current.RunCLI("operation", "list", staleEndpoints).ExitCode == 0 },
		devtest.Timeout, devtest.Timeout/1000, "the earlier control cell serves")

	t.Run("majority", func(t *testing.T) {
		for range 16 {
			current.RequireCLI("object", "list", "acme/photos")
			status := &cellindexv1.RegionStatus{}
			require.NoError(t, current.RunJSONCommand(t.Context(), status, "status"))
			require.Equal(t, currentID, status.RegionId)
		}
	})
	tiedEndpoints := "--endpoints=" + current.Nodes[0].Address + "," + staleAddresses[0]
	t.Run("tie", func(t *testing.T) {
		for _, arguments := range [][]string{{"status"}, {"bucket", "list", "acme"}, {"operation", "list"}} {
			result := current.RunCLI(append(arguments, tiedEndpoints)...)
			require.Equal(t, 1, result.ExitCode, arguments)
			for _, expected := range []string{earlierID, currentID, "--region-id"} {
				require.Contains(t, result.Stderr, expected, arguments)
			}
		}
	})
	t.Run("pinned", func(t *testing.T) {
		buckets := current.RequireCLI("bucket", "list", "acme", tiedEndpoints, "--region-id", currentID)
		require.Contains(t, buckets, "photos")
		result := current.RunCLI("status", staleEndpoints, "--region-id", currentID)
		require.Equal(t, 1, result.ExitCode)
		require.Contains(t, result.Stderr, earlierID)

		stale := earlier.Nodes[0]
		result = current.RunCLI(append(stale.Command[1:], "--region-id", currentID)...)
		require.Equal(t, 1, result.ExitCode)
		require.Contains(t, result.Stderr, earlierID)
	})
	t.Run("leader at an address of the map", func(t *testing.T) {
		result := current.RunCLI("operation", "list", "--endpoints", current.Nodes[0].Address)
		require.Contains(t, result.Stderr, "the control cell is not serving")
	})
}

func TestSilentEndpointCountsForTheRegionThatWasLastSeenThere(t *testing.T) {
	t.Parallel()
	layout := devcluster.Layout{NodeCount: 3, RackCount: 3, CellCount: 1, GarbageGracePeriod: time.Hour}
	earlier, earlierID, current := replaceRegion(t, layout)
	currentID := current.NewClient().Map().RegionId
	hasSeenCurrent := func(node *devcluster.Process) bool {
		content, _ := os.ReadFile(filepath.Join(node.DataDirectory, "foreign-nodes"))
		return strings.Contains(string(content), currentID)
	}

	staleNodes := earlier.Nodes[:2]
	devcluster.KillAll(current.Nodes[:2]...)
	require.NoError(t, devcluster.StartAll(staleNodes...))
	for _, node := range staleNodes {
		require.Eventually(t, func() bool { return hasSeenCurrent(node) },
			devtest.Timeout, devtest.Timeout/1000, "%s sees the current region", node.Name)
	}
	devcluster.KillAll(slices.Concat(staleNodes, current.Nodes[2:])...)
	require.NoError(t, devcluster.StartAll(staleNodes...))

	var addresses []string
	for _, node := range current.Nodes {
		addresses = append(addresses, node.Address)
	}
	list := []string{"bucket", "list", "acme", "--endpoints=" + strings.Join(addresses, ",")}
	require.Contains(t, current.RequireCLI(append(list, "--region-id", earlierID)...), "earlier")
	for _, host := range []string{"127.0.0.1", "localhost"} {
		result := current.RunCLI("bucket", "list", "acme", strings.ReplaceAll(list[3], "127.0.0.1", host))
		require.Equal(t, 1, result.ExitCode, result.Stdout)
		for _, expected := range []string{earlierID, currentID, "--region-id"} {
			require.Contains(t, result.Stderr, expected)
		}
	}

	// The earlier region takes its addresses back, and then loses most of its nodes.
	require.NoError(t, devcluster.StartAll(earlier.Nodes[2:]...))
	require.Eventually(t, func() bool { return !slices.ContainsFunc(earlier.Nodes, hasSeenCurrent) },
		devtest.Timeout, devtest.Timeout/1000, "the nodes forget the current region")
	devcluster.KillAll(earlier.Nodes[2:]...)
	require.Contains(t, current.RequireCLI(list...), "earlier")
}
