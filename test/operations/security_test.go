package operations

import (
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/known/emptypb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	_ "github.com/vokara/cellindex/internal/base/peerpb" // Registers the peer services.
	"github.com/vokara/cellindex/internal/rpc/security"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

func TestMain(m *testing.M) { devtest.Main(m) }

// secureRegion is a region with TLS, and credentials for every role.
type secureRegion struct {
	*devtest.Region
	node        *devcluster.Process
	credentials map[security.Role]*security.Credentials
}

func TestSecureRegion(t *testing.T) {
	region := &secureRegion{
		Region: devtest.Start(t, devcluster.Config{
			Layout: devcluster.Layout{NodeCount: 3, CellCount: 2},
			TLS:    true,
		}),
		credentials: map[security.Role]*security.Credentials{},
	}
	region.node = region.FindNode("node-1")
	for _, role := range security.Roles {
		var hosts []string
		if role == security.RoleNode {
			hosts = []string{"127.0.0.1"}
		}
		directory, err := region.IssueCertificate(security.Identity{Name: "test-" + string(role), Role: role}, hosts...)
		require.NoError(t, err)
		region.credentials[role], err = security.LoadCredentials(directory)
		require.NoError(t, err)
	}
	t.Run("every RPC with every role", region.testRPCRoles)
	t.Run("every HTTP path with every role", region.testHTTPRoles)
	t.Run("export and import of another account", region.testBulkAccountLimit)
	t.Run("audit log", region.testAuditLog)
	t.Run("metrics", region.testMetrics)
	t.Run("account locate", region.testAccountLocate)
	t.Run("routing map", region.testRoutingMapContent)
	t.Run("command without a certificate", func(t *testing.T) {
		require.Contains(t, region.RunCLI("status", "--certs-dir=").Stderr, "--certs-dir is required")
		require.Contains(t, region.RunCLI("init", "--cells=2", "--certs-dir=", "--wait-timeout=3s").Stderr,
			"--certs-dir is required")
	})
}

// listExpectedRoles states the policy independently of the table that enforces it.
func listExpectedRoles(method protoreflect.MethodDescriptor) []security.Role {
	switch service := method.Parent(); {
	case strings.HasPrefix(string(service.FullName()), "cellindex.peer."):
		return []security.Role{security.RoleNode}
	case service.Name() == "RoutingService":
		return security.Roles
	case service.Name() == "IndexService" || service.Name() == "BulkService":
		return []security.Role{security.RoleNode, security.RoleFrontend, security.RoleOperator}
	case slices.Contains([]protoreflect.Name{
		"GetStatus", "ListOperations", "PlanMaintenance", "GetMove", "ListMoves", "GetBackupStatus",
	}, method.Name()):
		return []security.Role{security.RoleNode, security.RoleOperator, security.RoleViewer}
	}
	return []security.Role{security.RoleOperator}
}

func listMethods() (methods []protoreflect.MethodDescriptor) {
	for file := range protoregistry.GlobalFiles.RangeFiles {
		for i := 0; i < file.Services().Len() && strings.HasPrefix(string(file.Package()), "cellindex."); i++ {
			for j := range file.Services().Get(i).Methods().Len() {
				methods = append(methods, file.Services().Get(i).Methods().Get(j))
			}
		}
	}
	return methods
}

func (r *secureRegion) testRPCRoles(t *testing.T) {
	methods := listMethods()
	require.Greater(t, len(methods), 40)
	for role, caller := range r.credentials {
		connection, err := grpc.NewClient(
			r.node.Address,
			grpc.WithTransportCredentials(credentials.NewTLS(caller.ClientConfig())),
		)
		require.NoError(t, err)
		defer connection.Close()
		for _, method := range methods {
			stream, err := connection.NewStream(
				t.Context(),
				&grpc.StreamDesc{},
				"/"+string(method.Parent().FullName())+"/"+string(method.Name()),
			)
			require.NoError(t, err)
			if err := stream.SendMsg(&emptypb.Empty{}); !errors.Is(err, io.EOF) {
				require.NoError(t, err)
			}
			result := status.Convert(stream.RecvMsg(&emptypb.Empty{}))
			isDenied := result.Code() == codes.PermissionDenied && strings.Contains(result.Message(), "role")
			require.Equal(t,
				!slices.Contains(listExpectedRoles(method), role),
				isDenied,
				"%s as %s: %v",
				method.FullName(),
				role,
				result,
			)
		}
	}
}

func (r *secureRegion) testBulkAccountLimit(t *testing.T) {
	identity := security.Identity{Name: "limited", Role: security.RoleFrontend, Accounts: []string{"own", "second"}}
	directory, err := r.IssueCertificate(identity)
	require.NoError(t, err)
	for _, command := range [][]string{{"bucket", "import", "--confirm-count=0"}, {"bucket", "export"}} {
		r.RequireCLI(append(command, "own/photos", "-", "--certs-dir", directory)...)
		denied := r.RunCLI(append(command, "other/photos", "-", "--certs-dir", directory)...)
		require.Contains(t, denied.Stderr, "is limited to accounts")
	}

	limited, err := security.LoadCredentials(directory)
	require.NoError(t, err)
	connection, err := grpc.NewClient(r.Router.Address,
		grpc.WithTransportCredentials(credentials.NewTLS(limited.ClientConfig())))
	require.NoError(t, err)
	defer connection.Close()
	methods := cellindexv1.File_api_cellindex_v1_bulk_proto.Services().Get(0).Methods()
	for i := range methods.Len() {
		stream, err := connection.NewStream(t.Context(), &grpc.StreamDesc{},
			"/cellindex.v1.BulkService/"+string(methods.Get(i).Name()))
		require.NoError(t, err)
		// Each request starts with these two fields.
		require.NoError(t, stream.SendMsg(&cellindexv1.CancelImportRequest{Account: "other", Bucket: "photos"}))
		require.ErrorContains(t, stream.RecvMsg(&emptypb.Empty{}), "is limited to accounts", methods.Get(i).Name())
	}

	// Neither a router nor a node lists its handovers.
	direct, err := grpc.NewClient(r.Nodes[0].Address,
		grpc.WithTransportCredentials(credentials.NewTLS(limited.ClientConfig())))
	require.NoError(t, err)
	defer direct.Close()
	for account, server := range map[string]*grpc.ClientConn{"own": connection, "second": direct} {
		_, err := cellindexv1.NewBulkServiceClient(server).RecordHandover(t.Context(),
			&cellindexv1.RecordHandoverRequest{
				Account: account, Bucket: "photos", DemotionCount: 1, HistoryIds: []uint64{0},
			})
		require.NoError(t, err)
	}
	require.Contains(t, r.RunCLI("bucket", "confirm-owners").Stderr, "--confirm")
	var confirmed cellindexv1.UpdateRetentionResponse
	output := r.RequireCLI("bucket", "confirm-owners", "--confirm", "--output", "json")
	require.NoError(t, protojson.Unmarshal([]byte(output), &confirmed))
	require.Empty(t, confirmed.Settings.Handovers.Listed)
	require.Len(t, confirmed.Settings.Handovers.Unlisted, 2)
}

func (r *secureRegion) fetchPage(
	t *testing.T,
	node *devcluster.Process,
	role security.Role,
	path string,
) (statusCode int, body string) {
	config := r.credentials[security.RoleViewer].ClientConfig()
	config.GetClientCertificate = nil
	if role != "" {
		config = r.credentials[role].ClientConfig()
	}
	response, err := (&http.Client{
		Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true},
	}).Get(node.HTTPURL + path)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(content)
}

