package simulation

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/peer"
	"github.com/vokara/cellindex/internal/testing/faultnet"
	"github.com/vokara/cellindex/internal/testing/knownissue"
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

// No client probes the control cell, so no follower reports its leader.
func TestKnownIssueControlLeaderThatAcceptsNoConnectionKeepsLeading(t *testing.T) {
	Run(t, Config{}, func(t *testing.T, region *Region) {
		getLeader := func() string {
			isServing := func(status *cellindexv1.RegionStatus) bool { return status.Control.GetServing() }
			return region.WaitUntil("the control cell serves", isServing).Control.Leader
		}
		leader := region.FindMachine(getLeader())
		leader.process.endpoint.InjectPortFault(faultnet.AcceptStalled)
		pool := region.newPool(region.newEndpoint("command"))
		defer pool.Close()
		target := peer.Target{Cell: routing.ControlCell}
		for _, machine := range region.ControlMachines() {
			target.Nodes = append(target.Nodes, routing.Node{Name: machine.Name, Address: machine.getAddress()})
		}
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		_, err := peer.CallLeader(ctx, peer.NewCaller(pool), target,
			func(ctx context.Context, connection *grpc.ClientConn) (*cellindexv1.ListOperationsResponse, error) {
				request := &cellindexv1.ListOperationsRequest{}
				return cellindexv1.NewAdminServiceClient(connection).ListOperations(ctx, request)
			})
		knownissue.ExpectFailure(t, "hung-control-leader",
			errors.Is(err, context.DeadlineExceeded) && getLeader() == leader.Name)
	})
}
