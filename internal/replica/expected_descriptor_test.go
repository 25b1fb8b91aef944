package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/replica/replicatest"
)

func TestAnyOrderInvalidatesThoseOfAnEarlierDescriptor(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		require.NoError(t, grantPermit(t, leader, "restart", "node-2"))
		r := leader.Replica()
		observed := &peerpb.DescriptorVersion{Incarnation: r.Descriptor().Incarnation, Version: r.Descriptor().Version}
		ctx := replica.WithExpectedDescriptor(newContext(t), observed)
		require.NoError(t, grantPermit(t, leader, "restart", "node-2"), "a repetition changes only the version")

		_, err := r.ReplaceMember(ctx, 1, 3, g.AddNode().Member())
		require.ErrorIs(t, err, replica.ErrDescriptorChanged)
		require.ErrorIs(t, r.ReleasePermit(ctx, 1, "restart"), replica.ErrDescriptorChanged)
		require.ErrorIs(t, r.CancelReplacement(ctx, 1), replica.ErrDescriptorChanged)
		require.ErrorIs(t, r.TransferLeadership(ctx, 0), replica.ErrDescriptorChanged)
		observed.Version++
		require.NoError(t, r.ReleasePermit(ctx, 1, "restart"))
	})
}
