package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/replica/replicatest"
)

func startRead(r *replica.Replica) <-chan error {
	result := make(chan error, 1)
	start := replica.ReadStart{LeaderTerm: r.TermState().Term}
	r.ConfirmRead(start, func(_ *replica.ReadBarrier, err error) { result <- err })
	return result
}

// The old leader still believes that it leads when the read begins, and receives
// every response that its followers sent before the election.
func TestReplayedResponsesDoNotConfirmReadOfDeposedLeader(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		var responses []*peerpb.RaftMessage
		g.SetFilter(func(_, to *node, message *peerpb.RaftMessage) deliveryRule {
			if to == leader {
				responses = append(responses, message.CloneVT())
			}
			return deliveryRule{}
		})
		require.NoError(t, <-startRead(leader.Replica()))
		putValues(t, leader, "key", 1)
		g.Isolate(leader)
		for _, follower := range g.ListOthers(leader) {
			follower.Replica().ReportDisconnected(leader.Member().Address)
		}
		putValues(t, g.WaitForLeader(leader), "new", 1)

		require.True(t, leader.Replica().TermState().Serving)
		result := startRead(leader.Replica())
		leader.Replica().Step("", responses...)
		require.True(t, isNotLeader(<-result))
	})
}

func TestReadNeedsMajorityOfFive(t *testing.T) {
	runGroup(t, replicatest.Options{VoterCount: 5}, func(t *testing.T, g *group, leader *node) {
		followers := g.ListOthers(leader)
		followers[0].Crash()
		followers[1].Crash()
		require.NoError(t, <-startRead(leader.Replica()))
		g.Isolate(followers[2])
		require.True(t, isNotLeader(<-startRead(leader.Replica())))
	})
}

func TestReadOfEarlierTermIsNotConfirmed(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, _ *group, leader *node) {
		var actual error
		start := replica.ReadStart{LeaderTerm: getTerm(leader) - 1}
		leader.Replica().ConfirmRead(start, func(_ *replica.ReadBarrier, err error) { actual = err })
		require.True(t, isNotLeader(actual))
	})
}

func TestConcurrentReadsShareRounds(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, _ *group, leader *node) {
		initialCount := leader.Replica().Status().Counters.MessagesSent
		var results []<-chan error
		for range 1000 {
			results = append(results, startRead(leader.Replica()))
		}
		for _, result := range results {
			require.NoError(t, <-result)
		}
		require.Less(t, leader.Replica().Status().Counters.MessagesSent-initialCount, uint64(12))
	})
}
