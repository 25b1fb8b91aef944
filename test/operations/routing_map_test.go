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
	waitUntil(t, "the map has the limit", func() bool { return namesAccount(fetchUpdate(security.RoleOperator, nil)) })
	require.False(t, namesAccount(fetchUpdate(security.RoleFrontend, nil)))
	require.False(t, namesAccount(fetchUpdate(security.RoleFrontend, earlierVersion)))

	const boundary = "secret-key"
	r.RequireCLI("automation", "resume")
	r.RequireCLI("bucket", "create", "other/personnel")
	r.RequireCLI("bucket", "split", "other/personnel", "--at", boundary)
	waitUntil(t, "the map has the boundary", func() bool {
		return strings.Contains(fetchUpdate(security.RoleOperator, nil).String(), boundary)
	})
	for _, known := range []*cellindexv1.RoutingMapVersion{nil, earlierVersion} {
		require.NotContains(t, fetchUpdate(security.RoleViewer, known).String(), boundary)
	}
	for role, seesKeys := range map[security.Role]bool{security.RoleOperator: true, security.RoleViewer: false} {
		directory, err := r.IssueCertificate(security.Identity{Name: "reader-" + string(role), Role: role})
		require.NoError(t, err)
		waitUntil(t, "the console lists the split", func() bool {
			_, page := r.fetchPage(t, r.node, role, "/")
			return strings.Contains(page, "other/personnel at") && strings.Contains(page, boundary) == seesKeys
		})
		for _, command := range []string{"bucket partitions other/personnel", "operation list", "move list"} {
			output := r.RequireCLI(append(strings.Fields(command), "-o", "json", "--certs-dir", directory)...)
			require.Equal(t, seesKeys, strings.Contains(output, boundary), "%s as %s: %s", command, role, output)
		}
	}
}