func (r *secureRegion) testHTTPRoles(t *testing.T) {
	allRoles := append([]security.Role{""}, security.Roles...)
	observers := []security.Role{security.RoleNode, security.RoleOperator, security.RoleViewer}
	for path, expectedRoles := range map[string][]security.Role{
		"/healthz":          allRoles,
		"/readyz":           allRoles,
		"/metrics":          observers,
		"/":                 observers,
		"/debug/pprof/heap": {security.RoleOperator},
		"/region/metrics":   observers,
		"/region/targets":   observers,
		"/?lookup=acme":     observers,
	} {
		for _, role := range allRoles {
			statusCode, _ := r.fetchPage(t, r.node, role, path)
			require.Equal(t,
				slices.Contains(expectedRoles, role),
				statusCode != http.StatusForbidden,
				"%s as %q",
				path,
				role,
			)
			require.NotEqual(t, http.StatusNotFound, statusCode, path)
		}
	}
}

func (r *secureRegion) testAuditLog(t *testing.T) {
	require.Equal(t, 3, r.RunCLI("maintenance", "begin", "node-1", "node-2").ExitCode)
	r.RequireCLI("automation", "pause")
	var audit string
	for _, name := range []string{"node-1", "control-1", "control-2", "control-3"} {
		content, err := os.ReadFile(filepath.Join(r.FindNode(name).DataDirectory, "audit.log"))
		require.NoError(t, err)
		audit += string(content)
	}
	require.Regexp(t, `StartOperation","caller":"operator".*node-2`, audit)
	require.Regexp(t, `StartOperation","caller":"operator".*"code":"FailedPrecondition"`, audit)
	require.Regexp(t, `UpdateAutomation","caller":"operator".*"code":"OK"`, audit)
}

func (r *secureRegion) testAccountLocate(t *testing.T) {
	expected := r.NewClient().Locate("acme", "photos")
	require.Regexp(t, expected.String()+` +(healthy|degraded) `, r.RequireCLI("account", "locate", "acme"))
}
