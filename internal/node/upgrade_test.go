package node

import (
	"archive/zip"
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/node/gossip"
	"github.com/vokara/cellindex/internal/node/replicahost"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

// v4RaftProtocol names the Raft streams of every release before protocol version 5.
const v4RaftProtocol transport.Protocol = "raft"

// earlierNode connects like a node of the version in its report.
type earlierNode struct {
	peerpb.UnimplementedNodeServiceServer
	report *peerpb.NodeReport
	pool   *transport.Pool
	mesh   *transport.Mesh
	stop   func()

	receivedMessageCount, receivedCallCount atomic.Int64
}

// startEarlierNode uses the name and the address of a machine that is off.
func (m *testMachine) startEarlierNode(regionID string, version uint32) *earlierNode {
	endpoint := m.region.network.NewEndpoint(m.name)
	server, err := transport.Listen(transport.ServerConfig{Network: endpoint, Address: m.address})
	require.NoError(m.region.t, err)
	dialer := transport.Dialer{Network: endpoint, GRPCOptions: []grpc.DialOption{gossip.IdentifyCaller(m.describe())}}
	raftProtocol := replicahost.RaftProtocol
	if version < peerpb.ProtocolV5 {
		raftProtocol, dialer.GRPCOptions = v4RaftProtocol, append(dialer.GRPCOptions, grpc.WithUserAgent(""))
	}
	n := &earlierNode{
		report: &peerpb.NodeReport{Name: m.name, Address: m.address, RegionId: regionID, ProtocolVersion: version},
		pool:   transport.NewPool(dialer),
	}
	n.mesh = transport.NewMesh(transport.MeshConfig{
		Dialer: dialer, Protocol: raftProtocol, LocalAddress: m.address, Receiver: n,
	})
	n.stop = func() {
		server.Stop()
		n.mesh.Close()
		n.pool.Close()
	}
	m.region.t.Cleanup(n.stop)
	server.Handle(raftProtocol, n.mesh.Accept)
	peerpb.RegisterNodeServiceServer(server.GRPC(), n)
	server.Serve()
	return n
}

func (n *earlierNode) GetNodeReport(context.Context, *peerpb.GetNodeReportRequest) (*peerpb.NodeReport, error) {
	return n.report, nil
}

func (n *earlierNode) ExchangeFences(
	context.Context, *peerpb.ExchangeFencesRequest,
) (*peerpb.ExchangeFencesResponse, error) {
	n.receivedCallCount.Add(1)
	return &peerpb.ExchangeFencesResponse{}, nil
}

func (n *earlierNode) Receive(_ *transport.Stream, messages [][]byte) error {
	n.receivedMessageCount.Add(int64(len(messages)))
	return nil
}

func (*earlierNode) Closed(*transport.Stream, error) {}

func (m *testMachine) callExchangeFences(pool *transport.Pool) error {
	connection, err := pool.Get(m.address)
	require.NoError(m.region.t, err)
	request := &peerpb.ExchangeFencesRequest{RegionId: m.region.id, Node: m.name}
	_, err = peerpb.NewNodeServiceClient(connection).ExchangeFences(m.region.t.Context(), request)
	return err
}

func TestNodeSendsNothingToAPeerBelowTheMinimumVersion(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		r.c.powerOff()
		previous := r.c.startEarlierNode(r.id, peerpb.MinProtocol)
		r.waitUntil("a node of the previous release receives a call and a heartbeat", func() bool {
			return r.c.callExchangeFences(r.a.node.pool) == nil && previous.receivedMessageCount.Load() > 0
		})

		previous.stop()
		older := r.c.startEarlierNode(r.id, peerpb.MinProtocol-1)
		time.Sleep(5 * time.Second)
		require.ErrorContains(t, r.c.callExchangeFences(r.a.node.pool), "c has a protocol version below 5")
		require.Zero(t, older.receivedCallCount.Load())
		require.Zero(t, older.receivedMessageCount.Load())
	})
}

func TestNodeAcceptsNothingFromAPeerBelowTheMinimumVersion(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		r.c.powerOff()
		// w hosts no replica, so it dials no stream that the peer could use.
		openStream := func(peer *earlierNode) error {
			stream := peer.mesh.Stream(r.w.address)
			time.Sleep(time.Second)
			return stream.Err()
		}
		previous := r.c.startEarlierNode(r.id, peerpb.MinProtocol)
		r.network.ResetConnections(r.c.name, []string{r.w.name})
		require.NoError(t, r.w.callExchangeFences(previous.pool))
		require.NoError(t, openStream(previous))

		previous.stop()
		older := r.c.startEarlierNode(r.id, peerpb.MinProtocol-1)
		require.ErrorContains(t, r.w.callExchangeFences(older.pool), "the caller has a protocol version below 5")
		require.ErrorContains(t, openStream(older), "is not served at this address")

		// A node of the first release does not identify itself.
		anonymousPool := transport.NewPool(transport.Dialer{
			Network: r.network.NewEndpoint("anonymous"), GRPCOptions: []grpc.DialOption{grpc.WithUserAgent("")},
		})
		defer anonymousPool.Close()
		require.ErrorContains(t, r.w.callExchangeFences(anonymousPool), "the caller has a protocol version below 5")
	})
}

func TestNodeDoesNotStartBesideAnOlderMember(t *testing.T) {
	t.Parallel()
	zipFile, err := zip.OpenReader("testdata/region-v3.zip")
	require.NoError(t, err)
	defer zipFile.Close()
	synctest.Test(t, func(t *testing.T) {
		r := newTestRegion(t)
		r.a.extractDisk(zipFile)
		r.w.extractDisk(zipFile)
		r.w.start()
		older := r.b.startEarlierNode(r.w.node.directory.RegionID(), peerpb.MinProtocol-1)
		files := r.a.readFiles()

		require.ErrorContains(t, r.a.tryStart(), "b has a protocol version below 5")
		for filePath, expected := range files {
			require.Equal(t, expected, r.a.readFile(filePath), filePath)
		}

		older.stop()
		r.b.startEarlierNode("another-region", peerpb.MinProtocol-1)
		r.a.start()
		synctest.Wait()
		requireFormatVersion(t, r.a.disk, "4")
	})
}

func (m *testMachine) readFiles() map[string][]byte {
	contentByPath := map[string][]byte{}
	for _, filePath := range m.listFiles("/data") {
		contentByPath[filePath] = m.readFile(filePath)
	}
	return contentByPath
}
