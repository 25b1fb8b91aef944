package replica_test

import (
	"errors"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/replica/replicatest"
)

func TestCommandsSeeUnappliedPredecessorsAndShareEntries(t *testing.T) {
	for _, voterCount := range []int{1, 3, 5} {
		runGroup(t, replicatest.Options{VoterCount: voterCount}, func(t *testing.T, g *group, leader *node) {
			var commands []*incrementCommand
			for range 300 {
				commands = append(commands, proposeIncrement(leader.Replica(), "counter"))
			}
			for i, command := range commands {
				require.NoError(t, <-command.result)
				require.Equal(t, i+1, command.value)
			}
			if voterCount > 1 {
				require.Less(t, leader.Replica().Status().Counters.EntriesProposed, uint64(10))
			}
			g.RequireEqualDigests()
		})
	}
}

func TestConcurrentProposersLoseNoUpdateWhileEntriesAreApplied(t *testing.T) {
	const proposerCount, commandsPerProposer = 8, 1000
	for _, voterCount := range []int{1, 3} {
		runGroup(t, replicatest.Options{VoterCount: voterCount}, func(t *testing.T, g *group, leader *node) {
			commands := make(chan *incrementCommand, proposerCount*commandsPerProposer)
			for range proposerCount {
				go func() {
					for range commandsPerProposer {
						commands <- proposeIncrement(leader.Replica(), "counter")
					}
				}()
			}
			values := map[int]bool{}
			for range cap(commands) {
				command := <-commands
				require.NoError(t, <-command.result)
				values[command.value] = true
			}
			require.Len(t, values, cap(commands))
			g.RequireEqualDigests()
		})
	}
}

// observedCommand is an increment that calls observe when it is evaluated.
type observedCommand struct {
	incrementCommand
	observe func()
}

func (c *observedCommand) Evaluate(transaction kv.Transaction) error {
	c.observe()
	return c.incrementCommand.Evaluate(transaction)
}

func TestLeaderEvaluatesABacklogWithinOneTurnOfTheLoop(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // The loop then runs one task at a time.
	const commandCount = 384
	synctest.Test(t, func(t *testing.T) {
		loop := scheduling.NewLoop()
		leader := replicatest.NewGroup(t, replicatest.Options{Loop: loop}).WaitForLeader()
		evaluatedCount, countAtNextTask := 0, make(chan int)
		observe := func() {
			if evaluatedCount++; evaluatedCount == 1 {
				loop.Post(func() { countAtNextTask <- evaluatedCount })
			}
		}
		var commands []replica.Command
		for range commandCount {
			increment := incrementCommand{key: "counter", result: make(chan error, 1)}
			commands = append(commands, &observedCommand{increment, observe})
		}
		leader.Replica().Propose(commands...)
		require.Equal(t, commandCount, <-countAtNextTask)
	})
}

// largeCommand is an increment that also writes a value of 400 KiB.
type largeCommand struct{ incrementCommand }

func (c *largeCommand) Evaluate(transaction kv.Transaction) error {
	transaction.Set([]byte("large"), make([]byte, 400<<10))
	return c.incrementCommand.Evaluate(transaction)
}

func TestLargeBatchIsSplitInOrder(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, _ *group, leader *node) {
		var commands []replica.Command
		for range 9 {
			commands = append(commands, &largeCommand{incrementCommand{key: "counter", result: make(chan error, 1)}})
		}
		leader.Replica().Propose(slices.Clone(commands)...)
		for i, command := range commands {
			require.NoError(t, <-command.(*largeCommand).result)
			require.Equal(t, i+1, command.(*largeCommand).value)
		}
		require.EqualValues(t, 3, leader.Replica().Status().Counters.EntriesProposed)
	})
}

func TestCommandsDoNotWaitForABulkEntryInFlight(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		// No simulated time passes before the count, so no entry commits.
		countEntriesInFlight := func(first replica.Command) uint64 {
			previousCount := leader.Replica().Status().Counters.EntriesProposed
			leader.Replica().Propose(first)
			synctest.Wait()
			var commands []*incrementCommand
			for range 10 {
				commands = append(commands, proposeIncrement(leader.Replica(), "counter"))
				synctest.Wait()
			}
			entryCount := leader.Replica().Status().Counters.EntriesProposed - previousCount
			for i, command := range commands {
				require.NoError(t, <-command.result)
				require.Equal(t, commands[0].value+i, command.value)
			}
			return entryCount
		}
		newIncrement := func() replica.Command { return &incrementCommand{key: "counter", result: make(chan error, 1)} }
		require.EqualValues(t, 8, countEntriesInFlight(replica.BulkCommand{Command: newIncrement()}))
		require.EqualValues(t, 1, countEntriesInFlight(newIncrement()))
		g.RequireEqualDigests()
	})
}

