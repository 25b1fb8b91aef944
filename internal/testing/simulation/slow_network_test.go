package simulation

import (
	"context"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/testing/faultnet"
	"github.com/vokara/cellindex/internal/testing/knownissue"
)

// countFailedPuts starts putCount PUTs of 2 KB, one per interval, and waits for their results.
func (w bulkWriter) countFailedPuts(putCount int, interval, timeout time.Duration) int {
	var pending sync.WaitGroup
	var failedCount atomic.Int64
	metadata := map[string]string{"padding": strings.Repeat("m", 2000)}
	pending.Add(putCount)
	for range putCount {
		request := &cellindexv1.PutObjectRequest{
			Account: bulkName, Bucket: bulkName, Key: key, Etag: bulkName, UserMetadata: metadata,
		}
		w.client.Start(request.Envelope(), timeout, func(_ *cellindexv1.Response, err error) {
			if err != nil {
				failedCount.Add(1)
			}
			pending.Done()
		})
		time.Sleep(interval)
	}
	pending.Wait()
	return int(failedCount.Load())
}

func TestFailoverSucceedsWithLongRoundTripsBetweenNodes(t *testing.T) {
	Run(t, Config{}, func(t *testing.T, region *Region) {
		// A round trip takes up to 4 s. The election and the first PUT need four of them.
		const putCount, interval, timeout = 300, 100 * time.Millisecond, 20 * time.Second
		writer, hosts := newBulkWriter(region), ListHosts(region.DataMachines()...)
		require.Zero(t, writer.countFailedPuts(10, interval, timeout))
		leader := region.WaitForVoters(faultedCell)[0]
		region.DegradeLinks(ListLinks(hosts, hosts), faultnet.Conditions{Jitter: 2 * time.Second})
		leader.Kill()
		require.Zero(t, writer.countFailedPuts(putCount, interval, timeout))
	})
}

// throttledNetwork limits the writes of each connection to bytesPerSecond while isThrottled holds for its address.
type throttledNetwork struct {
	client.Network
	isThrottled    func(address string) bool
	bytesPerSecond int
}

func (n throttledNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	connection, err := n.Network.Dial(ctx, address)
	if err != nil {
		return connection, err
	}
	return throttledConnection{connection, n, address}, nil
}

type throttledConnection struct {
	net.Conn
	network throttledNetwork
	address string
}

func (c throttledConnection) Write(data []byte) (writtenSize int, _ error) {
	const packetSize = 1500
	for packet := range slices.Chunk(data, packetSize) {
		if c.network.isThrottled(c.address) {
			time.Sleep(time.Duration(len(packet)) * time.Second / time.Duration(c.network.bytesPerSecond))
		}
		if _, err := c.Conn.Write(packet); err != nil {
			return writtenSize, err
		}
		writtenSize += len(packet)
	}
	return writtenSize, nil
}

func newThrottledClient(t *testing.T, region *Region, isThrottled func(address string) bool) *client.Client {
	const bytesPerSecond = 50_000
	network := throttledNetwork{region.newEndpoint(bulkName), isThrottled, bytesPerSecond}
	connected, err := client.New(t.Context(),
		client.Config{Endpoints: region.listAddresses(), Network: network, Logger: region.logger})
	require.NoError(t, err)
	return connected
}

// The limit alternates between the connection to the leader and those to the followers.
func TestClientLeavesAConnectionToAFollowerWithLittleBandwidth(t *testing.T) {
	Run(t, Config{}, func(t *testing.T, region *Region) {
		const putCount, interval, phaseDuration = 3600, 10 * time.Millisecond, 9 * time.Second
		newBulkWriter(region)
		leaderAddress, startTime := region.WaitForVoters(faultedCell)[0].getAddress(), time.Now()
		connected := newThrottledClient(t, region, func(address string) bool {
			return (address == leaderAddress) == (time.Since(startTime)/phaseDuration%2 == 0)
		})
		defer connected.Close()
		require.Zero(t, bulkWriter{connected}.countFailedPuts(putCount, interval, client.DefaultCallTimeout))
	})
}

func TestClientWithLittleBandwidthToAllNodesChangesItsRouteTwice(t *testing.T) {
	Run(t, Config{}, func(t *testing.T, region *Region) {
		// The backlog ends within the 30 s after which the client may change its route again.
		const putCount, interval = 400, 25 * time.Millisecond
		newBulkWriter(region)
		connected := newThrottledClient(t, region, func(string) bool { return true })
		defer connected.Close()
		bulkWriter{connected}.countFailedPuts(putCount, interval, time.Minute)
		require.EqualValues(t, 2, connected.Stats().LeadersLost)
	})
}

