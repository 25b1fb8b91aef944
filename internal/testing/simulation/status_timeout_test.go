package simulation

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/control/status"
	"github.com/vokara/cellindex/internal/rpc/mapstore"
	"github.com/vokara/cellindex/internal/rpc/peer"
	"github.com/vokara/cellindex/internal/rpc/transport"
	"github.com/vokara/cellindex/internal/testing/faultnet"
)

// Until the first late answer has arrived, no observer can tell the slow links from the partition of the next test.
func TestStatusReportsThatACellOnASlowNetworkServes(t *testing.T) {
	for name, selectObserver := range map[string]func(*Region) *Machine{
		"control node": func(region *Region) *Machine { return region.ControlMachines()[0] },
		"data node": func(region *Region) *Machine {
			voters := region.WaitForVoters(faultedCell)
			return voters[len(voters)-1]
		},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, Config{}, func(t *testing.T, region *Region) {
				observer, hosts := selectObserver(region), ListHosts(region.DataMachines()...)
				require.True(t, fetchFirstCell(t, region, observer).Serving)
				links := ListLinks(hosts, ListHosts(observer))
				region.DegradeLinks(links, faultnet.Conditions{Delay: 2400 * time.Millisecond})
				for range 3 {
					time.Sleep(10 * time.Second)
					cell := fetchFirstCell(t, region, observer)
					require.True(t, cell.Serving)
					for _, replica := range cell.Replicas {
						require.NotEqual(t, "unreachable", replica.State, replica.Node)
					}
				}

				// The longer timeout ends with the answers.
				region.Isolate(observer)
				time.Sleep(10 * time.Second)
				requireOutageWithinReportTimeout(t, region, observer)
			})
		})
	}
}

// A scrape of the region's metrics would otherwise time out, which delays the alert for the cell.
func TestStatusReportsASilentCellWithinTheReportTimeout(t *testing.T) {
	Run(t, Config{}, func(t *testing.T, region *Region) {
		observer := region.ControlMachines()[0]
		require.True(t, fetchFirstCell(t, region, observer).Serving)
		region.Partition(ListHosts(region.DataMachines()...), ListHosts(observer))
		requireOutageWithinReportTimeout(t, region, observer)
	})
}

func TestLateAnswersAfterAPauseDoNotDelayTheNextStatus(t *testing.T) {
	Run(t, Config{}, func(t *testing.T, region *Region) {
		observer, hosts := region.ControlMachines()[0], ListHosts(region.DataMachines()...)
		require.True(t, fetchFirstCell(t, region, observer).Serving)
		heal := region.Partition(hosts, ListHosts(observer))
		requireOutageWithinReportTimeout(t, region, observer)
		time.Sleep(2 * time.Second)
		heal()
		time.Sleep(time.Second)
		region.Partition(hosts, ListHosts(observer))
		requireOutageWithinReportTimeout(t, region, observer)
	})
}

// The observer of this test does not gossip, so only its own snapshots reveal the slow links.
func TestScrapesOnASlowNetworkFindTheServingCellsAndMeetTheirTimeout(t *testing.T) {
	const scrapeTimeout = 5 * time.Second
	Run(t, Config{}, func(t *testing.T, region *Region) {
		pool := region.newPool(region.newEndpoint("observer"))
		service := status.Service{
			Maps: mapstore.Open(mapstore.Config{}), Pool: pool, SlowLinks: peer.NewSlowLinkMeter(pool),
		}
		defer service.SlowLinks.Close()
		require.NoError(t, service.Maps.RefreshFrom(t.Context(), pool, region.Machines[0].getAddress()))
		scrapeWithDelay := func(delay time.Duration) (snapshot status.Snapshot) {
			links := ListLinks(ListHosts(region.Machines...), []string{"observer"})
			region.DegradeLinks(links, faultnet.Conditions{Delay: delay})
			for range 4 {
				ctx, cancel := context.WithTimeout(t.Context(), scrapeTimeout)
				var err error
				snapshot, err = service.TakeSnapshot(ctx)
				require.NoError(t, err, "delay %s", delay)
				<-ctx.Done()
				cancel()
			}
			return snapshot
		}
		for _, delay := range []time.Duration{0, 2400 * time.Millisecond, 3900 * time.Millisecond} {
			require.Equal(t, cellindexv1.Health_HEALTH_HEALTHY, scrapeWithDelay(delay).Status.Health, "delay %s", delay)
		}
		scrapeWithDelay(4900 * time.Millisecond)
	})
}

