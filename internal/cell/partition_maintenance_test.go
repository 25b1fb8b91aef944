package cell

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

func TestChangeOfOwnershipStartsTheMaintenanceOfItsOwnPartitionsOnly(t *testing.T) {
	const partitionCount = 100
	var key routing.Key
	split := func(state *ownership.State, boundary string) *ownership.State {
		next, err := state.Split(routing.Position{Key: key, ObjectKey: boundary})
		require.NoError(t, err)
		return next
	}
	previous := ownership.NewState(1, routing.SingleKeySpan(key))
	for i := 1; i < partitionCount; i++ {
		previous = split(previous, fmt.Sprintf("%03d", i))
	}
	require.True(t, split(previous, "050a").KeepsPartition(previous, routing.Position{Key: key, ObjectKey: "051"}))
	require.False(t, split(previous, "050a").KeepsPartition(previous, routing.Position{Key: key, ObjectKey: "050"}))
	require.False(t, ownership.NewState(1).KeepsPartition(previous, routing.Position{Key: key}))
	require.Len(t, listChangedPartitions(nil, previous), partitionCount)
	require.Equal(t, []routing.Position{{Key: key, ObjectKey: "050"}, {Key: key, ObjectKey: "050a"}},
		listChangedPartitions(previous, split(previous, "050a")))
}
