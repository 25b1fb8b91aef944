package simulation

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/peer"
	"github.com/vokara/cellindex/internal/testing/faultnet"
)

type portFaultCase struct {
	fault faultnet.PortFault
	// hasForwarded means that the followers hold call streams to the leader.
	hasForwarded bool
	// losesFollower means that the fault also stops one Raft stream, as if the follower had dialed it.
	losesFollower bool
}

// The leader keeps its majority over the Raft streams that it has dialed.
func TestFaultOfTheLeadersPortFailsNoCall(t *testing.T) {
	for _, fault := range []faultnet.PortFault{faultnet.AcceptStalled, faultnet.PortStalled, faultnet.PortBlocked} {
		for _, test := range []portFaultCase{
			{fault, false, false}, {fault, false, true}, {fault, true, false}, {fault, true, true},
		} {
			t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) { Run(t, Config{}, test.requireService) })
		}
	}
}

func (c portFaultCase) requireService(t *testing.T, region *Region) {
	// The timeout covers three forwarded probes and a transfer, but not the failure and redial of a stream.
	const interval, timeout = 50 * time.Millisecond, 3500 * time.Millisecond
	writer, voters := newBulkWriter(region), region.WaitForVoters(faultedCell)
	leader := voters[0]
	if c.hasForwarded {
		heal := region.Partition(ListHosts(leader), []string{bulkName})
		require.Zero(t, writer.countFailedPuts(60, interval, timeout))
		heal()
		require.Zero(t, writer.countFailedPuts(80, interval, timeout))
	}
	leader.process.endpoint.InjectPortFault(c.fault)
	if c.losesFollower {
		region.Partition(ListHosts(leader), ListHosts(voters[2]))
	}
	if c.fault == faultnet.AcceptStalled {
		region.Network.ResetConnections(leader.Name, []string{bulkName})
	}
	require.Zero(t, writer.countFailedPuts(200, interval, timeout))
}

// slowRoundTrip exceeds the delay up to which a leader obeys a report of silence.
const slowRoundTrip = 300 * time.Millisecond

func (r *Region) delayLinksBetweenNodes(roundTrip time.Duration) (restore func()) {
	hosts := ListHosts(r.Machines...)
	return r.DegradeLinks(ListLinks(hosts, hosts), faultnet.Conditions{Delay: roundTrip / 2})
}

func TestDistantLeaderThatAcceptsNoConnectionLeaves(t *testing.T) {
	Run(t, Config{}, func(t *testing.T, region *Region) {
		writer := newBulkWriter(region)
		region.delayLinksBetweenNodes(slowRoundTrip)
		time.Sleep(time.Minute)
		leader := region.WaitForVoters(faultedCell)[0]
		leader.process.endpoint.InjectPortFault(faultnet.AcceptStalled)
		region.Network.ResetConnections(leader.Name, []string{bulkName})
		writer.countFailedPuts(25, time.Second, 5*time.Second)
		require.Zero(t, writer.countFailedPuts(10, time.Second, 5*time.Second))
	})
}

func TestDistantLeaderThatAnswersItsFollowersStays(t *testing.T) {
	Run(t, Config{}, func(t *testing.T, region *Region) {
		writer := newBulkWriter(region)
		region.delayLinksBetweenNodes(800 * time.Millisecond)
		time.Sleep(time.Minute)
		term := region.WaitForCell(faultedCell).Term
		heal := region.Partition(ListHosts(region.WaitForVoters(faultedCell)[0]), []string{bulkName})
		require.Zero(t, writer.countFailedPuts(90, time.Second, 20*time.Second))
		heal()
		require.Equal(t, term, region.WaitForCell(faultedCell).Term)
	})
}

func (r *Region) waitForControlCell() *cellindexv1.CellStatus {
	isServing := func(status *cellindexv1.RegionStatus) bool { return status.Control.GetServing() }
	return r.WaitUntil("the control cell serves", isServing).Control
}

func TestControlLeaderThatAcceptsNoConnectionLeaves(t *testing.T) {
	for roundTrip, timeout := range map[time.Duration]time.Duration{0: 8 * time.Second, slowRoundTrip: time.Minute} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			Run(t, Config{}, func(t *testing.T, region *Region) {
				region.delayLinksBetweenNodes(roundTrip)
				time.Sleep(time.Minute)
				leader := region.FindMachine(region.waitForControlCell().Leader)
				leader.process.endpoint.InjectPortFault(faultnet.AcceptStalled)
				require.NoError(t, region.runControlCommand(t.Context(), timeout))
			})
		})
	}
}