func TestClientAvoidsAConnectionToTheLeaderWithLittleBandwidth(t *testing.T) {
	Run(t, Config{}, func(t *testing.T, region *Region) {
		const putCount, interval = 3000, 10 * time.Millisecond
		newBulkWriter(region)
		voters := region.WaitForVoters(faultedCell)
		countFailures := func(throttled *Machine) int {
			connected := newThrottledClient(t, region, func(address string) bool {
				return address == throttled.getAddress()
			})
			defer connected.Close()
			return bulkWriter{connected}.countFailedPuts(putCount, interval, client.DefaultCallTimeout)
		}
		require.Zero(t, countFailures(voters[1]))
		require.Zero(t, countFailures(voters[0]))
		require.Same(t, voters[0], region.WaitForVoters(faultedCell)[0], "one client has caused an election")
	})
}

// The calls need 1.1 MB/s. The followers' responses get their share of the link, and so are not slow.
func TestLeaderWithLittleInboundBandwidthLeavesBeforeCallsFail(t *testing.T) {
	Run(t, Config{}, func(t *testing.T, region *Region) {
		const putCount, interval, bytesPerSecond = 4000, 2 * time.Millisecond, 500_000
		writer, leader := newBulkWriter(region), region.WaitForVoters(faultedCell)[0]
		region.Network.LimitBandwidth(leader.Name, faultnet.Inbound, bytesPerSecond)
		require.Zero(t, writer.countFailedPuts(putCount, interval, client.DefaultCallTimeout))
		region.Network.Heal()
		require.NotSame(t, leader, region.WaitForVoters(faultedCell)[0])
	})
}

// blockAllButFirstFollower lets a bulkWriter reach the cell only through voters[1]. voters[0] leads.
func blockAllButFirstFollower(region *Region, voters []*Machine) {
	region.DegradeLinks(ListLinks([]string{bulkName}, ListHosts(voters[0], voters[2])),
		faultnet.Conditions{Blocked: true})
}

// The calls need twice the bandwidth of the follower that forwards them.
func TestKnownIssueFollowerWithLittleBandwidthCausesAnElection(t *testing.T) {
	Run(t, Config{}, func(t *testing.T, region *Region) {
		const putCount, interval, bytesPerSecond = 800, 10 * time.Millisecond, 110_000
		writer, voters := newBulkWriter(region), region.WaitForVoters(faultedCell)
		blockAllButFirstFollower(region, voters)
		term := region.WaitForCell(faultedCell).Term
		region.Network.LimitBandwidth(voters[1].Name, faultnet.Outbound, bytesPerSecond)
		require.Zero(t, writer.countFailedPuts(putCount, interval, time.Minute))
		region.Network.Heal()
		time.Sleep(5 * time.Second)
		knownissue.ExpectFailure(t, "congested-follower-election", region.WaitForCell(faultedCell).Term == term+1)
	})
}

// voters[1] forwards 220 KB/s of calls. The congested follower is on no call's route.
func TestCongestedFollowerFailsNoForwardedCallAfterABriefDelayOfTheLeader(t *testing.T) {
	for name, direction := range map[string]faultnet.Direction{
		"inbound": faultnet.Inbound, "outbound": faultnet.Outbound,
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, Config{}, func(t *testing.T, region *Region) {
				const putCount, interval, bytesPerSecond = 1200, 10 * time.Millisecond, 150_000
				writer, voters := newBulkWriter(region), region.WaitForVoters(faultedCell)
				blockAllButFirstFollower(region, voters)
				require.Zero(t, writer.countFailedPuts(1, interval, client.DefaultCallTimeout))
				term := region.WaitForCell(faultedCell).Term
				region.Network.LimitBandwidth(voters[2].Name, direction, bytesPerSecond)
				links := ListLinks(ListHosts(voters[0]), ListHosts(voters[1]))
				time.AfterFunc(500*time.Millisecond, func() {
					region.DegradeLinks(links, faultnet.Conditions{Blocked: true})
					time.Sleep(450 * time.Millisecond)
					region.DegradeLinks(links, faultnet.Conditions{})
				})
				require.Zero(t, writer.countFailedPuts(putCount, interval, client.DefaultCallTimeout))
				region.Network.Heal()
				require.Equal(t, term, region.WaitForCell(faultedCell).Term)
			})
		})
	}
}
