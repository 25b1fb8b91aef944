package gossip

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/base/routing/routingtest"
	"github.com/vokara/cellindex/internal/node/datadir"
	"github.com/vokara/cellindex/internal/node/witness"
	"github.com/vokara/cellindex/internal/rpc/fence"
	"github.com/vokara/cellindex/internal/rpc/mapstore"
	"github.com/vokara/cellindex/internal/rpc/transport"
	"github.com/vokara/cellindex/internal/rpc/transport/transporttest"
)

// testNode is an Agent whose host has stored replicas. Its name is its address.
type testNode struct {
	*Agent
	peers []routing.Node
	stop  func()

	isAdmitted, isSuspect, isFull, isOutdated atomic.Bool
	receivedCallCount                         atomic.Int64
}

func (n *testNode) ListPeers() []routing.Node { return n.peers }
func (n *testNode) HasStoredReplicas() bool   { return !n.isSuspect.Load() }
func (n *testNode) HasCopiedReplicas() bool   { return false }
func (n *testNode) AdmitReplicas()            { n.isAdmitted.Store(true) }
func (n *testNode) IsDiskFull() bool          { return n.isFull.Load() }

func (n *testNode) ExpectLogMarks(*witness.Ledger) {}
func (n *testNode) Voted() <-chan struct{}         { return nil }

func (n *testNode) UpdateLogMarks()             {}
func (n *testNode) AdmitCells([]routing.CellID) {}

func (n *testNode) FindCellsByPeers(func([]routing.Node) bool) []routing.CellID { return nil }

func (n *testNode) SuspectReplicas(string) error {
	n.isSuspect.Store(true)
	return nil
}

func (n *testNode) Exchange(ctx context.Context, request *peerpb.GossipRequest) (*peerpb.GossipResponse, error) {
	n.receivedCallCount.Add(1)
	response, err := n.Agent.Exchange(ctx, request)
	if err == nil && n.isOutdated.Load() {
		response.Recipient.ProtocolVersion = peerpb.MinProtocol - 1
	}
	return response, err
}

type testRegion struct {
	t       *testing.T
	id      string
	network *transporttest.Network
}

func runInRegion(t *testing.T, test func(*testing.T, testRegion)) {
	synctest.Test(t, func(t *testing.T) { test(t, testRegion{t, "east", transporttest.NewNetwork()}) })
}

func (r testRegion) startNode(fs vfs.FS, name string, peerNames ...string) *testNode {
	node := &testNode{}
	for _, peerName := range peerNames {
		node.peers = append(node.peers, routing.Node{Name: peerName, Rack: peerName, Address: peerName})
	}
	directory, err := datadir.Open(fs, "/data", name)
	require.NoError(r.t, err)
	isNew := directory.RegionID() == ""
	require.NoError(r.t, directory.BindRegion(r.t.Context(), r.id))
	pool, maps := transport.NewPool(transport.Dialer{Network: r.network}), mapstore.Open(mapstore.Config{})
	node.Agent, err = Open(Config{
		Self: routing.Node{Name: name, Address: name}, Directory: directory, Host: node, Maps: maps, Pool: pool,
		Logger: slog.New(slog.DiscardHandler), Peers: NewPeerTable(), Fences: fence.Open(fence.Config{}),
	})
	require.NoError(r.t, err)
	if isNew {
		node.isSuspect.Store(false)
	}

	server, err := transport.Listen(transport.ServerConfig{Network: r.network, Address: name})
	require.NoError(r.t, err)
	peerpb.RegisterGossipServiceServer(server.GRPC(), node)
	cellindexv1.RegisterRoutingServiceServer(server.GRPC(), maps)
	server.Serve()
	ctx, cancel := context.WithCancel(context.Background())
	var runner sync.WaitGroup
	runner.Go(func() { node.Run(ctx) })
	node.stop = sync.OnceFunc(func() {
		cancel()
		server.Stop()
		runner.Wait()
		pool.Close()
		require.NoError(r.t, node.Close())
		require.NoError(r.t, directory.Close())
	})
	r.t.Cleanup(node.stop)
	return node
}

// createOldCopy returns the disk of node "a" as it was before its last reports to witnessName.
func (r testRegion) createOldCopy(witnessName string) vfs.FS {
	disk := vfs.NewCrashableMem()
	node := r.startNode(disk, "a", witnessName)
	defer node.stop()
	time.Sleep(5 * roundInterval)
	oldCopy := disk.CrashClone(vfs.CrashCloneCfg{})
	time.Sleep(3 * roundInterval)
	return oldCopy
}

func TestOldCopyIsSuspectIfOneWitnessKnowsBetter(t *testing.T) {
	runInRegion(t, func(t *testing.T, region testRegion) {
		region.startNode(vfs.NewMem(), "informed")
		region.startNode(vfs.NewMem(), "uninformed")

		node := region.startNode(region.createOldCopy("informed"), "a", "uninformed", "informed", "dead")
		synctest.Wait()
		require.True(t, node.isSuspect.Load())
		require.True(t, node.isAdmitted.Load(), "the node must accept learners")
	})
}

