package operations

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/rpc/security"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

func (r *secureRegion) testRoutingMapContent(t *testing.T) {
	fetchUpdate := func(role security.Role, known *cellindexv1.RoutingMapVersion) *cellindexv1.RoutingMapUpdate {
		pool := transport.NewPool(transport.Dialer{TLS: r.credentials[role].ClientConfig})
		defer pool.Close()
		connection, err := pool.Get(r.node.Address)
		require.NoError(t, err)
		request := &cellindexv1.GetRoutingMapRequest{KnownVersion: known}
		update, err := cellindexv1.NewRoutingServiceClient(connection).GetRoutingMap(t.Context(), request)
		require.NoError(t, err)
		return update
	}
	const account = "limited-account"
	namesAccount := func(update *cellindexv1.RoutingMapUpdate) bool {
		return strings.Contains(update.String(), account)
	}
	earlierVersion := fetchUpdate(security.RoleViewer, nil).Full.Version
	r.RequireCLI("limit", "set", account, "5000")
	waitUntil(t, "a viewer reads the limit", func() bool { return namesAccount(fetchUpdate(security.RoleViewer, nil)) })
	require.False(t, namesAccount(fetchUpdate(security.RoleFrontend, nil)))
	require.False(t, namesAccount(fetchUpdate(security.RoleFrontend, earlierVersion)))
}