func TestWriteTakesFourMessagesAndOneSyncPerReplica(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		time.Sleep(20 * time.Millisecond)
		actual := map[peerpb.RaftMessage_Type]int{}
		g.SetFilter(func(_, _ *node, message *peerpb.RaftMessage) deliveryRule {
			actual[message.Type]++
			return deliveryRule{}
		})
		countSyncs := func() (count uint64) {
			for _, n := range g.Nodes() {
				count += n.Replica().Status().Counters.LogSyncs
			}
			return count
		}
		initialSyncCount := countSyncs()
		putValues(t, leader, "key", 10)
		time.Sleep(10 * time.Millisecond)
		g.SetFilter(nil)

		expected := map[peerpb.RaftMessage_Type]int{
			peerpb.RaftMessage_APPEND:          20,
			peerpb.RaftMessage_APPEND_RESPONSE: 20,
		}
		require.Equal(t, expected, actual)
		for _, n := range g.Nodes() {
			g.WaitUntil("a heartbeat has announced the last commit", func() bool {
				return readLocalValue(t, n, "key9") != ""
			})
		}
		require.EqualValues(t, 30, countSyncs()-initialSyncCount)
	})
}

func TestExecuteDiscardsWritesOfFailedFunction(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, _ *group, leader *node) {
		expected := errors.New("rejected")
		require.ErrorIs(t, leader.Replica().Execute(newContext(t), func(transaction kv.Transaction) error {
			transaction.Set([]byte("counter"), []byte("41"))
			return expected
		}), expected)
		command := proposeIncrement(leader.Replica(), "counter")
		require.NoError(t, <-command.result)
		require.Equal(t, 1, command.value)
	})
}

func TestExecuteRefusesOversizedEffects(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, _ *group, leader *node) {
		err := putValue(newContext(t), leader, "key", string(make([]byte, 17<<20)))
		require.ErrorContains(t, err, "expected at most")
		require.Empty(t, readLocalValue(t, leader, "key"))
	})
}

func TestFollowerNamesLeader(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		var actual *replica.NotLeaderError
		require.ErrorAs(t, <-proposeIncrement(g.ListOthers(leader)[0].Replica(), "counter").result, &actual)
		require.Equal(t, leader.Name, actual.Leader.Node)
	})
}

func TestIsolatedLeaderDistinguishesProposedFromQueuedCommands(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		g.Isolate(leader)
		var commands []*incrementCommand
		for range 20 {
			commands = append(commands, proposeIncrement(leader.Replica(), "counter"))
			synctest.Wait() // Commands that arrive together share an entry.
		}
		require.ErrorIs(t, <-commands[0].result, replica.ErrOutcomeUnknown)
		require.True(t, isNotLeader(<-commands[19].result))

		putValues(t, g.WaitForLeader(leader), "key", 1)
		g.SetFilter(nil)
		g.RequireEqualDigests()

		// The effects that it evaluated in its earlier term are gone.
		require.NoError(t, g.WaitForLeader().Replica().TransferLeadership(newContext(t), leader.ReplicaID()))
		require.Equal(t, leader, g.WaitForLeader())
		command := proposeIncrement(leader.Replica(), "counter")
		require.NoError(t, <-command.result)
		require.Equal(t, 1, command.value)
	})
}

func TestPanicStopsOnlyItsReplica(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		err := leader.Replica().Execute(newContext(t), func(kv.Transaction) error { panic("injected") })
		require.True(t, isNotLeader(err), "error is %v", err)
		<-leader.Replica().Done()
		require.ErrorIs(t, leader.Replica().Err(), replica.ErrPanic)
		require.False(t, leader.Replica().TermState().Serving)
		putValues(t, g.WaitForLeader(leader), "key", 1)
	})
}

func TestReadEffectsOmitsUncommittedEntries(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		putValues(t, leader, "key", 1)
		appliedIndex, _ := leader.Store().Applied()
		g.Isolate(leader)
		proposeIncrement(leader.Replica(), "uncommitted")
		time.Sleep(100 * time.Millisecond)
		effects, err := leader.Replica().ReadEffects(appliedIndex + 1)
		require.NoError(t, err)
		require.Empty(t, effects)
	})
}
