package client

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// zoneReadCount is ten periods of the reads that represent the others at the leader.
const zoneReadCount = 330

// countReadsByNode returns how many of zoneReadCount reads each node of the first cell receives.
func countReadsByNode(t *testing.T, region *fakeRegion, c *Client, account string) (counts []int) {
	nodes := region.cells[1].nodes
	region.updateState(func() {
		for _, node := range nodes {
			node.readCount = 0
		}
	})
	measureGets(t, c, account, zoneReadCount)
	region.updateState(func() {
		for _, node := range nodes {
			counts = append(counts, node.readCount)
		}
	})
	return counts
}

func TestClient_ReadsInItsZone(t *testing.T) {
	for zone, expected := range map[string][]int{
		"zone-1": {330, 0, 0}, "zone-2": {10, 320, 0}, "Zone_03": {10, 0, 320}, "zone-4": {330, 0, 0},
	} {
		runWithRegion(t, func(t *testing.T, region *fakeRegion) {
			var log strings.Builder
			config := Config{Zone: zone, Logger: slog.New(slog.NewTextHandler(&log, nil))}
			c, account := connectAndWrite(t, region, config)
			require.Equal(t, expected, countReadsByNode(t, region, c, account), zone)
			require.Equal(t, zone == "zone-4", strings.Contains(log.String(), "no node is in the client's zone"), zone)
		})
	}
}

func TestClient_LeavesAnImpairedReplicaOfItsZoneAndReturns(t *testing.T) {
	const replyDelay = 2 * time.Millisecond
	for name, setImpaired := range map[string]func(*fakeNode, bool){
		"silent": func(n *fakeNode, isImpaired bool) { n.region.updateState(func() { n.silent = isImpaired }) },
		"hot":    func(n *fakeNode, isImpaired bool) { n.region.updateState(func() { n.hot = isImpaired }) },
		"slow": func(n *fakeNode, isImpaired bool) {
			n.region.updateState(func() {
				if n.replyDelay = replyDelay; isImpaired {
					n.replyDelay = 50 * replyDelay
				}
			})
		},
		"dead": func(n *fakeNode, isImpaired bool) {
			if n.server.Stop(); !isImpaired {
				n.startServer()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithRegion(t, func(t *testing.T, region *fakeRegion) {
				c, account := connectAndWrite(t, region, Config{Zone: "zone-2"})
				region.updateState(func() {
					for _, node := range region.cells[1].nodes {
						node.replyDelay = replyDelay
					}
				})
				countReadsByNode(t, region, c, account)

				setImpaired(region.cells[1].nodes[1], true)
				startTime := time.Now()
				require.Less(t, countReadsByNode(t, region, c, account)[1], zoneReadCount/20)
				require.Less(t, time.Since(startTime), zoneReadCount*replyDelay*5/4)

				setImpaired(region.cells[1].nodes[1], false)
				for range hotReportLifetime / time.Second {
					time.Sleep(time.Second)
					requireGet(t, c, account, 1)
				}
				require.Greater(t, countReadsByNode(t, region, c, account)[1], zoneReadCount*9/10)
			})
		})
	}
}

func TestClient_FavoursItsZoneAmongSpreadReads(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := connectAndWrite(t, region, Config{Zone: "zone-2", FollowerReads: true})
		counts := countReadsByNode(t, region, c, account)
		require.Greater(t, counts[1], zoneReadCount/2)
		require.Positive(t, counts[2])
	})
}

func TestClient_PollsItsZoneFirstAndThenEveryOther(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c := region.connectClient(Config{Zone: "zone-3"})
		for range 20 {
			var zones []string
			for _, address := range c.maps.drawSources(nil)[:replicaCount] {
				node, _ := c.getMap().Node(address)
				zones = append(zones, node.Zone)
			}
			require.Equal(t, "zone-3", zones[0])
			require.ElementsMatch(t, []string{"zone-1", "zone-2", "zone-3"}, zones)
		}
	})
}

func TestClient_HasConnectivityWhileAnyCellHasAReachableMajority(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c := region.connectClient(Config{})
		region.stopCell(1)
		region.cells[2].nodes[0].server.Stop()
		require.NoError(t, c.CheckConnectivity(t.Context()))

		region.updateState(func() { region.cells[2].nodes[1].silent = true })
		require.Error(t, c.CheckConnectivity(t.Context()))
	})
}
