package router

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	reflectionpb "google.golang.org/grpc/reflection/grpc_reflection_v1"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/rpc/indexservice"
	"github.com/vokara/cellindex/internal/rpc/security"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

// executeStub answers GetObject for the key "k", blocks on the key "slow" until
// the call's deadline, and rejects everything else.
func executeStub(ctx context.Context, request *cellindexv1.Request) (*cellindexv1.Response, error) {
	switch request.GetGetObject().GetKey() {
	case "k":
		object := &cellindexv1.Object{Key: "k", Size: 7, Location: []byte("A")}
		return (&cellindexv1.GetObjectResponse{Object: object}).Envelope(), nil
	case "slow":
		<-ctx.Done()
		return nil, ctx.Err()
	default:
		return nil, cellindexv1.NewError(cellindexv1.Error_NO_SUCH_KEY, request.Method())
	}
}

// startRouter returns the address of a router, and a function that stops it.
func startRouter(
	t testing.TB,
	execute indexservice.ExecuteFunc,
	identity *security.Credentials,
) (address string, stop func()) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error)
	go func() {
		result <- Serve(ctx, listener, Config{
			Execute:     execute,
			Credentials: identity,
			Logger:      slog.New(slog.DiscardHandler),
		})
	}()
	stop = sync.OnceFunc(func() {
		cancel()
		assert.NoError(t, <-result)
	})
	t.Cleanup(stop)
	return listener.Addr().String(), stop
}

// caller reaches a router by both protocols.
type caller struct {
	t    testing.TB
	conn *grpc.ClientConn
	http *http.Client
	url  string
}

func newCaller(t testing.TB, address string, identity *security.Credentials) *caller {
	handshake := insecure.NewCredentials()
	if identity != nil {
		handshake = credentials.NewTLS(identity.ClientConfig())
	}
	conn, err := grpc.NewClient(address,
		grpc.WithTransportCredentials(handshake),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(transport.MaxMessageSize)))
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	c := &caller{
		t,
		conn,
		&http.Client{Transport: &http.Transport{TLSClientConfig: identity.ClientConfig(), ForceAttemptHTTP2: true}},
		"http://" + address,
	}
	t.Cleanup(c.http.CloseIdleConnections)
	if identity != nil {
		c.url = "https://" + address
	}
	return c
}

func (c *caller) postJSON(method, body string, header http.Header) (status int, response string) {
	request, err := http.NewRequest(
		http.MethodPost,
		c.url+"/cellindex.v1.IndexService/"+method,
		strings.NewReader(body),
	)
	require.NoError(c.t, err)
	request.Header.Set("Content-Type", "application/json")
	maps.Copy(request.Header, header)
	reply, err := c.http.Do(request)
	require.NoError(c.t, err)
	defer reply.Body.Close()
	content, err := io.ReadAll(reply.Body)
	require.NoError(c.t, err)
	return reply.StatusCode, string(content)
}

func (c *caller) getObject(account, key string) error {
	_, err := cellindexv1.NewIndexServiceClient(c.conn).GetObject(c.t.Context(), &cellindexv1.GetObjectRequest{
		Account: account,
		Key:     key,
	})
	return err
}

func newPlaintextCaller(t *testing.T) *caller {
	address, _ := startRouter(t, executeStub, nil)
	return newCaller(t, address, nil)
}

func TestEveryMethodIsServedByBothProtocols(t *testing.T) {
	c := newPlaintextCaller(t)
	for _, method := range cellindexv1.IndexService_ServiceDesc.Methods {
		err := c.conn.Invoke(
			t.Context(),
			"/cellindex.v1.IndexService/"+method.MethodName,
			&cellindexv1.Request{},
			&cellindexv1.Response{},
		)
		require.True(t,
			cellindexv1.NewError(cellindexv1.Error_NO_SUCH_KEY, method.MethodName).EqualVT(cellindexv1.AsError(err)),
			err,
		)

		status, body := c.postJSON(method.MethodName, "{}", nil)
		var actual struct{ Code, Message string }
		require.NoError(t, json.Unmarshal([]byte(body), &actual))
		require.Equal(t, http.StatusNotFound, status)
		require.Equal(t, "not_found "+method.MethodName, actual.Code+" "+actual.Message)
	}
}