func TestOldCopyBecomesSuspectWhenAWitnessReturns(t *testing.T) {
	runInRegion(t, func(t *testing.T, region testRegion) {
		witnessDisk := vfs.NewMem()
		informed := region.startNode(witnessDisk, "informed")
		region.startNode(vfs.NewMem(), "uninformed")
		oldCopy := region.createOldCopy("informed")
		informed.stop()

		node := region.startNode(oldCopy, "a", "uninformed", "informed")
		time.Sleep(time.Minute)
		require.True(t, node.isAdmitted.Load(), "a dead witness must not block the start")
		require.False(t, node.isSuspect.Load())

		region.startNode(witnessDisk, "informed")
		time.Sleep(3 * roundInterval)
		require.True(t, node.isSuspect.Load())
	})
}

func TestIsolatedNodeKeepsItsCounterFrozen(t *testing.T) {
	runInRegion(t, func(t *testing.T, region testRegion) {
		node := region.startNode(vfs.NewMem(), "a", "b")
		foreignNode := testRegion{t, "west", region.network}.startNode(vfs.NewMem(), "b")
		time.Sleep(10 * witnessTimeout)
		require.False(t, node.isAdmitted.Load(), "a node of another region is no witness")
		require.Zero(t, node.ledger.Claim().Generation)

		foreignNode.stop()
		region.startNode(vfs.NewMem(), "b")
		time.Sleep(witnessTimeout)
		require.True(t, node.isAdmitted.Load())
	})
}

func TestLostLedgerMakesReplicasSuspect(t *testing.T) {
	runInRegion(t, func(t *testing.T, region testRegion) {
		disk := vfs.NewMem()
		region.startNode(disk, "a").stop()
		require.NoError(t, disk.Remove("/data/generation.0"))
		require.NoError(t, disk.Remove("/data/generation.1"))
		require.True(t, region.startNode(disk, "a").isSuspect.Load())
	})
}

func TestRoundsRotateOverPeersAndAFullDiskReachesAllAtOnce(t *testing.T) {
	runInRegion(t, func(t *testing.T, region testRegion) {
		var peers []*testNode
		var peerNames []string
		for i := range 10 {
			peerNames = append(peerNames, fmt.Sprint("peer-", i))
			peers = append(peers, region.startNode(vfs.NewMem(), peerNames[i]))
		}
		node := region.startNode(vfs.NewMem(), "a", peerNames...)
		time.Sleep(10*roundInterval + roundInterval/2)
		const startupCallCount = 2
		var callCount int64
		for _, peer := range peers {
			callCount += peer.receivedCallCount.Load()
			require.GreaterOrEqual(t, peer.receivedCallCount.Load(), int64(startupCallCount+peersPerRound))
		}
		require.LessOrEqual(t, callCount, int64(10*(startupCallCount+peersPerRound+1)))

		node.isFull.Store(true)
		time.Sleep(roundInterval)
		for _, peer := range peers {
			require.True(t, peer.config.Peers.IsDiskFull("a"))
		}

		node.stop()
		time.Sleep(diskFullValidity)
		require.False(t, peers[0].config.Peers.IsDiskFull("a"), "a dead node must not block writes")
	})
}

func TestRoutingMapSpreadsInBothDirections(t *testing.T) {
	runInRegion(t, func(t *testing.T, region testRegion) {
		first, last := region.startNode(vfs.NewMem(), "first"), region.startNode(vfs.NewMem(), "last")
		region.startNode(vfs.NewMem(), "middle", "first", "last")
		hasher := routingtest.NewHasher(t, 1)
		expected, err := routing.NewMap(routing.MapConfig{
			RegionID: region.id, Version: routing.Version{ControlEpoch: 1, Sequence: 7}, Hasher: hasher,
			Nodes:  []routing.Node{{Name: "dead", Address: "dead"}},
			Cells:  []routing.Cell{{ID: 0, Nodes: []string{"dead"}}, {ID: 1, Nodes: []string{"dead"}}},
			Routes: routing.InitialRoutes(1),
		})
		require.NoError(t, err)

		require.NoError(t, first.config.Maps.Set(expected))
		time.Sleep(3 * roundInterval)
		require.Equal(t, expected.Version(), last.config.Maps.Current().Version())
	})
}

func TestNodeBelowTheMinimumProtocolVersionIsRefused(t *testing.T) {
	runInRegion(t, func(t *testing.T, region testRegion) {
		peer, disk := region.startNode(vfs.NewMem(), "peer"), vfs.NewMem()
		node := region.startNode(disk, "a", "peer")
		time.Sleep(roundInterval)
		node.stop()

		peer.isOutdated.Store(true)
		node = region.startNode(disk, "a", "peer")
		time.Sleep(5 * firstAnswerTimeout)
		require.False(t, node.isAdmitted.Load())
		sender := peer.describeSelf()
		sender.ProtocolVersion = 0
		_, err := node.Exchange(t.Context(), &peerpb.GossipRequest{Sender: sender, Recipient: "a"})
		require.ErrorContains(t, err, "upgrade one release at a time")
	})
}
