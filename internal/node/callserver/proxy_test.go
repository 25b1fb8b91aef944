package callserver

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/base/routing/routingtest"
	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/node/callstats"
	"github.com/vokara/cellindex/internal/rpc/callpb"
	"github.com/vokara/cellindex/internal/rpc/mapstore"
	"github.com/vokara/cellindex/internal/rpc/security"
	"github.com/vokara/cellindex/internal/rpc/transport"
	"github.com/vokara/cellindex/internal/rpc/transport/transporttest"
	"github.com/vokara/cellindex/internal/testing/faultnet"
)

// delayedCell answers each call after delay, without occupying the loop.
type delayedCell struct {
	fakeCell
	delay time.Duration
}

func (d *delayedCell) Submit(calls ...*cell.Call) {
	for _, c := range calls {
		time.AfterFunc(d.delay, func() { d.fakeCell.Submit(c) })
	}
}

const proxyClientCount = 6 * connectionsPerProxy

// proxyRegion has one-core nodes, of which the first hosts the only cell, and no control cell.
type proxyRegion struct {
	network *faultnet.Network
	servers []*Server
	// endpoints belongs to servers.
	endpoints   []*faultnet.Endpoint
	clients     []*client.Client
	failedCount atomic.Int64
}

func startProxyRegion(t *testing.T, callDelay time.Duration) *proxyRegion {
	return startProxyRegionWithClientZone(t, callDelay, "")
}

// startProxyRegionWithClientZone puts the node with index i into zone-(i%2).
func startProxyRegionWithClientZone(t *testing.T, callDelay time.Duration, zone string) *proxyRegion {
	const nodeCount = 8
	r := &proxyRegion{network: faultnet.New(1, time.Millisecond)}
	config := routing.MapConfig{
		RegionID: "region-1",
		Version:  routing.Version{ControlEpoch: 1, Sequence: 1},
		Hasher:   routingtest.NewHasher(t, 1),
		Cells:    []routing.Cell{{ID: 0, Nodes: []string{"node-0"}}, {ID: 1, Nodes: []string{"node-0"}}},
		Routes:   routing.InitialRoutes(1),
	}
	for i := range nodeCount {
		name := fmt.Sprint("node-", i)
		config.Nodes = append(config.Nodes,
			routing.Node{Name: name, Rack: name, Zone: fmt.Sprint("zone-", i%2), Address: name + ":1"})
	}
	routingMap, err := routing.NewMap(config)
	require.NoError(t, err)
	r.startNode(t, routingMap, config.Nodes[0], &delayedCell{fakeCell{span: routing.FullSpan}, callDelay})
	for _, node := range config.Nodes[1:] {
		r.startNode(t, routingMap, node, nil)
	}
	clientConfig := client.Config{
		Endpoints: []string{"node-0:1"}, Network: r.network.NewEndpoint("clients"), Zone: zone,
	}
	for range proxyClientCount {
		connected, err := client.New(t.Context(), clientConfig)
		require.NoError(t, err)
		t.Cleanup(func() { connected.Close() })
		r.clients = append(r.clients, connected)
	}
	return r
}

func (r *proxyRegion) startNode(t *testing.T, routingMap *routing.Map, node routing.Node, hosted CellReplica) {
	endpoint, maps := r.network.NewEndpoint(node.Name), mapstore.Open(mapstore.Config{})
	require.NoError(t, maps.Set(routingMap))
	loop := scheduling.NewLoop()
	listener, err := transport.Listen(transport.ServerConfig{Network: endpoint, Address: node.Address, Loop: loop})
	require.NoError(t, err)
	server := New(Config{
		Loop:       loop,
		Maps:       maps,
		FindCell:   func(routing.CellID) CellReplica { return hosted },
		Dialer:     transport.Dialer{Network: endpoint, Loop: loop},
		Address:    node.Address,
		CoreCount:  1,
		Statistics: callstats.NewNode(callstats.Config{GetMap: maps.Current}),
	})
	t.Cleanup(server.Close)
	t.Cleanup(listener.Stop)
	listener.Handle(callpb.Protocol, server.Accept)
	cellindexv1.RegisterRoutingServiceServer(listener.GRPC(), maps)
	listener.Serve()
	r.servers, r.endpoints = append(r.servers, server), append(r.endpoints, endpoint)
}

// offerLoad returns the number of calls that each node has forwarded meanwhile.
func (r *proxyRegion) offerLoad(callsPerSecond, seconds int) (forwardedCounts []int) {
	for _, server := range r.servers {
		forwardedCounts = append(forwardedCounts, -int(server.ProxyStats().ForwardedCalls))
	}
	var calls sync.WaitGroup
	for i := range callsPerSecond * seconds {
		calls.Add(1)
		r.clients[i%len(r.clients)].Start(newGet("acme").Envelope(), 0, func(_ *cellindexv1.Response, err error) {
			if err != nil {
				r.failedCount.Add(1)
			}
			calls.Done()
		})
		time.Sleep(time.Second / time.Duration(callsPerSecond))
	}
	calls.Wait()
	for i, server := range r.servers {
		forwardedCounts[i] += int(server.ProxyStats().ForwardedCalls)
	}
	return forwardedCounts
}

