package ownership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/routing"
)

func BenchmarkRecoverAll(b *testing.B) {
	routes := routing.InitialRoutes(8192)
	var states []ReplicaState
	for _, route := range routes {
		states = append(states, ReplicaState{State: NewState(route.Cell, route.Span), Incarnation: 1})
	}
	for b.Loop() {
		_, err := RecoverAll(states, routes)
		require.NoError(b, err)
	}
}
