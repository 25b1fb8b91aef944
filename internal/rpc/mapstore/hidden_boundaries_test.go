package mapstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/base/routing/routingtest"
	"github.com/vokara/cellindex/internal/rpc/security"
)

func TestCallerReceivesOnlyTheBoundariesOfItsAccounts(t *testing.T) {
	node, client := Open(Config{}), Open(Config{})
	hasher, hosts := routingtest.NewHasher(t, 2), []string{"node"}
	initial, err := routing.NewMap(routing.MapConfig{
		RegionID: "east", Version: routing.Version{ControlEpoch: 1, Sequence: 1}, Hasher: hasher,
		Nodes:  []routing.Node{{Name: "node", Address: "node:1"}},
		Cells:  []routing.Cell{{ID: 0, Nodes: hosts}, {ID: 1, Nodes: hosts}, {ID: 2, Nodes: hosts}},
		Routes: routing.InitialRoutes(2),
	})
	require.NoError(t, err)
	require.NoError(t, node.Set(initial))
	splitBucket := func(account, boundary string) {
		span := routing.SingleKeySpan(hasher.Key(account, "photos"))
		span.StartKey = boundary
		route := node.Current().Lookup(span.Start())
		route.Span, route.Cell, route.Epoch = span, route.Cell%2+1, route.Epoch+1
		next, err := node.Current().Apply(routing.Change{SetRoutes: []routing.Route{route}})
		require.NoError(t, err)
		require.NoError(t, node.Set(next))
	}
	refresh := func(role security.Role, accounts ...string) (isFull bool, received string) {
		request := client.newRequest()
		update := node.buildUpdate(security.Identity{Role: role, Accounts: accounts},
			routing.ParseVersion(request.KnownVersion), request.KnownVisibilityId)
		require.NoError(t, client.Apply(update))
		require.Equal(t, node.Current().Version(), client.Current().Version())
		encoded, err := update.MarshalVT()
		require.NoError(t, err)
		return update.Full != nil, string(encoded)
	}
	requirePartitions := func(account string, areExact bool) {
		key := hasher.Key(account, "photos")
		expected, actual := node.Current().ListPartitions(key), client.Current().ListPartitions(key)
		require.Len(t, actual, len(expected))
		for i := range expected {
			require.Equal(t, expected[i].Cell, actual[i].Cell)
			require.Equal(t, areExact, expected[i].Span == actual[i].Span)
		}
	}

	for _, boundary := range []string{"1-secret", "2-secret"} { // The first update is full, and the second a delta.
		splitBucket("other", boundary)
		_, received := refresh(security.RoleFrontend, "acme")
		require.NotContains(t, received, "secret")
		requirePartitions("other", false)
	}
	splitBucket("acme", "own")
	isFull, received := refresh(security.RoleFrontend, "acme")
	require.False(t, isFull)
	require.NotContains(t, received, "secret")
	requirePartitions("acme", true)

	refresh(security.RoleViewer)
	requirePartitions("acme", false)
	refresh(security.RoleFrontend, "acme", "other")
	requirePartitions("acme", true)
	requirePartitions("other", true)
}