func sumCounts(counts []int) (sum int) {
	for _, count := range counts {
		sum += count
	}
	return sum
}

const hotRate = hotCostPerCore * 3 / 2

func TestOnlyABusyAndSlowReplicaUsesProxies(t *testing.T) {
	for callsPerSecond, callDelay := range map[int]time.Duration{
		hotRate: hotCallDelay / 2, hotRate / 4: 3 * hotCallDelay,
	} {
		synctest.Test(t, func(t *testing.T) {
			require.Zero(t, sumCounts(startProxyRegion(t, callDelay).offerLoad(callsPerSecond, 2)))
		})
	}
}

func TestProxiesStartWithinASecondStayWithinTheirRateAndEndWithTheLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		region := startProxyRegion(t, 2*hotCallDelay)
		region.offerLoad(hotRate, 1)
		forwardedCounts := region.offerLoad(hotRate, 2)
		require.Greater(t, sumCounts(forwardedCounts), 2*hotRate*9/10)
		require.Less(t, slices.Max(forwardedCounts), 2*proxyRatePerCore*4/3)
		require.Contains(t, forwardedCounts[1:], 0, "expected an unused node")

		region.offerLoad(hotRate/10, 4)
		require.Zero(t, sumCounts(region.offerLoad(hotRate/10, 1)))
		require.Zero(t, region.failedCount.Load())
	})
}

func TestProxiesAreInTheZoneOfTheirClientsUntilItHasNone(t *testing.T) {
	for zoneIndex := range 2 {
		synctest.Test(t, func(t *testing.T) {
			region := startProxyRegionWithClientZone(t, 2*hotCallDelay, fmt.Sprint("Zone_0", zoneIndex))
			region.offerLoad(hotRate, 1)
			forwardedCounts := region.offerLoad(hotRate, 1)
			require.Greater(t, sumCounts(forwardedCounts), hotRate*9/10)
			for i := 1; i < len(forwardedCounts); i++ {
				if i%2 == zoneIndex {
					region.endpoints[i].Close()
				} else {
					require.Zero(t, forwardedCounts[i], "node-%d", i)
				}
			}
			region.offerLoad(hotRate, 2)
			require.Greater(t, sumCounts(region.offerLoad(hotRate, 1)), hotRate*9/10)
			require.Zero(t, region.failedCount.Load())
		})
	}
}

func TestOverloadedProxySelectsOnlyTheExcessOfItsClients(t *testing.T) {
	const clientCount = 10_000
	for loadFactor, expectedShare := range map[float64]float64{1.2: 0, 1.5: 1.0 / 3, 4: 0.75} {
		overloaded := &proxy{maxRate: 1000, lastID: uint64(loadFactor * 1000 * pollInterval.Seconds())}
		clients, selectedCount := make([]transport.Stream, clientCount), 0.0
		for i := range clients {
			if overloaded.isExcessClientLocked(&clients[i]) {
				selectedCount++
			}
		}
		require.InDelta(t, expectedShare, selectedCount/clientCount, 0.05, "load factor %v", loadFactor)
	}
}

func TestFailureOfAProxyFailsNoCall(t *testing.T) {
	blockLink := func(peer string) func(*proxyRegion, int) {
		return func(region *proxyRegion, proxyIndex int) {
			link := faultnet.Link{From: fmt.Sprint("node-", proxyIndex), To: peer}
			region.network.SetConditions(link, faultnet.Conditions{Blocked: true})
		}
	}
	for name, injectFault := range map[string]func(region *proxyRegion, proxyIndex int){
		"killed":                   func(r *proxyRegion, proxyIndex int) { r.endpoints[proxyIndex].Close() },
		"powered off":              func(r *proxyRegion, proxyIndex int) { r.endpoints[proxyIndex].PowerOff() },
		"cut off from the clients": blockLink("clients"),
		"cut off from the replica": blockLink("node-0"),
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				region := startProxyRegion(t, 2*hotCallDelay)
				forwardedCounts := region.offerLoad(hotRate, 1)
				proxyIndex := slices.Index(forwardedCounts, slices.Max(forwardedCounts))
				time.AfterFunc(100*time.Millisecond, func() { injectFault(region, proxyIndex) })
				region.offerLoad(hotRate, 4)
				require.Greater(t, sumCounts(region.offerLoad(hotRate, 2)), hotRate, "expected other proxies")
				require.Zero(t, region.failedCount.Load())
			})
		})
	}
}

