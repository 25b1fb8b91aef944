package mapstore

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/transport"
	"github.com/vokara/cellindex/internal/rpc/transport/transporttest"
	"github.com/vokara/cellindex/internal/testing/knownissue"
)

const (
	searchTimeout = 5 * time.Second
	// newRegionDelay lets the nodes of the old region answer first.
	newRegionDelay = 100 * time.Millisecond
)

// twoRegions has one character for the process at each of the addresses "0", "1" and so on. The
// maps of the regions "new" and "old" both list all addresses.
//
//	N  a node of the new region      .  no process
//	O  a node of the old region      ~  a process that never answers
//	=  a further address of the previous node
//	E  a node without a map
type twoRegions string

type delayedStore struct {
	*Store
	delay time.Duration
}

func (s delayedStore) GetRoutingMap(
	ctx context.Context, request *cellindexv1.GetRoutingMapRequest,
) (*cellindexv1.RoutingMapUpdate, error) {
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-time.After(s.delay):
		return s.Store.GetRoutingMap(ctx, request)
	}
}

type countedNetwork struct {
	*transporttest.Network
	dialCount atomic.Int64
}

func (n *countedNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	n.dialCount.Add(1)
	return n.Network.Dial(ctx, address)
}

func listAddresses(count int) (addresses []string) {
	for i := range count {
		addresses = append(addresses, fmt.Sprint(i))
	}
	return addresses
}

func (r twoRegions) buildMap(t *testing.T, regionID string) *routing.Map {
	encoded := newMap(t, regionID, 1, 1).Proto()
	encoded.Nodes = nil
	for i, address := range listAddresses(len(r)) {
		node := &cellindexv1.RoutingNode{Name: fmt.Sprint("node-", i+1), Address: address}
		encoded.Nodes = append(encoded.Nodes, node)
	}
	return routing.MustParseMap(encoded)
}

func (r twoRegions) startNodes(t *testing.T, network transport.Network) {
	var service delayedStore
	for i, address := range listAddresses(len(r)) {
		if r[i] != '=' {
			service = delayedStore{Store: Open(Config{NodeName: fmt.Sprint("node-", i+1)})}
		}
		switch r[i] {
		case '.':
			continue
		case '~':
			service.delay = time.Hour
		case 'O':
			require.NoError(t, service.Set(r.buildMap(t, "old")))
		case 'N':
			require.NoError(t, service.Set(r.buildMap(t, "new")))
			service.delay = newRegionDelay
		}
		server, err := transport.Listen(transport.ServerConfig{Network: network, Address: address})
		require.NoError(t, err)
		t.Cleanup(server.Stop)
		cellindexv1.RegisterRoutingServiceServer(server.GRPC(), service)
		server.Serve()
	}
}

func runSearch(t *testing.T, network transport.Network, search RegionSearch) (RegionChoice, error) {
	search.Pool = transport.NewPool(transport.Dialer{Network: network})
	defer search.Pool.Close()
	ctx, cancel := context.WithTimeout(t.Context(), searchTimeout)
	defer cancel()
	return search.ChooseRegion(ctx)
}

