package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/replica/replicatest"
	"github.com/vokara/cellindex/internal/storage"
)

// stageTable returns a table that sets key to "ingested".
func stageTable(t *testing.T, leader *node, key string) kv.Table {
	encoder := leader.Store().NewTableEncoder(scheduling.MoveWork)
	var sets kv.Batch
	sets.Set([]byte(key), []byte("ingested"))
	require.NoError(t, encoder.AddKeys(sets))
	require.NoError(t, encoder.Close())
	table, err := leader.Store().Tables().Write(t.Context(), encoder.TakeOutput())
	require.NoError(t, err)
	require.NoError(t, leader.Replica().StageTables(newContext(t), table))
	return table
}

func ingestTable(t *testing.T, leader *node, table kv.Table) error {
	return leader.Replica().Execute(newContext(t), func(transaction kv.Transaction) error {
		transaction.(*storage.Transaction).IngestTable(table)
		return nil
	})
}

func hasTableFile(n *node, table kv.Table) bool {
	file, err := n.Store().Tables().Open(table)
	return err == nil && file.Close() == nil
}

func requireIngestedKeys(t *testing.T, g *group, keys ...string) {
	g.RequireEqualDigests()
	for _, key := range keys {
		require.Equal(t, "ingested", readLocalValue(t, g.WaitForLeader(), key))
	}
}

func TestIngestedTableSurvivesPowerLossOfAllNodes(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		require.NoError(t, ingestTable(t, leader, stageTable(t, leader, "key")))
		for _, n := range g.Nodes() {
			n.Crash()
		}
		for _, n := range g.ListOthers(leader) {
			n.Restart()
		}
		g.WaitForLeader()
		leader.Restart()
		requireIngestedKeys(t, g, "key")
	})
}

func TestFollowerFetchesMissedTablesFromTheNextLeaderWithoutSnapshot(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		follower, keys := g.ListOthers(leader)[0], []string{"a", "b", "c", "d", "e", "f"}
		follower.Crash()
		for _, key := range keys {
			require.NoError(t, ingestTable(t, leader, stageTable(t, leader, key)))
		}
		time.Sleep(time.Second)
		for _, n := range g.ListOthers(follower) {
			require.NoError(t, n.Store().Flush())
		}
		time.Sleep(10 * time.Minute)
		leader.Crash()
		follower.Restart()
		putValues(t, g.WaitForLeader(), "later", 1)
		leader.Restart()
		requireIngestedKeys(t, g, keys...)
		require.Zero(t, follower.InstalledSnapshotCount())
	})
}

// Each replica would otherwise flush inside the ingestion's apply, which delays every write of the cell.
func TestStagingFlushesALargeMemtableOnlyIfItOverlapsTheTable(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		require.NoError(t, leader.Replica().Execute(newContext(t), func(transaction kv.Transaction) error {
			transaction.Delete([]byte("overlapping"))
			transaction.Set([]byte("padding"), make([]byte, 5<<20))
			return nil
		}))
		time.Sleep(time.Second)
		for _, n := range g.Nodes() {
			// A flush then outlasts the leader's repetitions of its request.
			delay := 20 * time.Millisecond
			if n == g.ListOthers(leader)[0] {
				delay *= 5
			}
			n.Disk().SetHook(func() error {
				time.Sleep(delay)
				return nil
			})
		}
		for _, key := range []string{"disjoint", "overlapping"} {
			stageTable(t, leader, key)
			for _, n := range g.Nodes() {
				require.Equal(t, key == "overlapping", n.Store().UnflushedSize() == 0, "after staging %q", key)
			}
		}
	})
}

func TestEntryCommitsOnlyOnceAMajorityHasItsTable(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		followers := g.ListOthers(leader)
		followers[0].Crash()
		table := stageTable(t, leader, "key")
		g.SetFilter(func(_, _ *node, message *peerpb.RaftMessage) deliveryRule {
			return deliveryRule{Drop: message == nil}
		})
		followers[0].Restart()
		followers[1].Crash()
		require.Error(t, ingestTable(t, leader, table))
		require.Empty(t, readLocalValue(t, leader, "key"))

		g.SetFilter(nil)
		g.WaitUntil("the entry is applied", func() bool { return readLocalValue(t, followers[0], "key") != "" })
	})
}

func TestTableFilesAreRemovedWithTheirEntriesOrReservations(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		g.RequireEqualDigests()
		ingested, abandoned := stageTable(t, leader, "ingested"), stageTable(t, leader, "abandoned")
		require.NoError(t, ingestTable(t, leader, ingested))
		for range 3 {
			time.Sleep(10 * time.Second)
			putValues(t, leader, "later", 1)
		}
		for _, n := range g.Nodes() {
			require.False(t, hasTableFile(n, ingested), n.Name)
			require.True(t, hasTableFile(n, abandoned), n.Name)
		}
		time.Sleep(10 * time.Minute)
		for _, n := range g.Nodes() {
			require.False(t, hasTableFile(n, abandoned), n.Name)
		}
		requireIngestedKeys(t, g, "ingested")
	})
}

func TestLeaderSendsSnapshotForAnEntryWhoseTableIsGone(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		follower := g.ListOthers(leader)[0]
		follower.Crash()
		require.NoError(t, ingestTable(t, leader, stageTable(t, leader, "key")))
		time.Sleep(time.Second)
		for _, n := range g.ListOthers(follower) {
			require.NoError(t, n.Store().Flush())
			n.Crash()
			require.NoError(t, n.Disk().RemoveAll(n.Store().Tables().Directory()))
			n.Restart()
		}
		follower.Restart()
		requireIngestedKeys(t, g, "key")
	})
}

// ingestionCommand ingests a table in an entry that other commands could share.
type ingestionCommand struct{ table kv.Table }

func (ingestionCommand) Prefetch(kv.Reader) {}
func (ingestionCommand) Complete(error)     {}

func (c ingestionCommand) Evaluate(transaction kv.Transaction) error {
	transaction.(*storage.Transaction).IngestTable(c.table)
	return nil
}

// lookupCommand sends the value of "key" that its evaluation reads.
type lookupCommand struct{ values chan<- string }

func (lookupCommand) Prefetch(kv.Reader) {}
func (lookupCommand) Complete(error)     {}

func (c lookupCommand) Evaluate(transaction kv.Transaction) error {
	value, _, err := transaction.Get([]byte("key"))
	c.values <- string(value)
	return err
}

func TestCommandsAfterAnIngestionReadItsTable(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, _ *group, leader *node) {
		const lookupCount = 1000 // They fill several entries.
		values := make(chan string, lookupCount)
		commands := []replica.Command{replica.BulkCommand{Command: ingestionCommand{stageTable(t, leader, "key")}}}
		for range lookupCount {
			commands = append(commands, lookupCommand{values})
		}
		leader.Replica().Propose(commands...)
		for i := range lookupCount {
			require.Equal(t, "ingested", <-values, "lookup %d", i)
		}
	})
}
