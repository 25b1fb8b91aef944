package client

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/rpc/callpb"
)

const testRoundTrip = 2 * time.Millisecond

// connectAndCheck returns a client that has confirmed reads of cell 1 itself, over links with testRoundTrip.
func connectAndCheck(t *testing.T, region *fakeRegion) (_ *Client, account string, nodes []*fakeNode) {
	c, account := connectAndWrite(t, region, Config{})
	nodes = region.cells[1].nodes
	region.updateState(func() {
		for _, node := range nodes {
			node.replyDelay, node.checkDelay = testRoundTrip, testRoundTrip
		}
	})
	for range 100 {
		requireGet(t, c, account, 1)
	}
	require.EqualValues(t, 100, c.Stats().CheckedReads)
	takeCheckCounts(region)
	return c, account, nodes
}

func takeCheckCounts(region *fakeRegion) (counts []int) {
	region.updateState(func() {
		for _, node := range region.cells[1].nodes {
			counts, node.checkCount = append(counts, node.checkCount), 0
		}
	})
	return counts
}

func measureGet(t *testing.T, c *Client, account string, expectedCounter int) time.Duration {
	startTime := time.Now()
	requireGet(t, c, account, expectedCounter)
	return time.Since(startTime)
}

// deposeLeader elects nodes[1] with the votes of voters, and writes the counter 2 behind the back of nodes[0].
func deposeLeader(region *fakeRegion, account string, voters ...*fakeNode) {
	nodes := region.cells[1].nodes
	region.electLeader(nodes[1], voters...)
	region.updateState(func() { nodes[0].staleCounter, region.counters[account] = 1, 2 })
}

func TestTermCheck_ReadTakesOneRoundTripAndOneCheckOfTheFastestVoter(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account, nodes := connectAndCheck(t, region)
		region.updateState(func() { nodes[1].checkDelay, nodes[2].checkDelay = 2*testRoundTrip, testRoundTrip/2 })
		for range 10 {
			requireGet(t, c, account, 1)
		}
		takeCheckCounts(region)
		for range 20 {
			require.Equal(t, testRoundTrip, measureGet(t, c, account, 1))
		}
		require.Equal(t, []int{0, 0, 20}, takeCheckCounts(region))
		require.Zero(t, c.Stats().Hedges)
	})
}

func TestTermCheck_DeposedLeaderServesNoStaleRead(t *testing.T) {
	// Each edit makes a voter of the later term answer in a way that must not count.
	edits := map[string]func(*callpb.Reply){
		"later term":         nil,
		"other incarnation":  func(reply *callpb.Reply) { reply.Voter.Term, reply.Voter.Incarnation = 2, 2 },
		"other descriptor":   func(reply *callpb.Reply) { reply.Voter.Term, reply.Voter.DescriptorVersion = 2, 2 },
		"the leader's ID":    func(reply *callpb.Reply) { reply.Voter.Term, reply.Voter.ReplicaId = 2, 1 },
		"no voter":           func(reply *callpb.Reply) { reply.Voter = nil },
		"protocol version 4": func(reply *callpb.Reply) { reply.Voter, reply.Error = nil, &cellindexv1.Error{} },
	}
	for name, edit := range edits {
		t.Run(name, func(t *testing.T) {
			runWithRegion(t, func(t *testing.T, region *fakeRegion) {
				c, account, nodes := connectAndCheck(t, region)
				deposeLeader(region, account, nodes[2])
				region.updateState(func() { nodes[1].editVoter, nodes[2].editVoter = edit, edit })
				requireGet(t, c, account, 2)
			})
		})
	}
}

func TestTermCheck_CheckThatPrecedesAReadDoesNotConfirmIt(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account, nodes := connectAndCheck(t, region)
		c.Start(newGet(account).Envelope(), 0, func(*cellindexv1.Response, error) {})
		time.Sleep(testRoundTrip / 2)
		// The answer to the first read's check, with the old term, arrives before the second read's result.
		deposeLeader(region, account, nodes[2])
		requireGet(t, c, account, 2)
	})
}

func TestTermCheck_FiveVotersNeedTwoDistinctAnswers(t *testing.T) {
	for _, isAlias := range []bool{false, true} {
		runWithRegion(t, func(t *testing.T, region *fakeRegion) {
			c, account, nodes := connectAndCheck(t, region)
			// nodes[2] stays in the old term. The voters of the new one are nodes[1] and two that the client lacks.
			deposeLeader(region, account, &fakeNode{state: nodes[2].state.CloneVT()})
			region.updateState(func() {
				region.cells[1].voterCount, nodes[2].staleCounter = 5, 1
				if isAlias {
					nodes[1].editVoter = func(reply *callpb.Reply) { reply.Voter = nodes[2].describeVoter() }
				}
			})
			_, _ = c.GetObject(t.Context(), newGet(account)) // The fake followers confirm nothing.
			require.EqualValues(t, 100, c.Stats().CheckedReads)
		})
	}
}