func TestRegionSearchChoosesByEvidence(t *testing.T) {
	const ambiguous, fast, slow = "", time.Second / 2, 2 * time.Second
	for _, test := range []struct {
		// The addresses before the space are the endpoints.
		processes, cachedID, pinnedID string
		expectedID                    string
		isFinal                       bool
		maxDuration                   time.Duration
	}{
		{processes: "N", expectedID: "new", isFinal: true, maxDuration: fast},
		{processes: "O NNN", expectedID: "old", isFinal: true, maxDuration: fast},
		{processes: "ONN", expectedID: "new", isFinal: true, maxDuration: fast},
		{processes: "OONNN", expectedID: "new", isFinal: true, maxDuration: fast},
		{processes: "~NN", expectedID: "new", isFinal: true, maxDuration: fast},
		{processes: "O==NN", expectedID: "new", isFinal: true, maxDuration: fast},
		{processes: "ON NNN", expectedID: ambiguous, maxDuration: fast},
		{processes: "O=N", expectedID: ambiguous, maxDuration: fast},
		{processes: "OON..", expectedID: ambiguous, maxDuration: searchTimeout},
		{processes: "ON~", expectedID: ambiguous, maxDuration: searchTimeout},

		{processes: "N.", expectedID: "new", maxDuration: fast},
		{processes: "NE", expectedID: "new", maxDuration: fast},
		{processes: "N~", expectedID: "new", maxDuration: slow},
		{processes: "N........ ...", expectedID: "new", maxDuration: fast},
		{processes: "N~~~~~~~~ ~~~", expectedID: "new", maxDuration: slow},
		{processes: "N. NO", expectedID: "new", maxDuration: fast},
		{processes: "O.. NN", expectedID: ambiguous, maxDuration: searchTimeout},
		{processes: "O~~ NN", expectedID: ambiguous, maxDuration: searchTimeout},

		{processes: "..~ NN", cachedID: "new", expectedID: "new", maxDuration: cacheTimeout},
		{processes: "ON NN", cachedID: "new", expectedID: "new", maxDuration: fast},
		{processes: "ON NN", cachedID: "old", expectedID: ambiguous, maxDuration: fast},
		{processes: "ONN", cachedID: "old", expectedID: "new", isFinal: true, maxDuration: fast},
		{processes: "N. N", cachedID: "old", expectedID: "new", maxDuration: fast},
		{processes: "O.. NN", cachedID: "new", expectedID: ambiguous, maxDuration: searchTimeout},
		{processes: "O~~ NN", cachedID: "old", expectedID: ambiguous, maxDuration: searchTimeout},
		{processes: "O.. ..", cachedID: "new", expectedID: ambiguous, maxDuration: searchTimeout},
		{processes: "OO~~~ ~~", cachedID: "new", expectedID: ambiguous, maxDuration: searchTimeout},
		{processes: "N.. NN", cachedID: "old", expectedID: "new", maxDuration: fast},

		{processes: "OON", pinnedID: "new", expectedID: "new", isFinal: true, maxDuration: fast},
		{processes: "OON", cachedID: "old", pinnedID: "new", expectedID: "new", isFinal: true, maxDuration: fast},
		{processes: "OO.", cachedID: "new", pinnedID: "new", expectedID: "new", maxDuration: cacheTimeout},
	} {
		t.Run(fmt.Sprintf("%s,cached=%s,pinned=%s", test.processes, test.cachedID, test.pinnedID), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				endpoints, others, _ := strings.Cut(test.processes, " ")
				regions, network := twoRegions(endpoints+others), transporttest.NewNetwork()
				regions.startNodes(t, network)
				// A repeated address counts once.
				addresses := append(listAddresses(len(endpoints)), "0", "0")
				search := RegionSearch{Endpoints: addresses, RegionID: test.pinnedID}
				if test.cachedID != "" {
					search.Cached = regions.buildMap(t, test.cachedID)
				}
				for range 10 { // The order of the endpoints is random.
					startTime := time.Now()
					choice, err := runSearch(t, network, search)
					require.LessOrEqual(t, time.Since(startTime), test.maxDuration)
					if test.expectedID == ambiguous {
						require.ErrorIs(t, err, ErrAmbiguousRegion)
						require.Regexp(t, `region "new".*region "old"`, err.Error())
						continue
					}
					require.NoError(t, err)
					require.Equal(t, test.expectedID, choice.Map.RegionID())
					require.Equal(t, test.isFinal, choice.IsFinal)
				}
			})
		})
	}
}

func TestRegionSearchRefusesAllButThePinnedRegion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		regions, network := twoRegions("OOO"), transporttest.NewNetwork()
		regions.startNodes(t, network)
		_, err := runSearch(t, network,
			RegionSearch{Endpoints: listAddresses(3), RegionID: "new", Cached: regions.buildMap(t, "old")})
		require.ErrorContains(t, err, `region is "old", expected "new"`)
	})
}

// The search cannot tell these nodes from the survivors of the intended region.
func TestOnlyRegionThatAnswersIsChosenUnlessAnotherIsPinned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := transporttest.NewNetwork()
		twoRegions("OO~~~").startNodes(t, network)
		choice, err := runSearch(t, network, RegionSearch{Endpoints: listAddresses(5)})
		require.NoError(t, err)
		knownissue.ExpectFailure(t, "stale-region-chosen", choice.Map.RegionID() == "old")
		require.False(t, choice.IsFinal)

		_, err = runSearch(t, network, RegionSearch{Endpoints: listAddresses(5), RegionID: "new"})
		require.ErrorIs(t, err, ErrOtherRegion)
	})
}

func TestRegionSearchWaitsForAnEndpointThatDecides(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := transporttest.NewNetwork()
		twoRegions("ON.").startNodes(t, network)
		time.AfterFunc(searchTimeout/2, func() { twoRegions("..N").startNodes(t, network) })
		choice, err := runSearch(t, network, RegionSearch{Endpoints: listAddresses(3)})
		require.NoError(t, err)
		require.Equal(t, "new", choice.Map.RegionID())
	})
}

func TestRegionSearchAsksFewOfManyEndpoints(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodeCount = 100
		network := &countedNetwork{Network: transporttest.NewNetwork()}
		twoRegions(strings.Repeat("N", nodeCount)).startNodes(t, network)
		choice, err := runSearch(t, network, RegionSearch{Endpoints: listAddresses(nodeCount)})
		require.NoError(t, err)
		require.True(t, choice.IsFinal)
		require.LessOrEqual(t, network.dialCount.Load(), unanimousCount+int64(newRegionDelay/EndpointStagger))
	})
}