func TestJSONCalls(t *testing.T) {
	c := newPlaintextCaller(t)
	status, body := c.postJSON("GetObject", `{"key": "k"}`, nil)
	require.Equal(t, http.StatusOK, status)
	require.JSONEq(t, `{"object": {"key": "k", "size": "7", "location": "QQ=="}}`, body)

	status, _ = c.postJSON("GetObject", `{"key": "slow"}`, http.Header{"Connect-Timeout-Ms": {"50"}})
	require.Contains(t, []int{http.StatusServiceUnavailable, http.StatusGatewayTimeout}, status)

	_, body = c.postJSON("GetObjet", "{}", nil)
	require.Contains(t, body, `"code":"unimplemented"`)
	_, body = c.postJSON("GetObject", "{}", http.Header{"Content-Type": {"application/x-www-form-urlencoded"}})
	require.Contains(t, body, "expected application/json")

	for _, contentType := range []string{"application/json", "application/json; charset=UTF-8"} {
		for request, expected := range map[string]string{
			`{"ifMach": "e"}`:   "ifMach",
			`{"size": "large"}`: "large",
			`{"key":`:           "invalid_argument",
		} {
			status, body = c.postJSON("PutObject", request, http.Header{"Content-Type": {contentType}})
			require.Equal(t, http.StatusBadRequest, status)
			require.Contains(t, body, expected)
			require.Contains(t, body, `"type":"cellindex.v1.Error"`)
		}
	}
}

func TestJSONCallWithAnUnusableHeaderHasAnOutcome(t *testing.T) {
	c := newPlaintextCaller(t)
	for header, expectedReason := range map[string]string{
		"Connect-Timeout-Ms: 0":           "DEADLINE_PASSED",
		"Connect-Timeout-Ms: -5":          "INVALID_ARGUMENT",
		"Connect-Timeout-Ms: 1s":          "INVALID_ARGUMENT",
		"Connect-Timeout-Ms: 10000000000": "INVALID_ARGUMENT",
		"Connect-Protocol-Version: 2":     "INVALID_ARGUMENT",

		"Content-Type: application/json; charset=ISO-8859-1": "INVALID_ARGUMENT",
		"Content-Type: application/json; version=1":          "INVALID_ARGUMENT",
		"Content-Type: application/proto; charset=utf-8":     "INVALID_ARGUMENT",
	} {
		name, value, _ := strings.Cut(header, ": ")
		_, body := c.postJSON("PutObject", `{"key": "k"}`, http.Header{name: {value}})
		require.Regexp(t, `"reason": ?"`+expectedReason, body, header)
		require.Regexp(t, `"outcome": ?"(REJECTED|NOT_APPLIED)"`, body, header)
	}
}

func TestHTTPGetOfAMethodHasAnOutcome(t *testing.T) {
	c := newPlaintextCaller(t)
	reply, err := c.http.Get(c.url + cellindexv1.IndexService_GetObject_FullMethodName)
	require.NoError(t, err)
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusMethodNotAllowed, reply.StatusCode)
	require.Equal(t, http.MethodPost, reply.Header.Get("Allow"))
	require.Contains(t, string(body), `"type":"cellindex.v1.Error"`)
}

func TestHealthAndReflection(t *testing.T) {
	c := newPlaintextCaller(t)
	health, err := healthpb.NewHealthClient(c.conn).Check(t.Context(), &healthpb.HealthCheckRequest{
		Service: "cellindex.v1.IndexService",
	})
	require.NoError(t, err)
	require.Equal(t, healthpb.HealthCheckResponse_SERVING, health.Status)

	stream, err := reflectionpb.NewServerReflectionClient(c.conn).ServerReflectionInfo(t.Context())
	require.NoError(t, err)
	require.NoError(t, stream.Send(&reflectionpb.ServerReflectionRequest{
		MessageRequest: &reflectionpb.ServerReflectionRequest_ListServices{},
	}))
	services, err := stream.Recv()
	require.NoError(t, err)
	require.Contains(t, services.String(), "cellindex.v1.IndexService")
}

// newCredentialsIssuer returns a function that issues the credentials of one new authority.
func newCredentialsIssuer(t *testing.T) func(role security.Role, accounts, hosts []string) *security.Credentials {
	authority, err := security.CreateAuthority(2 * time.Hour)
	require.NoError(t, err)
	return func(role security.Role, accounts, hosts []string) *security.Credentials {
		directory := t.TempDir()
		identity := security.Identity{Name: "test", Role: role, Accounts: accounts}
		require.NoError(t, security.IssueToDirectory(directory, authority, security.CertificateRequest{
			Identity: identity,
			Hosts:    hosts,
			Validity: time.Hour,
		}))
		issued, err := security.LoadCredentials(directory)
		require.NoError(t, err)
		return issued
	}
}

