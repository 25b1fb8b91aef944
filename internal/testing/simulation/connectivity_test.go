package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

func TestClientHasNoConnectivityOnceItsNodesBelongToAnotherRegion(t *testing.T) {
	t.Parallel()
	Run(t, Config{}, func(t *testing.T, region *Region) {
		frontEnd := region.NewClient("front-end")
		require.NoError(t, frontEnd.CheckConnectivity(t.Context()))
		for _, machine := range region.Machines {
			machine.WipeDisk()
		}
		region.StartAll()
		require.Eventually(t, func() bool {
			_, err := peerpb.NewNodeServiceClient(region.Connect(region.Machines[0])).GetNodeReport(t.Context(), nil)
			return err == nil
		}, RecoveryTimeout, pollInterval, "the operator reconnects")
		require.ErrorContains(t, frontEnd.CheckConnectivity(t.Context()), "belongs to no region")

		region.config.CellCount++ // The ID of a region depends on its settings.
		region.initialize()
		require.ErrorContains(t, frontEnd.CheckConnectivity(t.Context()), "belongs to region")
	})
}