func requireOutageWithinReportTimeout(t *testing.T, region *Region, observer *Machine) {
	startTime := time.Now()
	require.False(t, fetchFirstCell(t, region, observer).Serving)
	require.Less(t, time.Since(startTime), 2100*time.Millisecond)
}

func fetchFirstCell(t *testing.T, region *Region, observer *Machine) *cellindexv1.CellStatus {
	service := cellindexv1.NewStatusServiceClient(region.Connect(observer))
	regionStatus, err := service.GetStatus(t.Context(), &cellindexv1.GetStatusRequest{})
	require.NoError(t, err)
	return regionStatus.Cells[0]
}

func TestStatusSaysThatACellMayServeJustAfterItsLinksSlowDown(t *testing.T) {
	Run(t, Config{}, func(t *testing.T, region *Region) {
		observer, writer := region.ControlMachines()[0], newBulkWriter(region)
		service := cellindexv1.NewStatusServiceClient(region.Connect(observer))
		for _, slowMachines := range [][]*Machine{region.WaitForVoters(faultedCell)[:1], region.DataMachines()} {
			links := ListLinks(ListHosts(slowMachines...), ListHosts(observer))
			restore := region.DegradeLinks(links, faultnet.Conditions{Delay: 2400 * time.Millisecond})
			observed, err := service.GetStatus(t.Context(), &cellindexv1.GetStatusRequest{})
			require.NoError(t, err)
			require.True(t, observed.Cells[0].MayServe)
			index := slices.IndexFunc(observed.Problems, func(problem *cellindexv1.Problem) bool {
				return problem.Code == "cell_unavailable"
			})
			require.Contains(t, observed.Problems[index].Message, "the links to its voters are slow or broken, or ")
			require.Zero(t, writer.countFailedPuts(1, 0, time.Second))
			restore()
			time.Sleep(time.Minute) // The measured round trips expire.
		}
	})
}

// slowDialNetwork adds the round trip of the TCP handshake, which faultnet.Conditions do not delay.
type slowDialNetwork struct {
	*faultnet.Endpoint
	roundTrip time.Duration
}

func (n slowDialNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	if !concurrent.Sleep(ctx, n.roundTrip) {
		return nil, ctx.Err()
	}
	return n.Endpoint.Dial(ctx, address)
}

func TestStatusOpensConnectionsOnASlowNetwork(t *testing.T) {
	for _, roundTrip := range []time.Duration{2400 * time.Millisecond, 4500 * time.Millisecond} {
		Run(t, Config{}, func(t *testing.T, region *Region) {
			endpoint := region.newEndpoint("observer")
			pool := transport.NewPool(transport.Dialer{Network: slowDialNetwork{endpoint, roundTrip}})
			defer pool.Close()
			service := status.Service{
				Maps: mapstore.Open(mapstore.Config{}), Pool: pool, SlowLinks: peer.NewSlowLinkMeter(pool),
			}
			defer service.SlowLinks.Close()
			mapSource := region.Machines[0].getAddress()
			require.NoError(t, service.Maps.RefreshFrom(t.Context(), region.newPool(endpoint), mapSource))
			links := ListLinks(ListHosts(region.Machines...), []string{"observer"})
			region.DegradeLinks(links, faultnet.Conditions{Delay: roundTrip})
			fetchStatusAndWait := func() *cellindexv1.RegionStatus {
				observed, err := service.GetStatus(t.Context(), &cellindexv1.GetStatusRequest{})
				require.NoError(t, err)
				time.Sleep(6 * roundTrip)
				return observed
			}
			require.True(t, fetchStatusAndWait().Cells[0].MayServe)
			for range 3 {
				observed := fetchStatusAndWait()
				require.Empty(t, observed.Problems, "round trip %s", roundTrip)
			}
		})
	}
}