func TestCertificateRoleAndAccountsAreEnforced(t *testing.T) {
	issueCredentials := newCredentialsIssuer(t)
	address, _ := startRouter(t, executeStub, issueCredentials(security.RoleFrontend, nil, []string{"127.0.0.1"}))
	limited := newCaller(t, address, issueCredentials(security.RoleFrontend, []string{"acme"}, nil))
	viewer := newCaller(t, address, issueCredentials(security.RoleViewer, nil, nil))

	require.NoError(t, limited.getObject("acme", "k"))
	status, _ := limited.postJSON("GetObject", `{"account": "acme", "key": "k"}`, nil)
	require.Equal(t, http.StatusOK, status)
	for method, body := range map[string]string{"FetchGarbage": "{}", "ReadChanges": `{"span": {}}`} {
		status, _ = limited.postJSON(method, body, nil)
		require.Equal(t, http.StatusForbidden, status)
	}
	for account, denied := range map[string]*caller{"other": limited, "acme": viewer} {
		require.ErrorIs(t, cellindexv1.AsError(denied.getObject(account, "k")), cellindexv1.Error_PERMISSION_DENIED)
		status, _ := denied.postJSON("GetObject", fmt.Sprintf(`{"account": %q, "key": "k"}`, account), nil)
		require.Equal(t, http.StatusForbidden, status)
	}
	require.ErrorIs(t,
		cellindexv1.AsError(newCaller(t, address, nil).getObject("acme", "k")),
		cellindexv1.Error_UNAVAILABLE,
	)

	anonymous := newCaller(t, address, issueCredentials(security.RoleFrontend, nil, nil))
	anonymous.http.Transport.(*http.Transport).TLSClientConfig.GetClientCertificate = nil
	status, _ = anonymous.postJSON("GetObject", `{"account": "acme", "key": "k"}`, nil)
	assert.Equal(t, http.StatusForbidden, status)
	health, err := anonymous.http.Get(anonymous.url + "/healthz")
	require.NoError(t, err)
	defer health.Body.Close()
	assert.Equal(t, http.StatusOK, health.StatusCode)

	status, _ = viewer.postJSON("GetObject", "malformed", nil)
	assert.Equal(t, http.StatusForbidden, status, "the body of a refused call must not be decoded")
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	description := &grpc.StreamDesc{ClientStreams: true}
	stream, err := viewer.conn.NewStream(ctx, description, cellindexv1.IndexService_GetObject_FullMethodName)
	require.NoError(t, err)
	denial := stream.RecvMsg(&cellindexv1.GetObjectResponse{})
	assert.Equal(t, cellindexv1.Error_PERMISSION_DENIED, cellindexv1.AsError(denial).Reason,
		"a call must be refused before its request arrives")

	pool := transport.NewPool(transport.Dialer{TLS: issueCredentials(security.RoleOperator, nil, nil).ClientConfig})
	defer pool.Close()
	connection, err := pool.Get(address)
	require.NoError(t, err)
	_, err = cellindexv1.NewIndexServiceClient(connection).GetObject(t.Context(), &cellindexv1.GetObjectRequest{})
	require.ErrorContains(t, err, `has role \"frontend\", expected \"node\"`)
}

func TestShutdownCompletesCallsInProgress(t *testing.T) {
	started, release := make(chan struct{}), make(chan struct{})
	address, stop := startRouter(t,
		func(ctx context.Context, request *cellindexv1.Request) (*cellindexv1.Response, error) {
			started <- struct{}{}
			<-release
			response, err := executeStub(ctx, request)
			return response, cmp.Or(err, ctx.Err())
		},
		nil,
	)
	c := newCaller(t, address, nil)
	var group sync.WaitGroup
	defer group.Wait()
	defer close(release)
	group.Go(func() { assert.NoError(t, c.getObject("acme", "k")) })
	group.Go(func() {
		status, _ := c.postJSON("GetObject", `{"key": "k"}`, nil)
		assert.Equal(t, http.StatusOK, status)
	})
	<-started
	<-started
	group.Go(stop)
	require.Eventually(t, func() bool {
		conn, err := net.Dial("tcp", address)
		return err != nil || conn.Close() != nil
	}, time.Minute, time.Millisecond, "the listener is still open")
}

func TestJSONRejectsNonCanonicalBase64(t *testing.T) {
	address, _ := startRouter(t, executeStub, nil)
	status, response := newCaller(t, address, nil).postJSON("PutObject", `{"key":"k","location":"vol-12"}`, nil)
	require.Equal(t, http.StatusBadRequest, status)
	require.Contains(t, response, "expected canonical Base64")
}
