package callserver

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/base/routing/routingtest"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/node/callstats"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/rpc/callpb"
	"github.com/vokara/cellindex/internal/rpc/indexservice"
	"github.com/vokara/cellindex/internal/rpc/mapstore"
	"github.com/vokara/cellindex/internal/rpc/requestlimit"
	"github.com/vokara/cellindex/internal/rpc/security"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

const (
	testBucket  = "photos"
	testTimeout = 30 * time.Second
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// fakeCell is the only voter of a cell in which every key exists.
type fakeCell struct {
	span routing.Span
	// observe, if set, runs before each call is answered.
	observe func(*cell.Call)
}

func (f *fakeCell) RecordArrival(*cell.Call) {}

func (f *fakeCell) ReportLeaderFault(replica.LeaderFault) {}

func (f *fakeCell) TermState() *replica.TermState {
	return &replica.TermState{Incarnation: 1, Term: 1, ReplicaID: 1, Serving: true, Voters: []uint64{1}}
}

func (f *fakeCell) Submit(calls ...*cell.Call) {
	for _, c := range calls {
		if f.observe != nil {
			f.observe(c)
		}
		result := &cell.Result{Response: buildResponse(c.Request), Span: f.span, SpanTime: time.Hour}
		c.Completer.CompleteCall(result, time.Now())
	}
}

// buildResponse answers a ranged GET with 1 MiB.
func buildResponse(request *cellindexv1.Request) *cellindexv1.Response {
	if listing := request.GetListBuckets(); listing != nil {
		return (&cellindexv1.ListBucketsResponse{Span: listing.Span}).Envelope()
	}
	if request.GetPutObject() != nil {
		return (&cellindexv1.PutObjectResponse{}).Envelope()
	}
	response := &cellindexv1.GetObjectResponse{Object: &cellindexv1.Object{Key: request.GetGetObject().GetKey()}}
	if request.GetGetObject().GetRange() != nil {
		response.Parts = []*cellindexv1.Part{{Location: make([]byte, 1<<20)}}
	}
	return response.Envelope()
}

// testNode serves two fake cells over loopback TLS.
type testNode struct {
	t          testing.TB
	network    transport.Network
	address    string
	authority  security.KeyPair
	routingMap *routing.Map
	server     *Server
	limiter    *requestlimit.Limiter
}

func startTestNode(t testing.TB, observeFirstCell func(*cell.Call)) *testNode {
	return startTestNodeOn(t, transport.TCP{}, observeFirstCell)
}

func startTestNodeOn(t testing.TB, network transport.Network, observeFirstCell func(*cell.Call)) *testNode {
	authority, err := security.CreateAuthority(2 * time.Hour)
	require.NoError(t, err)
	node := &testNode{t: t, network: network, authority: authority}
	credentials := node.issueCredentials(security.Identity{Name: "node-1", Role: security.RoleNode}, "127.0.0.1")
	loop, err := transport.NewLoop(network)
	require.NoError(t, err)
	t.Cleanup(loop.Close)
	listener, err := transport.Listen(transport.ServerConfig{
		Loop:    loop,
		Network: network,
		Address: "127.0.0.1:0",
		TLS:     credentials.ServerConfig("h2"),
	})
	require.NoError(t, err)
	node.address, node.routingMap = listener.Address(), newTestMap(t, "region-1", listener.Address())
	maps := mapstore.Open(mapstore.Config{})
	require.NoError(t, maps.Set(node.routingMap))

	routes := routing.InitialRoutes(2)
	cells := map[routing.CellID]CellReplica{
		1: &fakeCell{routes[0].Span, observeFirstCell},
		2: &fakeCell{span: routes[1].Span},
	}
	server := New(Config{
		Loop:       loop,
		Maps:       maps,
		FindCell:   func(id routing.CellID) CellReplica { return cells[id] },
		Dialer:     transport.Dialer{Network: network, TLS: credentials.ClientConfig, Loop: loop},
		Address:    node.address,
		CoreCount:  1,
		Statistics: callstats.NewNode(callstats.Config{GetMap: maps.Current}),
	})
	node.server, node.limiter = server, listener.GRPC().Limiter
	t.Cleanup(server.Close)
	t.Cleanup(listener.Stop)
	listener.HandleCalls(callpb.Protocol, callpb.MaxCallSize, server.Accept)
	cellindexv1.RegisterRoutingServiceServer(listener.GRPC(), maps)
	cellindexv1.RegisterIndexServiceServer(listener.GRPC(), indexservice.New(server.Do))
	listener.Serve()
	return node
}

func newTestMap(t testing.TB, regionID, address string) *routing.Map {
	hasher := routingtest.NewHasher(t, 1)
	nodeNames := []string{"node-1"}
	routingMap, err := routing.NewMap(routing.MapConfig{
		RegionID: regionID,
		Version:  routing.Version{ControlEpoch: 1, Sequence: 1},
		Hasher:   hasher,
		Nodes:    []routing.Node{{Name: "node-1", Rack: "rack-1", Address: address}},
		Cells:    []routing.Cell{{ID: 0, Nodes: nodeNames}, {ID: 1, Nodes: nodeNames}, {ID: 2, Nodes: nodeNames}},
		Routes:   routing.InitialRoutes(2),
	})
	require.NoError(t, err)
	return routingMap
}

func (n *testNode) issueCredentials(identity security.Identity, hosts ...string) *security.Credentials {
	directory := n.t.TempDir()
	request := security.CertificateRequest{Identity: identity, Hosts: hosts, Validity: time.Hour}
	require.NoError(n.t, security.IssueToDirectory(directory, n.authority, request))
	credentials, err := security.LoadCredentials(directory)
	require.NoError(n.t, err)
	return credentials
}

func (n *testNode) newClientConfig(role security.Role, accounts ...string) client.Config {
	credentials := n.issueCredentials(security.Identity{Name: "caller", Role: role, Accounts: accounts})
	return client.Config{
		Endpoints:   []string{n.address},
		Network:     n.network,
		GetTLS:      credentials.ClientConfig,
		CallTimeout: testTimeout,
	}
}

func (n *testNode) connectClient(config client.Config) *client.Client {
	connected, err := client.New(n.t.Context(), config)
	require.NoError(n.t, err)
	n.t.Cleanup(func() { connected.Close() })
	return connected
}

// findAccount returns an account whose testBucket is in the given cell.
func (n *testNode) findAccount(id routing.CellID) string { return n.findAccounts(id, 1)[0] }

func (n *testNode) findAccounts(id routing.CellID, count int) (accounts []string) {
	for i := 0; len(accounts) < count; i++ {
		account := "account-" + strconv.Itoa(i)
		if n.routingMap.Lookup(n.routingMap.Hasher().Key(account, testBucket).Start()).Cell == id {
			accounts = append(accounts, account)
		}
	}
	return accounts
}

func newGet(account string) *cellindexv1.GetObjectRequest {
	return &cellindexv1.GetObjectRequest{Account: account, Bucket: testBucket, Key: "2026/a.jpg"}
}

func newPut(account string) *cellindexv1.PutObjectRequest {
	return &cellindexv1.PutObjectRequest{Account: account, Bucket: testBucket, Key: "2026/a.jpg"}
}

// replyChannel is a transport.Receiver.
type replyChannel chan *callpb.Reply

func (replyChannel) Closed(*transport.Stream, error) {}

func (r replyChannel) Receive(_ *transport.Stream, messages [][]byte) error {
	for _, message := range messages {
		reply := &callpb.Reply{}
		if err := reply.UnmarshalVT(message); err != nil {
			return err
		}
		r <- reply
	}
	return nil
}

// openStream connects without a client. The channel buffers 1,000 replies.
func (n *testNode) openStream() (*transport.Stream, replyChannel) {
	replies := make(replyChannel, 1000)
	dialer := transport.Dialer{Network: n.network, TLS: n.newClientConfig(security.RoleFrontend).GetTLS}
	stream := dialer.OpenStream(n.address, callpb.Protocol, replies)
	n.t.Cleanup(stream.Close)
	return stream, replies
}
