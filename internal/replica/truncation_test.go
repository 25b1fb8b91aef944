package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/replica/replicatest"
)

func TestLogKeepsTheEntriesThatTheStoreHasNotFlushed(t *testing.T) {
	runGroup(t, replicatest.Options{VoterCount: 1}, func(t *testing.T, g *group, leader *node) {
		putValues(t, leader, "key", 5)
		// A restart begins a new segment, so a truncation could free the one that has the entries.
		for range 2 {
			time.Sleep(truncationDelay)
			leader.Crash()
			leader.Restart()
			require.NotEmpty(t, readLocalValue(t, g.WaitForLeader(), "key0"))
		}
	})
}
