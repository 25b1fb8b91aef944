package replica_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/replica/replicatest"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

const mebibyte = 1 << 20

// bulkValuesCommand writes valueCount values of 1 MiB, and takes valueDuration for each.
type bulkValuesCommand struct {
	valueCount    int
	valueDuration time.Duration
	result        chan error
}

func proposeBulkValues(leader *node, valueCount int, valueDuration time.Duration) <-chan error {
	command := bulkValuesCommand{valueCount, valueDuration, make(chan error, 1)}
	leader.Replica().Propose(replica.BulkCommand{Command: command})
	return command.result
}

func (bulkValuesCommand) Prefetch(kv.Reader)   {}
func (c bulkValuesCommand) Complete(err error) { c.result <- err }

func (c bulkValuesCommand) Evaluate(transaction kv.Transaction) error {
	for i := range c.valueCount {
		time.Sleep(c.valueDuration)
		// The period of the pattern divides no part's size, so a misplaced part changes the digest.
		pattern := fmt.Appendf(nil, "value%02d", i)
		transaction.Set(pattern, bytes.Repeat(pattern, mebibyte/len(pattern)))
	}
	return nil
}

func waitForResult(t *testing.T, result <-chan error) error {
	t.Helper()
	select {
	case err := <-result:
		return err
	case <-time.After(time.Minute):
		require.FailNow(t, "the command has not completed within 1m")
		return nil
	}
}

// newBandwidthFilter gives each node one outbound queue of bytesPerSecond, and the size limit of the transport.
func newBandwidthFilter(bytesPerSecond int) replicatest.Filter {
	idleTimes := map[*node]time.Time{}
	return func(from, _ *node, message *peerpb.RaftMessage) deliveryRule {
		size := message.SizeVT()
		if size > transport.MaxMessageSize {
			return deliveryRule{Drop: true}
		}
		delay := max(time.Until(idleTimes[from]), 0) + time.Duration(size+1)*time.Second/time.Duration(bytesPerSecond)
		idleTimes[from] = time.Now().Add(delay)
		return deliveryRule{Delay: delay}
	}
}

// requireSameTerm writes through leader, lets the followers catch up, and compares the replicas.
func requireSameTerm(t *testing.T, g *group, leader *node, term uint64) {
	t.Helper()
	putValues(t, leader, "later", 1)
	time.Sleep(10 * time.Second)
	g.RequireEqualDigests()
	require.Equal(t, term, leader.Replica().TermState().Term)
}

func TestLargeEntryOnSlowLinksCausesNoElection(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		term := leader.Replica().TermState().Term
		g.SetFilter(newBandwidthFilter(4 * mebibyte))
		result := proposeBulkValues(leader, 10, 0)
		increment := proposeIncrement(leader.Replica(), "counter")
		time.Sleep(time.Second)
		startTime := time.Now()
		require.NoError(t, leader.Replica().ConfirmLeadership(newContext(t)))
		require.Less(t, time.Since(startTime), time.Second, "a read waits for the entry")
		require.NoError(t, waitForResult(t, result))
		require.NoError(t, waitForResult(t, increment.result))
		requireSameTerm(t, g, leader, term)
	})
}

func TestEntryAboveTheMessageLimitCommits(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		term := leader.Replica().TermState().Term
		g.SetFilter(newBandwidthFilter(1000 * mebibyte))
		require.NoError(t, waitForResult(t, proposeBulkValues(leader, transport.MaxMessageSize/mebibyte+1, 0)))
		requireSameTerm(t, g, leader, term)
	})
}

func TestEntryAboveTheSizeLimitIsRefused(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		result := proposeBulkValues(leader, 257, 0)
		require.ErrorIs(t, waitForResult(t, result), replica.ErrEntryTooLarge)
		leader = g.WaitForLeader()
		require.Empty(t, readLocalValue(t, leader, "value00"))
		require.NoError(t, waitForResult(t, proposeBulkValues(leader, 3, 0)))
		g.RequireEqualDigests()
	})
}

func TestTransferOfALargeEntrySurvivesMessageFaults(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		term, random := leader.Replica().TermState().Term, rand.New(rand.NewPCG(1, 2))
		g.SetFilter(func(_, _ *node, message *peerpb.RaftMessage) deliveryRule {
			if message.GetPart() == nil {
				return deliveryRule{}
			}
			rules := [20]deliveryRule{
				{Drop: true}, {Delay: 5 * time.Millisecond}, {Delay: 300 * time.Millisecond, Duplicate: true},
			}
			return rules[random.IntN(len(rules))]
		})
		for valueCount := 3; valueCount <= 5; valueCount++ {
			require.NoError(t, waitForResult(t, proposeBulkValues(leader, valueCount, 0)))
		}
		g.SetFilter(nil)
		requireSameTerm(t, g, leader, term)
	})
}

func TestFollowerThatRestartsDuringATransferGetsTheEntryFromTheLog(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		term, follower := leader.Replica().TermState().Term, g.ListOthers(leader)[0]
		g.SetFilter(newBandwidthFilter(4 * mebibyte))
		result := proposeBulkValues(leader, 6, 0)
		time.Sleep(time.Second)
		follower.Crash()
		require.NoError(t, waitForResult(t, result))
		putValues(t, leader, "missed", 3)
		follower.Restart()
		requireSameTerm(t, g, leader, term)
		require.Zero(t, follower.InstalledSnapshotCount())
	})
}

func TestSlowEvaluationOfALargeEntryIsNoStall(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		term := leader.Replica().TermState().Term
		require.NoError(t, waitForResult(t, proposeBulkValues(leader, 10, 400*time.Millisecond)))
		requireSameTerm(t, g, leader, term)
	})
}

// slowApplyMachine takes 300 ms for each MiB of effects.
type slowApplyMachine struct{ replicatest.StatelessMachine }

func (slowApplyMachine) Applied(_ uint64, effects kv.Batch) error {
	time.Sleep(time.Duration(len(effects)/mebibyte) * 300 * time.Millisecond)
	return nil
}

func TestSlowApplyOfALargeEntryIsNoStall(t *testing.T) {
	options := replicatest.Options{}
	options.NewStateMachine = func(*node) replica.StateMachine { return slowApplyMachine{} }
	runGroup(t, options, func(t *testing.T, g *group, leader *node) {
		term := leader.Replica().TermState().Term
		require.NoError(t, waitForResult(t, proposeBulkValues(leader, 10, 0)))
		requireSameTerm(t, g, leader, term)
	})
}

func TestLogWriteOfALargeEntryCountsAsAStallLater(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		resume := leader.Disk().Stall()
		defer resume()
		proposeBulkValues(leader, 8, 0)
		time.Sleep(1800 * time.Millisecond)
		require.True(t, leader.Replica().TermState().Serving)
		time.Sleep(time.Second)
		require.False(t, leader.Replica().TermState().Serving)
		require.NotEmpty(t, readLocalValue(t, g.WaitForLeader(leader), "value00"))
	})
}