func TestProxyForwardsOnlyAuthorizedCallsToNodesOfTheMap(t *testing.T) {
	node, replies := startTestNode(t, nil), make(replyChannel, 1)
	dialer := transport.Dialer{TLS: node.newClientConfig(security.RoleFrontend, "acme").GetTLS}
	stream := dialer.OpenStream(node.address, callpb.Protocol, replies)
	defer stream.Close()
	forwardCall := func(account, address string) *callpb.Reply {
		require.NoError(t, stream.Send(&callpb.Call{
			Id: 7, Cell: 1, Request: newGet(account).Envelope(), TimeoutMilliseconds: 30000, ForwardAddress: address,
		}))
		return <-replies
	}
	reply := forwardCall("acme", node.address)
	require.EqualValues(t, 7, reply.Id)
	require.Equal(t, newGet("acme").Key, reply.Response.GetGetObject().GetObject().GetKey())
	require.Equal(t, cellindexv1.Error_PERMISSION_DENIED, forwardCall("other", node.address).Error.GetReason())
	require.ErrorContains(t, forwardCall("acme", "unlisted").Error, "no node of the routing map")
}

func TestLoadMeter_IgnoresTheBurstAfterAStall(t *testing.T) {
	meter, now := &loadMeter{coreCount: 1}, time.Now()
	for range maxBurstPerCore - 1 {
		meter.recordDelay(time.Second)
		meter.recordArrival(1, now)
	}
	require.False(t, meter.isHot(now))
	meter.recordArrival(1, now)
	require.True(t, meter.isHot(now))
	require.False(t, meter.isHot(now.Add(coolDownDuration)))
}

// listHotDurations offers calls at loadFactor times hotCostPerCore, and returns how long each hot period lasted.
func listHotDurations(
	loadFactor float64, duration time.Duration, isSlow func(elapsed time.Duration, isHot bool) bool,
) []time.Duration {
	const interval = 10 * time.Millisecond
	meter, startTime := &loadMeter{coreCount: 1}, time.Now()
	var durations []time.Duration
	for elapsed, wasHot := time.Duration(0), false; elapsed < duration; elapsed += interval {
		now := startTime.Add(elapsed)
		isHot := meter.isHot(now)
		if isHot && !wasHot {
			durations = append(durations, 0)
		}
		if wasHot = isHot; isHot {
			durations[len(durations)-1] += interval
		}
		meter.meanDelay.Store(0)
		if isSlow(elapsed, isHot) {
			meter.meanDelay.Store(int64(2 * hotCallDelay))
		}
		meter.recordArrival(int(loadFactor*hotCostPerCore*interval.Seconds()), now)
	}
	for i := range durations {
		durations[i] = durations[i].Round(time.Second)
	}
	return durations
}

func TestLoadMeter_BusyReplicaThatKeepsUpIsHotOnlyAfterEachStall(t *testing.T) {
	isStalled := func(elapsed time.Duration, _ bool) bool { return elapsed%(10*time.Second) == time.Second }
	actual := listHotDurations(saturationFactor-1, 30*time.Second, isStalled)
	require.Equal(t, []time.Duration{time.Second, time.Second, time.Second}, actual)

	actual = listHotDurations(2*saturationFactor, 30*time.Second, isStalled)
	require.Equal(t, []time.Duration{29 * time.Second}, actual, "no core could keep up with this cost")
}

func TestLoadMeter_ReplicaThatNeedsTheRemediesStaysHotEverLonger(t *testing.T) {
	const overloadDuration = 100 * time.Second
	actual := listHotDurations(2, 5*time.Minute, func(elapsed time.Duration, isHot bool) bool {
		return elapsed < overloadDuration && !isHot || elapsed == 2*overloadDuration
	})
	expected := []time.Duration{
		time.Second, 4 * time.Second, 16 * time.Second, maxHoldDuration, maxHoldDuration, time.Second,
	}
	require.Equal(t, expected, actual)
}

func TestRefusalOfAHotReplicaReportsItsLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, replies := startTestNodeOn(t, transporttest.NewNetwork(), nil), make(replyChannel, 1)
		node.setRateLimits(&cellindexv1.RateLimit{Account: "acme", CallsPerSecond: 1})
		node.server.getExecutor(1).load.hotEndTime.Store(new(time.Now().Add(time.Minute)))
		dialer := transport.Dialer{Network: node.network, TLS: node.newClientConfig(security.RoleFrontend).GetTLS}
		stream := dialer.OpenStream(node.address, callpb.Protocol, replies)
		defer stream.Close()
		var reply *callpb.Reply
		for id := range uint64(5) {
			message := &callpb.Call{Id: id + 1, Cell: 1, Request: newGet("acme").Envelope(), TimeoutMilliseconds: 1000}
			require.NoError(t, stream.Send(message))
			reply = <-replies
		}
		require.ErrorIs(t, reply.Error, cellindexv1.Error_RATE_LIMITED)
		require.True(t, reply.Hot)
	})
}
