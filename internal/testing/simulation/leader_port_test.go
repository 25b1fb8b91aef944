package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