// runControlCommand calls the control leader over new connections.
func (r *Region) runControlCommand(ctx context.Context, timeout time.Duration) error {
	pool := r.newPool(r.newEndpoint("command"))
	defer pool.Close()
	target := peer.Target{Cell: routing.ControlCell}
	for _, machine := range r.ControlMachines() {
		target.Nodes = append(target.Nodes, routing.Node{Name: machine.Name, Address: machine.getAddress()})
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, err := peer.CallLeader(ctx, peer.NewCaller(pool), target,
		func(ctx context.Context, connection *grpc.ClientConn) (*cellindexv1.ListOperationsResponse, error) {
			request := &cellindexv1.ListOperationsRequest{}
			return cellindexv1.NewAdminServiceClient(connection).ListOperations(ctx, request)
		})
	return err
}

func TestControlLeaderStaysOnASlowNetwork(t *testing.T) {
	// A sudden round trip of 2 s causes an election even without the probes of the followers.
	maxElectionCounts := map[time.Duration]uint64{0: 0, slowRoundTrip: 0, time.Second: 0, 2 * time.Second: 1}
	for roundTrip, maxElectionCount := range maxElectionCounts {
		t.Run(roundTrip.String(), func(t *testing.T) {
			Run(t, Config{}, func(t *testing.T, region *Region) {
				term := region.waitForControlCell().Term
				restore := region.delayLinksBetweenNodes(roundTrip)
				time.Sleep(2 * time.Minute)
				restore()
				require.LessOrEqual(t, region.waitForControlCell().Term, term+maxElectionCount)
			})
		})
	}
}

// A follower that no node answers cannot tell the leader's fault from its own.
func TestControlLeaderStaysIfNoNodeAcceptsAConnection(t *testing.T) {
	Run(t, Config{}, func(t *testing.T, region *Region) {
		term := region.waitForControlCell().Term
		for _, machine := range region.Machines {
			machine.process.endpoint.InjectPortFault(faultnet.AcceptStalled)
		}
		time.Sleep(2 * time.Minute)
		for _, machine := range region.Machines {
			machine.process.endpoint.InjectPortFault(0)
		}
		require.Equal(t, term, region.waitForControlCell().Term)
	})
}

func TestBalancerReturnsLeadersOnlyToANodeThatAcceptsConnections(t *testing.T) {
	Run(t, Config{CellCount: 3, NodeCount: 3}, func(t *testing.T, region *Region) {
		writer := newBulkWriter(region)
		time.Sleep(time.Minute)
		hung := region.WaitForVoters(writer.client.Locate(bulkName, bulkName))[0]
		isHungNodeLeading := func() bool {
			status, err := region.fetchStatus()
			require.NoError(t, err)
			return slices.ContainsFunc(status.Cells, func(cell *cellindexv1.CellStatus) bool {
				return cell.Leader == hung.Name
			})
		}
		hung.process.endpoint.InjectPortFault(faultnet.AcceptStalled)
		region.Network.ResetConnections(hung.Name, []string{bulkName})
		writer.countFailedPuts(10, time.Second, 5*time.Second)
		for range 90 {
			require.False(t, isHungNodeLeading())
			time.Sleep(time.Second)
		}

		hung.process.endpoint.InjectPortFault(0)
		require.Eventually(t, isHungNodeLeading, 3*time.Minute, time.Second)
	})
}

func TestControlLeaderStaysAfterAnOutageOfAFollower(t *testing.T) {
	Run(t, Config{}, func(t *testing.T, region *Region) {
		before := region.waitForControlCell()
		followers := slices.DeleteFunc(slices.Clone(region.ControlMachines()), func(machine *Machine) bool {
			return machine.Name == before.Leader
		})
		others := slices.DeleteFunc(ListHosts(region.Machines...), func(host string) bool {
			return host == followers[0].Name
		})
		for duration := 5 * time.Second; duration < 10*time.Second; duration += 250 * time.Millisecond {
			heal := region.Partition(ListHosts(followers[0]), others)
			time.Sleep(duration)
			heal()
			time.Sleep(10 * time.Second)
			require.Equal(t, before.Term, region.waitForControlCell().Term, "after an outage of %v", duration)
		}
	})
}

func TestControlLeaderStaysIfOnlyOneFollowerCannotDialIt(t *testing.T) {
	Run(t, Config{}, func(t *testing.T, region *Region) {
		before := region.waitForControlCell()
		followers := slices.DeleteFunc(slices.Clone(region.ControlMachines()), func(machine *Machine) bool {
			return machine.Name == before.Leader
		})
		pair := []string{before.Leader, followers[0].Name}
		region.DegradeLinks(ListLinks(pair, pair), faultnet.Conditions{DialsBlocked: true})
		time.Sleep(150 * time.Second)
		require.Equal(t, before.Term, region.waitForControlCell().Term)
	})
}
