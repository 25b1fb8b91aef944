package replica_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/replica/replicatest"
)

// newDelayFilter delays all messages by half of roundTrip, and keeps their order.
func newDelayFilter(roundTrip time.Duration) replicatest.Filter {
	var lastTime time.Time
	return func(_, _ *node, _ *peerpb.RaftMessage) deliveryRule {
		delay := max(roundTrip/2, time.Until(lastTime)+time.Nanosecond)
		lastTime = time.Now().Add(delay)
		return deliveryRule{Delay: delay}
	}
}

// waitForServingNode does not confirm the leadership, for which Group.WaitForLeader allows too little time.
func waitForServingNode(g *group, excluded ...*node) *node {
	candidates, index := g.ListOthers(excluded...), -1
	g.WaitUntil("a leader serves", func() bool {
		index = slices.IndexFunc(candidates, func(n *node) bool { return n.Replica().TermState().Serving })
		return index >= 0
	})
	return candidates[index]
}

// measureFailover returns the next leader once that serves, and the time since the crash of leader.
func measureFailover(g *group, leader *node) (*node, time.Duration) {
	startTime := time.Now()
	leader.Crash()
	return waitForServingNode(g, leader), time.Since(startTime)
}

func TestFailoverWithLongRoundTripsTakesOneElection(t *testing.T) {
	for _, options := range []replicatest.Options{{VoterCount: 3}, {VoterCount: 5}} {
		for _, roundTrip := range []time.Duration{400 * time.Millisecond, time.Second, 2 * time.Second} {
			name := fmt.Sprintf("%d voters, %v", options.VoterCount, roundTrip)
			t.Run(name, func(t *testing.T) {
				runGroup(t, options, func(t *testing.T, g *group, _ *node) {
					g.SetFilter(newDelayFilter(roundTrip))
					time.Sleep(20 * time.Second)
					leader := waitForServingNode(g)
					term := leader.Replica().TermState().Term
					successor, duration := measureFailover(g, leader)
					// The pre-vote, the vote and the first entry take one round trip each, and the
					// detection up to one and a half besides the election timeout.
					require.Less(t, duration, 1100*time.Millisecond+roundTrip*9/2)
					putValues(t, successor, "key", 20)
					require.Equal(t, term+1, successor.Replica().TermState().Term)
				})
			})
		}
	}
}

func TestFailoverIsFastOnceRoundTripsAreShortAgain(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		g.SetFilter(newDelayFilter(2 * time.Second))
		successor, _ := measureFailover(g, leader)
		leader.Restart()
		g.SetFilter(nil)
		time.Sleep(5 * time.Second)
		startTime := time.Now()
		g.Isolate(successor)
		waitForServingNode(g, successor)
		require.Less(t, time.Since(startTime), 800*time.Millisecond)
	})
}

func TestPreCandidateThatCannotReceiveDelaysASlowElectionOnce(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		require.EqualValues(t, 1, leader.ReplicaID())
		delayFilter := newDelayFilter(time.Second)
		g.SetFilter(func(from, to *node, message *peerpb.RaftMessage) deliveryRule {
			if to == leader {
				return deliveryRule{Drop: true}
			}
			return delayFilter(from, to, message)
		})
		putValues(t, waitForServingNode(g, leader), "key", 20)
	})
}

func TestLeaderWithRoundTripsAboveTheTransferTimeoutLeaves(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		// The queue before the leader grows without a gap in its messages. The followers decline until it is full.
		startTime := time.Now()
		g.SetFilter(func(_, to *node, message *peerpb.RaftMessage) deliveryRule {
			if to != leader {
				return deliveryRule{}
			}
			message.DeclinesLeadership = time.Since(startTime) < 5*time.Second
			return deliveryRule{Delay: min(time.Since(startTime)/2, 1500*time.Millisecond)}
		})
		for leader.Replica().Status().Counters.SlowTransfers == 0 {
			require.Less(t, time.Since(startTime), 10*time.Second, "no transfer has started")
			// This many commands start a further entry while others are in flight.
			for range 128 {
				proposeIncrement(leader.Replica(), "counter")
			}
			time.Sleep(200 * time.Millisecond)
		}
		transferTime := time.Now()
		successor := waitForServingNode(g, leader)
		require.Less(t, time.Since(transferTime), 500*time.Millisecond)
		putValues(t, successor, "key", 1)
	})
}

func TestBacklogReportMovesOnlyALeaderWithShortRoundTrips(t *testing.T) {
	for roundTrip, expectedToStay := range map[time.Duration]bool{0: false, 300 * time.Millisecond: true} {
		runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
			g.SetFilter(newDelayFilter(roundTrip))
			time.Sleep(5 * time.Second)
			g.ListOthers(leader)[0].Replica().ReportLeaderFault(replica.LeaderBacklogged)
			time.Sleep(2 * time.Second)
			require.Equal(t, expectedToStay, leader.Replica().TermState().Serving, "round trip %v", roundTrip)
		})
	}
}

func TestSilenceReportMovesOnlyALeaderWithShortRoundTripsToTheReporter(t *testing.T) {
	for _, test := range []struct {
		roundTrip          time.Duration
		delaysOnlyReporter bool
	}{
		{0, false}, {300 * time.Millisecond, false}, {time.Second, false}, {3 * time.Second, false},
		{time.Second, true},
	} {
		runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
			other, delayFilter := g.ListOthers(leader)[1], newDelayFilter(test.roundTrip)
			g.SetFilter(func(from, to *node, message *peerpb.RaftMessage) deliveryRule {
				if test.delaysOnlyReporter && (from == other || to == other) {
					return deliveryRule{}
				}
				return delayFilter(from, to, message)
			})
			time.Sleep(time.Minute)
			leader = waitForServingNode(g)
			reporter, term := g.ListOthers(leader)[0], leader.Replica().TermState().Term
			for range 100 {
				reporter.Replica().ReportLeaderFault(replica.LeaderSilent)
				time.Sleep(200 * time.Millisecond)
			}
			if test.roundTrip == 0 {
				leader, term = reporter, term+1
			}
			require.True(t, leader.Replica().TermState().Serving, "%+v", test)
			require.Equal(t, term, leader.Replica().TermState().Term, "%+v", test)
		})
	}
}

func TestFollowerWithABacklogToEveryLeaderCausesOneTransferAndDoesNotLead(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		time.Sleep(5 * time.Second)
		term, reporter, other := leader.Replica().TermState().Term, g.ListOthers(leader)[0], g.ListOthers(leader)[1]
		for range 200 {
			reporter.Replica().ReportLeaderFault(replica.LeaderBacklogged)
			time.Sleep(500 * time.Millisecond)
			require.False(t, reporter.Replica().TermState().Serving)
		}
		require.True(t, other.Replica().TermState().Serving)
		require.Equal(t, term+1, other.Replica().TermState().Term)

		// A backlog after an interval without one is reported again.
		time.Sleep(2 * time.Minute)
		reporter.Replica().ReportLeaderFault(replica.LeaderBacklogged)
		time.Sleep(2 * time.Second)
		require.True(t, leader.Replica().TermState().Serving)
	})
}
