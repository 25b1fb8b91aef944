package control

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func TestRecoveriesUseTwoRacksWhileTheThirdIsDown(t *testing.T) {
	runInRegion(t, topology{nodeCount: 15, rackCount: 3, cellCount: 1}, func(t *testing.T, r *testRegion) {
		time.Sleep(settleDuration)
		lostNodes := r.ListNodeNames("rack-1")
		r.StopNodes(lostNodes...)
		requireTwoRacks := func(nodes []string) {
			require.Len(t, nodes, 3)
			require.NotEmpty(t, intersect(nodes, r.ListNodeNames("rack-2")))
			require.NotEmpty(t, intersect(nodes, r.ListNodeNames("rack-3")))
		}
		nodes, err := runCommand(t.Context(), r.controller, func(ctx context.Context, l *leader) (*[]string, error) {
			nodes, err := l.placeLostCell(ctx, 1)
			return &nodes, err
		})
		require.NoError(t, err)
		requireTwoRacks(*nodes)

		r.StopNodes("node-02")
		recovery, err := r.controller.RecoverControl(t.Context(),
			&cellindexv1.RecoverControlRequest{StoppedNodes: []string{"node-01", "node-02"}})
		require.NoError(t, err)
		requireTwoRacks(recovery.Voters)
	})
}
