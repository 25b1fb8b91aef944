package replica_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/replica/replicatest"
)

func TestLogKeepsTheEntriesThatTheStoreHasNotFlushed(t *testing.T) {
	runGroup(t, replicatest.Options{VoterCount: 1}, func(t *testing.T, g *group, leader *node) {
		// The journal does not take such values, so they are in the log's segments.
		for _, key := range []string{"key0", "key1", "key2"} {
			require.NoError(t, putValue(newContext(t), leader, key, strings.Repeat("v", 17<<10)))
		}
		// A restart begins a new segment, so a truncation could free the one that has the entries.
		for range 2 {
			time.Sleep(truncationDelay)
			leader.Crash()
			leader.Restart()
			require.NotEmpty(t, readLocalValue(t, g.WaitForLeader(), "key0"))
		}
	})
}

func TestLeaderRetainsItsLogWhileAMemberIsTooFarBehind(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		g.Nodes()[2].Crash()
		value := strings.Repeat("v", 1<<20)
		for range 70 {
			appliedIndex, _ := leader.Store().Applied()
			leader.Replica().RetainLog(appliedIndex + 1)
			require.NoError(t, putValue(newContext(t), leader, "key", value))
		}
		require.NoError(t, leader.Store().Flush())
		time.Sleep(truncationDelay)
		log, _ := leader.Replica().Files()
		require.Equal(t, log.LastIndex(), log.FirstIndex())
	})
}

// The next leader needs the entries that the backup lacks.
func TestFollowerKeepsRetainedEntriesWhileAMemberIsTooFarBehind(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		g.Nodes()[2].Crash()
		follower, value := g.Nodes()[1], strings.Repeat("v", 1<<20)
		log, _ := follower.Replica().Files()
		for range 14 {
			appliedIndex, _ := leader.Store().Applied()
			leader.Replica().RetainLog(appliedIndex + 1)
			for range 5 {
				require.NoError(t, putValue(newContext(t), leader, "key", value))
			}
			require.NoError(t, follower.Store().Flush())
			time.Sleep(truncationDelay)
			require.LessOrEqual(t, log.FirstIndex(), appliedIndex+1)
		}
		require.Less(t, log.SizeBetween(0, log.LastIndex()), int64(70<<20))
	})
}

func TestLeaderKnowsAfterATruncationThatAMemberHasNoDiscardedEntries(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, g *group, leader *node) {
		time.Sleep(time.Second)
		g.Nodes()[2].Crash()
		value := strings.Repeat("v", 1<<20)
		for range 70 {
			require.NoError(t, putValue(newContext(t), leader, "key", value))
		}
		require.NoError(t, leader.Store().Flush())
		time.Sleep(truncationDelay)
		require.False(t, leader.Replica().MayHaveDiscardedEntries())
	})
}