func TestTermCheck_SilentVoterDelaysOneReadByTwoRoundTripsAtMost(t *testing.T) {
	for silentIndex := 1; silentIndex < replicaCount; silentIndex++ {
		runWithRegion(t, func(t *testing.T, region *fakeRegion) {
			c, account, nodes := connectAndCheck(t, region)
			nodes[silentIndex].pauseProcess()
			require.LessOrEqual(t, measureGet(t, c, account, 1), testRoundTrip*5/2+checkJitter)
			for range 20 {
				require.Equal(t, testRoundTrip, measureGet(t, c, account, 1))
			}
		})
	}
}

func TestTermCheck_SparseClientLeavesAReplicaThatIsNoLongerAVoter(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account, nodes := connectAndCheck(t, region)
		region.updateState(func() {
			nodes[1].checkDelay, nodes[1].editVoter = testRoundTrip/2, func(reply *callpb.Reply) { reply.Voter = nil }
			nodes[2].checkDelay = testRoundTrip * 3 / 2
		})
		for range 20 {
			time.Sleep(2 * refreshInterval)
			requireGet(t, c, account, 1)
		}
		require.Equal(t, 1, takeCheckCounts(region)[1])
	})
}

func TestTermCheck_LeaderConfirmsReadsWhileNoOtherVoterAnswers(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account, nodes := connectAndCheck(t, region)
		resumeFirst, resumeSecond := nodes[1].pauseProcess(), nodes[2].pauseProcess()
		require.LessOrEqual(t, measureGet(t, c, account, 1), 6*testRoundTrip+checkJitter)
		region.takeAttempts()
		for range 20 {
			require.Equal(t, testRoundTrip, measureGet(t, c, account, 1))
		}
		for _, attempt := range region.takeAttempts() {
			require.False(t, attempt.ChecksTerm)
		}
		resumeFirst()
		resumeSecond()
		time.Sleep(2 * refreshInterval)
		requireGet(t, c, account, 1)
		require.EqualValues(t, 101, c.Stats().CheckedReads)
	})
}

func TestTermCheck_SparseClientSendsNoneWhileTheLeaderOrTheCheckerIsSaturated(t *testing.T) {
	for name, nodeIndexes := range map[string][]int{"leader": {0}, "checker": {1, 2}} {
		t.Run(name, func(t *testing.T) {
			runWithRegion(t, func(t *testing.T, region *fakeRegion) {
				c, account, nodes := connectAndCheck(t, region)
				countChecks := func(isSaturated bool, readCount int) int {
					region.updateState(func() {
						for _, index := range nodeIndexes {
							nodes[index].saturated = isSaturated
						}
					})
					for range readCount {
						requireGet(t, c, account, 1)
						time.Sleep(hotReportLifetime / 5)
					}
					counts := takeCheckCounts(region)
					return counts[1] + counts[2]
				}
				require.Equal(t, 1, countChecks(true, 5), "only the first read precedes the report")
				countChecks(false, 1)
				require.Equal(t, 5, countChecks(false, 5))
			})
		})
	}
}

func TestTermCheck_OnlyCallsBeyondTheRoundTripMakeASessionBusy(t *testing.T) {
	const readCount = 2 * hotCallCount
	for roundTrip, expectedCount := range map[time.Duration]int{testRoundTrip: readCount, 0: hotCallCount} {
		runWithRegion(t, func(t *testing.T, region *fakeRegion) {
			c, account, nodes := connectAndCheck(t, region)
			region.updateState(func() {
				nodes[0].replyDelay, nodes[1].checkDelay, nodes[2].checkDelay = roundTrip, 0, 0
			})
			requireGet(t, c, account, 1)
			region.updateState(func() { nodes[0].replyDelay = testRoundTrip })
			initialCount := c.Stats().CheckedReads
			for range readCount {
				c.Start(newGet(account).Envelope(), 0, func(*cellindexv1.Response, error) {})
			}
			time.Sleep(time.Second)
			require.EqualValues(t, expectedCount, c.Stats().CheckedReads-initialCount)
		})
	}
}

func TestTermCheck_ConcurrentReadsShareChecks(t *testing.T) {
	for _, readsPerRoundTrip := range []int{40, 400} {
		t.Run(fmt.Sprint(readsPerRoundTrip), func(t *testing.T) {
			runWithRegion(t, func(t *testing.T, region *fakeRegion) {
				const roundTripCount = 10
				c, account, _ := connectAndCheck(t, region)
				for range roundTripCount * readsPerRoundTrip {
					c.Start(newGet(account).Envelope(), 0, func(_ *cellindexv1.Response, err error) {
						require.NoError(t, err)
					})
					time.Sleep(testRoundTrip / time.Duration(readsPerRoundTrip))
				}
				time.Sleep(time.Second)
				synctest.Wait()
				counts := takeCheckCounts(region)
				require.LessOrEqual(t, counts[1]+counts[2], (roundTripCount+1)*(roundsPerRoundTrip+freeRoundCount))
				require.Zero(t, c.Stats().Hedges)
			})
		})
	}
}
